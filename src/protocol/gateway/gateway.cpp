#include "protocol/gateway/gateway.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "protocol/gateway/key_routing.h"
#include "protocol/gateway/lane_selection.h"
#include "protocol/gateway/request_source.h"
#include "protocol/wire/key_hasher.h"

namespace tallytree {
namespace {

using ResultList = boost::container::static_vector<ClaimResult, kMaxRequestRunCount>;

// Sets records[N] to the record of elements[N].sale. Returns the elements that have one.
ElementMask find_records(const SaleDirectory& directory, std::span<const BatchElement> elements,
                         std::span<const SaleRecord*> records) {
  // The elements of a batch for one sale share the name's address.
  const std::string_view first_name = elements.front().sale;
  if (std::ranges::all_of(elements, [first_name](const BatchElement& element) {
        return element.sale.data() == first_name.data() && element.sale.size() == first_name.size();
      })) {
    std::fill_n(records.begin(), elements.size(), directory.find_by_name(first_name));
  } else {
    boost::container::static_vector<std::string_view, kMaxRequestRunCount> names;
    for (const BatchElement& element : elements) {
      names.push_back(element.sale);
    }
    directory.find_by_names({names.data(), names.size()}, records);
  }
  ElementMask known_elements = 0;
  for (unsigned index = 0; index < elements.size(); ++index) {
    known_elements |= records[index] != nullptr ? create_mask(index, 1) : 0;
  }
  return known_elements;
}

// In a tour the customer's tag selects the shard, but the filters hold whole keys.
void hash_whole_keys(ElementMask selection, std::span<const BatchElement> elements,
                     std::span<FilteredClaim> claims) {
  boost::container::static_vector<HashedKey, kMaxRequestRunCount> keys;
  visit_bits(selection, [&](unsigned index) {
    keys.push_back({&claims[index].record->hash_key, elements[index].key});
  });
  hash_claim_keys({keys.data(), keys.size()});
  const HashedKey* next_key = keys.data();
  visit_bits(selection, [&](unsigned index) { claims[index].key_hash = next_key++->key_hash; });
}

}  // namespace

Gateway::Gateway(const TreeConfig& config, Environment& environment,
                 const FilterLimits& filter_limits)
    : environment_(environment),
      shard_count_(config.shard_count),
      tracer_(config.id, environment),
      uplink_(config, environment, *this),
      receipts_(uplink_),
      tasks_(uplink_, environment.get_size_limits(),
             static_cast<AttemptId>(environment.generate_random())),
      filters_(
          [this](LaneIndex lane, ByteView request, TimePoint now) {
            uplink_.submit_request(lane, {.link = kReceiptSource, .lane = lane}, request, now);
          },
          filter_limits, std::bind_front(&Environment::map_shared_memory, &environment)),
      best_available_(tasks_, filters_, std::bind_front(&Gateway::route_elements, this)) {
  uplink_.set_tracer(tracer_);
}

void Gateway::set_client_handler(ClientHandler& handler) {
  client_handler_ = &handler;
  best_available_.set_client_handler(handler);
  changes_.set_client_handler(handler);
  tasks_.set_client_handler(handler, [this](RequestToken token, const ClaimResult& result) {
    best_available_.complete_claims(token, 1, {&result, 1});
  });
}

void Gateway::handle_connect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_connect(peer);
  }
}

void Gateway::handle_disconnect(NodeId peer, TimePoint /*now*/) {
  if (uplink_.is_parent(peer)) {
    uplink_.handle_disconnect(peer);
  }
}

void Gateway::handle_frame(NodeId peer, ByteView frame, TimePoint now) {
  if (!uplink_.is_parent(peer)) {
    throw DecodeError("a gateway accepts frames from its parents only");
  }
  tasks_.advance_time(now);
  uplink_.handle_frame(peer, frame, now);
}

TimePoint Gateway::flush(TimePoint now) {
  tasks_.advance_time(now);
  if (!is_draining_) {
    filters_.flush(now);
  }
  filter_queued_claims();
  changes_.flush(is_draining_);
  tasks_.flush();
  best_available_.flush();
  receipts_.flush(now);
  uplink_.set_grants_subscribed(client_handler_->needs_grants());
  update_evidence(now);
  const TimePoint uplink_deadline = uplink_.flush(now);
  // The loss of a retired shard is no outage.
  outages_.retain_groups(
      get_group_bit(kRootGroup) |
      get_shard_groups(std::max(shard_count_, uplink_.get_directory().get_used_shard_count())));
  fail_pending_claims(outages_.update_groups(uplink_.get_reachable_groups(), now));
  return std::min({uplink_deadline, tasks_.get_deadline(), receipts_.get_deadline(),
                   changes_.get_deadline(), is_draining_ ? kNever : filters_.get_deadline(now),
                   best_available_.needs_flush() ? now + 1ns : kNever});
}

void Gateway::update_evidence(TimePoint now) {
  const bool is_ready = !is_draining_ && uplink_.is_ready_with_root();
  throttle_time_ = client_handler_->is_throttling_clients() ? now : throttle_time_;
  uplink_.set_gateway_evidence({is_ready ? kNever : TimePoint::min(), throttle_time_,
                                is_ready ? uplink_.get_directory().get_version() : 0});
}

void Gateway::begin_drain(TimePoint /*now*/) { is_draining_ = true; }

bool Gateway::is_drained() const {
  return is_draining_ && tasks_.is_idle() && changes_.is_idle() && best_available_.is_idle() &&
         receipts_.is_empty() && uplink_.count_pending_requests() == 0;
}

NodeStatus Gateway::get_status() const {
  NodeStatus status = uplink_.get_status();
  status.is_ready = status.is_ready && !is_draining_;
  status.has_outage = outages_.get_failed_groups() != 0;
  status.claims_received = claims_received_;
  status.filtered_claim_count = filters_.get_refusal_count();
  status.filter_memory_size = filters_.get_memory_size();
  return status;
}

void Gateway::submit_batch(RequestToken first_token, const KeyBatch& batch, TimePoint start_time) {
  claims_received_ += batch.action == KeyAction::kClaim ? batch.elements.size() : 0;
  for (std::size_t offset = 0; offset < batch.elements.size(); offset += kMaxRequestRunCount) {
    const std::size_t count = std::min(kMaxRequestRunCount, batch.elements.size() - offset);
    route_elements(
        first_token + offset, create_mask(0, count),
        {batch.action, batch.elements.subspan(offset, count), batch.is_list, batch.timeout},
        start_time);
  }
}

bool Gateway::try_refuse_claim(const KeyBatch& batch, std::uint32_t claim_count) {
  const BatchElement& claim = batch.elements.front();
  const SaleRecord* record = find_sale(claim.sale);
  // A filter answers most keys without a shard.
  if (record == nullptr || !get_filter_lengths(*record).empty() ||
      find_claim_refusal(*record, claim.quantity) ||
      !uplink_.try_refuse_claims(*record, claim_count, batch.timeout)) {
    return false;
  }
  claims_received_ += claim_count;
  return true;
}

void Gateway::route_elements(RequestToken token, ElementMask selection, const KeyBatch& batch,
                             TimePoint start_time) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): find_records sets the used ones.
  std::array<const SaleRecord*, kMaxRequestRunCount> records;
  const ElementMask known_elements =
      selection & find_records(uplink_.get_directory(), batch.elements, records);
  // A sale list is not the name of a sale.
  if (ElementMask unknown_elements = selection ^ known_elements) {
    unknown_elements = best_available_.start_claims(token, unknown_elements, batch, start_time);
    if (unknown_elements != 0) {
      start_unresolved_batch(tasks_, token, unknown_elements, start_time, batch);
    }
  }
  boost::container::static_vector<HashedKey, kMaxRequestRunCount> keys;
  visit_bits(known_elements, [&](unsigned index) {
    keys.push_back(
        {&records[index]->hash_key, get_routing_text(*records[index], batch.elements[index].key)});
  });
  hash_claim_keys({keys.data(), keys.size()});

  const bool is_claim = batch.action == KeyAction::kClaim;
  // NOLINTBEGIN(cppcoreguidelines-pro-type-member-init): the masks select the used elements.
  std::array<FilteredClaim, kMaxRequestRunCount> routes;
  std::array<Status, kMaxRequestRunCount> refusals;
  // NOLINTEND(cppcoreguidelines-pro-type-member-init)
  ElementMask routed_elements = known_elements;
  const auto refuse_element = [&](Status status, unsigned index) {
    refusals[index] = status;
    routed_elements ^= create_mask(index, 1);
  };
  ElementMask tagged_claims = 0;
  const HashedKey* next_key = keys.data();
  visit_bits(known_elements, [&](unsigned index) {
    const SaleRecord& record = *records[index];
    const BatchElement& element = batch.elements[index];
    const HashedKey& routing = *next_key++;
    routes[index] = {&record, routing.key_hash, select_shard(routing.key_hash, record.shard_count),
                     is_claim && has_filter(record, resolve_options(record, element))};
    tagged_claims |= ElementMask{routes[index].has_filter && record.tour_id != 0} << index;
    if (record.state != SaleState::kDeleted && routing.key.empty()) {
      refuse_element(Status::kUntaggedKey, index);
    } else if (const auto refusal = find_claim_refusal(record, is_claim ? element.quantity : 1)) {
      refuse_element(*refusal, index);
    }
  });
  hash_whole_keys(tagged_claims, batch.elements, routes);
  // The alarm alone decides nothing: the key may belong to a winner who retries.
  visit_bits(is_claim ? filters_.find_excluded_claims(routes, routed_elements) : 0,
             [&](unsigned index) { refuse_element(get_filter_refusal(*records[index]), index); });
  LaneMembers lanes;
  visit_bits(routed_elements, [&](unsigned index) {
    const GroupIndex group = get_shard_group(routes[index].shard);
    // A shard with an outage would delay the other shards' results for the batch's whole timeout.
    // Batches of one key would take all of a client's connections.
    if ((outages_.get_failed_groups() & get_group_bit(group)) != 0 &&
        (batch.is_list || (routes[index].has_filter &&
                           filters_.has_whole_filter(records[index]->id, routes[index].shard)))) {
      refuse_element(Status::kUnavailable, index);
    } else {
      lanes.add_element(batch.elements[index].has_customer_token
                            ? get_request_lane(group)
                            : select_key_lane(group, batch.action, records[index]),
                        index);
    }
  });
  if (routed_elements != known_elements) {
    refuse_elements(token, known_elements ^ routed_elements, batch.action, refusals);
  }
  for (const auto& [lane, members] : lanes.get_lanes()) {
    const unsigned first = std::countr_zero(members);
    const Origin origin{
        .link = create_claim_link(start_time) + (is_claim ? kClaimSource : kOperationSource),
        .lane = lane,
        .sequence = token + first};
    submit_members(origin, members >> first, std::span(records).subspan(first),
                   {batch.action, batch.elements.subspan(first), batch.is_list, batch.timeout},
                   start_time);
  }
}

void Gateway::refuse_elements(RequestToken token, ElementMask elements, KeyAction action,
                              std::span<const Status> statuses) {
  if (action != KeyAction::kClaim) {
    return visit_bits(elements, [&](unsigned index) {
      client_handler_->complete_operation(token + index, {statuses[index]});
    });
  }
  ResultList results;
  visit_bits(elements, [&](unsigned index) { results.emplace_back().status = statuses[index]; });
  best_available_.complete_claims(token, elements, {results.data(), results.size()});
}

void Gateway::submit_members(Origin origin, MemberMask members,
                             std::span<const SaleRecord* const> records, const KeyBatch& batch,
                             TimePoint start_time) {
  const auto submit_set = [&](const auto& create_request) {
    uplink_.submit_set(
        origin, members,
        [&](unsigned index) {
          return create_request(*records[index], batch.elements[index], origin.sequence + index);
        },
        start_time, batch.timeout);
  };
  if (batch.action == KeyAction::kClaim) {
    visit_bits(members, [&](unsigned /*index*/) { origin.is_traced |= tracer_.sample_claim(); });
    if (origin.is_traced) {
      tracer_.start_claim(origin, uplink_.get_next_trace_id(origin.lane), records.front()->name);
    }
    submit_set([this](const SaleRecord& record, const BatchElement& element, RequestToken token) {
      return ClaimRequest{record.id,
                          element.quantity,
                          element.key,
                          record.opening_count,
                          tasks_.create_attempt_id(),
                          resolve_options(record, element),
                          best_available_.get_skipped_sales(token)};
    });
  } else if (batch.action == KeyAction::kLookUp) {
    submit_set([](const SaleRecord& record, const BatchElement& element, RequestToken /*token*/) {
      return LookupRequest{record.id, element.key};
    });
  } else {
    const HoldAction action = get_hold_action(batch.action);
    submit_set(
        [action](const SaleRecord& record, const BatchElement& element, RequestToken /*token*/) {
          return HoldRequest{record.id, action, element.key, element.expires_at};
        });
  }
}

void Gateway::submit_operation(RequestToken token, Operation operation, TimePoint start_time) {
  tasks_.advance_time(start_time);
  // Reads can be as frequent as claims, and one of a known sale has a single step.
  const auto* read = std::get_if<ReadSale>(&operation);
  const SaleRecord* record = read == nullptr ? nullptr : find_sale(read->sale);
  if (record != nullptr && record->state != SaleState::kDeleted) {
    const LaneIndex lane = get_request_lane(kRootGroup);
    const Bytes request =
        encode(kVariantTag<Request, ReadRequest>, ReadRequest{record->id, read->is_urgent});
    uplink_.submit_request(lane, {.link = kOperationSource, .lane = lane, .sequence = token},
                           request, start_time);
    return;
  }
  if (auto* changes = std::get_if<ReadChanges>(&operation)) {
    return changes_.start_read(token, std::move(*changes), start_time);
  }
  // Voids are not batched, so those that wait for one shard would take all of a client's
  // connections.
  if (const auto* voiding = std::get_if<VoidKey>(&operation)) {
    const SaleRecord* sale = find_sale(voiding->sale);
    if (sale != nullptr && sale->state != SaleState::kDeleted &&
        (outages_.get_failed_groups() & get_group_bit(select_key_group(*sale, voiding->key))) !=
            0) {
      return client_handler_->complete_operation(token, {Status::kUnavailable});
    }
  }
  std::visit(
      [this](auto& request) {
        if constexpr (requires { request.hash_key; }) {
          request.hash_key = std::bit_cast<HashKey>(
              std::array{environment_.generate_random(), environment_.generate_random()});
        }
      },
      operation);
  start_operation(tasks_, token, start_time, operation);
}

void Gateway::report_delivery(const Delivery& delivery, bool is_written) {
  receipts_.add_delivery(delivery, is_written);
  if (delivery.trace_number != 0 && is_written) {
    tracer_.record_write(delivery.trace_number);
  }
}

const SaleRecord* Gateway::find_sale(std::string_view name) const {
  return uplink_.get_directory().find_by_name(name);
}

void Gateway::handle_answer(const Origin& origin, ByteView request, const Answer& answer) {
  const GroupIndex group = get_lane_group(origin.lane);
  const LinkKey source = get_request_source(origin);
  if (origin.is_traced) {
    tracer_.finish_claim(origin, 0, tasks_.get_time());
  }
  if (answer.status == Status::kWrongShard &&
      (source == kClaimSource || source == kOperationSource)) {
    reroute_request(tasks_, origin.sequence, get_claim_start_time(origin, tasks_.get_time()),
                    request);
  } else if (source == kClaimSource) {
    resubmit_claim(tasks_, origin.sequence, get_claim_start_time(origin, tasks_.get_time()), group,
                   std::get<ClaimRequest>(decode<Request>(request)));
  } else if (source == kOperationSource && group == kRootGroup) {
    client_handler_->complete_operation(origin.sequence, create_read_result(answer));
  } else if (source == kOperationSource) {
    resubmit_release(tasks_, origin.sequence, get_claim_start_time(origin, tasks_.get_time()),
                     group, std::get<HoldRequest>(decode<Request>(request)));
  } else if (is_request_of_type<FilterRequest>(request)) {
    filters_.handle_answer(request, answer);
  } else if (source == kReceiptSource) {
    receipts_.handle_answer(origin, request, answer);
  } else if (!tasks_.handle_answer(origin, answer) && answer.grant) {
    receipts_.add_delivery(create_claim_result(group, answer).delivery, false);
  }
}

void Gateway::handle_answer_set(const Origin& origin, MemberMask members, const Answer& answer) {
  if (get_request_source(origin) != kClaimSource) {
    return complete_key_requests(origin, members, answer);
  }
  const unsigned count = std::popcount(members);
  ResultList results;
  if (answer.has_grants()) {
    for (unsigned rank = 0; rank < count; ++rank) {
      results.push_back(
          create_grant_result(get_lane_group(origin.lane), answer.status, answer.get_grant(rank)));
    }
  } else {
    results.assign(count, create_refusal(origin.lane, answer.status, count));
  }
  if (origin.is_traced && members % 2 != 0) {
    ClaimResult& first = results.front();
    first.delivery.trace_number = tracer_.finish_claim(
        origin, answer.status == Status::kGranted ? first.seat : 0, tasks_.get_time());
  }
  best_available_.complete_claims(origin.sequence, members, {results.data(), results.size()});
}

ClaimResult Gateway::create_refusal(LaneIndex lane, Status status, unsigned count) {
  const Duration delay =
      status == Status::kOverloaded ? uplink_.schedule_retries(lane, count) : Duration();
  return {.status = status, .retry_after_ms = static_cast<std::uint16_t>(delay / 1ms)};
}

void Gateway::complete_key_requests(const Origin& origin, MemberMask members,
                                    const Answer& answer) {
  const GroupIndex group = get_lane_group(origin.lane);
  if (!answer.has_grants()) {
    const OperationResult result =
        answer.status == Status::kOverloaded
            ? OperationResult{answer.status,
                              create_refusal(origin.lane, answer.status, std::popcount(members))}
            : create_key_result(group, answer);
    return visit_bits(members, [&](unsigned index) {
      client_handler_->complete_operation(origin.sequence + index, result);
    });
  }
  ResultList confirmations;
  MemberMask confirmed_members = 0;
  unsigned rank = 0;
  visit_bits(members, [&](unsigned index) {
    const ClaimResult result = create_grant_result(group, answer.status, answer.get_grant(rank++));
    if (is_confirmation(result)) {
      confirmations.emplace_back(result).status = Status::kGranted;
      confirmed_members |= create_mask(index, 1);
    } else {
      client_handler_->complete_operation(origin.sequence + index, {answer.status, result});
    }
  });
  if (confirmed_members != 0) {
    client_handler_->complete_confirmations(origin.sequence, confirmed_members,
                                            {confirmations.data(), confirmations.size()});
  }
}

std::optional<Status> Gateway::find_filter_refusal(const ClaimRequest& claim) {
  const SaleRecord* record = uplink_.get_directory().find_by_id(claim.sale_id);
  // A refusal would tell BestAvailable that the skipped sales have refused the key too.
  if (record == nullptr || !has_filter(*record, claim.options) || !claim.skipped_sales.empty()) {
    return std::nullopt;
  }
  return filters_.find_refusal(*record, hash_claim_key(record->hash_key, claim.key),
                               select_key_shard(*record, claim.key), claim.options);
}

void Gateway::filter_queued_claims() {
  const FilterUpdates updates = filters_.take_updates();
  const auto find_refusal = [&](const Origin& origin, ByteView request) -> std::optional<Status> {
    // In a tour, most pending claims are for other sales. The id is a claim's first field.
    if (get_request_source(origin) != kClaimSource ||
        !updates.sale_ids.contains(Decoder(request.substr(1)).read<SaleId>())) {
      return std::nullopt;
    }
    return find_filter_refusal(std::get<ClaimRequest>(decode<Request>(request)));
  };
  visit_groups(updates.groups, [&](GroupIndex group) {
    uplink_.answer_queued_requests(get_request_lane(group), find_refusal);
  });
}

void Gateway::fail_pending_claims(GroupMask groups) {
  visit_groups(groups & ~get_group_bit(kRootGroup), [this](GroupIndex group) {
    const auto shard = static_cast<std::uint8_t>(group - get_shard_group(0));
    const auto find_failure = [this, shard](const Origin& origin,
                                            ByteView request) -> std::optional<Status> {
      if (get_request_source(origin) != kClaimSource) {
        return std::nullopt;
      }
      const auto claim = std::get<ClaimRequest>(decode<Request>(request));
      if (!filters_.has_whole_filter(claim.sale_id, shard)) {
        return std::nullopt;
      }
      return find_filter_refusal(claim).value_or(Status::kUnavailable);
    };
    uplink_.answer_queued_requests(get_request_lane(group), find_failure);
  });
}

void Gateway::handle_unmatched_grant(GroupIndex group, const Grant& grant) {
  receipts_.add_unmatched_delivery(create_grant_result(group, Status::kGranted, grant).delivery);
}

void Gateway::handle_failed_claim(GroupIndex group, ByteView request) {
  receipts_.add_failed_claim(group, std::get<ClaimRequest>(decode<Request>(request)));
}

bool Gateway::is_abandoned(const Origin& origin) const {
  return get_request_source(origin) == kClaimSource &&
         !client_handler_->is_claim_awaited(origin.sequence);
}

void Gateway::handle_sale_change(const SaleRecord& record) {
  outages_.expect_groups(get_shard_groups(record.shard_count));
  filters_.handle_sale_change(record);
  changes_.handle_sale_change();
  client_handler_->handle_sale_change(record);
}

}  // namespace tallytree
