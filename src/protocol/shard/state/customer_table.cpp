#include "protocol/shard/state/customer_table.h"

#include "base/invariant.h"

namespace tallytree {

void CustomerTable::load_customers(ByteView piece) {
  visit_elements<Customer>(piece,
                           [this](const Customer& customer) { prefetch_slots(customer.tag_hash); });
  visit_elements<Customer>(piece, [this](const Customer& customer) {
    index_.insert(customer.tag_hash, customers_.size());
    customers_.push_back(customer);
  });
}

void CustomerTable::end_reservation(CustomerIndex index, Quantity quantity, SeatCount seat_count,
                                    bool counts_as_claim) {
  Customer customer = customers_[index];
  TALLYTREE_ASSERT(customer.reserved_seat_count >= quantity && customer.reserved_claim_count > 0);
  customer.reserved_seat_count -= quantity;
  --customer.reserved_claim_count;
  customer.seat_count += seat_count;
  customer.claim_count += counts_as_claim ? 1 : 0;
  customers_.set_element(index, customer);
}

void CustomerTable::return_seats(CustomerIndex index, SeatCount seat_count) {
  Customer customer = customers_[index];
  TALLYTREE_ASSERT(customer.seat_count >= seat_count);
  customer.seat_count -= seat_count;
  customers_.set_element(index, customer);
}

}  // namespace tallytree
