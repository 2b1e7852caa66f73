#include "protocol/shard/leader/skipped_sales.h"

#include <boost/container/small_vector.hpp>

#include "protocol/wire/packed_list.h"

namespace tallytree {
namespace {

// Enough for a whole run of claims with lists of five.
constexpr std::size_t kInlineLookupCount = 4 * kMaxRequestRunCount;

struct Lookup {
  const SaleServer* sale;
  unsigned claim_index;
};

}  // namespace

std::uint64_t find_skip_conflicts(SaleTable& sales, std::span<const ClaimRequest> claims,
                                  std::span<const HashedKey> keys) {
  std::uint64_t conflicts = 0;
  boost::container::small_vector<Lookup, kInlineLookupCount> lookups;
  for (unsigned index = 0; index < claims.size(); ++index) {
    visit_packed_list<SaleId>(claims[index].skipped_sales, [&](SaleId sale_id) {
      if (const SaleTable::Entry* entry = sales.find_entry(sale_id)) {
        entry->prefetch_for_claim();
        lookups.push_back({entry->server.get(), index});
      } else if (const SaleServer* sale = sales.find_sale(sale_id)) {
        lookups.push_back({sale, index});
      } else {
        conflicts |= create_mask(index, 1);
      }
    });
  }
  for (const auto [sale, index] : lookups) {
    sale->get_ledger().prefetch_keys();
    sale->prefetch_for_refusal();
  }
  for (const auto [sale, index] : lookups) {
    sale->get_ledger().keys.prefetch_key(keys[index].key_hash);
  }
  for (const auto [sale, index] : lookups) {
    // Like a winners' filter, this refusal needs no ReadIndex: no later leader can add a winner.
    const auto refusal = sale->find_sealed_refusal(claims[index], keys[index].key_hash);
    if ((refusal != Status::kSoldOut && refusal != Status::kClosed) ||
        sale->get_record().hash_key != *keys[index].hash_key) {
      conflicts |= create_mask(index, 1);
    }
  }
  return conflicts;
}

}  // namespace tallytree
