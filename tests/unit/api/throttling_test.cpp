#include "api_fixture.h"

namespace tallytree {
namespace {

using ThrottlingTest = ApiTest;

TEST_F(ThrottlingTest, ReportsUnreadRequestsOnlyDuringAnOverload) {
  start_server({.request_memory_percent = 0, .min_in_flight_count = 1});
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\nSALE.CLAIM show b\nSALE.CLAIM show c\n");
  wait_for_claims(1);
  EXPECT_FALSE(server->service.is_throttling_clients());

  server->service.complete_claim(port.claims[0].token, {.status = Status::kOverloaded});
  wait_for_claims(2);
  EXPECT_TRUE(server->service.is_throttling_clients());
  wait_until([this] { return !server->service.is_throttling_clients(); });
}

}  // namespace
}  // namespace tallytree
