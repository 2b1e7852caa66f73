"""Reads, metrics and the OpenAPI file agree with the ledger and the replies."""

from pathlib import Path

import yaml

from api_clients import list_seats, read_sale
from local_cluster import Cluster, wait_until
from test_holds import change_hold, wait_for_status
from test_monitoring import get_metrics


def test_read_counts_a_void_after_a_release_or_an_expiry(shared_cluster: Cluster) -> None:
    cluster = shared_cluster
    for hold_seconds, status in ((3600, "released"), (1, "expired")):
        sale = cluster.create_sale(5, max_quantity=2, hold_seconds=hold_seconds,
                                   waitlist_capacity=0)
        cluster.claim_seat(sale, "a", body={"quantity": 2})
        if status == "released":
            change_hold(cluster, sale, "a", "release")
        wait_for_status(cluster, sale, "a", status)
        for _ in range(2):
            change_hold(cluster, sale, "a", "void")
            assert [row["voided"] for row in list_seats(cluster, sale)] == [True, True]
            reading = read_sale(cluster, sale)
            assert (reading["voided"], reading[status], reading["returned"]) == (2, 2, 2)


def test_state_metric_of_a_sold_out_sale_with_a_waitlist(shared_cluster: Cluster) -> None:
    sale = shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=5)
    shared_cluster.claim_seat(sale, "a")
    sample = f'tallytree_sale_state{{sale="{sale}",state="sold_out"}} 1'
    wait_until(lambda: sample in get_metrics(shared_cluster, "root-0"), "the state is sold_out")


def test_sale_id_has_the_int64_format() -> None:
    document = yaml.safe_load((Path(__file__).parents[2] / "docs/openapi.yaml").read_text())
    formats = {schema["properties"]["sale_id"].get("format")
               for schema in document["components"]["schemas"].values()
               if "sale_id" in schema.get("properties", {})}
    assert formats == {"int64"}
