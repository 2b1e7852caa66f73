"""What Redis clients rely on, and the phpredis code of docs/integration.md."""

import re

from api_clients import EventStream, connect_socket
from local_cluster import REPOSITORY
from test_clients import start_program

CLAIM_LOOP = """
while ($key = trim(fgets(STDIN))) {
    try {
        echo claimSeat($argv[1], (int) $argv[2], $argv[3], $argv[4], $key), "\\n";
    } catch (RedisException) {
        echo "unknown\\n";
    }
}
"""


def test_subscribe_confirms_every_channel_before_the_first_message(shared_cluster):
    sold_out_sale, open_sale = shared_cluster.create_sale(1), shared_cluster.create_sale(1)
    shared_cluster.claim_seat(sold_out_sale, "a")
    events = EventStream(shared_cluster, shared_cluster.get_address(), sold_out_sale)
    assert events.read_event() == "sold_out"
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(f"AUTH {shared_cluster.read_token('client')}\r\n"
                           f"SUBSCRIBE soldout:{sold_out_sale} soldout:{open_sale}\r\n".encode())
        kinds = (line.strip() for line in connection.makefile()
                 if line.strip() in ("subscribe", "message"))
        assert [next(kinds) for _ in range(3)] == ["subscribe", "subscribe", "message"]


def test_phpredis_recipe_keeps_replies_with_their_keys_after_a_timeout(shared_cluster, tmp_path):
    recipe = re.search("```php\n(.*?)```", (REPOSITORY / "docs/integration.md").read_text(), re.S)
    (tmp_path / "claim.php").write_text(f"<?php\n{recipe[1]}{CLAIM_LOOP}")
    sale = shared_cluster.create_sale(3)
    for key in "abc":
        shared_cluster.claim_seat(sale, key)
    with start_program("php", tmp_path / "claim.php", *shared_cluster.get_address(port="resp_port"),
                       shared_cluster.read_token("client"), sale) as process:
        def send_claim(key):
            print(key, file=process.stdin)
            return process.stdout.readline().strip()

        def claim_seat(key):
            return next(reply for reply in map(send_claim, [key] * 10) if reply != "unknown")

        assert claim_seat("a") == "1"
        with shared_cluster.pause_nodes("gateway-0"):
            assert send_claim("b") == "unknown"
        assert [claim_seat("b"), claim_seat("c")] == ["2", "3"]
