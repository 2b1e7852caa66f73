#include "protocol/shard/leader/request_server.h"

#include <spdlog/spdlog.h>

#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "protocol/shard/leader/skipped_sales.h"

namespace tallytree {
namespace {

// Bounds the memory of the encoded pages, and the time for which one flush scans.
constexpr std::size_t kMaxPendingPageSize = std::size_t{16} << 20U;

// Returns 0, which is no sale's id, for a request that names no sale.
SaleId get_request_sale_id(const Request& request) {
  return std::visit(
      [](const auto& alternative) -> SaleId {
        using Type = std::decay_t<decltype(alternative)>;
        if constexpr (kVariantTag<Request, Type> < kVariantTag<Request, ReadRequest> ||
                      std::is_same_v<Type, FilterRequest> || std::is_same_v<Type, HoldRequest> ||
                      std::is_same_v<Type, ClientVoidRequest> ||
                      std::is_same_v<Type, FailedClaim>) {
          return alternative.sale_id;
        } else if constexpr (std::is_same_v<Type, ReceiptBatch> ||
                             std::is_same_v<Type, SyncTourRequest> ||
                             std::is_same_v<Type, JournalRequest>) {
          return 0;
        } else {
          throw DecodeError("a shard received a request that is meant for the root");
        }
      },
      request);
}

// Returns the key of a lookup, confirmation or release. Unlike a void, the gateway may have routed
// those by a movable record.
std::optional<ByteView> find_unpinned_key(const Request& request) {
  if (const auto* lookup = std::get_if<LookupRequest>(&request)) {
    return lookup->key;
  }
  const auto* hold = std::get_if<HoldRequest>(&request);
  return hold != nullptr ? std::optional(hold->key) : std::nullopt;
}

// The barrier brings every block, seal and deletion that the root committed before the request.
bool needs_barrier(const SaleServer& sale, const Origin& origin, const Request& request) {
  const auto* hold = std::get_if<HoldRequest>(&request);
  return std::holds_alternative<LookupRequest>(request) ||
         (hold != nullptr && HoldRequestServer::needs_barrier(sale, *hold)) ||
         (sale.get_ledger().is_deletion_prepared && !is_receipt_lane(origin.lane));
}

// Copying a decoded request would load whole words that were just stored in parts, which stalls.
// Precondition: Type has no sequence or optional.
template <class Type>
[[gnu::flatten]] void decode_into(ByteView input, Type& request) {
  Decoder decoder(input);
  decoder.read_into(request);
  if (!decoder.is_empty()) {
    throw DecodeError("request has trailing bytes");
  }
}

}  // namespace

RequestServer::RequestServer(const Dependencies& dependencies)
    : context_(dependencies.context),
      sales_(dependencies.sales),
      directory_(dependencies.directory),
      replica_(dependencies.replica),
      root_(dependencies.root),
      filters_(dependencies.filters),
      holds_(dependencies.holds),
      journal_(dependencies.journal),
      confirmed_actions_(replica_) {}

void RequestServer::handle_requests(Origin origin, std::span<const ByteView> requests) {
  while (!requests.empty()) {
    const std::size_t count = handle_prefix(origin, requests, false);
    origin = origin.advance_by(count);
    requests = requests.subspan(count);
  }
}

void RequestServer::handle_deferred_requests(Origin origin, std::span<const ByteView> requests,
                                             bool is_directory_confirmed) {
  // After an error the requests are handled one by one, so that only the invalid ones are refused.
  for (bool is_isolating = false; !requests.empty();) {
    std::size_t count = 1;
    try {
      count = handle_prefix(origin, is_isolating ? requests.first(1) : requests,
                            is_directory_confirmed);
    } catch (const DecodeError& error) {
      if (!std::exchange(is_isolating, true)) {
        continue;
      }
      if (std::has_single_bit(++invalid_request_count_)) {
        spdlog::error("refused an invalid request from a combiner ({} in this term): {}",
                      invalid_request_count_, error.what());
      }
      context_.combiners.send_answer(origin, {Status::kUnavailable});
    }
    origin = origin.advance_by(count);
    requests = requests.subspan(count);
  }
}

std::size_t RequestServer::handle_prefix(const Origin& origin, std::span<const ByteView> requests,
                                         bool is_directory_confirmed) {
  const ByteView request = requests.front();
  if (is_request_of_type<ReceiptBatch>(request)) {
    const ByteView receipts = decode<ReceiptBatch>(request.substr(1)).receipts;
    if (!context_.receipts.append_receipts(origin, receipts, context_.now)) {
      context_.combiners.send_answer(origin, {Status::kUnavailable});
    }
    return 1;
  }
  if (!is_directory_confirmed) {
    if (const std::size_t count = is_request_of_type<ClaimRequest>(request)
                                      ? handle_claims(origin, requests)
                                      : handle_hold_requests(origin, requests)) {
      return count;
    }
  }
  handle_single_request(origin, requests.front(), is_directory_confirmed);
  return 1;
}

std::size_t RequestServer::handle_claims(const Origin& origin, std::span<const ByteView> requests) {
  auto& claims = claim_batch_.claims;
  auto& sales = claim_batch_.sales;
  auto& keys = claim_batch_.keys;
  unsigned count = 0;
  bool has_skipped_sales = false;
  const SaleTable::Entry* entry = nullptr;
  for (const ByteView request : requests) {
    if (count == kMaxRequestRunCount || !is_request_of_type<ClaimRequest>(request)) {
      break;
    }
    ClaimRequest& claim = claims[count];
    decode_into(request.substr(1), claim);
    if (entry == nullptr || claim.sale_id != claims[count - 1].sale_id) {
      entry = sales_.find_entry(claim.sale_id);
      if (entry == nullptr) {
        break;
      }
      entry->prefetch_for_claim();
    }
    has_skipped_sales |= !claim.skipped_sales.empty();
    sales[count] = entry->server.get();
    keys[count].hash_key = &entry->record->hash_key;
    keys[count++].key = {claim.key.data(), claim.key.size()};
  }
  if (count == 0) {
    return 0;
  }
  hash_claim_keys({keys.data(), count});
  // A claim that has skipped the sale with its key is misrouted too.
  std::uint64_t misrouted_claims =
      has_skipped_sales ? find_skip_conflicts(sales_, {claims.data(), count}, keys) : 0;
  const std::uint64_t logged_claims = log_claims(count, misrouted_claims);
  visit_ranges(logged_claims, [&](unsigned first, unsigned range_count) {
    context_.entries.push_origins({origin.advance_by(first), range_count});
  });

  visit_bits(misrouted_claims, [&](unsigned index) {
    handle_single_request(origin.advance_by(index), requests[index], false);
  });
  const std::uint64_t other_claims =
      refuse_claims(origin, create_mask(0, count) & ~(logged_claims | misrouted_claims));
  visit_bits(other_claims, [&](unsigned index) {
    handle_request(
        origin.advance_by(index),
        {requests[index], claims[index], claims[index].sale_id, sales[index], keys[index].key_hash},
        false);
  });
  return count;
}

[[gnu::flatten]] std::uint64_t RequestServer::log_claims(unsigned count,
                                                         std::uint64_t& misrouted_claims) {
  const auto& [claims, sales, keys, ledgers] = claim_batch_;
  const std::span tag_hashes = customer_batch_.get_tag_hashes();
  std::uint64_t tour_claims = 0;
  for (unsigned index = 0; index < count; ++index) {
    tour_claims |= sales[index]->find_tour() != nullptr ? create_mask(index, 1) : 0;
  }
  if (tour_claims != 0) {
    customer_batch_.hash_tags(keys, tour_claims);
  }
  for (unsigned index = 0; index < count; ++index) {
    const std::uint64_t shard_hash =
        (tour_claims >> index & 1U) != 0 ? tag_hashes[index] : keys[index].key_hash;
    misrouted_claims |=
        sales[index]->validate_claim(claims[index], shard_hash) ? 0 : create_mask(index, 1);
  }
  const std::uint64_t limited_claims =
      tour_claims != 0 && allowance_checks_.take_checks(std::popcount(tour_claims), context_.now)
          ? check_customers(count, tour_claims)
          : 0;
  std::uint64_t logged_claims = 0;
  for (unsigned index = 0; index < count; ++index) {
    logged_claims |= ((limited_claims | misrouted_claims) >> index & 1U) == 0 &&
                             sales[index]->try_log_claim(claims[index],
                                                         {keys[index].key_hash, tag_hashes[index]})
                         ? create_mask(index, 1)
                         : 0;
  }
  return logged_claims;
}

[[gnu::noinline, gnu::flatten]] std::uint64_t RequestServer::check_customers(
    unsigned count, std::uint64_t tour_claims) {
  const auto& claims = claim_batch_.claims;
  const auto& sales = claim_batch_.sales;
  auto& ledgers = claim_batch_.ledgers;
  for (unsigned index = 0; index < count; ++index) {
    ledgers[index] = &sales[index]->get_ledger();
  }
  customer_batch_.prefetch_customers({ledgers.data(), count});
  std::uint64_t limited_claims = 0;
  visit_bits(tour_claims, [&](unsigned index) {
    const Allowance allowance =
        check_customer(*sales[index]->find_tour(), *ledgers[index],
                       customer_batch_.get_tag_hashes()[index], claims[index].quantity);
    limited_claims |= allowance == Allowance::kAvailable ? 0 : create_mask(index, 1);
  });
  allowance_checks_.record_refusals(std::popcount(limited_claims), context_.now);
  return limited_claims;
}

[[gnu::flatten]] std::uint64_t RequestServer::refuse_claims(const Origin& origin,
                                                            std::uint64_t candidates) {
  const auto& sales = claim_batch_.sales;
  const auto& keys = claim_batch_.keys;
  // A claim that is not logged is answered from the ledger, so its key needs a lookup now.
  visit_bits(candidates, [&](unsigned index) {
    sales[index]->get_ledger().prefetch_keys();
    prefetch_object(sales[index]->get_record().seat_lengths);
  });
  visit_bits(candidates, [&](unsigned index) {
    sales[index]->get_ledger().keys.prefetch_key(keys[index].key_hash);
    sales[index]->prefetch_for_refusal();
  });
  visit_bits(candidates, [&](unsigned index) {
    sales[index]->get_ledger().keys.prefetch_overflow(keys[index].key_hash);
  });
  std::uint64_t sold_out_claims = 0;
  visit_bits(candidates, [&](unsigned index) {
    const bool is_sold_out =
        sales[index]->find_sealed_refusal(claim_batch_.claims[index], keys[index].key_hash) ==
        Status::kSoldOut;
    sold_out_claims |= is_sold_out ? create_mask(index, 1) : 0;
  });
  visit_ranges(sold_out_claims, [&](unsigned first, unsigned count) {
    context_.add_unlogged_claims(
        {.origins = {origin.advance_by(first), count}, .status = Status::kSoldOut});
  });
  filters_.record_refused_claims(std::popcount(sold_out_claims));
  return candidates & ~sold_out_claims;
}

std::size_t RequestServer::handle_hold_requests(const Origin& origin,
                                                std::span<const ByteView> requests) {
  std::size_t count = 0;
  for (; count < std::min(requests.size(), kMaxRequestRunCount) &&
         is_request_of_type<HoldRequest>(requests[count]);
       ++count) {
    decode_into(requests[count].substr(1), hold_batch_[count]);
    if (!HoldRequestServer::is_valid_request(hold_batch_[count])) {
      break;
    }
  }
  if (count > 0) {
    visit_bits(holds_.handle_requests(origin, {hold_batch_.data(), count}), [&](unsigned index) {
      handle_single_request(origin.advance_by(index), requests[index], false);
    });
  }
  return count;
}

void RequestServer::handle_single_request(const Origin& origin, ByteView request,
                                          bool is_directory_confirmed) {
  DecodedRequest decoded{request, decode<Request>(request)};
  decoded.sale_id = get_request_sale_id(decoded.request);
  decoded.sale = sales_.find_sale(decoded.sale_id);
  bool is_misrouted = false;
  if (decoded.sale == nullptr) {
    is_misrouted =
        directory_.find_by_id(decoded.sale_id) != nullptr && !sales_.is_deleted(decoded.sale_id);
  } else if (const auto* claim = std::get_if<ClaimRequest>(&decoded.request)) {
    decoded.key_hash = hash_claim_key(decoded.sale->get_record().hash_key, claim->key);
    const TourRecord* tour = decoded.sale->find_tour();
    is_misrouted = !decoded.sale->validate_claim(
        *claim, tour != nullptr ? hash_customer_tag(*tour, claim->key) : decoded.key_hash);
    const HashedKey hashed_key{&decoded.sale->get_record().hash_key, claim->key, decoded.key_hash};
    if (!is_misrouted && find_skip_conflicts(sales_, {claim, 1}, {&hashed_key, 1}) != 0) {
      return context_.combiners.send_answer(origin, {Status::kSkipConflict});
    }
  } else if (const auto key = find_unpinned_key(decoded.request)) {
    is_misrouted = select_key_shard(decoded.sale->get_record(), *key) != context_.shard;
  }
  if (!is_misrouted) {
    handle_request(origin, decoded, is_directory_confirmed);
  } else if (is_directory_confirmed) {
    context_.combiners.send_answer(origin, {Status::kWrongShard});
  } else {
    // The gateway may know a later shard_count than this shard.
    defer_request(origin, request);
  }
}

void RequestServer::handle_request(const Origin& origin, const DecodedRequest& decoded_request,
                                   bool is_directory_confirmed) {
  const auto& [request, decoded, sale_id, sale, key_hash] = decoded_request;
  if (const auto* edit = std::get_if<SyncTourRequest>(&decoded)) {
    // The barrier brings the edit, so its SetTourLimits precedes every later claim.
    if (is_directory_confirmed) {
      context_.entries.append_urgent(MarkTourEdit{edit->tour_id});
      context_.entries.push_origin(origin);
    } else {
      defer_request(origin, request);
    }
  } else if (const auto* reading = std::get_if<JournalRequest>(&decoded)) {
    if (reading->directory_version <= directory_.get_version()) {
      journal_.handle_request(origin, *reading);
    } else if (is_directory_confirmed) {
      // The root has lost that version.
      context_.combiners.send_answer(origin, {Status::kUnavailable});
    } else {
      defer_request(origin, request);
    }
  } else if (sale == nullptr) {
    if (directory_.find_by_id(sale_id) != nullptr) {
      context_.combiners.send_answer(origin, {Status::kUnknownSale});
    } else if (is_directory_confirmed) {
      // A gateway has seen this id committed, so the root has lost it.
      context_.combiners.send_answer(origin, {Status::kDataLoss});
    } else {
      defer_request(origin, request);
    }
  } else if (std::holds_alternative<PrepareDeletion>(decoded)) {
    if (context_.shard == 0) {
      context_.entries.append_urgent(NameDeletion{sale_id, sale->get_record().name});
    }
    if (sale->find_tour() != nullptr) {
      sales_.get_tours().record_preparation(sale_id);
    }
    context_.entries.append_urgent(MarkDeletion{sale_id});
    context_.entries.push_origin(origin);
  } else if (!is_directory_confirmed && needs_barrier(*sale, origin, decoded)) {
    defer_request(origin, request);
  } else if (const bool has_failed = sale->get_record().state == SaleState::kFailed;
             has_failed ? !std::holds_alternative<PageRequest>(decoded) : sale->is_suspect()) {
    context_.combiners.send_answer(origin, {has_failed ? Status::kDataLoss : Status::kUnavailable});
  } else if (const auto* claim = std::get_if<ClaimRequest>(&decoded)) {
    if (is_limit_uncertain(*sale, *claim, is_directory_confirmed) ||
        !sale->handle_claim(origin, *claim, key_hash, is_directory_confirmed)) {
      defer_request(origin, request);
    }
  } else {
    handle_sale_request(*sale, origin, decoded);
  }
}

bool RequestServer::is_limit_uncertain(const SaleServer& sale, const ClaimRequest& claim,
                                       bool is_directory_confirmed) {
  const TourRecord* tour = sale.find_tour();
  return tour != nullptr &&
         sales_.get_tours().may_count_deleted_sale(tour->id, is_directory_confirmed) &&
         check_customer(*tour, sale.get_ledger(), hash_customer_tag(*tour, claim.key),
                        claim.quantity) == Allowance::kExhausted &&
         !sale.get_ledger().find_record(claim.key);
}

void RequestServer::defer_request(const Origin& origin, ByteView request) {
  if (!root_.defer_request(origin, request, context_.now)) {
    context_.combiners.send_answer(origin, {Status::kOverloaded});
  }
}

void RequestServer::handle_sale_request(SaleServer& sale, const Origin& origin,
                                        const Request& request) {
  Downlink& combiners = context_.combiners;
  if (const auto* undelivered = std::get_if<UndeliveredReceipt>(&request)) {
    if (sale.get_ledger().has_keys(undelivered->range)) {
      sale.get_deliveries().record_undelivered(undelivered->range, undelivered->delivery_id);
    }
    if (undelivered->ends_attempt) {
      sale.fail_delivery(origin, undelivered->range,
                         static_cast<AttemptId>(undelivered->delivery_id));
    } else {
      // No later leader could use this receipt, so it need not wait for a commit.
      combiners.send_answer(origin, {Status::kOk});
    }
  } else if (const auto* failure = std::get_if<FailedClaim>(&request)) {
    if (failure->attempt == kUnknownAttempt || !is_valid_key(failure->key)) {
      throw DecodeError("failed claim has attempt 0 or an invalid key");
    }
    sale.handle_failed_claim(origin, *failure);
  } else if (const auto* voiding = std::get_if<VoidRequest>(&request)) {
    holds_.append_void(sale, origin, voiding->key, voiding->actor);
  } else if (const auto* client_void = std::get_if<ClientVoidRequest>(&request)) {
    holds_.append_void(sale, origin, client_void->key, std::nullopt);
  } else if (const auto* hold = std::get_if<HoldRequest>(&request)) {
    if (context_.is_root_checking && sale.has_unlogged_block(hold->key)) {
      // The root may have granted the seat, and withhold its block.
      sale.defer_until_logged(
          hold->key, [this, origin, encoded = encode(request)] { defer_request(origin, encoded); });
    } else if (!holds_.handle_request(sale, origin, *hold)) {
      answer_after_read(
          hold->sale_id, origin,
          [this, origin, key = Bytes(hold->key), action = hold->action](const SaleServer& current) {
            holds_.answer_probe(current, origin, key, action);
          });
    }
  } else if (const auto* lookup = std::get_if<LookupRequest>(&request)) {
    answer_after_read(lookup->sale_id, origin,
                      [this, origin, key = Bytes(lookup->key)](const SaleServer& current) {
                        answer_lookup(current.get_id(), origin, key);
                      });
  } else if (const auto* page = std::get_if<PageRequest>(&request)) {
    handle_page_request(origin, *page);
  } else if (const auto* filter = std::get_if<FilterRequest>(&request)) {
    const auto handle_chunk = [this, origin, chunk = *filter](const SaleServer& current) {
      filters_.handle_request(current, origin, chunk);
    };
    if (filters_.is_built(*filter)) {
      handle_chunk(sale);
    } else {
      answer_after_read(filter->sale_id, origin, handle_chunk);
    }
  }
}

void RequestServer::answer_lookup(SaleId sale_id, const Origin& origin, const Bytes& key) {
  SaleServer* sale = sales_.find_sale(sale_id);
  if (sale == nullptr || sale->get_record().state == SaleState::kFailed) {
    context_.combiners.send_answer(origin,
                                   {sale == nullptr ? Status::kUnknownSale : Status::kDataLoss});
  } else if (sale->has_unlogged_block(key)) {
    sale->defer_until_logged(key,
                             [this, sale_id, origin, key] { answer_lookup(sale_id, origin, key); });
  } else {
    holds_.answer_lookup(*sale, origin, key);
  }
}

void RequestServer::handle_page_request(const Origin& origin, const PageRequest& request) {
  if (*pending_page_size_ >= kMaxPendingPageSize) {
    return context_.combiners.send_answer(origin, {Status::kOverloaded});
  }
  *pending_page_size_ += request.max_size;
  const std::shared_ptr<void> reservation(
      nullptr,
      [total = pending_page_size_, size = request.max_size](void* /*pointer*/) { *total -= size; });
  const auto send_page = [this, origin, request, reservation](const SaleServer& current) {
    if (!current.get_ledger().accepts_filter(request)) {
      return context_.combiners.send_answer(origin, {Status::kNoHolds});
    }
    const Bytes body = current.get_ledger().encode_page(request);
    context_.changes.send_answer(origin, {.status = Status::kOk, .body = body});
  };
  answer_after_read(request.sale_id, origin, send_page);
}

void RequestServer::answer_after_read(SaleId sale_id, const Origin& origin,
                                      std::function<void(const SaleServer&)> answer) {
  confirmed_actions_.add_item([this, sale_id, origin, send_answer = std::move(answer),
                               shard_count = directory_.find_by_id(sale_id)->shard_count] {
    if (!sales_.is_deleted(sale_id) && directory_.find_by_id(sale_id)->shard_count != shard_count) {
      context_.combiners.send_answer(origin, {Status::kWrongShard});
    } else if (const SaleServer* sale = sales_.find_sale(sale_id)) {
      send_answer(*sale);
    } else {
      context_.combiners.send_answer(origin, {Status::kUnknownSale});
    }
  });
}

void RequestServer::release_confirmed_reads() {
  confirmed_actions_.release_confirmed([](const auto& action) { action(); });
  context_.unlogged_claims.release_confirmed([this](const UnloggedClaim& claim) {
    if (claim.status == Status::kVoided) {
      context_.changes.send_answer(claim.origins.first, {claim.status}, claim.origins.count);
    } else if (claim.status != Status::kGranted) {
      context_.combiners.send_answer(claim.origins.first, {claim.status}, claim.origins.count);
    } else if (SaleServer* sale = sales_.find_sale(claim.sale_id)) {
      sale->answer_known_key(claim.origins.first, claim.record);
    } else {
      context_.combiners.send_answer(claim.origins.first, {Status::kUnknownSale});
    }
  });
}

void RequestServer::release_blocked_claims() {
  const auto has_expired = [this](const BlockedClaims::Claim& claim) {
    return claim.start_time + kRequestTimeout <= context_.now;
  };
  const auto is_ready = [&](const BlockedClaims::Claim& claim) {
    const SaleServer* sale = sales_.find_used_sale(claim.sale_id);
    return sale == nullptr || sale->get_record().state != SaleState::kOpen || has_expired(claim) ||
           check_customer(*sale->find_tour(), sale->get_ledger(), claim.tag_hash, claim.quantity) !=
               Allowance::kReserved;
  };
  for (const BlockedClaims::Claim& claim : context_.blocked_claims.take_ready_claims(is_ready)) {
    --context_.waiting_claim_count;
    if (!has_expired(claim)) {
      // Without a check, the claim could be logged and refused again without end.
      allowance_checks_.record_refusals(1, context_.now);
      handle_deferred_requests(claim.origin, std::array{ByteView(claim.request)}, false);
    }
  }
}

void RequestServer::release_postponed_claims(SaleServer& sale) {
  Bytes storage;
  while (const auto run = sale.take_unblocked_claims(storage)) {
    const auto requests = run->split_requests();
    handle_deferred_requests(run->origin, {requests.data(), requests.size()}, false);
  }
}

}  // namespace tallytree
