#pragma once

#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/block_queue.h"
#include "protocol/raft/replica.h"
#include "protocol/shard/leader/origin_run.h"
#include "protocol/storage/shard_log.h"
#include "protocol/wire/key_hasher.h"
#include "protocol/wire/size_limits.h"
#include "protocol/wire/timing.h"

namespace tallytree {

struct ClaimHashes {
  std::uint64_t key_hash = 0;
  // Set only in a tour.
  std::uint64_t tag_hash = 0;
};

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
    write_operation(operation);
    is_urgent_ = true;
  }

  void append_claim(const LoggedClaim& claim, ClaimHashes hashes,
                    const SetClaimOptions& options = {}) {
    close_full_entry();
    if (options != claim_options_) [[unlikely]] {
      append_continuation(claim_options_ = options);
    }
    if (claim.sale_id == last_claim_.sale_id && claim.quantity == last_claim_.quantity) {
      append_continuation(NextClaim{claim.key, claim.attempt});
    } else {
      append_continuation(claim);
      last_claim_ = {claim.sale_id, claim.quantity, {}};
    }
    // Copying both at once would load 16 bytes that were just stored in parts, which stalls.
    hashes_.push_back(hashes.key_hash);
    hashes_.push_back(hashes.tag_hash);
  }
  // See ShardObserver::take_key_hashes.
  void pop_key_hashes(std::span<HashedKey> keys, std::span<std::uint64_t> tag_hashes) {
    for (std::size_t index = 0; index < keys.size(); ++index) {
      keys[index].key_hash = hashes_.front();
      hashes_.pop_front();
      tag_hashes[index] = hashes_.front();
      hashes_.pop_front();
    }
  }

  // Appends a DeclareGap or RevokeGap, or extends the last operation if this one continues it.
  template <class Operation>
  void append_range(Operation operation) {
    close_full_entry();
    if (size_ == range_end_offset_ &&
        starts_with_operation<Operation>(get_entry().substr(range_offset_))) {
      const auto last = decode<Operation>(get_entry().substr(range_offset_ + 1));
      if (last.sale_id == operation.sale_id &&
          last.range.get_end() == operation.range.first_index) {
        operation.range = {last.range.first_index, last.range.count + operation.range.count};
        size_ = range_offset_;
      }
    }
    range_offset_ = size_;
    append_continuation(operation);
    range_end_offset_ = size_;
  }

  // `operation` can wait for an urgent one and share its disk write.
  template <class Operation>
  void append_deferrable(const Operation& operation) {
    close_full_entry();
    write_operation(operation);
  }
  // Like append_deferrable.
  void append_receipt(const AcknowledgeSeats& receipt) {
    close_full_entry();
    if (std::exchange(receipt_sale_id_, receipt.sale_id) == receipt.sale_id &&
        receipt.range.count <= UINT8_MAX) {
      write_operation(
          NextReceipt{receipt.range.first_index, static_cast<std::uint8_t>(receipt.range.count)});
    } else {
      write_operation(receipt);
    }
  }
  [[nodiscard]] bool is_empty() const { return size_ == sizeof(kShardEntryMarker); }
  // The next flush proposes the operations that are appended by now.
  void mark_due() { deadline_ = is_empty() ? deadline_ : TimePoint::min(); }
  [[nodiscard]] bool is_due(TimePoint now) const { return is_urgent_ || now >= deadline_; }

  // The next urgent entry has `tick` before its other operations, so an idle shard writes nothing.
  void set_root_tick(RootTick tick) { unlogged_tick_ = tick; }

  // Operations are applied in the order in which they were appended, so one queue holds the origin
  // of each claim, ended attempt, void, MarkDeletion and MarkTourEdit.
  void push_origins(const OriginRun& origins) {
    if (origins_.empty() || !origins_.back().try_append(origins)) {
      origins_.push_back(origins);
    }
  }
  void push_origin(const Origin& origin) { push_origins({origin}); }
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
    if (is_empty()) {
      return kNever;
    }
    deadline_ = std::min(deadline_, now + kMaxEntryDeferral);
    if (is_due(now)) {
      close_entry();
      const WallTime time = replica.get_clock().estimate_time(now);
      for (Bytes& entry : closed_entries_) {
        write_encoded(entry.data(), kShardEntryMarker, ShardOperation(SetEntryTime{time}));
        replica.propose_command(std::move(entry));
      }
      closed_entries_.clear();
      is_urgent_ = false;
      deadline_ = kNever;
    }
    return deadline_;
  }

 private:
  [[nodiscard]] ByteView get_entry() const { return {buffer_.data(), size_}; }

  template <class Operation>
  void write_operation(const Operation& operation) {
    static constexpr std::uint8_t kTag = kVariantTag<ShardOperation, Operation>;
    static_assert(kTag < std::variant_size_v<ShardOperation>);
    const std::size_t end = size_ + get_encoded_size(kTag, operation);
    if (end > buffer_.size()) [[unlikely]] {
      buffer_.resize(2 * end);
    }
    write_encoded(buffer_.data() + std::exchange(size_, end), kTag, operation);
  }

  // Precondition: an operation follows, so that the open entry is not empty while entries are
  // closed.
  void close_full_entry() {
    if (size_ - sizeof(kShardEntryMarker) >= max_entry_size_) [[unlikely]] {
      mark_due();
      close_entry();
    }
  }

  [[gnu::noinline]] void close_entry() {
    // The flush sets the time.
    Bytes& entry = closed_entries_.emplace_back(encode_shard_entry(SetEntryTime()));
    if (is_urgent_ && unlogged_tick_) {
      append_alternative<ShardOperation>(entry, SeenTick{unlogged_tick_->count});
      unlogged_tick_.reset();
    }
    entry.append(get_entry().substr(sizeof(kShardEntryMarker)));
    size_ = sizeof(kShardEntryMarker);
    last_claim_ = {};
    claim_options_ = {};
    receipt_sale_id_ = 0;
    range_offset_ = 0;
    range_end_offset_ = 0;
  }

  std::size_t max_entry_size_ = SizeLimits().entry_size;
  // They precede the open entry.
  std::vector<Bytes> closed_entries_;
  // The open entry is the first size_ bytes. Resizing a string for each operation would cost more
  // than encoding it.
  Bytes buffer_ = encode_shard_entry();
  std::size_t size_ = buffer_.size();
  // Without its key. The sale_id is 0 while the open entry has no claim.
  LoggedClaim last_claim_;
  SetClaimOptions claim_options_;
  // Of the last receipt in the open entry.
  SaleId receipt_sale_id_ = 0;
  // The bytes of the open entry that append_range wrote last.
  std::size_t range_offset_ = 0;
  std::size_t range_end_offset_ = 0;
  bool is_urgent_ = false;
  std::optional<RootTick> unlogged_tick_;
  TimePoint deadline_ = kNever;
  std::deque<OriginRun> origins_;
  // The ClaimHashes of the unapplied claims.
  BlockQueue<std::uint64_t> hashes_;
};

}  // namespace tallytree
