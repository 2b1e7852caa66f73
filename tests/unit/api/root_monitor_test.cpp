#include <gmock/gmock.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using RootMonitorTest = ApiTest;

// A probe that waits behind other requests to the root can outlast kRequestTimeout.
TEST_F(RootMonitorTest, StreamEndsWhileTheFirstProbeIsPending) {
  change_sale(SaleState::kOpen);
  int probe_count = 0;
  port.handle_probe = [&probe_count] { ++probe_count; };
  TestClient client = connect_http();
  client.send_bytes(encode_request("GET /v1/sales/show/events", kClientToken));
  complete_operation(0, {Status::kOk, port.sales.at("show")});
  EXPECT_THAT(client.receive_until_closed(), testing::StartsWith("HTTP/1.1 200 "));
  EXPECT_EQ(probe_count, 1);
}

}  // namespace
}  // namespace tallytree
