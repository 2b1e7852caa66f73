// The time from which a request's deadline runs.
#include <thread>

#include "api_fixture.h"

namespace tallytree {
namespace {

using ArrivalTimeTest = ApiTest;

constexpr Duration kSocketWait = 100ms;

TEST_F(ArrivalTimeTest, IncludesTheWaitInTheSocket) {
  TestClient client = connect_resp();
  // The kernel starts to take timestamps asynchronously after the first socket has enabled them.
  for (std::size_t index = 0; index < 100; ++index) {
    const TimePoint send_time = std::chrono::steady_clock::now();
    ASSERT_NE(client.send_available("SALE.CLAIM show a\n"), 0);
    std::this_thread::sleep_for(kSocketWait);
    const TimePoint read_time = std::chrono::steady_clock::now();
    grant_claim(index, 1);
    ASSERT_GE(port.claims[index].start_time, send_time - 1ms);
    if (port.claims[index].start_time < read_time - kSocketWait / 2) {
      return;
    }
  }
  FAIL() << "every start_time is the time of the read";
}

TEST_F(ArrivalTimeTest, ExcludesTheWaitForAnEarlierExclusiveOperation) {
  TestClient client = connect_http();
  client.send_bytes(encode_request("GET /v1/sales/show/seats", kAdminToken));
  wait_for_operations(1);
  client.send_bytes(encode_http_claim("a"));
  run_loop();
  client.send_bytes(encode_http_claim("b"));
  run_loop(kSocketWait);
  const TimePoint resume_time = server->loop.get_now();
  complete_operation(0, {Status::kOk, SeatPage{}});
  wait_for_claims(2);
  EXPECT_GE(port.claims[0].start_time, resume_time);
  EXPECT_GE(port.claims[1].start_time, resume_time);
}

}  // namespace
}  // namespace tallytree
