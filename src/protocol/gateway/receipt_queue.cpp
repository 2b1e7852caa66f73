#include "protocol/gateway/receipt_queue.h"

#include <algorithm>
#include <utility>

#include "protocol/gateway/request_source.h"
#include "protocol/wire/timing.h"

namespace tallytree {
namespace {

// Leaves room for the tag and the length of a ReceiptBatch.
constexpr std::size_t kMaxBatchCount = kMaxRequestSize / sizeof(WrittenReceipt) - 1;
// A shard budgets receipts in seats, and accepts or refuses each request whole.
constexpr SeatCount kMaxReceiptSeatCount = 65'536;

LaneIndex get_lane(std::size_t shard) {
  return get_receipt_lane(get_shard_group(static_cast<std::uint8_t>(shard)));
}

}  // namespace

void ReceiptQueue::add_delivery(const Delivery& delivery, bool is_written) {
  if (!is_written) {
    return add_undelivered(delivery, true);
  }
  if (delivery.delivery_id == kNoReceiptNeeded) {
    return;
  }
  has_queued_receipts_ = true;
  const IndexRange range{delivery.first_index, delivery.quantity};
  if (delivery.shard >= written_.size()) {
    written_.resize(delivery.shard + std::size_t{1});
  }
  std::vector<WrittenReceipt>& receipts = written_[delivery.shard];
  if (!receipts.empty() && receipts.back().sale_id == delivery.sale_id &&
      receipts.back().range.get_end() == range.first_index &&
      receipts.back().range.count + range.count <= kMaxReceiptSeatCount) {
    receipts.back().range.count += range.count;
  } else {
    receipts.push_back({delivery.sale_id, range});
  }
}

void ReceiptQueue::add_undelivered(const Delivery& delivery, bool ends_attempt) {
  if (delivery.delivery_id == kNoReceiptNeeded) {
    return;
  }
  has_queued_receipts_ = true;
  undelivered_.emplace_back(get_lane(delivery.shard),
                            UndeliveredReceipt{delivery.sale_id,
                                               {delivery.first_index, delivery.quantity},
                                               delivery.delivery_id,
                                               ends_attempt});
}

void ReceiptQueue::add_failed_claim(GroupIndex group, const ClaimRequest& claim) {
  std::deque<Bytes>& requests = failed_claims_[get_receipt_lane(group)].unsent_requests;
  if (requests.size() >= kMaxUnsentFailedClaimCount) {
    requests.pop_front();
  }
  requests.push_back(encode(Request(FailedClaim{claim.sale_id, claim.key, claim.attempt})));
}

void ReceiptQueue::handle_answer(const Origin& origin, ByteView request, const Answer& answer) {
  if (answer.status == Status::kOverloaded || answer.status == Status::kUnavailable) {
    refused_.push_back({origin.lane, Bytes(request)});
  } else if (is_request_of_type<FailedClaim>(request)) {
    FailedClaimQueue& queue = failed_claims_.at(origin.lane);
    if (--queue.submitted_count == 0 && queue.unsent_requests.empty()) {
      failed_claims_.erase(origin.lane);
    }
  }
}

TimePoint ReceiptQueue::get_deadline() const {
  if (std::ranges::any_of(failed_claims_,
                          [](const auto& entry) { return entry.second.can_submit(); })) {
    return flush_time_;
  }
  return refused_.empty() ? kNever : retry_time_;
}

void ReceiptQueue::flush(TimePoint now) {
  flush_time_ = now;
  if (!refused_.empty() && now >= retry_time_) {
    retry_time_ = now + kReceiptRetryInterval;
    retry_refused(now);
  }
  submit_failed_claims(now);
  if (!std::exchange(has_queued_receipts_, false)) {
    return;
  }
  for (std::size_t shard = 0; shard < written_.size(); ++shard) {
    submit_written(get_lane(shard), written_[shard], now);
    written_[shard].clear();
  }
  for (const auto& [lane, receipt] : undelivered_) {
    submit_request(lane, receipt, now);
  }
  undelivered_.clear();
}

void ReceiptQueue::retry_refused(TimePoint now) {
  for (auto& [lane, request] : std::exchange(refused_, {})) {
    if (is_request_of_type<FailedClaim>(request)) {
      // It goes to the back, so that the reports of one unavailable sale cannot block the others.
      FailedClaimQueue& queue = failed_claims_.at(lane);
      --queue.submitted_count;
      queue.unsent_requests.push_back(std::move(request));
    } else {
      submit_encoded(lane, request, now);
    }
  }
}

void ReceiptQueue::submit_failed_claims(TimePoint now) {
  for (auto& [lane, queue] : failed_claims_) {
    for (; queue.can_submit(); queue.unsent_requests.pop_front()) {
      ++queue.submitted_count;
      submit_encoded(lane, queue.unsent_requests.front(), now);
    }
  }
}

void ReceiptQueue::submit_written(LaneIndex lane, std::span<const WrittenReceipt> receipts,
                                  TimePoint now) {
  while (!receipts.empty()) {
    std::size_t count = 0;
    SeatCount seat_count = 0;
    do {
      seat_count += receipts[count++].range.count;
    } while (count < std::min(receipts.size(), kMaxBatchCount) &&
             seat_count + receipts[count].range.count <= kMaxReceiptSeatCount);
    batch_.resize(count * sizeof(WrittenReceipt));
    char* output = batch_.data();
    for (const WrittenReceipt& receipt : receipts.first(count)) {
      output = write_encoded(output, receipt);
    }
    submit_request(lane, ReceiptBatch{batch_}, now);
    receipts = receipts.subspan(count);
  }
}

void ReceiptQueue::submit_request(LaneIndex lane, const Request& request, TimePoint now) {
  request_.clear();
  append_encoded(request_, request);
  submit_encoded(lane, request_, now);
}

void ReceiptQueue::submit_encoded(LaneIndex lane, ByteView request, TimePoint now) {
  uplink_.submit_request(lane, {kReceiptSource, lane}, request, now);
}

}  // namespace tallytree
