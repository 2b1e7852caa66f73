#include "loadtest/check/feed_check.h"

#include <gmock/gmock.h>

namespace tallytree {
namespace {

using enum ChangeType;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr KeyId kFirstKey{1, 1};
constexpr KeyId kEntryKey{2, 1};

// Seat 1 has expired, and the entry at position 1 has its offer.
class FeedCheckTest : public testing::Test {
 protected:
  std::vector<std::string_view> find_violations() {
    CheckResult result;
    check_feed_rows("gala", rows, ledger, result);
    std::vector<std::string_view> names;
    for (const Violation kind : {Violation::kFeedOutOfOrder, Violation::kFeedMismatch}) {
      if (result.violation_counts.at(static_cast<std::size_t>(kind)) != 0) {
        names.push_back(format_violation(kind));
      }
    }
    return names;
  }

  std::vector<FeedRow> rows{{kFirstKey, 1, kGranted, true},
                            {kEntryKey, kPositionBase + 1, kWaitlisted},
                            {kFirstKey, 1, kExpired},
                            {kEntryKey, 1, kOffered, true}};
  ExportedLedger ledger{
      .holds = ExportedHolds{.holders = {{1, 0, kFirstKey, false, HoldStatus::kExpired},
                                         {1, 1, kEntryKey, false, HoldStatus::kOffered}},
                             .waitlist = {{1, 1, kEntryKey, false, HoldStatus::kOffered}}}};
};

TEST_F(FeedCheckTest, AcceptsAChangeThatMayFollowTheExport) {
  rows.push_back({.key = kEntryKey, .number = 1, .type = kExpired, .is_before_export = false});
  EXPECT_THAT(find_violations(), IsEmpty());
}

TEST_F(FeedCheckTest, FindsAChangeThatTheExportLacks) {
  rows.push_back({kEntryKey, 1, kConfirmed});
  EXPECT_THAT(find_violations(), ElementsAre("feed_mismatch"));
}

TEST_F(FeedCheckTest, FindsAMissingChange) {
  rows.pop_back();
  EXPECT_THAT(find_violations(), ElementsAre("feed_mismatch"));
}

TEST_F(FeedCheckTest, FindsARepeatedChange) {
  rows.push_back(rows[2]);
  EXPECT_THAT(find_violations(), ElementsAre("feed_out_of_order"));
}

TEST_F(FeedCheckTest, FindsAnOfferBeforeItsReturn) {
  std::swap(rows[2], rows[3]);
  EXPECT_THAT(find_violations(), ElementsAre("feed_out_of_order"));
}

}  // namespace
}  // namespace tallytree
