#include "single_owner/owner_node.h"

#include <algorithm>
#include <bit>

#include "protocol/tree/message_budget.h"
#include "protocol/wire/packed_list.h"

namespace tallytree::experiments {
namespace {

// A receipt waits this long for a claim whose disk write it can share.
constexpr Duration kMaxReceiptDeferral = 20ms;
constexpr double kUnlimitedMessageRate = 1e12;

}  // namespace

OwnerNode::OwnerNode(const OwnerDesign& design, const raft::ReplicaConfig& config,
                     Environment& environment, raft::LogStore& store, TimePoint now)
    : EnvironmentBase(std::ref(environment), design.filter, std::nullopt),
      ReplicaNode(config, EnvironmentBase::member, store, StateBase::member, now),
      child_message_rate_(design.uses_combiners ? get_shard_child_rate(1, {})
                                                : kUnlimitedMessageRate) {
  state_.set_observer(*this);
}

void OwnerNode::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  ReplicaNode::handle_frame(peer, environment_.filter_received_frame(peer, frame), now);
}

void OwnerNode::change_leadership(std::optional<raft::Term> term, TimePoint /*now*/) {
  leader_.reset();
  if (term) {
    leader_.emplace(Leader{*term, ReadQueue<std::function<void()>>(get_replica())});
  }
}

TimePoint OwnerNode::flush_role(TimePoint now) {
  if (!leader_) {
    return get_combiners().flush({.message_rate = child_message_rate_}, now);
  }
  leader_->reads.release_confirmed([](const auto& send_answer) { send_answer(); });
  const TimePoint proposal_deadline = propose_entry(now);
  const Service service{get_group_bit(kRootGroup) | get_group_bit(get_shard_group(0)),
                        leader_->term};
  // The single owner limits nothing, so that a run shows where it saturates.
  const QuotaAssignment quota{get_request_lane(get_shard_group(0)), compute_quota(kMaxRate, 0ns)};
  return std::min(proposal_deadline,
                  get_combiners().flush(
                      {service, &state_.get_directory(), child_message_rate_, {&quota, 1}}, now));
}

// A child sends its requests again when it learns of the next leader.
void OwnerNode::handle_run(const ReceivedRun& run, TimePoint /*now*/) {
  if (!leader_) {
    return;
  }
  Origin origin = run.origin;
  for (const ByteView request : run.split_requests()) {
    std::visit([&](const auto& decoded) { serve_request(origin, decoded); },
               decode<Request>(request));
    ++origin.sequence;
  }
}

bool OwnerNode::is_own_term(raft::Term term) const { return leader_ && leader_->term == term; }

void OwnerNode::handle_applied_answer(const Answer& answer) {
  if (const std::optional<Origin>& origin = leader_->origins.front()) {
    get_combiners().send_answer(*origin, answer);
  }
  leader_->origins.pop_front();
}

void OwnerNode::serve_request(const Origin& origin, const ClaimRequest& claim) {
  const SaleRecord* record = find_sale(origin, claim.sale_id);
  if (record == nullptr) {
    return;
  }
  if ((!claim.key.empty() && !is_valid_key(claim.key)) || claim.quantity == 0 ||
      claim.quantity > record->settings.max_quantity) {
    throw DecodeError("claim has an invalid key or quantity");
  }
  if (record->state != SaleState::kOpen) {
    // A sold-out sale never changes, so this needs no ReadIndex.
    get_combiners().send_answer(
        origin, claim.key.empty() ? Answer{Status::kSoldOut} : state_.find_answer(claim));
    return;
  }
  leader_->has_urgent_operation = true;
  if (!claim.key.empty()) {
    append_operation(origin, claim);
    return;
  }
  CountedClaims& counted = leader_->counted_claims;
  if (counted.sale_id != claim.sale_id || counted.quantity != claim.quantity) {
    append_counted_claims();
  }
  counted = {claim.sale_id, claim.quantity, counted.count + 1};
  leader_->origins.push_back(origin);
}

void OwnerNode::serve_request(const Origin& origin, const ReceiptBatch& batch) {
  const std::vector<WrittenReceipt> receipts = unpack_list<WrittenReceipt>(batch.receipts);
  if (receipts.empty()) {
    throw DecodeError("receipt batch is empty");
  }
  for (const WrittenReceipt& receipt : receipts) {
    if (find_sale(origin, receipt.sale_id) == nullptr) {
      return;
    }
    // Only a deposed leader can lack these indexes; the gateway then tries again.
    if (std::uint64_t{receipt.range.first_index.get_value()} + receipt.range.count >
        state_.get_ledger(receipt.sale_id).get_allocated_length().get_value()) {
      return get_combiners().send_answer(origin, {Status::kUnavailable});
    }
    append_operation(&receipt == &receipts.back() ? std::optional(origin) : std::nullopt, receipt);
  }
}

// The seats stay unconfirmed: the owner declares no gaps.
void OwnerNode::serve_request(const Origin& origin, const UndeliveredReceipt& /*receipt*/) {
  get_combiners().send_answer(origin, {Status::kOk});
}

void OwnerNode::serve_request(const Origin& origin, const CreateRequest& request) {
  if (!is_valid_sale_name(request.name) || !is_valid_settings(request.settings)) {
    throw DecodeError("create request has an invalid name or settings");
  }
  if (request.settings.opens_at || request.settings.closes_at) {
    get_combiners().send_answer(origin, {Status::kUnavailable});
    return;
  }
  const std::array random_words = {environment_.generate_random(), environment_.generate_random()};
  leader_->has_urgent_operation = true;
  append_operation(origin, CreateCommand{.name = std::string(request.name),
                                         .settings = request.settings,
                                         .hash_key = std::bit_cast<HashKey>(random_words)});
}

void OwnerNode::serve_request(const Origin& origin, const SyncRequest& /*request*/) {
  answer_after_read(origin, [this] { return encode(state_.get_directory().get_version()); });
}

void OwnerNode::serve_request(const Origin& origin, const ReadRequest& request) {
  if (find_sale(origin, request.sale_id) != nullptr) {
    answer_after_read(origin,
                      [this, request] { return encode(state_.read_sale(request.sale_id)); });
  }
}

void OwnerNode::serve_request(const Origin& origin, const PageRequest& request) {
  if (find_sale(origin, request.sale_id) != nullptr) {
    answer_after_read(origin, [this, request] {
      return state_.get_ledger(request.sale_id).encode_page(request);
    });
  }
}

const SaleRecord* OwnerNode::find_sale(const Origin& origin, SaleId sale_id) {
  const SaleRecord* record = state_.get_directory().find_by_id(sale_id);
  if (record == nullptr) {
    get_combiners().send_answer(origin, {Status::kUnavailable});
  }
  return record;
}

void OwnerNode::answer_after_read(const Origin& origin, std::function<Bytes()> create_body) {
  leader_->reads.add_item([this, origin, encode_body = std::move(create_body)] {
    const Bytes body = encode_body();
    get_combiners().send_answer(origin, {.status = Status::kOk, .body = body});
  });
}

template <class Operation>
void OwnerNode::append_operation(const std::optional<Origin>& origin, const Operation& operation) {
  append_counted_claims();
  append_alternative<OwnerOperation>(leader_->operations, operation);
  leader_->origins.push_back(origin);
}

void OwnerNode::append_counted_claims() {
  if (leader_->counted_claims.count > 0) {
    append_alternative<OwnerOperation>(leader_->operations, leader_->counted_claims);
    leader_->counted_claims = {};
  }
}

TimePoint OwnerNode::propose_entry(TimePoint now) {
  append_counted_claims();
  Leader& leader = *leader_;
  if (leader.operations.empty()) {
    return kNever;
  }
  leader.proposal_deadline = std::min(leader.proposal_deadline, now + kMaxReceiptDeferral);
  if (leader.has_urgent_operation || now >= leader.proposal_deadline) {
    get_replica().propose_command(encode(environment_.get_wall_time()) + leader.operations);
    leader.operations.clear();
    leader.has_urgent_operation = false;
    leader.proposal_deadline = kNever;
  }
  return leader.proposal_deadline;
}

}  // namespace tallytree::experiments
