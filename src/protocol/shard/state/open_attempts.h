#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/prefetch.h"
#include "protocol/wire/requests.h"

namespace tallytree {

struct Ledger;

// For each key of one ledger whose seats are not acknowledged: the attempts that may have got them,
// or may still get them. An attempt is logged before it gets seats, and ends when its gateway
// reports that it has written none. Any leader can thus tell that a key without an open attempt has
// reached no client. See journal/gaps-after-lost-answers.md.
class OpenAttempts {
 public:
  // Stored in snapshots. `index` is the first ledger index of a key.
  struct Attempt {
    LedgerIndex index = 0;
    AttemptId id = kUnknownAttempt;

    friend auto operator<=>(const Attempt&, const Attempt&) = default;
  };
  static constexpr LedgerIndex kNoIndex{UINT32_MAX};

  // `ledger` owns this object.
  explicit OpenAttempts(const Ledger& ledger) : ledger_(ledger) {}

  // Returns the index below which no seat becomes a gap through its attempts, because those are
  // unknown or a read has counted the seat.
  [[nodiscard]] LedgerIndex get_first_index() const { return first_index_; }
  // Returns whether a delivery of the key at `index` must follow the commit of its attempt.
  [[nodiscard]] bool is_tracked(LedgerIndex index) const;
  // Returns whether the key at `index` is tracked, and has no open attempt.
  [[nodiscard]] bool is_abandoned(LedgerIndex index) const;
  // Returns the attempt that has added the key at `index`, or kUnknownAttempt if that has ended.
  [[nodiscard]] AttemptId get_original_id(LedgerIndex index) const;
  // Return the open attempts that have added a key, and the others, each in ascending order.
  [[nodiscard]] std::vector<Attempt> list_originals() const;
  [[nodiscard]] std::vector<Attempt> list_retries() const;
  [[nodiscard]] std::size_t get_memory_size() const {
    return originals_.capacity() * sizeof(Attempt) +
           retries_.bucket_count() * sizeof(RetryMap::value_type);
  }
  void prefetch_next_original() const { prefetch_address(originals_.data() + originals_.size()); }

  // `attempt` has added its key. Precondition: its index exceeds those of the earlier calls.
  void add_original(const Attempt& attempt) {
    if (attempt.id == kUnknownAttempt) [[unlikely]] {
      first_index_ = kNoIndex;
      return;
    }
    first_index_ = std::min(first_index_, attempt.index);
    if (originals_.size() == originals_.capacity()) [[unlikely]] {
      compact_originals();
    }
    originals_.push_back(attempt);
  }
  void add_retry(const Attempt& attempt);
  // kUnknownAttempt stands for the attempt that has added the key.
  void end_attempt(Attempt attempt);
  void set_first_index(LedgerIndex index) { first_index_ = index; }

 private:
  // A key with more open retries gets kUnknownAttempt, which never ends.
  static constexpr std::size_t kMaxRetryCount = 8;

  using RetryMap =
      boost::unordered_flat_map<LedgerIndex, boost::container::small_vector<AttemptId, 2>>;

  // Returns the position in originals_ of the key's open original, or originals_.size().
  [[nodiscard]] std::size_t find_original(LedgerIndex index) const;
  // Removes the ended and untracked originals, and leaves as much free capacity as remains in use.
  void compact_originals();

  // Ascending. The id of one that has ended is kUnknownAttempt. A receipt does not touch these two,
  // so each can have untracked keys until it is compacted.
  std::vector<Attempt> originals_;
  LedgerIndex first_index_ = kNoIndex;
  RetryMap retries_;
  // The size of retries_ after its last compaction.
  std::size_t compacted_retry_count_ = 0;
  const Ledger& ledger_;
};

}  // namespace tallytree
