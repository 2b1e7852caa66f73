#include "protocol/shard/leader/settlement_server.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

// Returns the length of the prefix without its waitlist positions. Precondition: it is logged.
LedgerIndex get_seat_length(const Ledger& ledger, const SettleRequest& request) {
  return ledger.holds ? std::min(request.prefix.length, ledger.holds->get_seat_length())
                      : request.prefix.length;
}

SettleReply create_reply(const Ledger& ledger, const SettleRequest& request,
                         const PrefixCounts& counts, bool is_settled) {
  SettleReply reply{request.prefix.sale_id, request.settle_id, counts, is_settled};
  if (ledger.holds && request.offers) {
    reply.holds = ledger.holds->count_prefix(request.prefix.length, request.offers->last_position);
  } else if (!ledger.holds) {
    reply.counts.voided = ledger.voids.count_prefix(request.prefix.length);
  }
  return reply;
}

}  // namespace

void SettlementServer::Watch::pop_request() {
  requests.pop_front();
  replied_count -= replied_count > 0 ? 1 : 0;
}

void SettlementServer::handle_request(const SettleRequest& request) {
  SaleServer* sale = sales_.find_sale(request.prefix.sale_id);
  if (sale == nullptr) {
    return;
  }
  std::unique_ptr<Watch>& watch = watches_[request.prefix.sale_id];
  if (!watch) {
    watch = std::make_unique<Watch>();
  }
  while (!watch->requests.empty() &&
         watch->requests.front().request.settle_id < request.first_open_id) {
    watch->pop_request();
  }
  watch->requests.push_back(
      {request, replica_.request_read(), sale->get_deliveries().get_revocation_count()});
  watch->last_request_time = context_.now;
  if (request.first_open_id == request.settle_id) {
    // The root keeps a sale's receipt counts only while it has a settlement.
    watch->sent_receipt_count = 0;
  }
}

TimePoint SettlementServer::flush(bool has_reports) {
  if (watches_.empty()) {
    return kNever;
  }
  if (!has_reports && context_.now < next_check_time_) {
    return next_check_time_;
  }
  // A busy shard has its next reports by then. A frame in between would delay them.
  next_check_time_ = context_.now + (has_reports ? 2 * kRaftInterval : kSettleCheckInterval);
  bool has_requests = false;
  for (auto entry = watches_.begin(); entry != watches_.end();) {
    Watch& watch = *entry->second;
    SaleServer* sale = sales_.find_sale(entry->first);
    if (sale != nullptr) {
      flush_watch(*sale, watch);
    }
    // Only the root ends a request, since its later settlements wait for the earlier ones.
    const Duration age = context_.now - watch.last_request_time;
    has_requests = has_requests || (!watch.requests.empty() && age < kRequestTimeout);
    // A read may need this shard's later receipts, even if its prefix is settled.
    const bool has_ended = sale == nullptr || (watch.requests.empty() && age >= kDeliveryTimeout);
    entry = has_ended ? watches_.erase(entry) : std::next(entry);
  }
  return has_requests ? next_check_time_ : kNever;
}

void SettlementServer::flush_watch(SaleServer& sale, Watch& watch) {
  const SaleId sale_id = sale.get_record().id;
  const Ledger& ledger = sale.get_ledger();
  DeliveryTracker& deliveries = sale.get_deliveries();
  for (; !watch.requests.empty(); watch.pop_request()) {
    OpenRequest& open = watch.requests.front();
    const auto counts = prepare_reply(sale, open)
                            ? deliveries.settle_prefix(get_seat_length(ledger, open.request),
                                                       open.start_revocation_count, context_.now)
                            : std::nullopt;
    if (!counts) {
      break;
    }
    if (open.request.is_final) {
      deliveries.record_counted_prefix(LedgerIndex(counts->granted), open.start_revocation_count);
    }
    root_.send_message(create_reply(ledger, open.request, *counts, true));
  }
  for (; watch.replied_count < watch.requests.size(); ++watch.replied_count) {
    OpenRequest& open = watch.requests[watch.replied_count];
    if (!prepare_reply(sale, open)) {
      break;
    }
    root_.send_message(create_reply(
        ledger, open.request,
        deliveries.count_prefix(get_seat_length(ledger, open.request), context_.now), false));
  }
  const SeatCount receipt_count =
      ledger.deliveries.count_prefix(ledger.get_allocated_seat_length()).acknowledged;
  if (std::exchange(watch.sent_receipt_count, receipt_count) != receipt_count) {
    root_.send_message(ReceiptCount{sale_id, receipt_count});
  }
}

bool SettlementServer::prepare_reply(const SaleServer& sale, OpenRequest& open) const {
  SettleRequest& request = open.request;
  if (open.read_number > replica_.get_confirmed_read() || sale.is_suspect() ||
      holds_.has_late_offer(sale.get_record()) || (request.is_draining && !sale.is_drained())) {
    return false;
  }
  // After a resume, a prefix that kept growing would never settle. The allocated length is the
  // shorter one while an unverified root withholds a block.
  if (std::exchange(request.is_draining, false)) {
    request.prefix.length =
        std::max(request.prefix.length, sale.get_ledger().get_allocated_length());
  }
  if (const HoldLedger* holds = sale.get_ledger().holds.get();
      holds != nullptr && request.offers &&
      holds->get_data().assignments.length < request.offers->assignment_count) {
    return false;
  }
  // What a read, a seat page or the alarm has shown is then durable at both levels, so a root that
  // loses it is detected.
  return sale.get_ledger().logged_block_length >= request.prefix.length;
}

}  // namespace tallytree
