// What a client gets from a gateway whose own thread is saturated.
#include "api_fixture.h"

namespace tallytree {
namespace {

using LoadSheddingTest = ApiTest;

TEST_F(LoadSheddingTest, AnswersThePendingClaimsAndThenRefusesAndCloses) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\nCLIENT TIMEOUT 1\n");
  wait_for_claims(1);
  // Stands for other connections that always have input.
  const net::BatchHook hook(server->loop, [this] { server->loop.skip_deferral(); });
  // These keep the socket full, and get no replies.
  const Bytes blank_lines(1'000'000, '\n');
  wait_until([&] {
    client.send_available(blank_lines);
    return server->clients.get_statistics().shed_connection_count == 1;
  });
  EXPECT_TRUE(server->service.is_throttling_clients());
  grant_claim(0, 11);
  EXPECT_THAT(client.receive_until_closed(),
              testing::StartsWith(":11\r\n+OK\r\n-OVERLOADED the gateway cannot keep up"));
  EXPECT_EQ(port.reports, (Reports{{11, true}}));
}

TEST_F(LoadSheddingTest, KeepsAConnectionOfConfirmationsUntilItSendsAClaim) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CONFIRM show a 2027-01-15T08:00:00Z\nCLIENT TIMEOUT 1\n");
  run_loop();
  const net::BatchHook hook(server->loop, [this] { server->loop.skip_deferral(); });
  const auto has_shed = [this] {
    return server->clients.get_statistics().shed_connection_count > 0;
  };
  const Bytes blank_lines(1'000'000, '\n');
  wait_until([&] {
    client.send_available(blank_lines);
    return server->loop.get_saturation_duration() > 200ms;
  });
  EXPECT_FALSE(has_shed());
  client.send_bytes("SALE.CLAIM show b\n");
  wait_until([&] {
    client.send_available(blank_lines);
    return has_shed();
  });
}

}  // namespace
}  // namespace tallytree
