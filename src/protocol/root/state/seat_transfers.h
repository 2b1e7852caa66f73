#pragma once

#include <boost/container/devector.hpp>
#include <deque>
#include <vector>

#include "base/prefetch.h"
#include "protocol/root/state/position_set.h"
#include "protocol/storage/root_commands.h"
#include "protocol/wire/root_messages.h"

namespace tallytree {

// The root's replicated state of one sale with holds: a queue of returned seats and a queue of
// waitlist positions, whose heads it pairs.
struct SeatTransfers {
  struct ShardStreams {
    StreamPrefix returns;
    StreamPrefix assignments;
    // The last assignments, which the shard has not yet reported as logged.
    boost::container::devector<Assignment> retained_assignments;

    [[nodiscard]] std::uint64_t get_logged_assignment_count() const {
      return assignments.length - retained_assignments.size();
    }
    // Returns true if a shard with `prefix` has assignments that these streams lack.
    [[nodiscard]] bool contradicts_assignments(StreamPrefix prefix) const;
  };
  // Consecutive positions of one shard.
  struct PositionRun {
    std::uint8_t shard = 0;
    IndexRange range;
  };

  struct SeatRun {
    SeatNumber first_seat = 0;
    SeatCount count = 0;
  };

  void prefetch_queues(std::uint8_t shard) const {
    prefetch_object(shards[shard]);
    if (!open_positions.empty()) {
      prefetch_address(&open_positions.front());
    }
    if (!unassigned_seats.empty()) {
      prefetch_address(&unassigned_seats.back());
    }
  }
  // Reads what prefetch_queues has loaded.
  void prefetch_next_assignment() const {
    if (!open_positions.empty()) {
      prefetch_object(shards[open_positions.front().shard]);
    }
  }

  // Gives the next positions to `range`. Returns the number of the first.
  SeatNumber add_positions(std::uint8_t shard, IndexRange range);
  // Ignores the returns that it has, and a run that does not continue them.
  void add_returns(const root_format::ReturnRun& run);
  void queue_seats(SeatNumber first_seat, SeatCount count);
  // Gives each unassigned seat to the first position that has none and is not vacated, until the
  // shard of that position has `max_retained_count` assignments that it has not logged. Discards
  // the seats that no position up to `max_position` can get. Returns a bit for each shard that has
  // got an assignment.
  std::uint64_t assign_seats(SeatCount max_position, std::uint64_t max_retained_count);
  // Passes the vacated positions that directly follow a passed one, so that an event covers the
  // whole entry of a partial offer.
  void pass_vacated_positions();
  // Returns how many of `capacity` positions, granted or not, no seat can reach at present.
  [[nodiscard]] SeatCount count_unused_positions(SeatCount capacity) const;
  // Returns the last position up to which the shards have logged every assignment.
  [[nodiscard]] SeatCount get_offered_position() const;
  // Returns at least the encoded size, in constant time.
  [[nodiscard]] std::uint64_t estimate_size() const;

  // Passes the vacated positions up to `max_position` that precede every other open one.
  void skip_vacated_positions(SeatCount max_position);
  // Passes the first `count` open positions.
  void pass_positions(SeatCount count);

  std::vector<ShardStreams> shards;
  SeatCount position_count = 0;
  // Every position up to this one has an assignment or is vacated.
  SeatCount passed_position = 0;
  // The positions after passed_position.
  std::deque<PositionRun> open_positions;
  // The open positions whose entries have left.
  PositionSet vacated_positions;
  // In the order of their return, and the sum of their counts.
  std::deque<SeatRun> unassigned_seats;
  SeatCount unassigned_seat_count = 0;
  // Over all shards.
  std::uint64_t retained_assignment_count = 0;
};

}  // namespace tallytree
