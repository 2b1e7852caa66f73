#pragma once

#include <string>
#include <vector>

#include "protocol/tree/quota.h"
#include "simulation/cluster.h"
#include "simulation/feed_consumer.h"

namespace tallytree::simulation {

// The checks that need a healthy and quiet cluster. Every method runs the scheduler.
class FinalAudit {
 public:
  FinalAudit(Context& context, Cluster& cluster) : context_(context), cluster_(cluster) {}

  // Resumes every paused sale, so that its clients can finish.
  void resume_sales();
  // Compares each ledger with the replies, retries every key, and compares again.
  void check_sales();
  // In feed_audit.cpp. Follows check_sales, and compares what `consumer` has read with the ledgers.
  void check_feed(FeedConsumer& consumer);
  // These two are in tour_audit.cpp. The second follows check_sales.
  void create_tour(const TourSettings& settings);
  void check_tour();
  // In hold_outages.cpp. Checks in a new sale that one outage defers an expiry by its length.
  void check_deferred_expiry();
  // In replaced_leader.cpp. Checks in a new sale that a shard leader whose followers get old disks
  // confirms no seat that its successor has passed on. Leaves the cluster damaged.
  void check_replaced_leader();
  // In clock_faults.cpp. Reads a new sale across a jump of a shard leader's clock, and claims a
  // seat with a wrong wall clock at the root's leader.
  void check_clock_faults();
  // In diverged_root.cpp. Checks in a new sale that a restored root issues no seat twice through a
  // cut that it never committed. Needs two shards, and leaves the cluster damaged.
  void check_diverged_root();
  // In lost_answers.cpp. Checks in a new sale that cuts and failovers above the gateways leave no
  // seat unconfirmed.
  void check_lost_answers();
  // In majority_loss.cpp. Checks that a new sale stops if most replicas of a group know that they
  // have lost their logs, and continues if fewer do. Leaves the cluster damaged.
  void check_majority_loss();
  // In hold_audit.cpp. Closes a new sale at about the time of a partial offer.
  void check_close_during_partial_offer();
  // In hold_audit.cpp. Checks in a new sale that a return which a new session repeats before the
  // root has committed it leads to one offer.
  void check_repeated_return();
  // In hold_audit.cpp. Checks in a new sale that a short degradation extends a later hold by no
  // more than the degraded time. Among random faults, few holds start that soon before the audit.
  void check_bounded_extension();

 private:
  struct Row {
    std::string key;
    DeliveryState delivery;
    bool is_voided;
    SeatCount seat;
    WallTime granted_at;
    std::optional<HoldDetails> hold;
  };

  // Bounds what one key, or one customer, adds to the counts of the tour.
  struct Usage {
    // The seats or positions that the key got at first.
    SeatCount first_count = 0;
    SeatCount min_seat_count = 0;
    SeatCount max_seat_count = 0;
    std::uint32_t min_claim_count = 0;
    std::uint32_t max_claim_count = 0;
  };
  using UsageMap = std::map<const KeyHistory*, Usage>;

  // The first exceeds a quota only if an overload has just reduced it, and the second never.
  static constexpr std::size_t kRetryBatchSize = 8000;
  static constexpr std::size_t kRefusedBatchSize = kMinQuota.max_pending_count;

  [[nodiscard]] std::vector<const SaleHistory*> list_live_sales() const;
  void run_operation(const Operation& operation, const GatewayHost::OperationCallback& callback,
                     GatewayHost* gateway = nullptr);
  [[nodiscard]] SaleRecord create_sale(const std::string& name, const SaleSettings& settings);
  [[nodiscard]] SaleReading read_sale(const SaleHistory& sale);
  // Returns only first grants.
  [[nodiscard]] std::vector<Row> list_seats(const SaleHistory& sale, bool is_gaps_only,
                                            HoldStatusMask statuses = kEveryHoldStatus);
  void check_ledger(const SaleHistory& sale, bool is_retried);
  void check_voids(const SaleHistory& sale, const SaleReading& reading,
                   const std::vector<Row>& rows);
  void check_row(const SaleHistory& sale, const Row& row, bool is_retried) const;
  void check_grant_table(const SaleHistory& sale);
  void check_filters(const SaleHistory& sale);
  void retry_claims();
  // Returns the claims that got `overloaded`.
  [[nodiscard]] std::vector<Claim> submit_claims(const std::vector<Claim>& claims,
                                                 std::size_t batch_size);
  void wait_until_idle();

  // In hold_audit.cpp.
  [[nodiscard]] std::vector<Row> list_rows(ListSeats request);
  // Returns once no seat is held, offered or in transit.
  void confirm_live_seats(const SaleHistory& sale);
  void check_holds(const SaleHistory& sale);
  // Also for a sale without holds.
  void check_unsold_seats(const SaleHistory& sale);

  // In feed_audit.cpp.
  static void compare_feed_rows(const std::string& name, const FeedSale& sale,
                                const std::vector<Row>& seat_rows,
                                const std::vector<Row>& position_rows);

  // In tour_audit.cpp.
  // Also checks that no key keeps what its options exclude.
  void add_usages(const SaleHistory& sale, UsageMap& usages);
  [[nodiscard]] SeatCount find_max_confirmed_count(const TourChecker::CustomerKey& claim,
                                                   SeatCount first_count) const;
  void check_refusal(const TourChecker::Refusal& refusal, const UsageMap& usages) const;
  // Finds the customer's counts by edits of the limits and new claims in `sale`.
  void probe_customer(const std::string& sale, const std::string& tag, const Usage& usage);

  // In majority_loss.cpp.
  [[nodiscard]] Status submit_new_claim(const SaleRecord& sale, const std::string& key);

  // In clock_faults.cpp.
  void check_clock_jump(const SaleRecord& sale);
  void check_wrong_clock(const SaleRecord& sale);

  // In hold_outages.cpp.
  // Returns the first key of `sale` that belongs to `shard` and is not claimed yet, and claims it.
  std::string claim_on_shard(const SaleRecord& sale, std::uint8_t shard);
  [[nodiscard]] ClaimState look_up_claim(const std::string& sale, const std::string& key);
  // Returns a key of shard 0 whose offer gets no event if shard 1 stops now.
  std::string prepare_unannounced_offer(const SaleRecord& sale, const std::string& first_key);
  void run_outage(const SaleRecord& sale, std::string_view outage);
  // Kills or pauses `hosts` for `duration`.
  void stop_hosts(const std::vector<NodeHost*>& hosts, Duration duration);
  void wait_for_outage(Duration duration);

  Context& context_;
  Cluster& cluster_;
  // After this time, only a later term defers an expiry.
  TrueTime start_time_{};
  std::uint64_t start_term_sum_ = 0;
  // The start and end of each outage of check_deferred_expiry.
  std::vector<std::pair<TrueTime, TrueTime>> outages_;
};

}  // namespace tallytree::simulation
