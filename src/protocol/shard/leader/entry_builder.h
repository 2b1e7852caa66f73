#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/block_queue.h"
#include "protocol/raft/replica.h"
#include "protocol/shard/leader/origin_run.h"
#include "protocol/shard/state/shard_operations.h"
#include "protocol/wire/key_hasher.h"
#include "protocol/wire/size_limits.h"
#include "protocol/wire/timing.h"

namespace tallytree {

// Collects a shard leader's operations into the next log entries. An entry can end before any
// operation except one of append_continuation, and a failover can lose the entries after it.
class EntryBuilder {
 public:
  EntryBuilder() = default;
  explicit EntryBuilder(std::size_t max_entry_size) : max_entry_size_(max_entry_size) {}

  // A client waits for `operation`, or it must be logged together with the root's tick.
  template <class Operation>
  void append_urgent(const Operation& operation) {
    close_full_entry();
    append_continuation(operation);
  }
  // Like append_urgent, but `operation` commits together with the previous one.
  template <class Operation>
  void append_continuation(const Operation& operation) {
    append_alternative<ShardOperation>(entry_, operation);
    is_urgent_ = true;
  }

  void append_claim(const LoggedClaim& claim, std::uint64_t key_hash) {
    close_full_entry();
    if (claim.sale_id == last_claim_.sale_id && claim.quantity == last_claim_.quantity) {
      append_continuation(NextClaim{claim.key});
    } else {
      append_continuation(claim);
      last_claim_ = {claim.sale_id, claim.quantity, {}};
    }
    key_hashes_.push_back(key_hash);
  }
  // Sets the key_hash of each of the next claims to be applied.
  void pop_key_hashes(std::span<HashedKey> keys) {
    for (HashedKey& key : keys) {
      key.key_hash = key_hashes_.front();
      key_hashes_.pop_front();
    }
  }

  // Appends a DeclareGap or RevokeGap, or extends the last operation if this one continues it.
  template <class Operation>
  void append_range(Operation operation) {
    close_full_entry();
    if (entry_.size() == range_end_offset_ &&
        starts_with_operation<Operation>(ByteView(entry_).substr(range_offset_))) {
      const auto last = decode<Operation>(ByteView(entry_).substr(range_offset_ + 1));
      if (last.sale_id == operation.sale_id &&
          last.range.get_end() == operation.range.first_index) {
        operation.range = {last.range.first_index, last.range.count + operation.range.count};
        entry_.resize(range_offset_);
      }
    }
    range_offset_ = entry_.size();
    append_continuation(operation);
    range_end_offset_ = entry_.size();
  }

  // `operation` can wait for an urgent one and share its disk write.
  template <class Operation>
  void append_deferrable(const Operation& operation) {
    close_full_entry();
    append_alternative<ShardOperation>(entry_, operation);
  }
  // The next flush proposes the entry. Precondition: it has an operation.
  void mark_due() { deadline_ = TimePoint::min(); }
  [[nodiscard]] bool is_due(TimePoint now) const { return is_urgent_ || now >= deadline_; }

  // The next urgent entry includes `tick`, so an idle shard writes nothing.
  void set_root_tick(RootTick tick) { unlogged_tick_ = tick; }

  // Operations are applied in the order in which they were appended, so one queue holds the origin
  // of each claim, void and PrepareDeletion.
  void push_origin(const Origin& origin) {
    if (origins_.empty() || !origins_.back().try_append({origin})) {
      origins_.push_back({origin});
    }
  }
  // Returns between 1 and `max_count` origins.
  [[nodiscard]] OriginRun pop_origins(std::uint32_t max_count) {
    const OriginRun run = origins_.front().take_prefix(std::min(max_count, origins_.front().count));
    if (origins_.front().count == 0) {
      origins_.pop_front();
    }
    return run;
  }
  [[nodiscard]] Origin pop_origin() { return pop_origins(1).first; }

  // Proposes the entries if they are due. Returns the time at which they will be otherwise.
  TimePoint flush(raft::Replica& replica, TimePoint now) {
    if (entry_.empty()) {
      return kNever;
    }
    deadline_ = std::min(deadline_, now + kMaxEntryDeferral);
    if (is_due(now)) {
      close_entry();
      for (Bytes& entry : closed_entries_) {
        replica.propose_command(std::move(entry));
      }
      closed_entries_.clear();
      is_urgent_ = false;
      deadline_ = kNever;
    }
    return deadline_;
  }

 private:
  // Precondition: an operation follows, so that entry_ is not empty while entries are closed.
  void close_full_entry() {
    if (entry_.size() >= max_entry_size_) [[unlikely]] {
      close_entry();
      mark_due();
    }
  }

  void close_entry() {
    if (is_urgent_ && unlogged_tick_) {
      append_continuation(*unlogged_tick_);
      unlogged_tick_.reset();
    }
    // The copy has no spare capacity, and entry_ keeps its buffer.
    closed_entries_.push_back(entry_);
    entry_.clear();
    last_claim_ = {};
    range_offset_ = 0;
    range_end_offset_ = 0;
  }

  std::size_t max_entry_size_ = SizeLimits().entry_size;
  // They precede entry_.
  std::vector<Bytes> closed_entries_;
  Bytes entry_;
  // Without its key. The sale_id is 0 while entry_ has no claim.
  LoggedClaim last_claim_;
  // The bytes of entry_ that append_range wrote last.
  std::size_t range_offset_ = 0;
  std::size_t range_end_offset_ = 0;
  bool is_urgent_ = false;
  std::optional<RootTick> unlogged_tick_;
  TimePoint deadline_ = kNever;
  std::deque<OriginRun> origins_;
  BlockQueue<std::uint64_t> key_hashes_;
};

}  // namespace tallytree
