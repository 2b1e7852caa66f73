#include "tour_fixture.h"

namespace tallytree {
namespace {

using TourControlTest = TourFixture;

TEST_F(TourControlTest, APauseSucceedsDuringAStreamOfRequestsToTheToursSales) {
  create_sale("sale", kPlainSettings);
  int count = 0;
  for (; cluster.get_gateway().find_sale("sale")->state != SaleState::kPaused && count < 100;
       ++count) {
    cluster.start_operation(CreateSale{
        .sale = "new" + std::to_string(count), .settings = kPlainSettings, .tour = "tour"});
    if (count == 20) {
      cluster.start_operation(ControlTour{"tour", SaleAction::kPause});
    }
    cluster.run_for(1ms);
  }
  EXPECT_LT(count, 100);
  cluster.run_for(100ms);
  EXPECT_FALSE(cluster.has_pending_request());
}

TEST_F(TourControlTest, AControlThatIsNotRetriedDelaysOtherRequestsOnlyBriefly) {
  create_sale("sale", kPlainSettings);
  expect_status(ControlTour{"tour", SaleAction::kPause, "admin", 1}, Status::kVersionConflict);
  const TimePoint start_time = cluster.get_time();
  expect_status(ControlSale{"sale", SaleAction::kPause});
  EXPECT_LT(cluster.get_time() - start_time, 600ms);
}

}  // namespace
}  // namespace tallytree
