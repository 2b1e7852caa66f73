#include "protocol/shard/leader/root_session.h"

#include <algorithm>
#include <utility>

namespace tallytree {
namespace {

constexpr std::size_t kMaxDeferredRequestCount = 500'000;

}  // namespace

RootSession::RootSession(Uplink& uplink, Environment& environment, const ShardState& state,
                         raft::Term term)
    : uplink_(uplink),
      environment_(environment),
      term_(term),

      return_window_(environment.get_size_limits().session_item_count) {
  for (const auto& [sale_id, ledger] : state.get_ledgers()) {
    if (ledger->get_allocated_length() < ledger->keys.get_length()) {
      inherited_lengths_.push_back({sale_id, ledger->keys.get_length()});
    }
  }
}

bool RootSession::accept_join_reply(const JoinReply& reply) {
  if (reply.join_id != join_id_ || session_number_ != uplink_.get_session_number()) {
    return false;
  }
  has_join_reply_ = true;
  record_root_time(reply.time);
  return_window_.restart_session();
  needs_barrier_ = !deferred_requests_.empty();
  return true;
}

bool RootSession::defer_request(const Origin& origin, ByteView request, TimePoint now) {
  if (deferred_requests_.size() >= kMaxDeferredRequestCount) {
    return false;
  }
  deferred_requests_.push_back({origin, Bytes(request), now, request_barrier()});
  return true;
}

std::vector<RootSession::DeferredRequest> RootSession::take_confirmed_requests(
    const Barrier& barrier) {
  confirmed_barrier_number_ = barrier.number;
  checking_barrier_number_ = barrier.is_root_checking ? barrier.number : checking_barrier_number_;
  record_root_time(barrier.time);
  std::vector<DeferredRequest> requests;
  for (; !deferred_requests_.empty() && deferred_requests_.front().barrier_number <= barrier.number;
       deferred_requests_.pop_front()) {
    requests.push_back(std::move(deferred_requests_.front()));
  }
  return requests;
}

void RootSession::flush(const ShardState& state, const SaleTable& sales, TimePoint now) {
  while (!deferred_requests_.empty() &&
         deferred_requests_.front().start_time + kRequestTimeout <= now) {
    deferred_requests_.pop_front();
  }
  if (session_number_ != uplink_.get_session_number()) {
    session_number_ = uplink_.get_session_number();
    join_id_ = environment_.generate_random();
    has_join_reply_ = false;
    Join join{join_id_, term_,
              std::max(uplink_.get_directory().get_version(), state.get_directory_version()),
              state.get_root_tick()};
    for (const auto& [sale_id, ledger] : state.get_ledgers()) {
      // What is only proposed can still be committed and shown.
      const SaleServer* sale = sales.find_used_sale(sale_id);
      const LedgerIndex length =
          sale != nullptr ? sale->get_proposed_length() : ledger->get_allocated_length();
      join.allocated_lengths.push_back({sale_id, length});
      if (ledger->get_deliverable_length() > length) {
        join.deliverable_lengths.push_back({sale_id, ledger->get_deliverable_length()});
      }
      if (sale != nullptr && sale->get_holds().offer_hold_seconds) {
        join.assignments.push_back({sale_id, sale->get_holds().proposed_assignments});
      } else if (ledger->holds) {
        join.assignments.push_back({sale_id, ledger->holds->get_data().assignments});
      }
    }
    join.inherited_lengths = inherited_lengths_;
    uplink_.get_outgoing_messages().clear();
    append_alternative<ShardMessage>(uplink_.get_outgoing_messages(), join);
  }
  if (is_established() && std::exchange(needs_barrier_, false)) {
    send_message(Barrier{next_barrier_number_++});
  }
}

}  // namespace tallytree
