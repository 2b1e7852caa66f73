"""`tallytree tour`, on a real cluster."""

import csv
import json
from pathlib import Path

from api_clients import format_future_time, read_sale
from local_cluster import Cluster


def test_a_tour_of_1000_sales_from_creation_to_deletion(cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "sales.csv"
    names = [f"big-{index:04}" for index in range(1000)]
    opens_at = format_future_time(3600)

    def create_tour(capacity: int, *options: str) -> dict[str, int]:
        rows = [f"{name},{capacity},{600 if index % 2 else ''}" for index, name in enumerate(names)]
        path.write_text("\r\n".join(["\ufeffSale,Capacity,Hold seconds", *rows]))
        return dict(cluster.run_json_command("tour", "create", "big", "--sales", path, "--opens-at",
                                             opens_at, *options))

    reading = create_tour(3, "--max-per-customer", "4")
    assert reading.items() >= {"scheduled_sales": 1000, "capacity": 3000}.items()
    assert create_tour(3, "--max-per-customer", "4") == create_tour(3) == reading
    del names[20:]
    assert create_tour(4).items() >= {"capacity": 3020, "max_per_customer": 4}.items()
    assert cluster.run_json_command("tour", "open", "big")["open_sales"] == 1000
    for name in ("big-0999", "big-0000"):
        assert cluster.claim_seat(name, "{ann}1").status == 200
    assert cluster.run_json_command("tour", "pause", "big")["paused_sales"] == 1000
    assert cluster.run_json_command("tour", "resume", "big")["granted"] == 2
    edited = cluster.run_json_command("tour", "edit", "big", "--public-availability", "true")
    assert cluster.run_json_command("tour", "list")["tours"] == [edited]
    assert cluster.run_json_command("tour", "show", "big")["public_availability"]

    rows = csv.DictReader(cluster.run_command("tour", "export", "big").stdout.splitlines())
    assert [(row["sale"], row["seat"], row["key"], row["status"]) for row in rows] == [
        ("big-0000", "1", "{ann}1", ""), ("big-0999", "1", "{ann}1", "held")]

    assert "tour close" in cluster.run_command("tour", "delete", "big", check=False).stderr
    assert cluster.run_json_command("tour", "close", "big")["closed_sales"] == 1000
    assert cluster.run_json_command("tour", "delete", "big") == {"tour": "big", "state": "deleted"}
    assert cluster.run_json_command("sale", "list") == {"sales": []}
    assert "unknown_tour" in cluster.run_command("tour", "export", "big", check=False).stderr


def test_errors_name_their_line(shared_cluster: Cluster, tmp_path: Path) -> None:
    path = tmp_path / "sales.csv"

    def create_tour(text: str) -> str:
        path.write_text(text)
        result = shared_cluster.run_command("tour", "create", "small", "--sales", path, check=False)
        assert result.returncode == 1
        return str(result.stderr)

    assert f"{path}:3: capacity" in create_tour("sale,capacity\na,1\nb,many\n")
    assert shared_cluster.run_json_command("tour", "list") == {"tours": []}
    error = create_tour(f"sale,capacity\n{shared_cluster.create_sale(1)},1\na,2\n")
    assert "1 of 2 sales failed" in error and f"{path}:2: " in error and "its tour differs" in error
    shared_cluster.run_command("sale", "create", "b", "--capacity", 1, "--tour", "small")
    assert read_sale(shared_cluster, "b")["tour"] == "small"
    unsold = shared_cluster.run_command("tour", "export", "small", "--status", "unsold", "--json")
    assert list(map(json.loads, unsold.stdout.splitlines())) == [
        {"sale": "a", "seat": 1}, {"sale": "a", "seat": 2}, {"sale": "b", "seat": 1}]
