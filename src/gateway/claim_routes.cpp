#include "gateway/claim_routes.h"

#include <algorithm>
#include <bit>

namespace tallytree {
namespace {

constexpr std::size_t kEntriesPerSale = 4;
// 256 KiB.
constexpr std::size_t kMaxEntryCount = 4096;

}  // namespace

ClaimRoute create_claim_route(const SaleRecord& record) {
  return {record.id, record.hash_key, record.opening_count, record.settings.max_quantity,
          record.shard_count};
}

GroupIndex select_key_group(const ClaimRoute& route, std::string_view key) {
  return get_shard_group(select_shard(hash_claim_key(route.hash_key, key), route.shard_count));
}

const ClaimRoute* ClaimRouteCache::find_route(std::string_view name) const {
  const Entry& entry = entries_[get_index(name)];
  return entry.name_size > 0 && name == std::string_view(entry.name.data(), entry.name_size)
             ? &entry.route
             : nullptr;
}

void ClaimRouteCache::store_route(std::string_view name, const ClaimRoute& route,
                                  std::size_t sale_count) {
  if (name.size() > sizeof(Entry::name)) {
    return;
  }
  const std::size_t entry_count =
      std::min(kMaxEntryCount, std::bit_ceil(kEntriesPerSale * sale_count));
  if (entry_count > entries_.size()) {
    entries_.assign(entry_count, {});
  }
  Entry& entry = entries_[get_index(name)];
  entry = {route, static_cast<std::uint8_t>(name.size())};
  std::copy(name.begin(), name.end(), entry.name.begin());
}

void ClaimRouteCache::remove_route(std::string_view name) {
  if (find_route(name) != nullptr) {
    entries_[get_index(name)] = {};
  }
}

std::size_t ClaimRouteCache::get_index(std::string_view name) const {
  return std::hash<std::string_view>()(name) & (entries_.size() - 1);
}

}  // namespace tallytree
