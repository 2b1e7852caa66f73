#include "gateway/receipt_queue.h"

#include <algorithm>
#include <utility>

#include "gateway/request_source.h"

namespace tallytree {
namespace {

constexpr Duration kRetryInterval = 50ms;

}  // namespace

void ReceiptQueue::add_delivery(const Delivery& delivery, bool is_written) {
  if (delivery.delivery_id == kNoReceiptNeeded) {
    return;
  }
  const LaneIndex lane = get_receipt_lane(get_shard_group(delivery.shard));
  const IndexRange range{delivery.first_index, delivery.quantity};
  if (!is_written) {
    queued_.push_back({lane, GoneReceipt{delivery.sale_id, range, delivery.delivery_id}});
    return;
  }
  // Replies are written in the clients' order, which interleaves the shards.
  constexpr std::ptrdiff_t kSearchLength = 64;
  const auto search_end = queued_.rbegin() + std::min(kSearchLength, std::ssize(queued_));
  const auto previous = std::find_if(queued_.rbegin(), search_end,
                                     [lane](const Receipt& other) { return other.lane == lane; });
  auto* written =
      previous == search_end ? nullptr : std::get_if<WrittenReceipt>(&previous->request);
  if (written != nullptr && written->sale_id == delivery.sale_id &&
      written->range.get_end() == range.first_index) {
    written->range.count += range.count;
  } else {
    queued_.push_back({lane, WrittenReceipt{delivery.sale_id, range}});
  }
}

void ReceiptQueue::handle_answer(const Origin& origin, ByteView request, const Answer& answer) {
  if (answer.status == Status::kOverloaded || answer.status == Status::kUnavailable) {
    refused_.push_back({origin.lane, decode<Request>(request)});
  }
}

void ReceiptQueue::flush(TimePoint now) {
  if (now >= get_deadline()) {
    retry_time_ = now + kRetryInterval;
    std::vector<Receipt> receipts = std::exchange(refused_, {});
    submit_all(receipts, now);
  }
  submit_all(queued_, now);
}

void ReceiptQueue::submit_all(std::vector<Receipt>& receipts, TimePoint now) {
  for (const Receipt& receipt : receipts) {
    request_.clear();
    append_encoded(request_, receipt.request);
    uplink_.submit_request(receipt.lane, {kReceiptSource, receipt.lane}, request_, now);
  }
  receipts.clear();
}

}  // namespace tallytree
