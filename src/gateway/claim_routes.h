#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "wire/frames.h"

namespace tallytree {

// What a gateway needs of a sale to send a claim to its shard.
struct ClaimRoute {
  SaleId sale_id = 0;
  HashKey hash_key{};
  std::uint32_t opening_count = 0;
  Quantity max_quantity = 0;
  std::uint8_t shard_count = 0;
};

[[nodiscard]] ClaimRoute create_claim_route(const SaleRecord& record);
[[nodiscard]] GroupIndex select_key_group(const ClaimRoute& route, std::string_view key);

// A direct-mapped cache of ClaimRoutes by sale name. With many sales, a lookup in the SaleDirectory
// takes four dependent cache misses, and one here takes one. Not thread-safe.
class ClaimRouteCache {
 public:
  // Returns nullptr if the sale is not cached. Any other call invalidates the result.
  [[nodiscard]] const ClaimRoute* find_route(std::string_view name) const;
  // May evict other sales, and ignores a long name. `sale_count` sizes the cache.
  void store_route(std::string_view name, const ClaimRoute& route, std::size_t sale_count);
  void remove_route(std::string_view name);

 private:
  struct alignas(64) Entry {
    ClaimRoute route;
    // 0 in an unused entry.
    std::uint8_t name_size = 0;
    std::array<char, 31> name{};
  };

  [[nodiscard]] std::size_t get_index(std::string_view name) const;

  // The size is a power of two.
  std::vector<Entry> entries_{1};
};

}  // namespace tallytree
