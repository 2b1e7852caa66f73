#include "protocol/shard/state/customer_batch.h"

#include <boost/container/static_vector.hpp>

namespace tallytree {
namespace {

using CustomerLedgerList = boost::container::static_vector<const CustomerLedger*, kPrefetchCount>;

bool is_in_tour(const Ledger* ledger) { return ledger != nullptr && ledger->is_in_tour; }

CustomerLedgerList prefetch_customer_ledgers(std::span<const Ledger* const> ledgers) {
  for (const Ledger* ledger : ledgers) {
    if (is_in_tour(ledger)) {
      prefetch_address(&ledger->customers);
    }
  }
  CustomerLedgerList list;
  for (const Ledger* ledger : ledgers) {
    if (is_in_tour(ledger)) {
      list.push_back(ledger->customers.get());
      prefetch_object(*list.back());
    }
  }
  return list;
}

}  // namespace

[[gnu::flatten]] void CustomerBatch::prefetch_customers(std::span<const Ledger* const> ledgers,
                                                        std::span<const HashedKey> keys) {
  std::size_t count = 0;
  for (std::size_t index = 0; index < ledgers.size(); ++index) {
    if (is_in_tour(ledgers[index])) {
      ranks_[index] = static_cast<std::uint8_t>(count);
      tags_[count++] = {keys[index].hash_key, find_customer_tag(keys[index].key)};
    }
  }
  const CustomerLedgerList list = prefetch_customer_ledgers(ledgers);
  hash_claim_keys({tags_.data(), count});
  for (std::size_t rank = 0; rank < count; ++rank) {
    list[rank]->get_table().prefetch_slots(tags_[rank].key_hash);
    list[rank]->get_data().keys.prefetch_back();
  }
  for (std::size_t rank = 0; rank < count; ++rank) {
    list[rank]->get_table().prefetch_match(tags_[rank].key_hash);
  }
}

[[gnu::flatten]] void prefetch_reservations(std::span<const Ledger* const> ledgers) {
  const CustomerLedgerList list = prefetch_customer_ledgers(ledgers);
  for (const CustomerLedger* customers : list) {
    customers->prefetch_reserved_key();
  }
  for (const CustomerLedger* customers : list) {
    customers->prefetch_reserved_customer();
  }
}

}  // namespace tallytree
