"""examples/storefront in a real browser, whose page and gateways have different origins."""

import os
import socket
import subprocess
from collections.abc import Iterator
from typing import Any

import pytest
from selenium.webdriver.common.by import By

from local_cluster import BINARY, REPOSITORY, TIMEOUT_SECONDS, wait_until

# Below the ephemeral ports. The other tests' clusters are on other loopback addresses.
PORT_RANGE = range(21_000, 30_000, 50)


def is_port_free(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) != 0


@pytest.fixture
def shop_url(build_clients: None) -> Iterator[str]:
    port = next(filter(is_port_free, PORT_RANGE[os.getpid() % 100:]))
    command = ["setpriv", "--pdeathsig", "TERM", REPOSITORY / "examples/storefront/run",
               str(port), str(port + 1)]
    with subprocess.Popen(command, env=os.environ | {"TALLYTREE_BINARY": str(BINARY)},
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            lines = process.stdout or []
            yield next(line for line in lines if "The shop is at" in line).split()[-1]
        finally:
            process.terminate()
            process.communicate(timeout=TIMEOUT_SECONDS)
    assert is_port_free(port) and is_port_free(port + 1)


def wait_for_text(browser: Any, selector: str, expected_text: str) -> None:
    wait_until(lambda: any(expected_text in element.text for element in
                           browser.find_elements(By.CSS_SELECTOR, selector)),
               f"{selector} shows {expected_text!r}")


def click_button(browser: Any, selector: str, expected_text: str) -> None:
    wait_for_text(browser, selector, expected_text)
    browser.find_element(By.CSS_SELECTOR, selector).click()


def select_quantity(browser: Any, quantity: int) -> None:
    browser.find_element(By.XPATH, f"//label[input/@value={quantity}]").click()


def test_fans_buy_cancel_and_wait_for_seats(shop_url: str, browser: Any) -> None:
    browser.get(shop_url)
    wait_for_text(browser, "[data-sale='berlin:front']", "24 left")
    click_button(browser, "[data-city=Berlin] button", "Get the best seats")
    wait_for_text(browser, "#seats", "Seats 1, 2")
    browser.refresh()
    click_button(browser, "#pay", "Pay €240")
    wait_for_text(browser, "#heading", "You're going")
    click_button(browser, "#done", "Back")
    wait_for_text(browser, "[data-sale='berlin:front']", "22 left")
    select_quantity(browser, 3)
    click_button(browser, "[data-city=Lisbon] button", "Get the best seats")
    wait_for_text(browser, "#heading", "limit per fan")

    # A second fan holds the whole show, and a third waits for it.
    browser.delete_all_cookies()
    browser.refresh()
    select_quantity(browser, 4)
    click_button(browser, "[data-city=Oslo] button", "Get the best seats")
    wait_for_text(browser, "#seats", "Seats 1, 2, 3, 4")
    holder_tab = browser.current_window_handle
    browser.delete_all_cookies()
    browser.switch_to.new_window()
    browser.get(shop_url)
    click_button(browser, "[data-city=Oslo] button", "Join the waitlist")
    wait_for_text(browser, "#seats", "Position 1")
    waiter_tab = browser.current_window_handle

    # The cookie is now that of the third fan, who cannot pay for the second one's key.
    browser.switch_to.window(holder_tab)
    click_button(browser, "#pay", "Pay €600")
    wait_for_text(browser, "#error", "did not go through")
    click_button(browser, "#release", "Cancel")
    wait_for_text(browser, "#heading", "cancelled")
    browser.switch_to.window(waiter_tab)
    click_button(browser, "#pay", "Pay €300")
    wait_for_text(browser, "#heading", "You're going")
