#include "protocol/root/state/seat_transfers.h"

#include <algorithm>

#include "base/invariant.h"

namespace tallytree {
namespace {

// A stream keeps a buffer up to this size for its next assignments.
constexpr std::size_t kMaxIdleAssignmentCapacity = 64;

}  // namespace

bool SeatTransfers::ShardStreams::contradicts_assignments(StreamPrefix prefix) const {
  if (prefix.length < get_logged_assignment_count()) {
    return false;
  }
  StreamPrefix own = assignments;
  for (auto last = retained_assignments.rbegin(); own.length > prefix.length; ++last) {
    own.remove_last_item(last->get_item());
  }
  return own != prefix;
}

SeatNumber SeatTransfers::add_positions(std::uint8_t shard, IndexRange range) {
  PositionRun& run = open_positions.emplace_back();
  run.shard = shard;
  run.range = range;
  position_count += range.count;
  return kPositionBase + position_count - range.count + 1;
}

void SeatTransfers::add_returns(const root_format::ReturnRun& run) {
  ShardStreams& streams = shards.at(run.shard);
  while (!streams.retained_assignments.empty() &&
         streams.get_logged_assignment_count() < run.logged_assignment_count) {
    streams.retained_assignments.pop_front();
    --retained_assignment_count;
  }
  if (streams.retained_assignments.empty() &&
      streams.retained_assignments.capacity() > kMaxIdleAssignmentCapacity) {
    streams.retained_assignments.shrink_to_fit();
  }
  std::uint64_t index = run.first_return;
  for (Decoder decoder(run.returns); !decoder.is_empty(); ++index) {
    const auto number = decoder.read<SeatNumber>();
    if (index != streams.returns.length) {
      continue;
    }
    streams.returns.append_item(number.get_value());
    if (!is_position_number(number)) {
      queue_seats(number, 1);
    } else if (number - kPositionBase > passed_position) {
      vacated_positions.insert_position(number - kPositionBase);
    }
  }
}

void SeatTransfers::queue_seats(SeatNumber first_seat, SeatCount count) {
  if (unassigned_seats.empty() ||
      unassigned_seats.back().first_seat + unassigned_seats.back().count != first_seat) {
    unassigned_seats.emplace_back().first_seat = first_seat;
  }
  unassigned_seats.back().count += count;
  unassigned_seat_count += count;
}

void SeatTransfers::pass_positions(SeatCount count) {
  TALLYTREE_ASSERT(count <= position_count - passed_position);
  passed_position += count;
  while (count > 0) {
    IndexRange& range = open_positions.front().range;
    const SeatCount passed_count = std::min(count, range.count);
    range = {range.first_index + passed_count, range.count - passed_count};
    count -= passed_count;
    if (range.count == 0) {
      open_positions.pop_front();
    }
  }
}

void SeatTransfers::skip_vacated_positions(SeatCount max_position) {
  const SeatCount first = passed_position + 1;
  pass_positions(vacated_positions.remove_run(first, std::min(max_position, position_count) + 1) -
                 first);
}

void SeatTransfers::pass_vacated_positions() {
  if (passed_position > 0) {
    skip_vacated_positions(position_count);
  }
}

SeatCount SeatTransfers::count_unused_positions(SeatCount capacity) const {
  return capacity - static_cast<SeatCount>(std::min<std::uint64_t>(
                        capacity, std::uint64_t{passed_position} + vacated_positions.size +
                                      unassigned_seat_count));
}

std::uint64_t SeatTransfers::assign_seats(SeatCount max_position,
                                          std::uint64_t max_retained_count) {
  std::uint64_t changed_shards = 0;
  while (!unassigned_seats.empty()) {
    skip_vacated_positions(max_position);
    if (open_positions.empty() || passed_position >= max_position) {
      break;
    }
    const auto [shard, range] = open_positions.front();
    ShardStreams& streams = shards[shard];
    if (streams.retained_assignments.size() >= max_retained_count) {
      break;
    }
    pass_positions(1);
    SeatRun& seats = unassigned_seats.front();
    streams.retained_assignments.emplace_back();
    Assignment& assignment = streams.retained_assignments.back();
    assignment.index = range.first_index;
    assignment.position = passed_position;
    assignment.seat = seats.first_seat;
    streams.assignments.append_item(assignment.get_item());
    changed_shards |= std::uint64_t{1} << shard;
    ++retained_assignment_count;
    --unassigned_seat_count;
    ++seats.first_seat;
    if (--seats.count == 0) {
      unassigned_seats.pop_front();
    }
  }
  const SeatCount max_seat_count = max_position - std::min(max_position, passed_position);
  while (unassigned_seat_count > max_seat_count) {
    SeatRun& seats = unassigned_seats.back();
    const SeatCount count = std::min(seats.count, unassigned_seat_count - max_seat_count);
    unassigned_seat_count -= count;
    seats.count -= count;
    if (seats.count == 0) {
      unassigned_seats.pop_back();
    }
  }
  return changed_shards;
}

SeatCount SeatTransfers::get_offered_position() const {
  SeatCount position = passed_position;
  for (const ShardStreams& streams : shards) {
    if (!streams.retained_assignments.empty()) {
      position = std::min(position, streams.retained_assignments.front().position - 1);
    }
  }
  return position;
}

std::uint64_t SeatTransfers::estimate_size() const {
  return shards.size() * sizeof(ShardStreams) + retained_assignment_count * sizeof(Assignment) +
         open_positions.size() * sizeof(PositionRun) +
         vacated_positions.words.size() * sizeof(std::uint64_t) +
         unassigned_seats.size() * sizeof(SeatRun);
}

}  // namespace tallytree
