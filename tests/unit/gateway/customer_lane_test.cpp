#include "tour_fixture.h"

namespace tallytree {
namespace {

using CustomerLaneTest = TourFixture;

// Only the requests in the other lane count towards the degradation that extends holds.
TEST_F(CustomerLaneTest, TheLookupsAndReleasesOfCustomersShareTheLaneOfClaims) {
  create_sale("floor", create_hold_settings(10));
  cluster.run_for(100ms);
  // Returns true if the gateway has answered at once.
  const auto is_refused = [this](KeyAction action, bool has_customer_token) {
    const BatchElement element{
        .sale = "floor", .key = "{ann}1", .has_customer_token = has_customer_token};
    const std::size_t previous_count = cluster.get_result_count();
    cluster.start_batch({action, {&element, 1}});
    return cluster.get_result_count() != previous_count;
  };
  while (!is_refused(KeyAction::kClaim, false)) {
  }
  for (const KeyAction action : {KeyAction::kLookUp, KeyAction::kRelease}) {
    EXPECT_FALSE(is_refused(action, false));
    EXPECT_TRUE(is_refused(action, true));
    EXPECT_EQ(cluster.get_last_result().status, Status::kOverloaded);
  }
}

}  // namespace
}  // namespace tallytree
