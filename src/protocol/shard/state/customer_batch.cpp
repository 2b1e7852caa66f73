#include "protocol/shard/state/customer_batch.h"

#include "base/bit_mask.h"

namespace tallytree {
namespace {

void prefetch_customer_ledgers(std::span<const Ledger* const> ledgers, std::uint64_t tour_ledgers) {
  visit_bits(tour_ledgers, [&](unsigned index) { prefetch_address(&ledgers[index]->customers); });
  visit_bits(tour_ledgers, [&](unsigned index) { prefetch_object(*ledgers[index]->customers); });
}

}  // namespace

std::uint64_t find_tour_ledgers(std::span<const Ledger* const> ledgers) {
  static_assert(kPrefetchCount <= 64);
  std::uint64_t mask = 0;
  for (unsigned index = 0; index < ledgers.size(); ++index) {
    mask |= ledgers[index] != nullptr && ledgers[index]->is_in_tour ? create_mask(index, 1) : 0;
  }
  return mask;
}

[[gnu::flatten]] void CustomerBatch::hash_tags(std::span<const HashedKey> keys,
                                               std::uint64_t tour_claims) {
  std::size_t count = 0;
  visit_bits(tour_claims, [&](unsigned index) {
    tags_[count++] = {keys[index].hash_key, find_customer_tag(keys[index].key)};
  });
  hash_claim_keys({tags_.data(), count});
  count = 0;
  visit_bits(tour_claims, [&](unsigned index) { tag_hashes_[index] = tags_[count++].key_hash; });
}

[[gnu::flatten]] void CustomerBatch::prefetch_customers(
    std::span<const Ledger* const> ledgers) const {
  const std::uint64_t tour_claims = find_tour_ledgers(ledgers);
  prefetch_customer_ledgers(ledgers, tour_claims);
  visit_bits(tour_claims, [&](unsigned index) {
    const CustomerLedger& customers = *ledgers[index]->customers;
    customers.get_table().prefetch_slots(tag_hashes_[index]);
    customers.get_data().keys.prefetch_back();
  });
  visit_bits(tour_claims, [&](unsigned index) {
    ledgers[index]->customers->get_table().prefetch_overflow(tag_hashes_[index]);
  });
  visit_bits(tour_claims, [&](unsigned index) {
    ledgers[index]->customers->get_table().prefetch_match(tag_hashes_[index]);
  });
}

[[gnu::flatten]] void prefetch_reservations(std::span<const Ledger* const> ledgers) {
  const std::uint64_t tour_ledgers = find_tour_ledgers(ledgers);
  prefetch_customer_ledgers(ledgers, tour_ledgers);
  visit_bits(tour_ledgers,
             [&](unsigned index) { ledgers[index]->customers->prefetch_reserved_key(); });
  visit_bits(tour_ledgers,
             [&](unsigned index) { ledgers[index]->customers->prefetch_reserved_customers(); });
}

}  // namespace tallytree
