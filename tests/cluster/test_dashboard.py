"""The dashboard, in headless Chromium."""

import http.client
import json
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.parse import urlsplit

import pytest
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from api_clients import connect_redis, format_future_time
from local_cluster import BINARY, wait_until


@contextmanager
def run_dashboard(cluster, *arguments):
    """Yields the dashboard's process, with its address in `url`."""
    with subprocess.Popen([BINARY, "dashboard", "--config", cluster.config_path, "--port", "0",
                           "--interval", "0.2", *arguments],
                          stdout=subprocess.PIPE, text=True) as process:
        try:
            process.url = re.search(r"http://\S+", process.stdout.readline())[0]
            yield process
        finally:
            process.kill()


@pytest.fixture
def dashboard(cluster):
    with run_dashboard(cluster) as process:
        yield process


def list_texts(browser, selector):
    return browser.execute_script("""return [...document.querySelectorAll(arguments[0])]
        .filter(element => element.checkVisibility()).map(element => element.innerText)""",
                                  selector)


def wait_for_text(browser, selector, expected_text):
    wait_until(lambda: expected_text in ",".join(list_texts(browser, selector)),
               f"{selector} shows {expected_text!r}")


def sign_in(browser, cluster, dashboard):
    browser.get(dashboard.url)
    browser.find_element(By.ID, "token").send_keys(cluster.read_token("monitor") + "\n")


def is_in_viewport(browser, selector):
    return browser.execute_script("""
        const box = document.querySelector(arguments[0]).getBoundingClientRect();
        return box.height > 0 && box.top >= 0 && box.bottom <= innerHeight + 1""", selector)


def create_sales(cluster, names, *options):
    """Pipelines the creations. Each sale has one seat."""
    def send_creations():
        pipeline = connect_redis(cluster, "admin").pipeline(transaction=False)
        for name in names:
            pipeline.execute_command("SALE.CREATE", name, 1, *options)
        return set(pipeline.execute(raise_on_error=False)) == {"OK"}

    wait_until(send_creations, "the sales exist")


def get_overview(cluster, dashboard, query):
    connection = http.client.HTTPConnection(urlsplit(dashboard.url).netloc)
    connection.request("GET", f"/v1/overview{query}",
                       headers={"Authorization": f"Bearer {cluster.read_token('monitor')}"})
    with connection.getresponse() as response:
        return json.load(response)


def test_page_follows_sales_and_nodes(cluster, dashboard, browser):
    sale = cluster.create_sale(4)
    cluster.claim_seat(sale, "first")
    browser.get(dashboard.url)
    browser.find_element(By.ID, "token").send_keys(cluster.read_token("client") + "\n")
    wait_for_text(browser, "#login-error", "The token was refused")
    assert sale not in browser.page_source
    browser.find_element(By.ID, "token").send_keys(cluster.read_token("monitor") + "\n")
    wait_for_text(browser, "#summary", "14 of 14 nodes ready")
    wait_for_text(browser, ".sale", "1 of 4 granted")
    wait_for_text(browser, ".sale", "count 1 · delivery: 0 failed (gaps), 0 unknown")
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
    wait_for_text(browser, "#error", "Not updating: the dashboard's server does not answer")
    wait_until(lambda: re.search(r"nodes as of ([3-9]|\d\d) s ago", list_texts(browser, "#age")[0]),
               "the figures age")


def test_any_of_10000_sales_is_found_and_its_alarm_is_visible(cluster, dashboard, browser):
    create_sales(cluster, [f"later-{index}" for index in range(9900)],
                 "OPENSAT", format_future_time(7300))
    create_sales(cluster, [f"tour-{index}" for index in range(100)])
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "1–48 of 10,000 · in all: 100 open, 9,900 scheduled")
    assert list_texts(browser, ".name") == [f"tour-{index}" for index in range(48)]

    cluster.claim_seat("tour-1", "winner")
    wait_for_text(browser, '.sale[data-id="tour-1"]', "SOLD OUT")
    assert list_texts(browser, ".name")[1] == "tour-1"
    browser.find_element(By.ID, "sort-sales").click()
    assert list_texts(browser, ".name")[1] == "tour-2"

    browser.execute_script("document.querySelector('main').scrollTo(0, 1e6)")
    assert not is_in_viewport(browser, "#sale-name")
    cluster.claim_seat("tour-99", "winner")
    wait_for_text(browser, "#alarms", "tour-99: SOLD OUT")
    assert is_in_viewport(browser, "#alarms") and browser.title.startswith("ALARM")
    browser.find_element(By.CSS_SELECTOR, '#alarms [data-id="tour-99"]').click()
    wait_for_text(browser, ".sale", "count 1")
    assert list_texts(browser, ".name") == ["tour-99"]
    browser.find_element(By.ID, "dismiss-alarms").click()
    assert list_texts(browser, "#alarms") == []

    browser.find_element(By.ID, "sale-name").send_keys(Keys.CONTROL, "a", Keys.NULL, "R-9")
    Select(browser.find_element(By.ID, "sale-state")).select_by_value("scheduled")
    browser.find_element(By.ID, "next-page").click()
    names = list_texts(browser, ".name")
    assert names[0] == "later-937"
    wait_for_text(browser, ".sale", ", in 2 h")
    browser.refresh()
    wait_until(lambda: list_texts(browser, ".name") == names, "the reloaded page has the same view")


def test_page_shows_the_holds_as_sale_show_does(cluster, dashboard, browser):
    finished_sale = cluster.create_sale(1)
    cluster.claim_seat(finished_sale, "first")
    create_sales(cluster, ["a-scheduled"], "OPENSAT", format_future_time(7300))
    sale = cluster.create_sale(10, hold_seconds=600, waitlist_capacity=20)
    holds = [cluster.claim_seat(sale, f"key-{index}") for index in range(16)]
    for index in range(3):
        cluster.run_command("sale", "confirm", sale, f"key-{index}",
                            "--expires-at", holds[index].body["expires_at"])
    cluster.run_command("sale", "void", sale, "key-3")
    cluster.run_command("sale", "release", sale, "key-4")
    sign_in(browser, cluster, dashboard)
    card = f'.sale[data-id="{sale}"]'

    def wait_for_figures(**expected):
        wait_until(lambda: dict(zip(list_texts(browser, f"{card} dt"),
                                    map(int, list_texts(browser, f"{card} dd")))) == expected,
                   f"the card shows {expected}")
        reading = json.loads(cluster.run_command("sale", "show", sale, "--json").stdout)
        assert {name: reading[name] for name in expected} == expected

    wait_for_figures(held=5, confirmed=3, offered=2, returned=0, voided=1, waiting=4)
    wait_for_text(browser, card, "Not finished: 7 held or offered")
    assert list_texts(browser, ".name") == [sale, "a-scheduled", finished_sale]
    assert list_texts(browser, ".unfinished .name") == [sale]

    cluster.run_command("sale", "close", sale)
    for index in range(5, 11):
        cluster.run_command("sale", "release", sale, f"key-{index}")
    wait_for_figures(held=0, confirmed=3, offered=1, returned=6, voided=1, waiting=4)
    wait_for_text(browser, card, "Not finished: 1 held or offered")
    cluster.run_command("sale", "release", sale, "key-11")
    wait_until(lambda: list_texts(browser, ".unfinished") == [], "the sale is finished")


def test_alarms_expand_and_survive_reloads_until_dismissed(cluster, dashboard, browser):
    names = [f"tour-{index}" for index in range(16)]
    create_sales(cluster, names)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "16 open")
    for name in names[:14]:
        cluster.claim_seat(name, "winner")
    wait_for_text(browser, "#alarms", "and 11 more")
    browser.get("about:blank")
    cluster.claim_seat(names[14], "winner")
    browser.get(dashboard.url)
    wait_for_text(browser, "#alarms", "and 12 more")
    browser.find_element(By.ID, "alarm-list-toggle").click()
    assert sorted(text.split(":")[0] for text in list_texts(browser, "#alarm-list button")) == (
        sorted(names[:15]))

    browser.find_element(By.ID, "dismiss-alarms").click()
    browser.refresh()
    wait_for_text(browser, "#sales-note", "15 sold out")
    assert list_texts(browser, "#alarms") == []


def test_gateways_without_combiners_are_shown_by_host(plan_cluster, browser):
    cluster = plan_cluster("--combiners", 0, gateways=2, shards=1)
    cluster.start_cluster()
    with run_dashboard(cluster) as dashboard:
        sign_in(browser, cluster, dashboard)
        wait_for_text(browser, "#tree", "Gateways, by host")
        assert len(browser.find_elements(By.CLASS_NAME, "node")) == len(cluster.nodes)


def test_problems_expand(cluster, dashboard, browser):
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#summary", "14 of 14 nodes ready")
    cluster.kill_nodes(*cluster.nodes)
    wait_for_text(browser, "#summary", "0 of 14 nodes ready")
    assert len(list_texts(browser, "#problems li")) == 6
    browser.find_element(By.ID, "problems-toggle").click()
    for node_id in cluster.nodes:
        wait_for_text(browser, "#problems li", f"{node_id} is unreachable")


@pytest.mark.parametrize("width", [400, 1440])
def test_details_cover_no_node(cluster, dashboard, browser, width):
    create_sales(cluster, [f"tour-{index}" for index in range(48)])
    browser.set_window_size(width, 700)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "tour-47")
    node = browser.find_element(By.CSS_SELECTOR, '[data-id="gateway-1"]')
    node.click()
    wait_for_text(browser, "#details-title", "gateway-1")
    assert is_in_viewport(browser, "#details")
    assert browser.execute_script("""
        const box = arguments[0].getBoundingClientRect();
        return document.elementFromPoint(box.x + 5, box.y + 5) === arguments[0]""", node)


def test_nodes_are_selected_by_touch_and_keyboard(cluster, dashboard, browser):
    sale = cluster.create_sale(4)
    browser.execute_cdp_cmd("Emulation.setTouchEmulationEnabled", {"enabled": True})
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", sale)
    cell = browser.find_element(By.CSS_SELECTOR, '[data-id="gateway-1"]').rect
    assert cell["width"] >= 24
    for event, points in [("touchStart", [{"x": cell["x"] + 9, "y": cell["y"] + 9}]),
                          ("touchEnd", [])]:
        browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": event, "touchPoints": points})
    wait_for_text(browser, "#details-title", "gateway-1")
    assert cluster.host in list_texts(browser, "#details dd")
    browser.find_element(By.ID, "close-details").click()
    assert list_texts(browser, "#details") == []

    browser.find_element(By.ID, "sale-state").send_keys(Keys.TAB)
    browser.switch_to.active_element.send_keys(Keys.ENTER)
    selected_id = list_texts(browser, "#details-title")[0]
    browser.switch_to.active_element.send_keys(Keys.ARROW_LEFT)
    next_id = list_texts(browser, "#details-title")[0]
    assert next_id != selected_id
    browser.execute_script("getSelection().selectAllChildren(document.querySelector('.name'))")
    cluster.claim_seat(sale, "first")
    wait_for_text(browser, ".sale", "1 of 4 granted")
    assert browser.execute_script("return getSelection().toString()") == sale
    assert browser.switch_to.active_element.get_attribute("data-id") == next_id
    browser.refresh()
    wait_for_text(browser, "#details-title", next_id)

    browser.find_element(By.ID, "sign-out").click()
    wait_for_text(browser, "#login", "Monitor or admin token")
    browser.refresh()
    assert browser.find_element(By.ID, "token").is_displayed() and sale not in browser.page_source


def test_page_reports_restarts_warnings_and_lost_quorum(cluster, dashboard, browser):
    sale = cluster.create_sale(4)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "0 of 4 granted")
    cluster.restart_node("gateway-2")
    wait_for_text(browser, "#warnings", "gateway-2 restarted")
    cluster.config_path.write_text(cluster.config_path.read_text().replace(
        f"resp_port = {cluster.nodes['gateway-2']['resp_port']}", "resp_port = 5999"))
    cluster.send_signal(signal.SIGHUP, "gateway-2")
    wait_for_text(browser, "#warnings", "gateway-2 needs a restart to apply")
    assert list_texts(browser, "#outages p") == []

    cluster.kill_nodes("shard-0-0", "shard-0-1")
    wait_for_text(browser, "#outages", "No seats can be sold to 1 in 2 keys")
    cluster.kill_nodes("root-0", "root-1")
    wait_for_text(browser, "#outages", "No seats can be sold: root has lost its quorum")
    wait_for_text(browser, ".sale", "Read failed")
    wait_for_text(browser, "#warnings", "the list of sales is not updating")
    assert "HTTP" not in list_texts(browser, "main")[0]
    assert list_texts(browser, ".name") == [sale]


@pytest.mark.parametrize("root_fields, shard_fields, expected", [
    ({"lost_commits": True}, {}, "root has lost commits"),
    ({}, {"disconnected_peers": ["root-0"]}, "shard-0 has no connection to the root")])
def test_page_shows_an_outage_of_ready_nodes(
        cluster, dashboard, browser, root_fields, shard_fields, expected):
    leader = {"reachable": True, "ready": True, "raft_state": "leader"}
    nodes = [leader | {"id": "root-0", "role": "root"} | root_fields,
             leader | {"id": "shard-0-0", "role": "shard"} | shard_fields]
    sign_in(browser, cluster, dashboard)
    assert browser.execute_async_script("""
        const [nodes, resolve] = arguments;
        import("./health.js").then(({ renderHealth }) => {
          renderHealth({ nodes, problems: [], warnings: [] });
          resolve(document.getElementById("outages").textContent);
        });""", nodes) == f"No seats can be sold: {expected}."


def test_page_shows_a_failed_sale(cluster, dashboard, browser):
    sale = cluster.create_sale(100)
    cluster.claim_seats(sale, [f"key-{index}" for index in range(40)])
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "40 of 100 granted")
    replicas = [f"shard-0-{index}" for index in range(3)]
    cluster.kill_nodes(*replicas)
    for node_id in replicas:
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_nodes(*replicas)
    cluster.run_command("init")
    wait_for_text(browser, "#alarms", f"{sale}: FAILED")
    wait_for_text(browser, ".sale.failed", "FAILED · data loss")


def test_a_token_that_the_nodes_refuse_is_not_an_outage(cluster, browser, tmp_path):
    token_file = tmp_path / "old.token"
    token_file.write_text("a-token-that-was-rotated")
    with run_dashboard(cluster, "--token-file", token_file) as dashboard:
        sign_in(browser, cluster, dashboard)
        wait_for_text(browser, "#summary", "the nodes refuse the dashboard's token")
        assert list_texts(browser, "#outages p, .unreachable") == []
        assert len(list_texts(browser, "#problems li")) == 1
        token_file.write_text(cluster.read_token("monitor"))
        wait_for_text(browser, "#summary", "14 of 14 nodes ready")


def test_overview_reads_the_requested_sales(cluster, dashboard):
    sales = [cluster.create_sale(4) for _ in range(2)]
    for query, expected_names in [(f"?sales={sales[0]}", sales[:1]), ("", sales[::-1])]:
        wait_until(lambda: [sale["sale"]
                            for sale in get_overview(cluster, dashboard, query).get("sales", [])
                            if sale.get("remaining") == 4] == expected_names, "the sales are read")
    for query in ("?sales=a/b", "?other=1", "?sales=" + ",".join(["a"] * 101)):
        assert get_overview(cluster, dashboard, query)["code"] == "invalid_request"


def test_viewers_of_different_sales_all_get_new_reads(cluster, dashboard):
    views = [[f"tour-{viewer}-{index}" for index in range(100)] for viewer in range(5)]
    create_sales(cluster, sum(views, []))

    def list_counts():
        return [sale.get("count") for names in views for sale in get_overview(
            cluster, dashboard, f"?sales={','.join(names)}").get("sales", [])]

    wait_until(lambda: list_counts() == [0] * 500, "every sale is read")
    for names in views:
        cluster.claim_seat(names[-1], "winner")
    wait_until(lambda: list_counts() == ([0] * 99 + [1]) * 5, "every sale is read again")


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


def test_sale_that_sells_out_and_closes_between_two_polls_raises_an_alarm(cluster, dashboard,
                                                                          browser):
    sold_out_sale = cluster.create_sale(1, hold_seconds=600, waitlist_capacity=50)
    other_sale = cluster.create_sale(2, hold_seconds=600, waitlist_capacity=50)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "0 of 2 granted")
    dashboard.send_signal(signal.SIGSTOP)
    for sale in other_sale, sold_out_sale:
        cluster.claim_seat(sale, "a")
        cluster.run_command("sale", "close", sale)
    dashboard.send_signal(signal.SIGCONT)
    wait_for_text(browser, "#alarms", f"{sold_out_sale}: SOLD OUT")
    wait_for_text(browser, ".sale.closed", "1 of 2 granted")
    assert other_sale not in list_texts(browser, "#alarms")[0]


def claim_and_delete_sale(cluster, sale):
    cluster.claim_seat(sale, "a")
    cluster.run_command("sale", "close", sale)
    cluster.run_command("sale", "delete", sale)


def list_alarm_names(browser):
    return sorted(text.split(":")[0] for text in list_texts(browser, "#alarm-list button"))


def test_sale_that_sells_out_and_is_deleted_between_two_polls_raises_an_alarm(cluster, dashboard,
                                                                              browser):
    sold_out_sales = [cluster.create_sale(1),
                      cluster.create_sale(1, hold_seconds=600, waitlist_capacity=0)]
    other_sale, last_sale = cluster.create_sale(2), cluster.create_sale(1)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "4 open")
    dashboard.send_signal(signal.SIGSTOP)
    for sale in other_sale, *sold_out_sales:
        claim_and_delete_sale(cluster, sale)
    dashboard.send_signal(signal.SIGCONT)
    wait_until(lambda: list_alarm_names(browser) == sorted(sold_out_sales), "both alarms are shown")

    browser.find_element(By.ID, "dismiss-alarms").click()
    browser.refresh()
    cluster.claim_seat(last_sale, "a")
    wait_for_text(browser, "#alarms", f"{last_sale}: SOLD OUT")
    assert list_alarm_names(browser) == list_texts(browser, ".name") == [last_sale]


def test_deleted_sale_raises_the_alarm_that_the_page_has_missed_and_repeats_none(cluster, dashboard,
                                                                                 browser):
    shown_sale = cluster.create_sale(1, hold_seconds=600, waitlist_capacity=0)
    missed_sale = cluster.create_sale(1)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "2 open")
    cluster.claim_seat(shown_sale, "a")
    cluster.run_command("sale", "close", shown_sale)
    wait_for_text(browser, "#sales-note", "1 closed")
    wait_for_text(browser, "#alarms", f"{shown_sale}: SOLD OUT")
    browser.find_element(By.ID, "dismiss-alarms").click()
    cluster.run_command("sale", "delete", shown_sale)
    wait_for_text(browser, "#sales-note", "1–1 of 1")

    browser.get("about:blank")
    cluster.claim_seat(missed_sale, "a")
    wait_until(lambda: [sale.get("state") for sale in get_overview(cluster, dashboard, "")["sales"]]
               == ["sold_out"], "the dashboard has read the sale")
    cluster.run_command("sale", "delete", missed_sale)
    wait_until(lambda: get_overview(cluster, dashboard, "")["sale_count"] == 0, "the list is empty")
    browser.get(dashboard.url)
    wait_for_text(browser, "#alarms", f"{missed_sale}: SOLD OUT")
    assert list_alarm_names(browser) == [missed_sale]


def test_sales_of_a_previous_cluster_hide_no_alarm(cluster, dashboard, browser):
    create_sales(cluster, ["first", "second"])
    for sale in "first", "second":
        cluster.claim_seat(sale, "a")
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "2 sold out")
    cluster.kill_nodes(*cluster.nodes)
    for node_id in cluster.list_nodes("root") + cluster.list_nodes("shard"):
        shutil.rmtree(cluster.get_data_directory(node_id))
    cluster.start_cluster()
    wait_for_text(browser, "#sales-note", "none yet")
    browser.execute_script("document.getElementById('dismiss-alarms').click()")

    # "other" has the id of "second", and "second" that of "first".
    create_sales(cluster, ["second"])
    create_sales(cluster, ["other"])
    wait_for_text(browser, "#sales-note", "2 open")
    for sale in "second", "other":
        cluster.claim_seat(sale, "a")
    wait_until(lambda: list_alarm_names(browser) == ["other", "second"], "both alarms are shown")


def test_sale_that_exists_only_between_two_polls_raises_an_alarm(cluster, dashboard, browser):
    last_sale = cluster.create_sale(1)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "1 open")
    dashboard.send_signal(signal.SIGSTOP)
    sale = cluster.create_sale(1)
    claim_and_delete_sale(cluster, sale)
    dashboard.send_signal(signal.SIGCONT)
    cluster.claim_seat(last_sale, "a")
    wait_for_text(browser, "#alarms", f"{last_sale}: SOLD OUT")
    assert sale in list_alarm_names(browser)


def test_page_shows_added_seats_and_the_age_of_figures_without_a_shard(cluster, dashboard, browser):
    sale = cluster.create_sale(1, hold_seconds=600, waitlist_capacity=50)
    cluster.claim_seat(sale, "a")
    assert cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", {"capacity": 4}).status == 200
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "1 of 1 granted, 3 added")
    cluster.kill_nodes("shard-0-0", "shard-0-1")
    wait_until(lambda: re.search(r"sales as of ([89]|\d\d) s ago", list_texts(browser, "#age")[0]),
               "the header has the age of the readings")


def test_page_without_a_reading_does_not_show_added_seats_as_granted(cluster, browser):
    sale = cluster.create_sale(1, hold_seconds=600, waitlist_capacity=50)
    cluster.claim_seat(sale, "a")
    wait_until(lambda: "sold_out" in cluster.run_command("sale", "list").stdout, "it is sold out")
    assert cluster.send_with_retries("PATCH", f"/v1/sales/{sale}", {"capacity": 4}).status == 200
    cluster.kill_nodes("shard-0-0", "shard-0-1", "shard-0-2")
    with run_dashboard(cluster) as dashboard:
        sign_in(browser, cluster, dashboard)
        wait_for_text(browser, ".sale", "of 4 granted")
        assert "4 of 4 granted" not in list_texts(browser, ".sale")[0]


def test_alarm_is_raised_although_many_deletions_follow_it(cluster, dashboard, browser):
    sale = cluster.create_sale(1)
    names = [f"other-{index}" for index in range(300)]
    create_sales(cluster, names)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "301 open")
    dashboard.send_signal(signal.SIGSTOP)
    claim_and_delete_sale(cluster, sale)

    def delete_sale(name):
        for method, action in ("POST", "/close"), ("DELETE", ""):
            assert cluster.send_with_retries(method, f"/v1/sales/{name}{action}").status < 300

    with ThreadPoolExecutor(50) as executor:
        list(executor.map(delete_sale, names))
    dashboard.send_signal(signal.SIGCONT)
    wait_until(lambda: list_alarm_names(browser) == [sale], "the alarm is shown")


def test_alarm_of_a_sale_that_exists_only_while_the_feed_is_lost_is_raised(cluster, dashboard,
                                                                           browser):
    cluster.create_sale(1)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#sales-note", "1 open")
    dashboard.send_signal(signal.SIGSTOP)
    gateways = cluster.list_nodes("gateway")
    cluster.kill_nodes(*gateways)
    cluster.start_nodes(*gateways)
    cluster.wait_until_ready(*gateways)
    sale = cluster.create_sale(1)
    claim_and_delete_sale(cluster, sale)
    dashboard.send_signal(signal.SIGCONT)
    wait_until(lambda: list_alarm_names(browser) == [sale], "the alarm is shown")


def test_percentage_is_exact_and_a_paused_sold_out_sale_counts_as_paused(cluster, dashboard,
                                                                         browser):
    cluster.claim_seats(cluster.create_sale(100), [f"key-{index}" for index in range(29)])
    sale = cluster.create_sale(1, hold_seconds=600, waitlist_capacity=0)
    cluster.claim_seat(sale, "a")
    cluster.run_command("sale", "pause", sale)
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, ".sale", "29 of 100 granted")
    assert "29%" in "".join(list_texts(browser, ".sale.open"))
    wait_for_text(browser, "#sales-note", "1 sold out")
    assert "1 open, 1 paused, 1 sold out" in list_texts(browser, "#sales-note")[0]
    Select(browser.find_element(By.ID, "sale-state")).select_by_value("paused")
    assert list_texts(browser, ".name") == [sale]


def test_seats_of_a_tour_and_of_a_filter_and_many_alarms_on_a_phone(cluster, dashboard, browser):
    cluster.run_command("tour", "create", "summer")
    names = [f"summer-2030-wembley-stadium-block-{index}" for index in range(300)]
    create_sales(cluster, names, "TOUR", "summer")
    outsider = cluster.create_sale(100)
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride",
                            {"width": 360, "height": 640, "deviceScaleFactor": 2, "mobile": True})
    sign_in(browser, cluster, dashboard)
    wait_for_text(browser, "#seats", "0 of 400 granted in 301 sales")
    cluster.claim_seat(outsider, "a")
    for index, name in enumerate(names[:240]):
        cluster.claim_seat(name, f"{{fan-{index}}}1")
    wait_for_text(browser, "#seats", "241 of 400 granted in 301 sales")
    Select(browser.find_element(By.ID, "sale-tour")).select_by_value("summer")
    wait_for_text(browser, "#seats", "240 of 300 granted in 300 sales")
    # The chart rises from 0 to 80% of its height, whose unit is 1%.
    assert re.fullmatch(r"M\S+ 100 H\S+ V100 .* V20 H100 V100",
                        browser.find_element(By.ID, "seat-area").get_attribute("d"))
    browser.find_element(By.ID, "sale-name").send_keys("block-29")
    wait_for_text(browser, "#seats", "1 of 11 granted in 11 sales")

    wait_for_text(browser, "#alarm-summary", "240 SOLD OUT")
    assert is_in_viewport(browser, "#alarms")
    assert browser.execute_script("""
        const box = document.querySelector("#alarm-list button").getBoundingClientRect();
        return box.width > 250 && box.right <= innerWidth""")
