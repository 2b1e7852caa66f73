#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulation/cluster.h"

namespace tallytree::simulation {

// A key as the changes that one consumer has read describe it. Seats are numbered from 1.
struct FeedKey {
  [[nodiscard]] bool has_type(ChangeType type) const {
    return std::ranges::find(types, type) != types.end();
  }
  // Like the status of its rows in the ledger.
  [[nodiscard]] HoldStatus get_status() const;

  std::vector<ChangeType> types;
  std::vector<SeatCount> seats;
  SeatCount position = 0;
  // These two are of the grant or the offer.
  WallTime granted_at = 0;
  std::optional<WallTime> expires_at;
};

struct FeedSale {
  std::map<std::string, FeedKey, std::less<>> keys;
  std::map<SeatCount, const FeedKey*> live_holders;
  bool is_deleted = false;
};

// Reads the change feed through random gateways, and checks each page against the earlier ones and
// against the replies that clients have got. Throws Violation.
class FeedConsumer {
 public:
  // `start` is kOldest or kLatest.
  FeedConsumer(Context& context, Cluster& cluster, std::uint64_t seed, JournalStart start);

  // Reads pages from `delay` on, until stop_reading.
  void start_reading(Duration delay);
  // Runs the scheduler until no request is pending.
  void stop_reading();
  // Runs the scheduler until a page has no more changes behind it. Needs a healthy cluster.
  void catch_up();

  // Returns true if it must have every change of the sales that match its prefix.
  [[nodiscard]] bool is_complete() const { return is_complete_; }
  [[nodiscard]] bool matches_sale(const std::string& sale) const {
    return sale.starts_with(request_.prefix);
  }
  // Returns an empty one if the consumer has no change of `sale`.
  [[nodiscard]] const FeedSale& get_sale(const std::string& sale) { return sales_[sale]; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  void read_page();
  void handle_result(Step start, const OperationResult& result);
  void apply_change(const Change& change);
  void check_order(const Change& change, const FeedKey& key) const;
  // The consumer has caught up with a request that began at `start`.
  void check_replies(Step start);
  void check_key(const SaleHistory& sale, const KeyHistory& history, Step start);

  Context& context_;
  Cluster& cluster_;
  Random random_;
  ReadChanges request_;
  Duration max_pause_;
  bool is_reading_ = false;
  bool is_pending_ = false;
  bool has_more_ = true;
  bool is_complete_ = false;
  // It has every change of a key whose first claim follows this step.
  Step first_step_ = kNoStep;
  // Each check_replies visits every key.
  int remaining_check_count_ = 4;
  std::map<std::string, FeedSale, std::less<>> sales_;
  std::uint64_t change_count_ = 0;
};

}  // namespace tallytree::simulation
