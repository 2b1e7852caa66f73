// Best available: a claim with a sale list takes the seats of the first sale that has some.
//
// It needs no transaction. The claim advances only on kSoldOut or kClosed, which are final for a
// key with its options, so every attempt through any gateway stops at the same sale. Each step is
// an ordinary claim with the client's token, and this object intercepts its result.
//
// One step passes any number of sales without seats. Their filters rule the key out here, and where
// the gateway lacks one, the key's shard does that before it handles the claim.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "protocol/filter/filter_fetcher.h"
#include "protocol/gateway/sale_list.h"
#include "protocol/gateway/task_runner.h"

namespace tallytree {

// A sale list with the records of its sales, which are valid until the directory changes.
struct ResolvedList {
  // `text` is a valid sale list.
  ResolvedList(const SaleDirectory& directory, std::string_view text);

  // Returns nullptr unless the sale exists in the list's tour.
  [[nodiscard]] const SaleRecord* find_member(std::size_t index) const;
  // Checks every known sale, so that an invalid list fails before its first sale is sold out.
  [[nodiscard]] std::optional<Status> find_refusal(Quantity quantity) const;

  std::string_view tour;
  // nullptr for an unknown sale.
  boost::container::static_vector<const SaleRecord*, kMaxSaleListCount> records;
};

class BestAvailable {
 public:
  // Submits the selected elements of a batch of claims, none of which has a sale list.
  using ClaimRouter = std::function<void(RequestToken, ElementMask, const KeyBatch&, TimePoint)>;

  // The references must outlive this object.
  BestAvailable(TaskRunner& tasks, FilterFetcher& filters, ClaimRouter route_claims)
      : tasks_(tasks), filters_(filters), route_claims_(std::move(route_claims)) {}

  void set_client_handler(ClientHandler& handler) { client_handler_ = &handler; }

  // Starts those `elements` of `batch` that have a sale list, and returns the others.
  [[nodiscard]] ElementMask start_claims(RequestToken token, ElementMask elements,
                                         const KeyBatch& batch, TimePoint start_time);
  // Receives the results of all claims of the gateway, and passes the final ones to the client.
  void complete_claims(RequestToken token, ElementMask elements,
                       std::span<const ClaimResult> results) {
    if (claims_.empty()) [[likely]] {
      client_handler_->complete_claims(token, elements, results);
    } else {
      intercept_results(token, elements, results);
    }
  }
  // Returns ClaimRequest::skipped_sales for the current step of any claim.
  [[nodiscard]] ByteView get_skipped_sales(RequestToken token) const {
    const auto entry = claims_.empty() ? claims_.end() : claims_.find(token);
    return entry == claims_.end() ? ByteView() : entry->second->skipped_sales;
  }
  // Submits the next step of each claim that has advanced.
  void flush();
  [[nodiscard]] bool needs_flush() const { return !advanced_tokens_.empty(); }
  [[nodiscard]] bool is_idle() const { return claims_.empty(); }

 private:
  struct Progress {
    // Of the current sale.
    std::uint8_t sale_index = 0;
    // The current step covers the sales from the first of these indexes to before the second.
    std::uint8_t step_begin = 0;
    std::uint8_t step_end = 0;
    // False after a conflict: each further step then covers one sale.
    bool can_skip_sales = true;
    // The result after the last sale: kClosed if every sale was closed, and otherwise kSoldOut. Any
    // other status means that the list has an invalid or absent sale. The claim then takes no new
    // seat, and only searches the remaining sales for the seats of an earlier attempt.
    Status final_status = Status::kClosed;

    [[nodiscard]] bool is_searching() const {
      return final_status != Status::kClosed && final_status != Status::kSoldOut;
    }
    void skip_sale(Status refusal);
  };
  struct Claim {
    std::string sale_list;
    std::string key;
    // Refers to those two.
    BatchElement element;
    // Its elements are empty.
    KeyBatch batch;
    TimePoint start_time;
    Progress progress;
    Bytes skipped_sales;
  };

  using ClaimTable = boost::unordered_flat_map<RequestToken, std::unique_ptr<Claim>>;

  // Returns the record of the sale for the next step, which no filter here rules out, and sets that
  // step's `skipped_sales`. Returns nullptr if the list has ended or the next sale needs
  // start_task.
  [[nodiscard]] const SaleRecord* select_sale(const ResolvedList& list, const BatchElement& element,
                                              Progress& progress, Bytes& skipped_sales);
  void intercept_results(RequestToken token, ElementMask elements,
                         std::span<const ClaimResult> results);
  // Returns the record of the sale for the next step, or nullptr if this call has finished the
  // claim or started a task for it.
  [[nodiscard]] const SaleRecord* continue_claim(RequestToken token, Claim& claim);
  // Continues `claim` with a current directory.
  void start_task(RequestToken token, Claim& claim);
  void search_next_sale(const TaskPointer& task, Claim& claim);
  // Sends the claim to its current sale.
  void resume_claim(Task& task, const Claim& claim, const SaleRecord& record);
  void finish_claim(RequestToken token, Status status);
  [[nodiscard]] Claim& add_claim(RequestToken token);
  void remove_claim(ClaimTable::iterator entry);

  TaskRunner& tasks_;
  FilterFetcher& filters_;
  ClaimRouter route_claims_;
  ClientHandler* client_handler_ = nullptr;
  ClaimTable claims_;
  // Finished claims, whose strings keep their capacity.
  std::vector<std::unique_ptr<Claim>> free_claims_;
  // A lane that delivers a result may not take a request, and the steps of a batch share their set.
  std::vector<RequestToken> advanced_tokens_;
  // Temporary storage for start_claims.
  Bytes skipped_sales_;
};

}  // namespace tallytree
