"""A tour's limit per customer, against real processes."""

from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from api_clients import get_error
from local_cluster import Cluster
from tour_clients import create_tour

CUSTOMER_COUNT = 10
KEYS_PER_CUSTOMER = 12


def test_limit_is_exact_across_gateways_and_a_restart(cluster: Cluster) -> None:
    tour = create_tour(cluster, 100, 100, 100)
    gateways = cluster.list_nodes("gateway")

    def claim_seat(number: int) -> tuple[int, int]:
        customer, order = divmod(number, KEYS_PER_CUSTOMER)
        response = cluster.claim_seat(tour.sales[order % len(tour.sales)],
                                      f"{{fan{customer}}}{order}", gateways[order % len(gateways)])
        assert response.status == 200 or get_error(response) == (409, "customer_limit")
        return customer, response.status

    def claim_all_keys() -> list[tuple[int, int]]:
        with ThreadPoolExecutor(KEYS_PER_CUSTOMER) as pool:
            return list(pool.map(claim_seat, range(CUSTOMER_COUNT * KEYS_PER_CUSTOMER)))

    results = claim_all_keys()
    assert Counter(customer for customer, status in results if status == 200) == dict.fromkeys(
        range(CUSTOMER_COUNT), 4)
    cluster.kill_nodes()
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_healthy()
    assert claim_all_keys() == results
