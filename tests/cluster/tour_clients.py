"""Creates tours for the tests of claims."""

import os
from dataclasses import dataclass
from typing import Any

from local_cluster import Cluster, Response


@dataclass
class Tour:
    """A new tour with a limit of 4 seats, whose sales have holds."""

    cluster: Cluster
    name: str
    sales: list[str]

    def format_list(self) -> str:
        return f"{self.name}/{','.join(self.sales)}"

    def send_request(self, action: str, key: str, node_id: str = "gateway-0",
                     **body: Any) -> Response:
        return self.cluster.send_with_retries(
            "POST", f"/v1/tours/{self.name}/{action}", {"sales": self.sales, **body},
            node_id=node_id, token="client", headers={"Idempotency-Key": key})


def create_tour(cluster: Cluster, *capacities: int) -> Tour:
    name = f"tour-{os.urandom(6).hex()}"
    response = cluster.send_with_retries("PUT", f"/v1/tours/{name}", {"max_per_customer": 4})
    assert response.status in (200, 201), response.body
    return Tour(cluster, name, [
        cluster.create_sale(capacity, tour=name, max_quantity=4, hold_seconds=600)
        for capacity in capacities])
