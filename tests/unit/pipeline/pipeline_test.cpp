#include <gtest/gtest.h>

#include "server/pipeline/delivery_reporter.h"
#include "server/pipeline/reply_queue.h"
#include "support/recording_port.h"

namespace tallytree {
namespace {

ReplyId add_claim(ReplyQueue& queue, std::string_view sale) {
  constexpr BatchEncoding kEncoding{[](const BatchResults& results, Bytes& output) {
                                      output += results.get_sale_names().read<ByteView>();
                                    },
                                    0, SaleNames::kFirst};
  const BatchElement element{sale, "key"};
  return queue.add_batch({KeyAction::kClaim, {&element, 1}}, kEncoding, {});
}

void complete_claim(ReplyQueue& queue, ReplyId id) { queue.record_results(id, 1, false); }

Bytes encode_operation(const OperationResult&) { return "[operation]"; }

Bytes move_complete_replies(ReplyQueue& queue) {
  Bytes output;
  while (queue.has_ready_reply()) {
    queue.encode_ready_reply(output);
    queue.finish_ready_reply();
  }
  return output;
}

TEST(ReplyQueueTest, KeepsRequestOrder) {
  ReplyQueue queue;
  const ReplyId first_claim = add_claim(queue, "first");
  const ReplyId operation = queue.add_operation(encode_operation, {});
  queue.add_text("[text]");
  const ReplyId second_claim = add_claim(queue, "second");
  complete_claim(queue, second_claim);
  queue.complete_operation(operation, {});
  EXPECT_EQ(move_complete_replies(queue), "");
  EXPECT_EQ(queue.get_text_size(), 17);
  complete_claim(queue, first_claim);
  EXPECT_EQ(move_complete_replies(queue), "first[operation][text]second");
  EXPECT_EQ(queue.get_text_size(), 0);
  EXPECT_EQ(queue.find_pending(first_claim), nullptr);
}

TEST(ReplyQueueTest, KeepsSaleNamesWhileItNeverEmpties) {
  ReplyQueue queue;
  ReplyId previous = add_claim(queue, "0");
  for (int index = 1; index < 1000; ++index) {
    const ReplyId next = add_claim(queue, std::to_string(index));
    complete_claim(queue, std::exchange(previous, next));
    ASSERT_EQ(move_complete_replies(queue), std::to_string(index - 1));
    queue.release_memory();
  }
}

TEST(ReplyQueueTest, DoesNotReuseIdsAfterClear) {
  ReplyQueue queue;
  const ReplyId id = add_claim(queue, "sale");
  queue.clear();
  add_claim(queue, "sale");
  EXPECT_EQ(queue.find_pending(id), nullptr);
}

RecordingPort::Reports report_close_at(std::uint64_t written_size) {
  RecordingPort port;
  DeliveryReporter reporter;
  reporter.add_delivery({.delivery_id = 1}, 0, 10);
  reporter.add_delivery({.delivery_id = 2}, 10, 20);
  reporter.report_written(written_size, port);
  reporter.report_closed(written_size, port);
  return port.reports;
}

TEST(DeliveryReporterTest, ReportsEveryReplyExceptAPartlyWrittenOne) {
  using Reports = RecordingPort::Reports;
  EXPECT_EQ(report_close_at(0), (Reports{{1, false}, {2, false}}));
  EXPECT_EQ(report_close_at(1), (Reports{{2, false}}));
  EXPECT_EQ(report_close_at(9), (Reports{{2, false}}));
  EXPECT_EQ(report_close_at(10), (Reports{{1, true}, {2, false}}));
  EXPECT_EQ(report_close_at(19), (Reports{{1, true}}));
  EXPECT_EQ(report_close_at(20), (Reports{{1, true}, {2, true}}));
}

}  // namespace
}  // namespace tallytree
