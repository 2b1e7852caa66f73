#include "server/pipeline/request_order.h"

#include <gmock/gmock.h>

#include <vector>

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class RequestOrderTest : public testing::Test {
 public:
  ReplyId add_batch(KeyAction action, const std::vector<std::string_view>& keys,
                    std::string_view sale = "show") {
    std::vector<BatchElement> elements;
    elements.reserve(keys.size());
    for (const std::string_view key : keys) {
      elements.push_back({sale, key});
    }
    return add_elements(action, elements);
  }
  ReplyId add_elements(KeyAction action, const std::vector<BatchElement>& elements) {
    const KeyBatch batch{action, elements};
    const ReplyId id = replies.add_batch(batch, {}, {});
    if (order.admit_batch(id, batch)) {
      started_ids.push_back(id);
    }
    return id;
  }
  ReplyId add_claim(std::string_view key = "fan") { return add_batch(KeyAction::kClaim, {key}); }
  ReplyId add_operation(const Operation& operation) {
    const ReplyId id = replies.add_operation([](const OperationResult&) { return Bytes(); }, {});
    if (order.admit_operation(id, operation)) {
      started_ids.push_back(id);
    }
    return id;
  }
  void complete_request(ReplyId id) {
    ReplyQueue::Reply& reply = replies.get_reply(id);
    replies.record_results(id, reply.element_count, false);
    order.finish_request(id);
  }

  // Returns the requests that have started since the previous call.
  std::vector<ReplyId> take_started_ids() {
    while (const auto id = order.take_ready_request()) {
      started_ids.push_back(*id);
    }
    return std::exchange(started_ids, {});
  }

  ReplyQueue replies;
  RequestOrder order{replies};
  std::vector<ReplyId> started_ids;
};

TEST_F(RequestOrderTest, DefersAVoidUntilEveryEarlierClaimOfItsKeyIsAnswered) {
  const ReplyId first_claim = add_claim();
  const ReplyId second_claim = add_claim();
  const ReplyId other_claim = add_claim("guest");
  const ReplyId voiding = add_operation(VoidKey{"show", "fan"});
  add_claim();
  complete_request(second_claim);
  EXPECT_THAT(take_started_ids(), ElementsAre(first_claim, second_claim, other_claim));
  order.release_memory();
  complete_request(first_claim);
  EXPECT_THAT(take_started_ids(), ElementsAre(voiding));
}

TEST_F(RequestOrderTest, DefersACloseButNoReadBehindAClaim) {
  const ReplyId claim = add_claim();
  const ReplyId read = add_operation(ReadSale{"show"});
  const ReplyId close = add_operation(ControlSale{"show", SaleAction::kClose});
  complete_request(read);
  EXPECT_THAT(take_started_ids(), ElementsAre(claim, read));
  complete_request(claim);
  EXPECT_THAT(take_started_ids(), ElementsAre(close));
}

TEST_F(RequestOrderTest, OrdersABatchOfSeveralSalesWithTheChangesOfItsLastSale) {
  const ReplyId claims = add_elements(KeyAction::kClaim, {{"show", "a"}, {"tour", "b"}});
  const ReplyId close = add_operation(ControlSale{"tour", SaleAction::kClose});
  const ReplyId lookups = add_elements(KeyAction::kLookUp, {{"show", "c"}, {"tour", "d"}});
  EXPECT_THAT(take_started_ids(), ElementsAre(claims));
  complete_request(claims);
  EXPECT_THAT(take_started_ids(), ElementsAre(close));
  complete_request(close);
  EXPECT_THAT(take_started_ids(), ElementsAre(lookups));
}

TEST_F(RequestOrderTest, OrdersEachKeyOfABatchWithinItsOwnSale) {
  const ReplyId claims = add_elements(KeyAction::kClaim, {{"show", "a"}, {"tour", "b"}});
  const ReplyId release = add_batch(KeyAction::kRelease, {"b"}, "tour");
  const ReplyId other_release = add_batch(KeyAction::kRelease, {"b"}, "show");
  EXPECT_THAT(take_started_ids(), ElementsAre(claims, other_release));
  complete_request(claims);
  EXPECT_THAT(take_started_ids(), ElementsAre(release));
}

TEST_F(RequestOrderTest, DefersALookupBehindAVoidOfItsKeyOnly) {
  const ReplyId voiding = add_operation(VoidKey{"show", "fan"});
  const ReplyId lookup = add_batch(KeyAction::kLookUp, {"fan"});
  const ReplyId other_lookup = add_batch(KeyAction::kLookUp, {"fan"}, "tour");
  const ReplyId other_voiding = add_operation(VoidKey{"show", "guest"});
  EXPECT_THAT(take_started_ids(), ElementsAre(voiding, other_lookup, other_voiding));
  complete_request(voiding);
  EXPECT_THAT(take_started_ids(), ElementsAre(lookup));
}

TEST_F(RequestOrderTest, DefersAClaimUntilEveryEarlierOperationIsComplete) {
  const ReplyId first_read = add_operation(ReadSale{"show"});
  const ReplyId second_read = add_operation(ReadSale{"tour"});
  const ReplyId claim = add_claim();
  add_operation(ReadSale{"show"});
  take_started_ids();
  complete_request(second_read);
  EXPECT_THAT(take_started_ids(), IsEmpty());
  complete_request(first_read);
  EXPECT_THAT(take_started_ids(), ElementsAre(claim));
}

TEST_F(RequestOrderTest, DefersAReleaseBehindConfirmationsThatStartedWithoutLocks) {
  const ReplyId first = add_batch(KeyAction::kConfirm, {"a", "b"});
  const ReplyId second = add_batch(KeyAction::kConfirm, {"b"});
  EXPECT_THAT(replies.get_reply(second).has_locks, testing::Each(false));
  const ReplyId release = add_batch(KeyAction::kRelease, {"b"});
  complete_request(second);
  EXPECT_THAT(take_started_ids(), ElementsAre(first, second));
  complete_request(first);
  EXPECT_THAT(take_started_ids(), ElementsAre(release));
}

TEST_F(RequestOrderTest, ADeferredRequestDelaysNoOtherKey) {
  const ReplyId slow_claim = add_claim("slow");
  add_batch(KeyAction::kRelease, {"slow"});
  const ReplyId claims = add_batch(KeyAction::kClaim, {"a", "b", "a"});
  const ReplyId releases = add_batch(KeyAction::kRelease, {"a", "c", "a"});
  const ReplyId last_claim = add_claim("c");
  EXPECT_THAT(take_started_ids(), ElementsAre(slow_claim, claims));
  complete_request(claims);
  EXPECT_THAT(take_started_ids(), ElementsAre(releases));
  complete_request(releases);
  EXPECT_THAT(take_started_ids(), ElementsAre(last_claim));
}

}  // namespace
}  // namespace tallytree
