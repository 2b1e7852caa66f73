#include "protocol/gateway/best_available.h"

#include <algorithm>
#include <utility>

#include "protocol/gateway/admin_steps.h"
#include "protocol/gateway/key_routing.h"
#include "protocol/gateway/operations.h"

namespace tallytree {
namespace {

// At most 11 MB with the longest lists.
constexpr std::size_t kMaxFreeClaimCount = 4096;

using ResultList = boost::container::static_vector<ClaimResult, kMaxRequestRunCount>;

// The claims of up to kMaxRequestRunCount consecutive tokens, each for one sale of its list.
struct StepList {
  void add_step(unsigned index, BatchElement element, const SaleRecord& record) {
    element.sale = record.name;
    element.has_sale_list = false;
    elements.resize(index);
    elements.push_back(element);
    selection |= create_mask(index, 1);
  }
  [[nodiscard]] KeyBatch create_batch(KeyBatch batch) const {
    batch.elements = {elements.data(), elements.size()};
    return batch;
  }

  boost::container::static_vector<BatchElement, kMaxRequestRunCount> elements;
  ElementMask selection = 0;
};

bool is_live(const SaleRecord* record) {
  return record != nullptr && record->state != SaleState::kDeleted;
}

}  // namespace

ResolvedList::ResolvedList(const SaleDirectory& directory, std::string_view text) {
  const SaleList list = split_sale_list(text).value();
  tour = list.tour;
  records.resize(list.sales.size());
  directory.find_by_names({list.sales.data(), list.sales.size()}, {records.data(), records.size()});
}

const SaleRecord* ResolvedList::find_member(std::size_t index) const {
  return is_live(records[index]) && records[index]->tour == tour ? records[index] : nullptr;
}

std::optional<Status> ResolvedList::find_refusal(Quantity quantity) const {
  for (const SaleRecord* record : records) {
    if (is_live(record)) {
      if (const auto refusal = record->tour == tour ? find_claim_refusal(*record, quantity)
                                                    : Status::kSaleNotInTour) {
        return refusal;
      }
    }
  }
  return std::nullopt;
}

void BestAvailable::Progress::skip_sale(Status refusal) {
  ++sale_index;
  if (!is_searching() && refusal != Status::kClosed) {
    final_status = refusal;
  }
}

ElementMask BestAvailable::start_claims(RequestToken token, ElementMask elements,
                                        const KeyBatch& batch, TimePoint start_time) {
  StepList steps;
  ResultList refusals;
  ElementMask refused_elements = 0;
  visit_bits(elements, [&](unsigned index) {
    const BatchElement& element = batch.elements[index];
    if (!element.has_sale_list) {
      return;
    }
    elements ^= create_mask(index, 1);
    const ResolvedList list(tasks_.get_directory(), element.sale);
    const bool has_tag = !find_customer_tag(element.key).empty();
    const bool is_valid = has_tag && !list.find_refusal(element.quantity);
    Progress progress;
    const SaleRecord* record =
        is_valid ? select_sale(list, element, progress, skipped_sales_) : nullptr;
    if (!has_tag || progress.sale_index == list.records.size()) {
      refusals.push_back({.status = has_tag ? progress.final_status : Status::kUntaggedKey});
      refused_elements |= create_mask(index, 1);
      return;
    }
    Claim& claim = add_claim(token + index);
    claim.sale_list = element.sale;
    claim.key = element.key;
    claim.element = element;
    claim.batch = batch;
    claim.start_time = start_time;
    claim.progress = progress;
    claim.skipped_sales = record != nullptr ? ByteView(skipped_sales_) : ByteView();
    claim.element.sale = claim.sale_list;
    claim.element.key = claim.key;
    claim.batch.elements = {};
    if (record != nullptr) {
      steps.add_step(index, element, *record);
    } else {
      start_task(token + index, claim);
    }
  });
  if (refused_elements != 0) {
    client_handler_->complete_claims(token, refused_elements, {refusals.data(), refusals.size()});
  }
  if (steps.selection != 0) {
    route_claims_(token, steps.selection, steps.create_batch(batch), start_time);
  }
  return elements;
}

const SaleRecord* BestAvailable::select_sale(const ResolvedList& list, const BatchElement& element,
                                             Progress& progress, Bytes& skipped_sales) {
  skipped_sales.clear();
  progress.step_begin = progress.step_end = progress.sale_index;
  // The sales of a tour share their hash key and their shards.
  std::optional<std::uint8_t> shard;
  std::optional<std::uint64_t> key_hash;
  std::uint8_t last_skipped_index = 0;
  while (progress.sale_index < list.records.size() && !progress.is_searching()) {
    const SaleRecord* record = list.find_member(progress.sale_index);
    if (record == nullptr) {
      break;
    }
    const ClaimOptions options = resolve_options(*record, element);
    if (!has_filter(*record, options)) {
      return record;
    }
    if (!shard) {
      shard = select_key_shard(*record, element.key);
      for (const SaleRecord* listed_record : list.records) {
        if (listed_record != nullptr) {
          filters_.prefetch_filter(listed_record->id, *shard);
        }
      }
    }
    if (filters_.has_filter_blocks(record->id, *shard)) {
      key_hash = key_hash ? *key_hash : hash_claim_key(record->hash_key, element.key);
      if (!filters_.find_refusal(*record, *key_hash, shard, options)) {
        return record;
      }
    } else if (progress.can_skip_sales) {
      // This earns no transfer of the filter, which would cost the shard more than its lookup.
      append_encoded(skipped_sales, record->id);
      last_skipped_index = progress.sale_index;
    } else {
      return record;
    }
    progress.skip_sale(get_filter_refusal(*record));
  }
  if (skipped_sales.empty()) {
    return nullptr;
  }
  // No later sale takes a claim, so the last skipped one does.
  skipped_sales.resize(skipped_sales.size() - sizeof(SaleId));
  progress.step_end = std::exchange(progress.sale_index, last_skipped_index);
  return list.records[last_skipped_index];
}

void BestAvailable::intercept_results(RequestToken token, ElementMask elements,
                                      std::span<const ClaimResult> results) {
  ResultList final_results;
  ElementMask final_elements = 0;
  const ClaimResult* next_result = results.data();
  visit_bits(elements, [&](unsigned index) {
    ClaimResult result = *next_result++;
    if (const auto entry = claims_.find(token + index); entry != claims_.end()) {
      Progress& progress = entry->second->progress;
      // The last two can precede the check of the skipped sales.
      if (!entry->second->skipped_sales.empty() &&
          (result.status == Status::kSkipConflict || result.status == Status::kUnknownSale ||
           result.status == Status::kInvalidQuantity)) {
        progress.sale_index = progress.step_begin;
        progress.can_skip_sales = false;
        advanced_tokens_.push_back(token + index);
        return;
      }
      if (result.status == Status::kSoldOut || result.status == Status::kClosed ||
          result.status == Status::kUnknownSale) {
        progress.skip_sale(result.status);
        progress.sale_index = std::max(progress.sale_index, progress.step_end);
        advanced_tokens_.push_back(token + index);
        return;
      }
      result.sale_index = progress.sale_index;
      remove_claim(entry);
    }
    final_results.push_back(result);
    final_elements |= create_mask(index, 1);
  });
  if (final_elements != 0) {
    client_handler_->complete_claims(token, final_elements,
                                     {final_results.data(), final_results.size()});
  }
}

void BestAvailable::flush() {
  while (!advanced_tokens_.empty()) {
    std::vector<RequestToken> tokens = std::exchange(advanced_tokens_, {});
    std::ranges::sort(tokens);
    for (auto token = tokens.begin(); token != tokens.end();) {
      // Consecutive tokens with one start time belong to one connection's read.
      const RequestToken first_token = *token;
      const KeyBatch batch = claims_.at(first_token)->batch;
      const TimePoint start_time = claims_.at(first_token)->start_time;
      StepList steps;
      for (; token != tokens.end() && *token - first_token < kMaxRequestRunCount; ++token) {
        Claim& claim = *claims_.at(*token);
        if (claim.start_time != start_time || claim.batch.is_list != batch.is_list ||
            claim.batch.timeout != batch.timeout) {
          break;
        }
        if (const SaleRecord* record = continue_claim(*token, claim)) {
          steps.add_step(static_cast<unsigned>(*token - first_token), claim.element, *record);
        }
      }
      if (steps.selection != 0) {
        route_claims_(first_token, steps.selection, steps.create_batch(batch), start_time);
      }
    }
  }
}

const SaleRecord* BestAvailable::continue_claim(RequestToken token, Claim& claim) {
  const ResolvedList list(tasks_.get_directory(), claim.sale_list);
  const SaleRecord* record = select_sale(list, claim.element, claim.progress, claim.skipped_sales);
  if (claim.progress.sale_index == list.records.size()) {
    finish_claim(token, claim.progress.final_status);
  } else if (record == nullptr) {
    start_task(token, claim);
  }
  return record;
}

void BestAvailable::start_task(RequestToken token, Claim& claim) {
  const TaskPointer task = tasks_.start_task(token, true, claim.start_time);
  tasks_.synchronize_directory(task, [this, task, &claim] {
    const SaleDirectory& directory = tasks_.get_directory();
    const ResolvedList list(tasks_.get_directory(), claim.sale_list);
    Progress& progress = claim.progress;
    const SaleRecord* record = list.records[progress.sale_index];
    if (!progress.is_searching()) {
      const auto absence = find_absence_status(*task, record);
      const auto refusal = absence ? absence : list.find_refusal(claim.element.quantity);
      if (!refusal) {
        return resume_claim(*task, claim, *record);
      }
      progress.final_status = find_tour_refusal(*task, directory, list.tour).value_or(*refusal);
    }
    search_next_sale(task, claim);
  });
}

void BestAvailable::search_next_sale(const TaskPointer& task, Claim& claim) {
  const ResolvedList list(tasks_.get_directory(), claim.sale_list);
  for (Progress& progress = claim.progress; progress.sale_index < list.records.size();
       ++progress.sale_index) {
    const SaleRecord* record = list.find_member(progress.sale_index);
    if (record == nullptr) {
      continue;
    }
    const auto handle_answer = [this, task, &claim, sale_id = record->id](const Answer& answer) {
      const SaleRecord* sale = tasks_.get_directory().find_by_id(sale_id);
      if (!is_live(sale) || answer.status == Status::kNoSeat ||
          answer.status == Status::kNoSeatFinal || answer.status == Status::kUnknownSale) {
        ++claim.progress.sale_index;
        search_next_sale(task, claim);
      } else {
        // The sale stores the key, so the claim takes no new seat. Unlike the lookup, it gets the
        // same reply as the earlier attempts, and acknowledges the seats.
        resume_claim(*task, claim, *sale);
      }
    };
    return tasks_.send_request(task, select_key_group(*record, claim.key),
                               LookupRequest{record->id, claim.key}, handle_answer);
  }
  tasks_.dismiss_task(*task);
  finish_claim(task->token, claim.progress.final_status);
}

void BestAvailable::resume_claim(Task& task, const Claim& claim, const SaleRecord& record) {
  tasks_.dismiss_task(task);
  StepList steps;
  steps.add_step(0, claim.element, record);
  route_claims_(task.token, 1, steps.create_batch(claim.batch), claim.start_time);
}

BestAvailable::Claim& BestAvailable::add_claim(RequestToken token) {
  if (free_claims_.empty()) {
    return *(claims_[token] = std::make_unique<Claim>());
  }
  Claim& claim = *(claims_[token] = std::move(free_claims_.back()));
  free_claims_.pop_back();
  return claim;
}

void BestAvailable::remove_claim(ClaimTable::iterator entry) {
  if (free_claims_.size() < kMaxFreeClaimCount) {
    free_claims_.push_back(std::move(entry->second));
  }
  claims_.erase(entry);
}

void BestAvailable::finish_claim(RequestToken token, Status status) {
  remove_claim(claims_.find(token));
  client_handler_->complete_claim(token, {.status = status});
}

}  // namespace tallytree
