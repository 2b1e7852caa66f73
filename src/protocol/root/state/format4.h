// The snapshot types of disk formats 2 to 4 that later formats have replaced.
#pragma once

#include "protocol/root/state/seat_transfers.h"

namespace tallytree::format4 {

struct SeatTransfers {
  std::vector<tallytree::SeatTransfers::ShardStreams> shards;
  SeatCount position_count = 0;
  SeatCount passed_position = 0;
  std::deque<tallytree::SeatTransfers::PositionRun> open_positions;
  std::vector<SeatCount> vacated_positions;
  std::deque<SeatNumber> unassigned_seats;
};

[[nodiscard]] inline tallytree::SeatTransfers migrate_transfers(SeatTransfers stored) {
  tallytree::SeatTransfers transfers{std::move(stored.shards), stored.position_count,
                                     stored.passed_position, std::move(stored.open_positions)};
  for (const SeatCount position : stored.vacated_positions) {
    transfers.vacated_positions.insert_position(position);
  }
  for (const SeatNumber seat : stored.unassigned_seats) {
    transfers.queue_seats(seat, 1);
  }
  return transfers;
}

}  // namespace tallytree::format4
