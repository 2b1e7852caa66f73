#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "protocol/filter/chunk_budget.h"
#include "protocol/filter/filter_builder.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// Builds a shard leader's WinnerFilters on their first request, and answers FilterRequests. The
// leader only hashes the keys, in short slices. Background tasks do the elimination, so that no
// claim or heartbeat waits for it.
class FilterServer {
 public:
  // The references must outlive this object.
  FilterServer(LeaderContext& context, const SaleTable& sales, Environment& environment)
      : context_(context), sales_(sales), environment_(environment) {}

  // A filter that is built never changes.
  [[nodiscard]] bool is_built(const FilterRequest& request) const {
    const auto position = entries_.find(request.sale_id);
    return position != entries_.end() && position->second.blocks &&
           position->second.final_length == request.final_length;
  }
  // Precondition: the filter is built, or a ReadIndex that started after the request's arrival is
  // confirmed.
  void handle_request(const SaleServer& sale, const Origin& origin, const FilterRequest& request);
  // See ChunkBudget.
  void record_refused_claims(unsigned count) { budget_.record_refused_claims(count, context_.now); }
  // Continues the builds, sends chunks and drops unused filters. Returns the time of the next
  // required call.
  [[nodiscard]] TimePoint flush();

  [[nodiscard]] std::size_t get_memory_size() const;

 private:
  struct Waiter {
    Origin origin;
    FilterRequest request;
    TimePoint start_time;
  };
  // Only background tasks modify it.
  struct Build {
    explicit Build(LedgerIndex final_length) : builder(final_length) {}

    FilterBuilder builder;
    // Valid once `is_complete` is set.
    Bytes blocks;
    std::atomic<bool> is_complete = false;
  };
  struct Entry {
    Entry(LedgerIndex length, const KeyStore& keys)
        : final_length(length), build(std::make_shared<Build>(length)), cursor(keys) {}

    LedgerIndex final_length;
    // Exactly one of these two is set.
    std::shared_ptr<Build> build;
    std::optional<Bytes> blocks;
    // Valid while the sale exists. A new one would first scan up to a whole chunk of keys.
    KeyStore::Cursor cursor;
    // The keys that start below this ledger index are hashed.
    LedgerIndex next_index = 0;
    // In the current retention period.
    bool is_requested = true;
    std::vector<Waiter> waiters;
  };

  // Returns whether the ledger of `sale` has a key at each index below `final_length`, and that is
  // its element of get_filter_lengths.
  [[nodiscard]] bool has_final_length(const SaleServer& sale, LedgerIndex final_length) const;
  // Returns nullptr unless the sale of that entry exists and has its final length.
  [[nodiscard]] const Ledger* find_final_ledger(SaleId sale_id) const;
  [[nodiscard]] bool can_hash_keys() const;
  void hash_slice(std::size_t max_key_count);
  [[nodiscard]] static std::vector<std::uint64_t> hash_keys(const Ledger& ledger, Entry& entry,
                                                            std::size_t max_key_count);
  // Queues the waiters, and drops the entry unless its build is complete and valid.
  void finish_build(SaleId sale_id);
  void send_chunks();
  [[nodiscard]] std::optional<Bytes> encode_chunk(const Waiter& waiter) const;

  LeaderContext& context_;
  const SaleTable& sales_;
  Environment& environment_;
  std::map<SaleId, Entry> entries_;
  // An entry that is not built is in one of these, in the order of the first requests.
  std::deque<SaleId> hash_queue_;
  std::deque<SaleId> solve_queue_;
  // The hashes that background tasks have yet to insert.
  std::shared_ptr<std::atomic<std::size_t>> queued_key_count_ =
      std::make_shared<std::atomic<std::size_t>>(0);
  // The requests whose build has ended, in the order of their answers.
  std::deque<Waiter> send_queue_;
  ChunkBudget budget_;
  TimePoint slice_time_;
  TimePoint period_end_time_;
};

}  // namespace tallytree
