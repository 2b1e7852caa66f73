"""HTTPS clients that close their connection with a claim in flight."""

import asyncio
import json
import ssl

import pytest

from api_clients import encode_http_claim


@pytest.mark.xfail(reason="close_notify without a FIN counts as a half-close",
                   raises=AssertionError, strict=False)
def test_seat_of_a_client_that_has_sent_close_notify_is_not_acknowledged(plan_cluster):
    cluster = plan_cluster(gateways=1, shards=1)
    cluster.config_path.write_text("tls_on_loopback = true\n" + cluster.config_path.read_text())
    cluster.start_nodes(*cluster.nodes)
    cluster.run_command("init", "--timeout", 60)
    cluster.run_command("sale", "create", "show", "--capacity", 10)
    context = ssl.create_default_context(cafile=cluster.secrets_directory / "ca.crt")

    async def claim_and_close():
        _, writer = await asyncio.open_connection(*cluster.get_address(), ssl=context)
        with cluster.pause_nodes(*cluster.list_nodes("shard")):
            writer.write(encode_http_claim(cluster, "show", "a"))
            await asyncio.sleep(0.05)
            writer.close()
            await asyncio.sleep(0.05)
        await asyncio.sleep(1)

    asyncio.run(claim_and_close())
    reading = json.loads(cluster.run_command("sale", "show", "show", "--json").stdout)
    assert reading["count"] == reading["unconfirmed"]
