#include "protocol/root/seat_transfers.h"

#include <algorithm>
#include <functional>

#include "base/invariant.h"

namespace tallytree {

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
  open_positions.push_back({shard, range});
  position_count += range.count;
  return kPositionBase + position_count - range.count + 1;
}

void SeatTransfers::add_report(std::uint8_t shard, const ReturnReport& report) {
  ShardStreams& streams = shards.at(shard);
  while (!streams.retained_assignments.empty() &&
         streams.get_logged_assignment_count() < report.logged_assignment_count) {
    streams.retained_assignments.pop_front();
  }
  for (const SeatNumber number : report.list_returns_after(streams.returns.length)) {
    streams.returns.append_item(number.get_value());
    if (!is_position_number(number)) {
      unassigned_seats.push_back(number);
    } else if (number - kPositionBase > passed_position) {
      vacated_positions.push_back(number - kPositionBase);
      std::push_heap(vacated_positions.begin(), vacated_positions.end(), std::greater());
    }
  }
}

std::optional<std::pair<std::uint8_t, Assignment>> SeatTransfers::pass_position() {
  auto& [shard, range] = open_positions.front();
  const std::pair position(shard, Assignment{range.first_index, ++passed_position});
  ++range.first_index;
  if (--range.count == 0) {
    open_positions.pop_front();
  }
  if (vacated_positions.empty() || vacated_positions.front() > passed_position) {
    return position;
  }
  TALLYTREE_ASSERT(vacated_positions.front() == passed_position);
  std::pop_heap(vacated_positions.begin(), vacated_positions.end(), std::greater());
  vacated_positions.pop_back();
  return std::nullopt;
}

void SeatTransfers::pass_vacated_positions() {
  while (passed_position > 0 && !open_positions.empty() && !vacated_positions.empty() &&
         vacated_positions.front() == passed_position + 1) {
    pass_position();
  }
}

SeatCount SeatTransfers::count_unused_positions(SeatCount capacity) const {
  return capacity -
         static_cast<SeatCount>(std::min<std::uint64_t>(
             capacity, passed_position + vacated_positions.size() + unassigned_seats.size()));
}

void SeatTransfers::assign_seats(SeatCount max_position) {
  while (!unassigned_seats.empty() && !open_positions.empty() && passed_position < max_position) {
    if (auto position = pass_position()) {
      auto& [shard, assignment] = *position;
      assignment.seat = unassigned_seats.front();
      shards[shard].assignments.append_item(assignment.get_item());
      shards[shard].retained_assignments.push_back(assignment);
      unassigned_seats.pop_front();
    }
  }
  const SeatCount max_seat_count = max_position - std::min(max_position, passed_position);
  unassigned_seats.resize(std::min<std::size_t>(unassigned_seats.size(), max_seat_count));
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
  std::uint64_t size = open_positions.size() * sizeof(PositionRun) +
                       vacated_positions.size() * sizeof(SeatCount) +
                       unassigned_seats.size() * sizeof(SeatNumber);
  for (const ShardStreams& streams : shards) {
    size += sizeof(streams) + streams.retained_assignments.size() * sizeof(Assignment);
  }
  return size;
}

}  // namespace tallytree
