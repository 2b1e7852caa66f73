"""The checkout examples with an order id that nginx refuses in a path."""

import subprocess

import pytest

from local_cluster import TIMEOUT_SECONDS
from proxies import run_nginx
from test_clients import DIRECT_ENVIRONMENT, EXAMPLE_COMMANDS, format_address

pytestmark = pytest.mark.usefixtures("build_clients")


@pytest.mark.parametrize("language", EXAMPLE_COMMANDS)
def test_example_checks_out_orders_with_dot_segments(shared_cluster, language, tmp_path):
    address = (shared_cluster.host, 5083)
    directives = f"""server {{
        listen {format_address(address)};
        location / {{
            proxy_pass http://{format_address(shared_cluster.get_address("gateway-1"))};
        }}
    }}"""

    def check_out_order(sale, name):
        key = name + "/.." * 8 + "/x"
        result = subprocess.run(
            [*EXAMPLE_COMMANDS[language], f"http://{format_address(address)}", sale, key],
            capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
            env=DIRECT_ENVIRONMENT | {"TALLYTREE_TOKEN": shared_cluster.read_token("client")})
        assert result.returncode == 0, result.stderr
        return result.stdout.removeprefix(key).strip()

    first_sale, second_sale = [
        shared_cluster.create_sale(1, hold_seconds=3600, waitlist_capacity=1) for _ in range(2)]
    with run_nginx(directives, address, tmp_path):
        assert [check_out_order(first_sale, name) for name in ("a", "a", "b")] == [
            "1", "1", "position 1"]
        assert check_out_order(second_sale, "unpaid") == "released"
