"""Pipelined requests run concurrently, keep their deadlines and leave no memory behind."""

import time
from contextlib import ExitStack

from api_clients import connect_redis, connect_socket, read_sale, read_status


def test_pipelined_subscriptions_share_round_trips_to_the_root(shared_cluster):
    channel_count = 5000
    sale = shared_cluster.create_sale(1)
    first_message_count = read_status(shared_cluster)["messages_sent"]
    commands = [f"SUBSCRIBE soldout:other-{index}\r\n" for index in range(channel_count)]
    with connect_socket(shared_cluster, "resp_port") as connection:
        connection.sendall(f"AUTH {shared_cluster.read_token('client')}\r\n{''.join(commands)}"
                           f"SUBSCRIBE soldout:{sale}\r\n".encode())
        shared_cluster.claim_seat(sale, "fan", "gateway-1")
        with connection.makefile("rb") as lines:
            assert b"sold_out\r\n" in lines
    assert read_status(shared_cluster)["messages_sent"] - first_message_count < channel_count // 10


def test_claims_that_expire_behind_a_read_take_no_seats(plan_cluster):
    cluster = plan_cluster(shards=1)
    cluster.start_cluster()
    sale = cluster.create_sale(1000)
    cluster.claim_seat(sale, "first")
    pipeline = connect_redis(cluster).pipeline(transaction=False)
    pipeline.execute_command("SALE.GET", sale)
    for index in range(100):
        pipeline.execute_command("SALE.CLAIM", sale, f"key-{index}")
    with cluster.pause_nodes(*cluster.list_nodes("shard")):
        replies = pipeline.execute(raise_on_error=False)
    assert all(str(reply).startswith(("TRYAGAIN", "OVERLOADED")) for reply in replies)
    cluster.claim_seat(sale, "last")
    # Lets any claim that is still queued reach the shard.
    time.sleep(1)
    assert read_sale(cluster, sale)["granted"] == 2


def test_idle_connections_keep_no_arguments(shared_cluster):
    connection_count, argument_count = 400, 16_384
    request = (f"AUTH {shared_cluster.read_token('client')}\r\n*{argument_count}\r\n".encode()
               + b"$1\r\nx\r\n" * argument_count)
    first_size = read_status(shared_cluster)["resident_bytes"]
    with ExitStack() as stack:
        for _ in range(connection_count):
            connection = stack.enter_context(connect_socket(shared_cluster, "resp_port"))
            connection.sendall(request)
            with connection.makefile("rb") as lines:
                assert b"-ERR unknown command 'x'\r\n" in lines
        growth = read_status(shared_cluster)["resident_bytes"] - first_size
    assert growth < connection_count * 32_768
