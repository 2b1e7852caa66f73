#include "protocol/shard/state/tour_state.h"

namespace tallytree {

CustomerTable& get_customer_table(ShardData& data, TourId tour_id) {
  std::unique_ptr<CustomerTable>& table = data.tours[tour_id];
  if (!table) {
    table = std::make_unique<CustomerTable>(tour_id);
  }
  return *table;
}

void apply_tour_operation(ShardData& data, const JoinTour& operation) {
  if (const auto entry = data.ledgers.find(operation.sale_id);
      entry != data.ledgers.end() && !entry->second->customers) {
    entry->second->join_tour(get_customer_table(data, operation.tour_id));
  }
}

void apply_tour_operation(ShardData& data, const SetTourLimits& operation) {
  get_customer_table(data, operation.tour_id).set_limits(operation);
}

void apply_tour_operation(ShardData& data, const DeleteTour& operation) {
  // The DeleteLedger of a sale can follow.
  for (const auto& [sale_id, ledger] : data.ledgers) {
    if (ledger->customers &&
        ledger->customers->get_table().get_limits().tour_id == operation.tour_id) {
      ledger->is_in_tour = false;
      ledger->customers.reset();
    }
  }
  data.tours.erase(operation.tour_id);
}

}  // namespace tallytree
