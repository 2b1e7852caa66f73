#pragma once

#include <boost/container/devector.hpp>
#include <functional>
#include <map>
#include <set>

#include "base/windowed_minimum.h"
#include "protocol/replica/read_queue.h"
#include "protocol/shard/leader/change_reporter.h"
#include "protocol/shard/leader/delivery_tracker.h"
#include "protocol/shard/leader/receipt_merger.h"
#include "protocol/tree/downlink.h"

namespace tallytree {

// A claim whose answer does not depend on a new log entry. It waits for a ReadIndex, because a
// deposed leader may not know of a later void or of a key that its successor logged.
struct UnloggedClaim {
  // More than one only if they share a refusal.
  OriginRun origins;
  SaleId sale_id = 0;
  // kGranted if the key is in the ledger as `record`.
  Status status = Status::kUnavailable;
  KeyRecord record;
};

// What the sales of one shard leader share.
struct LeaderContext {
  std::uint8_t shard = 0;
  raft::Term term = 0;
  TimePoint start_time;
  TimePoint now;
  Downlink& combiners;
  EntryBuilder entries;
  ReadQueue<UnloggedClaim> unlogged_claims;
  ReceiptMerger receipts;
  // Sends each answer that can show a void or a change of a HoldStatus.
  ChangeReporter changes{combiners};
  // The claims that are logged or postponed and not yet answered.
  std::size_t waiting_claim_count = 0;
  // At this many, new keys are refused.
  std::size_t max_waiting_claim_count = SIZE_MAX;
  // A replica of the shard is at its memory budget.
  bool is_memory_full = false;
  // The memory that the seats of further claims may reserve before the next measurement.
  std::int64_t memory_headroom = INT64_MAX;
  // Below this headroom, each key is looked up first, so that retries cannot use up all of it.
  std::int64_t lookup_headroom = 0;
  // See LedgerMemory.
  std::uint64_t unknown_void_size = 0;
  // From the commit of a key to that of its block. The root handles only lengths, so it has no
  // queue.
  WindowedMinimum root_latency{kMaxQueueDelay};
  // Temporary storage for encoding one request.
  Bytes request_buffer;
  // See SaleServer::watch_counts.
  std::vector<SaleId> changed_sale_ids;
};

// Takes the claims of one sale through a shard leader: into the log, then to their block.
class SaleServer {
 public:
  // `record` and `ledger` outlive this object.
  SaleServer(LeaderContext& context, const SaleRecord& record, Ledger& ledger);

  [[nodiscard]] SaleId get_id() const { return id_; }
  [[nodiscard]] const SaleRecord& get_record() const { return record_; }
  [[nodiscard]] const Ledger& get_ledger() const { return ledger_; }
  [[nodiscard]] DeliveryTracker& get_deliveries() { return deliveries_; }
  // Returns whether every logged key has its block or never gets one.
  [[nodiscard]] bool is_drained() const;
  // Returns the most memory that the seats without a logged block take once they have one.
  [[nodiscard]] std::uint64_t compute_pending_memory_size() const;
  // Returns whether handle_block would log `block`.
  [[nodiscard]] bool is_next_block(const Block& block) const {
    return block.range.first_index == proposed_block_length_;
  }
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

  // Returns whether the sale is open and in no state that needs more than try_log_claim.
  [[nodiscard]] bool is_selling() const {
    return record_.state == SaleState::kOpen && !is_suspect_ && !ledger_.is_deletion_prepared;
  }
  // Throws DecodeError if `claim` is invalid. The next two methods take only valid claims.
  void validate_claim(const ClaimRequest& claim, std::uint64_t key_hash) const;
  // Logs `claim` without looking its key up, since applying it does. Returns false, with no effect,
  // if a new key would not be logged or claims are postponed; the claim then needs handle_claim.
  bool try_log_claim(const Origin& origin, const ClaimRequest& claim, std::uint64_t key_hash);
  // Returns false, with no effect, if the answer is kNotOpen and `is_state_confirmed` is false.
  bool handle_claim(const Origin& origin, const ClaimRequest& claim, std::uint64_t key_hash,
                    bool is_state_confirmed);
  // The claims of `origins` have added keys of `quantity` seats each, from `first_index` on.
  void handle_added_keys(const OriginRun& origins, LedgerIndex first_index, Quantity quantity);
  void handle_applied_duplicate(const Origin& origin, const LoggedClaim& claim,
                                const std::optional<KeyRecord>& record);
  // Answers a claim whose key is in the ledger, now or once its block is logged.
  void answer_known_key(const Origin& origin, const KeyRecord& record);
  // Answers an applied void with the key's seats, once a logged key has its block or never gets
  // one.
  void answer_void(const Origin& origin, ByteView key);
  // Logs a ClientVoid that preceded the block of `record` again, behind that block or the seal.
  void repeat_client_void(const Origin& origin, const KeyRecord& record, WallTime time);
  [[nodiscard]] bool has_indexes(IndexRange range) const;
  // Records and logs `receipt`. Returns false, with no effect, if this leader may be deposed or
  // has too many unapplied receipts; the gateway must then try again.
  [[nodiscard]] bool handle_receipt(const WrittenReceipt& receipt);
  void handle_applied_revocation(IndexRange range);
  void prefetch_for_new_claim() const { prefetch_address(this); }
  void prefetch_for_applied_claim() const { prefetch_members(is_suspect_, postponed_claims_); }
  // Prefetches the memory that handle_block reads through this object and its ledger.
  void prefetch_for_block() const;
  // Returns false if `block` does not continue the ledger.
  [[nodiscard]] bool handle_block(const Block& block);
  // No answer shows a block before this call. A root that loses the block is then detected,
  // whatever else fails.
  void handle_logged_block(const Block& block);
  // Returns whether a lookup of `key` must wait, because the key may have a seat in such a block.
  [[nodiscard]] bool has_unlogged_block(ByteView key) const;
  // Calls `resume` once the block of `key` is logged or the sale's state changes, unless
  // kRequestTimeout passes first. Precondition: has_unlogged_block(key).
  void defer_until_logged(ByteView key, std::function<void()> resume);
  // Answers the waiting claims that the sale's new state decides.
  void handle_state_change();
  // Returns the next postponed claims if handle_claim would no longer postpone the first of them.
  [[nodiscard]] std::optional<ReceivedRun> take_unblocked_claims(Bytes& storage);
  // Forgets the waiting claims that their gateways have timed out, except original deliveries.
  void expire_claims();

  // Returns the answer to a lookup of `key`.
  [[nodiscard]] Answer look_up_key(ByteView key) const;
  [[nodiscard]] std::optional<Grant> find_grant(ByteView key) const;

 private:
  struct Waiter {
    Origin origin;
    KeyRecord record;
    TimePoint start_time;
    bool is_void = false;
    // Set for a client's void that has not taken effect.
    std::optional<WallTime> client_void_time;
    // Set by defer_until_logged.
    std::function<void()> resume;
  };
  // Claims that added consecutive keys.
  struct OriginalRun {
    OriginRun origins;
    LedgerIndex first_index = 0;
    Quantity quantity = 0;
    TimePoint start_time;

    // Returns the first ledger index of the claim at `offset`.
    [[nodiscard]] LedgerIndex get_index(std::uint32_t offset) const {
      return first_index + offset * quantity;
    }
  };
  struct PostponedRun {
    OriginRun origins;
    // Length-prefixed Requests.
    Bytes claims;
    TimePoint start_time;
  };

  [[nodiscard]] bool predates_opening(const ClaimRequest& claim) const;
  // The headroom is also charged for retries, so its end does not show that the budget is reached.
  [[nodiscard]] bool awaits_memory_measurement() const;
  [[nodiscard]] std::int64_t get_memory_size(const ClaimRequest& claim) const;
  void log_claim(const Origin& origin, const ClaimRequest& claim, std::uint64_t key_hash);
  void postpone_claim(const Origin& origin, const ClaimRequest& claim);

  // A seal takes effect with the sale's last block in this shard. Until then, a leader that has
  // lost commits could refuse a key that another leader has served.
  [[nodiscard]] bool awaits_last_block() const;
  [[nodiscard]] bool must_postpone_claims() const;
  // Returns the answer for a ledger index that never gets a seat, or nullopt if it has or may get
  // one.
  [[nodiscard]] std::optional<Status> find_final_refusal(LedgerIndex index) const;
  void answer_unlogged(const Origin& origin, Status status, const KeyRecord& record = {});
  // Answers the originals that have a logged block.
  void answer_originals();
  // Precondition: one block has all the seats of `run`, or `run` is a single claim.
  void answer_original_run(const OriginalRun& run, bool is_voided);
  // Answers the originals that never get a block.
  void refuse_originals();
  void retry_duplicates(LedgerIndex first_index, LedgerIndex end_index);

  // In the order of use, as in Ledger.
  alignas(kCacheLineSize) LeaderContext& context_;
  SaleId id_;
  const SaleRecord& record_;
  Ledger& ledger_;
  bool is_suspect_ = false;
  bool is_report_scheduled_ = false;
  bool are_counts_watched_ = false;
  // True from the first postponed claim until the last one has been handled. A logged duplicate
  // would then occupy one of the last seats for a whole commit, so every key is looked up first.
  bool has_postponed_claims_ = false;
  // The seats of the claims that are appended to the log and not yet applied.
  std::uint64_t proposed_seat_count_ = 0;
  LedgerIndex proposed_block_length_;
  // The claims that added a key, in ledger order.
  boost::container::devector<OriginalRun> originals_;
  // Claims of new keys that wait for the seal or its last block.
  boost::container::devector<PostponedRun> postponed_claims_;
  // The first ledger indexes of the keys that were voided before they had a block.
  std::set<LedgerIndex> voided_indexes_;
  // The claims that have proposed a revocation, in log order.
  boost::container::devector<Waiter> revocations_;
  // Voids and other claims of known keys that wait for a block or a revocation, by first ledger
  // index.
  std::multimap<LedgerIndex, Waiter> duplicates_;
  DeliveryTracker deliveries_;
};

}  // namespace tallytree
