// Which reads must not wait long for receipts, because their connection carries other replies.
#include "api_fixture.h"

namespace tallytree {
namespace {

class UrgentReadTest : public ApiTest {
 protected:
  bool is_next_read_urgent(TestClient& client) {
    const std::size_t index = port.operations.size();
    client.send_bytes("SALE.GET show\n");
    wait_for_operations(index + 1);
    return std::get<ReadSale>(port.operations.at(index).operation).is_urgent;
  }
};

TEST_F(UrgentReadTest, ReadAfterAClaimIsNotUrgent) {
  TestClient client = connect_resp();
  client.send_bytes("SALE.CLAIM show a\n");
  EXPECT_FALSE(is_next_read_urgent(client));
  EXPECT_FALSE(is_next_read_urgent(client));
}

TEST_F(UrgentReadTest, ReadsAreUrgentOnceAClaimHasWaitedForOne) {
  TestClient client = connect_resp();
  EXPECT_FALSE(is_next_read_urgent(client));
  client.send_bytes("SALE.CLAIM show a\n");
  EXPECT_TRUE(is_next_read_urgent(client));
}

TEST_F(UrgentReadTest, ReadOfASubscriberIsUrgent) {
  TestClient client = connect_resp();
  client.send_bytes("HELLO 3\nSUBSCRIBE soldout:show\n");
  complete_operation(0, {Status::kUnknownSale});
  client.receive_until("soldout:show\r\n:1\r\n");
  EXPECT_TRUE(is_next_read_urgent(client));
}

}  // namespace
}  // namespace tallytree
