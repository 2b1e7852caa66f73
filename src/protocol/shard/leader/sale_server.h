#pragma once

#include <boost/container/devector.hpp>
#include <functional>
#include <map>

#include "protocol/shard/holds/hold_progress.h"
#include "protocol/shard/leader/customer_admission.h"
#include "protocol/shard/leader/delivery_tracker.h"
#include "protocol/shard/leader/leader_context.h"

namespace tallytree {

// Consecutive claims of one batch, sale and quantity, each of which has added its key to the
// ledger.
struct OriginalRun {
  OriginRun origins;
  SaleId sale_id = 0;
  LedgerIndex first_index = 0;
  Quantity quantity = 0;
  // When the keys were applied.
  TimePoint start_time;
};

// A shard leader's view of one sale: its ledger, what the leader has proposed beyond that, and the
// requests that wait for a key's block.
class SaleServer {
 public:
  // The references and `tour`, which is nullptr outside a tour, outlive this object. `ledger` is
  // nullptr until a CreateLedger is applied.
  SaleServer(LeaderContext& context, const SaleRecord& record, const TourRecord* tour,
             const Ledger* ledger);

  [[nodiscard]] SaleId get_id() const { return id_; }
  [[nodiscard]] const SaleRecord& get_record() const { return record_; }
  [[nodiscard]] const TourRecord* find_tour() const { return tour_; }
  // Returns an empty ledger while the sale has none.
  [[nodiscard]] const Ledger& get_ledger() const { return *ledger_; }
  void handle_created_ledger(const Ledger& ledger);
  [[nodiscard]] DeliveryTracker& get_deliveries() { return deliveries_; }
  [[nodiscard]] HoldProgress& get_holds() { return holds_; }
  [[nodiscard]] const HoldProgress& get_holds() const { return holds_; }
  // Returns the length of the ledger prefix whose blocks are applied or proposed.
  [[nodiscard]] LedgerIndex get_proposed_length() const { return proposed_length_; }

  // Like Ledger::is_declined, but also for a block that is only proposed.
  [[nodiscard]] bool is_declined(LedgerIndex first_index) const;

  // Returns whether every logged key has its block or never gets one.
  [[nodiscard]] bool is_drained() const;
  // Returns the most memory that the seats without a block take once they have one.
  [[nodiscard]] std::uint64_t compute_pending_memory_size() const;
  // Returns true, once, if the sale need not be in LeaderContext::busy_sales any more.
  [[nodiscard]] bool try_leave_busy_sales();

  // The ledger contradicts the root: either this leader is deposed, or the shard has lost data.
  [[nodiscard]] bool is_suspect() const { return is_suspect_; }
  void mark_suspect() {
    is_suspect_ = true;
    mark_counts_changed();
  }
  // Makes the next mark_counts_changed add this sale to LeaderContext::changed_sale_ids.
  void watch_counts() { are_counts_watched_ = true; }
  // Must follow each receipt, gap, revocation, void and change of a HoldStatus.
  void mark_counts_changed() {
    if (are_counts_watched_) {
      are_counts_watched_ = false;
      context_.changed_sale_ids.push_back(id_);
    }
  }
  [[nodiscard]] bool is_report_scheduled() const { return is_report_scheduled_; }
  void set_report_scheduled(bool is_scheduled) { is_report_scheduled_ = is_scheduled; }

  // Throws DecodeError if `claim` is invalid, and returns false if it belongs to another shard. The
  // next two methods take neither. `shard_hash` is the hash of the key, or in a tour of its tag.
  [[nodiscard]] bool validate_claim(const ClaimRequest& claim, std::uint64_t shard_hash) const;
  // Logs `claim` without looking its key up, since applying it does. Returns false, with no effect,
  // if a new key would not be logged or claims are postponed; the claim then needs handle_claim.
  // Otherwise the caller pushes its origin.
  bool try_log_claim(const ClaimRequest& claim, ClaimHashes hashes);
  // Returns the status with which handle_claim would refuse an unknown key that can get
  // nothing any more, or nullopt in every other case.
  [[nodiscard]] std::optional<Status> find_sealed_refusal(const ClaimRequest& claim,
                                                          std::uint64_t key_hash) const;
  // Returns false, with no effect, if the answer is kNotOpen and `is_state_confirmed` is false.
  bool handle_claim(const Origin& origin, const ClaimRequest& claim, std::uint64_t key_hash,
                    bool is_state_confirmed);
  // Must be called for the seats of each applied claim.
  void record_applied_seats(std::uint64_t seat_count) { proposed_seat_count_ -= seat_count; }
  // For a claim that has not added its key.
  void handle_applied_duplicate(const Origin& origin, const AppliedClaim& claim);
  // Logs a SealLedger if the ledger has reservations that no block ends.
  void log_seal();
  // Answers and removes the first claims of `run` that have their block or never get one.
  void answer_originals(OriginalRun& run);

  // Answers a claim whose key is in the ledger, now or once its block is applied.
  // Precondition: `attempt` is applied, or the ledger's OpenAttempts do not track the key.
  void answer_known_key(const Origin& origin, const KeyRecord& record,
                        AttemptId attempt = kUnknownAttempt);
  // Precondition: `failure` has a valid key and attempt.
  void handle_failed_claim(const Origin& origin, const FailedClaim& failure);
  // Each of these answers the request that the operation was logged for.
  // Logs the end of `attempt`, whose answer with the seats of `range` has reached no client.
  void fail_delivery(const Origin& origin, IndexRange range, AttemptId attempt);
  void handle_applied_attempt(const Origin& origin, const RepeatClaim& operation);
  void handle_applied_attempt(const Origin& origin, const FailClaim& operation);
  void handle_applied_attempt(const Origin& origin, const FailDelivery& operation);
  // Answers an applied void with the key's seats, once a logged key has its block or never gets
  // one.
  void answer_void(const Origin& origin, ByteView key);
  // Logs a ClientVoid that preceded the block of `record` again, behind that block or the seal.
  void repeat_client_void(const Origin& origin, const KeyRecord& record, WallTime time);
  void handle_applied_receipt(IndexRange range) {
    deliveries_.handle_applied_receipt(range);
    mark_counts_changed();
  }
  void handle_applied_gap(IndexRange range);
  void handle_applied_revocation(IndexRange range);

  // Logs `block` unless it is known. Returns false if it contradicts the ledger.
  [[nodiscard]] bool handle_block(const Block& block);
  // No answer shows a block before this call. A root that loses the block is then detected,
  // whatever else fails.
  void handle_applied_block(const Block& block);
  // Returns whether a lookup of `key` must wait, because the key may have a seat in a block that is
  // not applied, or because only the sale's last block makes its refusal final.
  [[nodiscard]] bool has_unlogged_block(ByteView key) const;
  // Calls `resume` once the block of `key` is applied or the sale's state changes, unless
  // kRequestTimeout passes first. Precondition: has_unlogged_block(key).
  void defer_until_logged(ByteView key, std::function<void()> resume);

  // Answers the waiting duplicates that the sale's new state decides.
  void handle_state_change();
  // Returns the next postponed claims if handle_claim would no longer postpone the first of them.
  [[nodiscard]] std::optional<ReceivedRun> take_unblocked_claims(Bytes& storage);
  [[nodiscard]] bool has_postponed_claims() const { return has_postponed_claims_; }
  // Forgets the duplicates and postponed claims that their gateways have timed out.
  void expire_claims();

  // Returns the answer to a lookup of `key`.
  [[nodiscard]] Answer look_up_key(ByteView key) const;
  [[nodiscard]] std::optional<Grant> find_grant(ByteView key) const;

  // Each of these prefetches the members that one kind of work reads.
  void prefetch_for_claim() const { prefetch_address(this); }

  void prefetch_waiters() const {
    prefetch_object(duplicates_);
    prefetch_members(postponed_claims_, revocations_);
  }
  // Reads the record.
  void prefetch_for_refusal() const {
    prefetch_address(record_.final_lengths.data());
    prefetch_address(record_.seat_lengths.data());
  }
  void prefetch_for_block() const {
    prefetch_members(*reinterpret_cast<const char*>(this), holds_.reported_return_count);
    prefetch_address(&deliveries_);
    prefetch_address(reinterpret_cast<const char*>(&deliveries_) + kCacheLineSize);
  }

 private:
  struct WaitingClaim {
    Origin origin;
    AttemptId attempt = kUnknownAttempt;
  };
  // The request that has ended the last attempt of a key.
  struct WaitingFailure {
    Origin origin;
  };
  // A void that has taken effect, and whose answer shows the seats.
  struct WaitingVoid {
    Origin origin;
  };
  // A client's void that has not taken effect.
  struct RepeatedVoid {
    Origin origin;
    WallTime time = 0;
  };
  struct WaitingLookup {
    std::function<void()> resume;
  };

  // A request for a key that is in the ledger.
  struct Waiter {
    KeyRecord record;
    TimePoint start_time;
    std::variant<WaitingClaim, WaitingFailure, WaitingVoid, RepeatedVoid, WaitingLookup> request;

    // Returns what it adds to LeaderContext::waiting_claim_count. A report displaces no claim.
    [[nodiscard]] std::size_t get_claim_count() const {
      return std::holds_alternative<WaitingFailure>(request) ? 0 : 1;
    }
  };

  struct PostponedRun {
    OriginRun origins;
    // Length-prefixed Requests.
    Bytes claims;
    TimePoint start_time;
    bool skips_waitlist = false;
  };

  [[nodiscard]] bool predates_opening(const ClaimRequest& claim) const;
  // The headroom is also charged for retries, so its end does not show that the budget is reached.
  [[nodiscard]] bool awaits_memory_measurement() const;
  [[nodiscard]] std::int64_t get_memory_size(const ClaimRequest& claim) const;
  void mark_busy();
  void log_claim(const ClaimRequest& claim, ClaimHashes hashes);
  void postpone_claim(const Origin& origin, const ClaimRequest& claim);
  // A seal takes effect with the sale's last block in this shard. Until then, a leader that has
  // lost commits could refuse a key that another leader has served.
  [[nodiscard]] bool awaits_last_block() const;
  // The same for the sale's last seat, which is the seal for a claim that skips the waitlist.
  [[nodiscard]] bool awaits_last_seats() const;
  [[nodiscard]] bool must_postpone_claims(bool skips_waitlist) const;
  // Returns the answer for a claim whose key has no seat and never gets what its options accept.
  // `index` is the key's first, or after the ledger's end.
  [[nodiscard]] std::optional<Status> find_claim_refusal(LedgerIndex index,
                                                         ClaimOptions options) const;
  // Returns the answer to a claim whose key has `record`; kGranted if answer_known_key decides it.
  [[nodiscard]] Status classify_duplicate(const KeyRecord& record, Quantity quantity,
                                          ClaimOptions options) const;
  [[nodiscard]] bool lacks_holds(const ClaimRequest& claim) const {
    return claim.options.min_quantity > 1 && !has_holds(record_.settings);
  }
  // Adds `claim` to LeaderContext::blocked_claims. Precondition: the sale is in a tour.
  void block_claim(const Origin& origin, const ClaimRequest& claim);
  // Handles the claim of a new key of an open sale.
  void admit_claim(const Origin& origin, const ClaimRequest& claim, std::uint64_t key_hash);
  // Returns the answer for a ledger index that never gets a seat, or nullopt if it has or may get
  // one.
  [[nodiscard]] std::optional<Status> find_final_refusal(LedgerIndex index) const;
  // Precondition: `index` is below the proposed length.
  [[nodiscard]] Block find_proposed_block(LedgerIndex index) const;
  void answer_unlogged(const Origin& origin, Status status, const KeyRecord& record = {}) {
    context_.add_unlogged_claims({{origin}, id_, status, record});
  }
  // Answers the first claims of `run` that share one AnswerRun. Precondition: they have a block.
  void deliver_originals(OriginalRun& run);
  [[nodiscard]] OriginRun take_originals(OriginalRun& run, std::uint32_t count);
  // Makes a gap of the seats of `record` if it has no open attempt. Answers with kOk only once that
  // is committed, so that the gateway repeats its request to a later leader.
  void answer_failure(const Origin& origin, const KeyRecord& record);
  void add_waiter(Waiter waiter);
  void resume_waiter(const Waiter& waiter);
  void retry_duplicates(LedgerIndex first_index, LedgerIndex end_index);

  // In the order of use: a claim reads only the first cache line.
  alignas(kCacheLineSize) LeaderContext& context_;
  const SaleRecord& record_;
  const Ledger* ledger_;
  SaleId id_;
  // The seats of the claims that are appended to the log and not yet applied.
  std::uint64_t proposed_seat_count_ = 0;
  // The end of the last block that is applied or proposed, and its last number.
  LedgerIndex proposed_length_;
  SeatNumber last_number_;
  bool is_suspect_ = false;
  bool is_report_scheduled_ = false;
  bool are_counts_watched_ = false;
  // True while the sale is in LeaderContext::busy_sales.
  bool is_busy_ = false;
  // True from the first postponed claim until the last one has been handled. A logged duplicate
  // would then occupy one of the last seats for a whole commit, so every key is looked up first.
  bool has_postponed_claims_ = false;
  const TourRecord* tour_;
  // The blocks that are proposed and not yet applied.
  boost::container::small_vector<Block, 2> proposed_blocks_;
  // The requests that wait for a block, a gap or a revocation, by first ledger index.
  std::multimap<LedgerIndex, Waiter> duplicates_;
  HoldProgress holds_;
  alignas(kCacheLineSize) DeliveryTracker deliveries_;
  // Claims of new keys that wait for the seal or its last block.
  boost::container::devector<PostponedRun> postponed_claims_;
  // The claims that have proposed a revocation, in log order.
  boost::container::devector<Waiter> revocations_;
};

}  // namespace tallytree
