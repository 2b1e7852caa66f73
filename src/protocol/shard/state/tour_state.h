// The operations of a shard's log that concern tours, apart from claims and blocks.
#pragma once

#include "protocol/storage/shard_snapshot.h"

namespace tallytree {

// Each of these creates the tour's CustomerTable if there is none.
CustomerTable& get_customer_table(ShardData& data, TourId tour_id);
void apply_tour_operation(ShardData& data, const JoinTour& operation);
void apply_tour_operation(ShardData& data, const SetTourLimits& operation);

void apply_tour_operation(ShardData& data, const DeleteTour& operation);
inline void apply_tour_operation(ShardData& /*data*/, const MarkTourEdit& /*operation*/) {}

template <class Operation>
concept TourOperation = requires(ShardData& data, const Operation& operation) {
  apply_tour_operation(data, operation);
};

}  // namespace tallytree
