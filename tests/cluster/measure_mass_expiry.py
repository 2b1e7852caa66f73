"""Measures what the expiry of 30 million holds costs another sale, and the root's disk writes.

Usage: TALLYTREE_BINARY=PATH python3 tests/cluster/measure_mass_expiry.py
"""

import tempfile
import time
from pathlib import Path

from api_clients import read_sale
from local_cluster import Cluster

SEAT_COUNT = 30_000_000
WAITLIST_CAPACITY = 18_000_000
QUANTITY = 1000
HOLD_SECONDS = 5
LATER_CLAIM_COUNT = 109


def claim_all_seats(cluster: Cluster, sale: str) -> None:
    with cluster.connect_redis() as connection:
        pipeline = connection.pipeline(transaction=False)
        for index in range(SEAT_COUNT // QUANTITY):
            pipeline.execute_command("SALE.CLAIMN", sale, f"key{index}", QUANTITY)
            if index % 1000 == 999:
                pipeline.execute()


def count_written_bytes(cluster: Cluster) -> int:
    text = Path(f"/proc/{cluster.processes[cluster.list_nodes('root')[0]].pid}/io").read_text()
    return int(dict(line.split(": ") for line in text.splitlines())["write_bytes"])


def measure_expiry(cluster: Cluster) -> None:
    other_sale = cluster.create_sale(SEAT_COUNT)
    sale = cluster.create_sale(SEAT_COUNT, max_quantity=QUANTITY, hold_seconds=HOLD_SECONDS,
                               waitlist_capacity=WAITLIST_CAPACITY)
    due_time = time.monotonic() + HOLD_SECONDS
    claim_all_seats(cluster, sale)
    latencies: list[float] = []
    while len(latencies) % 200 != 0 or read_sale(cluster, sale)["expired"] < SEAT_COUNT:
        start_time = time.monotonic()
        cluster.claim_seat(other_sale, f"probe{len(latencies)}")
        latencies.append(time.monotonic() - start_time)
    latencies.sort()
    print(f"expired in {time.monotonic() - due_time:.1f} s; claims of another sale: "
          f"p99 {1000 * latencies[len(latencies) * 99 // 100]:.0f} ms, "
          f"max {1000 * latencies[-1]:.0f} ms")
    first_count = count_written_bytes(cluster)
    for index in range(LATER_CLAIM_COUNT):
        cluster.claim_seat(other_sale, f"later{index}")
        time.sleep(0.03)
    print(f"{LATER_CLAIM_COUNT} later claims: a root replica wrote "
          f"{(count_written_bytes(cluster) - first_count) / 1e6:.0f} MB")


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        cluster = Cluster(directory)
        try:
            cluster.start_cluster()
            measure_expiry(cluster)
        finally:
            cluster.kill_nodes()


if __name__ == "__main__":
    main()
