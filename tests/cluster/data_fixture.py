"""Writes and loads the files in tests/fixtures.

Usage: data_fixture.py OUTPUT_DIRECTORY [VERSION]

Writes data-VERSION.tar.xz and cluster-VERSION.toml with the binary that TALLYTREE_BINARY selects.
VERSION defaults to that of the binary, and can have a suffix after a hyphen.
"""

import itertools
import json
import re
import shutil
import sys
import tarfile
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from api_clients import close_before_grant, connect_socket, encode_http_claim, list_seats, read_sale
from clock_offset import (YEAR_SECONDS, build_offset_library, preload_offset_library,
                          set_clock_offset)
from local_cluster import BASE_PORT, Cluster, run_tallytree, wait_until

EXPECTED_FILE_NAME = "expected.json"
MAX_QUANTITY = 4
KEYS_PER_PHASE = 20
FILLER_CLIENT_COUNT = 6
# The writer's clocks are ahead, so that no stored hold has expired when a test loads the archive,
# and the stored incarnations are above the reader's wall time.
CLOCK_OFFSET_SECONDS = 50 * YEAR_SECONDS
# A replica with little state writes a snapshot 5 s after a deletion.
ERASURE_TIMEOUT_SECONDS = 10


def send_admin_request(cluster, method, path, body=None):
    response = cluster.send_with_retries(method, f"/v1/sales{path}", body)
    assert response.status in (200, 201), response.body
    return response.body


def send_claim(cluster, sale, key, quantity):
    """Returns the arguments and the outcome."""
    response = cluster.claim_seat(sale, key, body={"quantity": quantity})
    return {"sale": sale, "key": key, "quantity": quantity, "status": response.status,
            "result": response.body if response.status < 300 else response.body["code"]}


def retry_claim(cluster, claim):
    return send_claim(cluster, claim["sale"], claim["key"], claim["quantity"])


def list_replicas(cluster):
    return cluster.list_nodes("root") + cluster.list_nodes("shard")


def look_up_key(cluster, sale, key):
    return send_admin_request(cluster, "GET", f"/{sale}/claims/{key}")


def confirm_key(cluster, sale, key):
    return send_admin_request(cluster, "POST", f"/{sale}/claims/{key}/confirm",
                              {"expires_at": look_up_key(cluster, sale, key)["expires_at"]})


def wait_for_status(cluster, sale, key, status):
    wait_until(lambda: look_up_key(cluster, sale, key)["status"] == status, f"{key} is {status}")


def read_sale_state(cluster, settings):
    sale = settings["sale"]
    state = {"settings": settings, "seats": list_seats(cluster, sale)}
    if settings["state"] != "failed":
        state["counter"] = read_sale(cluster, sale)
    if settings.get("waitlist_capacity"):
        state["waitlist"] = send_admin_request(cluster, "GET", f"/{sale}/waitlist")["positions"]
        state["lookups"] = {row["key"]: look_up_key(cluster, sale, row["key"])
                            for row in state["seats"] + state["waitlist"]}
    return state


def read_state(cluster):
    sales = send_admin_request(cluster, "GET", "")["sales"]
    return {settings["sale"]: read_sale_state(cluster, settings) for settings in sales}


def read_feed(cluster, after=None):
    """Returns the changes after the cursor, sorted stably by sale and key, and the last cursor."""
    changes = []
    while True:
        response = cluster.send_with_retries(
            "GET", f"/v1/changes?after={after}" if after else "/v1/changes")
        assert response.status == 200, response.body
        changes += response.body["changes"]
        after = response.body["next_after"]
        if not response.body["has_more"]:
            return sorted(changes, key=lambda change: (change["sale"], change["key"] or "")), after


def read_incarnation(cluster, node_id):
    """Returns the number that the replica's latest process has logged."""
    return int(re.findall(rf"{node_id}: incarnation (\d+)",
                          cluster.get_log_path(node_id).read_text())[-1])


def claim_batch(cluster, sale, phase):
    return [send_claim(cluster, sale, f"{phase}-{index}", 1 + index % MAX_QUANTITY)
            for index in range(KEYS_PER_PHASE)]


def create_gap(cluster, sale, key):
    gap_count = read_sale(cluster, sale)["gaps"]
    with connect_socket(cluster) as connection:
        close_before_grant(cluster, connection, encode_http_claim(cluster, sale, key))
    wait_until(lambda: read_sale(cluster, sale)["gaps"] > gap_count, "the seat is a gap")


def remove_pacing_key(config_text: str) -> str:
    """The changelog's upgrade step for a cluster.toml of 0.1.0."""
    return re.sub(r"(?m)^pacing\b.*\n", "", config_text)


def create_sales(cluster, phase):
    """Creates the sale PHASE-STATE for each state, and returns claims whose retries must match."""
    claims = []
    for state, capacity, action in (
            ("open", 1000, None), ("sold_out", 42, None), ("paused", 1000, ("POST", "/pause")),
            ("closed", 1000, ("POST", "/close")), ("deleted", 1, ("DELETE", ""))):
        sale = f"{phase}-{state}"
        send_admin_request(cluster, "PUT", f"/{sale}",
                           {"capacity": capacity, "max_quantity": min(capacity, MAX_QUANTITY)})
        if state == "deleted":
            send_claim(cluster, sale, "only", 1)
        else:
            claims += claim_batch(cluster, sale, phase)
        if state in ("sold_out", "deleted"):
            wait_until(lambda: read_sale(cluster, sale)["state"] == "sold_out", "the alarm fires")
        if action:
            send_admin_request(cluster, action[0], f"/{sale}{action[1]}")
    send_admin_request(cluster, "PUT", f"/{phase}-scheduled",
                       {"capacity": 10, "opens_at": "2200-01-01T00:00:00Z"})

    sale = f"{phase}-open"
    create_gap(cluster, sale, "gap")
    send_claim(cluster, sale, "voided", 2)
    for key in "voided", "voided-without-seat":
        send_admin_request(cluster, "POST", f"/{sale}/claims/{key}/void")
        claims.append(send_claim(cluster, sale, key, 2))
    return claims + [send_claim(cluster, f"{phase}-{state}", "refused", 1)
                     for state in ("paused", "closed", "deleted", "scheduled")]


def create_format_2_sales(cluster, phase):
    """Like create_sales, with edits, `closes_at`, and a key in each status of a sale with holds."""
    sale = f"{phase}-edited"
    send_admin_request(cluster, "PUT", f"/{sale}", {"capacity": 2})
    send_admin_request(cluster, "PATCH", f"/{sale}",
                       {"capacity": 3, "closes_at": "2200-01-01T00:00:00Z"})
    first_claims = [send_claim(cluster, sale, "first", 1)]

    sale = f"{phase}-expired"
    send_admin_request(cluster, "PUT", f"/{sale}",
                       {"capacity": 1, "hold_seconds": 1, "waitlist_capacity": 2})
    first_claims += [send_claim(cluster, sale, key, 1) for key in ("hold", "offer")]
    wait_for_status(cluster, sale, "offer", "expired")
    send_admin_request(cluster, "POST", f"/{sale}/close")

    sale = f"{phase}-holds"
    send_admin_request(cluster, "PUT", f"/{sale}", {
        "capacity": 5, "max_quantity": 2, "hold_seconds": 3600, "waitlist_capacity": 10})
    # The first four keys have the seats. Of the three that return, "waiting" keeps the last.
    for key, quantity in (("held", 1), ("confirmed", 1), ("released", 2), ("voided", 1),
                          ("left", 1), ("accepted", 1), ("offered", 1), ("waiting", 2)):
        first_claims.append(send_claim(cluster, sale, key, quantity))
    for path in "left/release", "released/release", "voided/void":
        send_admin_request(cluster, "POST", f"/{sale}/claims/{path}")
    for key in "accepted", "offered":
        wait_for_status(cluster, sale, key, "offered")
    for key in "confirmed", "accepted":
        confirm_key(cluster, sale, key)
    wait_until(lambda: read_sale(cluster, sale)["through_position"] == 4, "three seats moved")
    return [retry_claim(cluster, claim) for claim in first_claims]


def create_format_3_sales(cluster, phase):
    """Like create_sales, with `first_seat`, edits of holds, added seats, and a partial offer."""
    sale = f"{phase}-partial"
    send_admin_request(cluster, "PUT", f"/{sale}", {
        "capacity": 2, "max_quantity": 2, "hold_seconds": 2, "waitlist_capacity": 4})
    first_claims = []
    for key in "kept", "returned":
        first_claims.append(send_claim(cluster, sale, key, 1))
        confirm_key(cluster, sale, key)
    first_claims.append(send_claim(cluster, sale, "partial", 2))
    send_admin_request(cluster, "POST", f"/{sale}/claims/returned/void")
    wait_for_status(cluster, sale, "partial", "offered")
    assert confirm_key(cluster, sale, "partial")["quantity"] == 1

    sale = f"{phase}-added"
    send_admin_request(cluster, "PUT", f"/{sale}", {
        "capacity": 3, "first_seat": 1001, "hold_seconds": 3600, "waitlist_capacity": 4})
    first_claims.append(send_claim(cluster, sale, "short", 1))
    send_admin_request(cluster, "PATCH", f"/{sale}", {"hold_seconds": 7200})
    first_claims += [send_claim(cluster, sale, key, 1)
                     for key in ("long", "voided", "first", "second", "waiting")]
    send_admin_request(cluster, "PATCH", f"/{sale}", {"waitlist_capacity": 10})
    send_admin_request(cluster, "PATCH", f"/{sale}", {"capacity": 4})
    assert cluster.send_with_retries("POST", f"/v1/sales/{sale}/claims/voided/void",
                                     token="client").status == 200
    wait_until(lambda: read_sale(cluster, sale)["through_position"] == 2, "two seats are offered")
    send_admin_request(cluster, "POST", f"/{sale}/pause")
    return [retry_claim(cluster, claim) for claim in first_claims]


def send_tour_request(cluster, method, path, body=None):
    response = cluster.send_with_retries(method, f"/v1/tours{path}", body)
    assert response.status in (200, 201), response.body
    return response.body


def create_tour(cluster, phase):
    """Like create_sales, with the tour PHASE-tour, whose limits are 3 seats and 3 claims.

    The customer "full" has 3 seats, one of them in a deleted sale. "frequent" has made 3 claims and
    has no seat. "waiting" has 1 seat and 1 position.
    """
    tour = f"{phase}-tour"
    send_tour_request(cluster, "PUT", f"/{tour}", {"max_per_customer": 2})
    send_tour_request(cluster, "PATCH", f"/{tour}",
                      {"max_per_customer": 3, "max_claims_per_customer": 3})
    for name, capacity in ("large", 100), ("small", 3), ("deleted", 2):
        send_admin_request(cluster, "PUT", f"/{tour}-{name}", {
            "tour": tour, "capacity": capacity, "max_quantity": 2, "hold_seconds": 3600})
    large_sale, small_sale, deleted_sale = (f"{tour}-{name}"
                                            for name in ("large", "small", "deleted"))
    for key in "{full}deleted", "{waiting}deleted":
        send_claim(cluster, deleted_sale, key, 1)
    confirm_key(cluster, deleted_sale, "{full}deleted")
    send_admin_request(cluster, "POST", f"/{deleted_sale}/claims/{{waiting}}deleted/release")
    first_claims = [send_claim(cluster, small_sale, "{full}held", 2),
                    send_claim(cluster, large_sale, "{waiting}held", 1)]
    for index in range(3):
        first_claims.append(send_claim(cluster, large_sale, f"{{frequent}}{index}", 1))
        send_admin_request(cluster, "POST", f"/{large_sale}/claims/{{frequent}}{index}/release")
    first_claims.append(send_claim(cluster, small_sale, "{last}held", 1))
    assert cluster.claim_seat(small_sale, "{waiting}entry", body={"waitlist": True}).status == 202
    send_admin_request(cluster, "POST", f"/{deleted_sale}/close")
    send_admin_request(cluster, "DELETE", f"/{deleted_sale}")
    refused_claims = [send_claim(cluster, large_sale, key, quantity) for key, quantity in (
        ("{full}refused", 1), ("{frequent}refused", 1), ("{waiting}refused", 2))]
    assert all(claim["result"] == "customer_limit" for claim in refused_claims), refused_claims
    return [retry_claim(cluster, claim) for claim in first_claims] + refused_claims


def create_failed_sale(cluster, phase):
    """Like create_sales. Gives shard 0 the disks that it had before the sale's second batch."""
    sale = f"{phase}-failed"
    send_admin_request(cluster, "PUT", f"/{sale}", {"capacity": 1000, "max_quantity": MAX_QUANTITY})
    claim_batch(cluster, sale, "kept")
    wait_for_receipts(cluster)
    node_ids = [node_id for node_id in cluster.list_nodes("shard")
                if cluster.nodes[node_id]["shard"] == 0]
    backup_directory = cluster.directory / f"{phase}-backup"
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        shutil.copytree(cluster.get_data_directory(node_id), backup_directory / node_id)
    cluster.start_nodes(*node_ids)
    claim_batch(cluster, sale, "lost")
    wait_for_receipts(cluster)
    cluster.kill_nodes(*node_ids)
    for node_id in node_ids:
        shutil.rmtree(cluster.get_data_directory(node_id))
        (backup_directory / node_id).rename(cluster.get_data_directory(node_id))
    cluster.start_nodes(*node_ids)
    cluster.wait_until_ready(*node_ids)
    wait_until(lambda: cluster.send_with_retries("GET", f"/v1/sales/{sale}").status == 500,
               "the loss is detected")
    return [send_claim(cluster, sale, "refused", 1)]


def wait_for_receipts(cluster):
    wait_until(lambda: not any(sale.get("counter", {}).get("unconfirmed")
                               for sale in read_state(cluster).values()), "every receipt is stored")


def list_snapshot_times(cluster):
    """Returns each replica's time of its snapshot, or 0 if it has none."""
    paths = [cluster.get_data_directory(node_id) / "snapshot" for node_id in list_replicas(cluster)]
    return [path.stat().st_mtime if path.exists() else 0 for path in paths]


def replace_trailing_root_disks(cluster):
    """Once a root replica has a snapshot, makes the others receive one.

    A follower that trails writes few records, and would take minutes to compact its own log.
    """
    node_ids = cluster.list_nodes("root")
    lagging_ids = [node_id for node_id in node_ids
                   if not (cluster.get_data_directory(node_id) / "snapshot").exists()]
    for node_id in lagging_ids if lagging_ids != node_ids else ():
        cluster.kill_nodes(node_id)
        shutil.rmtree(cluster.get_data_directory(node_id))
        cluster.start_nodes(node_id)
        cluster.wait_until_ready(node_id)


def force_snapshots(cluster, replaces_disks=False):
    """Each commit adds a padded record to the logs, until every replica compacts."""
    start_time = time.time()
    for index in itertools.count():
        if min(list_snapshot_times(cluster)) > start_time:
            time.sleep(ERASURE_TIMEOUT_SECONDS)
            return
        if replaces_disks:
            replace_trailing_root_disks(cluster)
        # Deleting the sales keeps their keys out of the snapshots.
        sale = f"filler-{index}"
        send_admin_request(cluster, "PUT", f"/{sale}", {"capacity": 1000})
        with ThreadPoolExecutor(FILLER_CLIENT_COUNT) as executor:
            responses = executor.map(partial(cluster.claim_seat, sale), map(str, range(1000)))
            assert all(response.status == 200 for response in responses)
        send_admin_request(cluster, "POST", f"/{sale}/close")
        send_admin_request(cluster, "DELETE", f"/{sale}")


def read_cluster_id(cluster):
    return tomllib.loads(cluster.config_path.read_text())["cluster_id"]


def write_archive(cluster, version, archive_path):
    preload_offset_library(cluster, build_offset_library(cluster.directory),
                           *list_replicas(cluster))
    set_clock_offset(cluster, CLOCK_OFFSET_SECONDS, *list_replicas(cluster))
    cluster.start_cluster()
    has_format_2 = version != "0.1.0"

    def create_all_sales(phase):
        # create_sales is last, so that the nodes are killed before its deletion causes a snapshot.
        return (create_failed_sale(cluster, phase)
                + (create_format_2_sales(cluster, phase) if has_format_2 else [])
                + (create_format_3_sales(cluster, phase) if version >= "0.3.0" else [])
                + (create_tour(cluster, phase) if version >= "0.6.0" else [])
                + create_sales(cluster, phase))

    claims = create_all_sales("snapshot")
    force_snapshots(cluster, replaces_disks=has_format_2)
    snapshot_times = list_snapshot_times(cluster)
    claims += create_all_sales("log") + claim_batch(cluster, "snapshot-open", "log")
    wait_for_receipts(cluster)
    expected = {"cluster_id": read_cluster_id(cluster), "claims": claims,
                "sales": read_state(cluster)}
    if version >= "0.6.0":
        expected["tours"] = send_tour_request(cluster, "GET", "")["tours"]
        expected["changes"], expected["cursor"] = read_feed(cluster)
    if has_format_2:
        expected["incarnations"] = {node_id: read_incarnation(cluster, node_id)
                                    for node_id in list_replicas(cluster)}
    cluster.kill_nodes()
    assert list_snapshot_times(cluster) == snapshot_times, "a snapshot includes the log-* sales"
    pack_archive(cluster, expected, archive_path)


def pack_archive(cluster, expected, archive_path):
    (cluster.directory / EXPECTED_FILE_NAME).write_text(json.dumps(expected, indent=1))
    with tarfile.open(archive_path, "w:xz", preset=9) as archive:
        for name in EXPECTED_FILE_NAME, "data":
            archive.add(cluster.directory / name, name)


def write_paused_holds_archive(cluster, archive_path):
    """Stores only the sale "gala", which is paused and has one hold for the key "order"."""
    preload_offset_library(cluster, build_offset_library(cluster.directory),
                           *list_replicas(cluster))
    set_clock_offset(cluster, CLOCK_OFFSET_SECONDS, *list_replicas(cluster))
    cluster.start_cluster()
    send_admin_request(cluster, "PUT", "/gala", {"capacity": 10, "hold_seconds": 3600})
    cluster.claim_seat("gala", "order")
    send_admin_request(cluster, "POST", "/gala/pause")
    wait_for_receipts(cluster)
    cluster.kill_nodes()
    pack_archive(cluster, {"cluster_id": read_cluster_id(cluster), "sales": {}}, archive_path)


def load_fixture(cluster, archive_path):
    """Gives a cluster that has not started the archive's data and id. Returns expected.json."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(cluster.directory)
    expected = json.loads((cluster.directory / EXPECTED_FILE_NAME).read_text())
    cluster.config_path.write_text(
        cluster.config_path.read_text().replace(read_cluster_id(cluster), expected["cluster_id"]))
    return expected


def main():
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1])
    version = sys.argv[2] if sys.argv[2:] else run_tallytree("--version").stdout.split()[-1]
    group_options = ("--root-replicas", 5) if version >= "0.3.0" else ()
    with tempfile.TemporaryDirectory() as directory:
        run_tallytree("plan", "--gateways", 3, "--combiners", 2, "--shards", 2, *group_options,
                      "--plaintext-clients", "--hosts",
                      "192.0.2.1@a,192.0.2.2@b,192.0.2.3@c", "--base-port", BASE_PORT,
                      "--out", f"{directory}/plan")
        shutil.copyfile(f"{directory}/plan/cluster.toml",
                        output_directory / f"cluster-{version.split('-')[0]}.toml")
        cluster = Cluster(Path(directory) / "cluster", *group_options)
        try:
            write_archive(cluster, version, output_directory / f"data-{version}.tar.xz")
        finally:
            cluster.kill_nodes()


if __name__ == "__main__":
    main()
