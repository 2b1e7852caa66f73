"""The dashboard, in headless Chromium."""

import http.client
import os
import re
import shutil
import subprocess
from urllib.parse import urlsplit

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

from local_cluster import BINARY, wait_until

BROWSER_ARGUMENTS = [
    "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
    "--disable-background-networking", "--disable-component-update", "--window-size=1440,1000",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]


@pytest.fixture
def dashboard(cluster):
    """The dashboard's process, with its address in `url`."""
    with subprocess.Popen([BINARY, "dashboard", "--config", cluster.config_path, "--port", "0",
                           "--interval", "0.2"], stdout=subprocess.PIPE, text=True) as process:
        try:
            process.url = re.search(r"http://\S+", process.stdout.readline())[0]
            yield process
        finally:
            process.kill()


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in BROWSER_ARGUMENTS + (["--no-sandbox"] if os.geteuid() == 0 else []):
        options.add_argument(argument)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def wait_for_text(browser, selector, expected_text):
    script = "return [...document.querySelectorAll(arguments[0])].map(e => e.innerText).join()"
    wait_until(lambda: expected_text in browser.execute_script(script, selector),
               f"{selector} shows {expected_text!r}")


def test_page_follows_sales_and_nodes(cluster, dashboard, browser):
    sale = cluster.create_sale(4)
    cluster.claim_seat(sale, "first")
    browser.get(dashboard.url)
    browser.find_element(By.ID, "token").send_keys(cluster.read_token("client") + "\n")
    wait_for_text(browser, "#error", "The token was refused")
    assert sale not in browser.page_source
    browser.find_element(By.ID, "token").send_keys(cluster.read_token("monitor") + "\n")
    wait_for_text(browser, "#summary", "14 of 14 nodes ready")
    wait_for_text(browser, ".sale", "1 of 4 granted")
    wait_for_text(browser, ".leader", "shard-1-")
    assert len(browser.find_elements(By.CLASS_NAME, "node")) == 14

    cluster.claim_seats(sale, ["second", "third", "fourth"])
    wait_for_text(browser, ".sale", "SOLD OUT · alarm fired")
    cluster.kill_nodes("combiner-0")
    wait_for_text(browser, ".unreachable", "combiner-0")
    wait_for_text(browser, "#problems", "combiner-0 is unreachable")
    wait_until(lambda: len(browser.find_elements(
        By.CSS_SELECTOR, '[data-id="combiner-1"] + .cells .node')) == 3,
        "every gateway is shown under the other combiner")

    browser.refresh()
    wait_for_text(browser, "#summary", "13 of 14 nodes ready")
    assert [entry for entry in browser.get_log("browser") if entry["source"] != "network"] == []
    dashboard.kill()
    wait_for_text(browser, "#error", "Not updating")


def test_overview_requires_a_current_monitor_token(cluster, dashboard):
    def get_status_code(token):
        connection = http.client.HTTPConnection(urlsplit(dashboard.url).netloc)
        connection.request("GET", "/v1/overview",
                           headers={"Authorization": f"Bearer {token}"} if token else {})
        with connection.getresponse() as response:
            return response.status

    assert get_status_code(None) == 401
    assert get_status_code(cluster.read_token("client")) == 403
    token = cluster.read_token("monitor")
    wait_until(lambda: get_status_code(token) == 200, "the first poll has finished")
    cluster.run_command("secrets", "revoke-token", "monitor")
    wait_until(lambda: get_status_code(token) == 401, "the revoked token is refused")


def test_plaintext_is_refused_off_loopback(plan_cluster):
    result = plan_cluster().run_command("dashboard", "--listen", "192.0.2.1", check=False)
    assert result.returncode == 1 and "--certificate and --key are required" in result.stderr
