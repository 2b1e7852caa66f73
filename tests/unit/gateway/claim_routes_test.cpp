#include "gateway/claim_routes.h"

#include <gtest/gtest.h>

#include <string>

namespace tallytree {
namespace {

TEST(ClaimRouteCacheTest, NeverReturnsTheRouteOfAnotherSale) {
  constexpr SaleId kSaleCount = 10'000;
  ClaimRouteCache cache;
  for (SaleId id = 1; id <= kSaleCount; ++id) {
    cache.store_route(std::to_string(id), {id}, id);
    ASSERT_EQ(cache.find_route(std::to_string(id))->sale_id, id);
  }
  for (SaleId id = 1; id <= 2 * kSaleCount; ++id) {
    const ClaimRoute* route = cache.find_route(std::to_string(id));
    ASSERT_TRUE(route == nullptr || route->sale_id == id);
  }
}

TEST(ClaimRouteCacheTest, RemovesOnlyTheNamedSale) {
  ClaimRouteCache cache;
  cache.store_route("tour", {7}, 0);
  cache.remove_route("encore");
  EXPECT_NE(cache.find_route("tour"), nullptr);
  cache.remove_route("tour");
  EXPECT_EQ(cache.find_route("tour"), nullptr);
  EXPECT_EQ(cache.find_route(""), nullptr);
}

TEST(ClaimRouteCacheTest, IgnoresANameThatExceedsAnEntry) {
  const std::string name(kMaxSaleNameSize, 'x');
  ClaimRouteCache cache;
  cache.store_route(name, {7}, 1);
  EXPECT_EQ(cache.find_route(name), nullptr);
  EXPECT_EQ(cache.find_route(name.substr(0, 31)), nullptr);
}

}  // namespace
}  // namespace tallytree
