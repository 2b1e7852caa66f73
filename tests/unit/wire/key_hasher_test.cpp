#include "protocol/wire/key_hasher.h"

#include <gtest/gtest.h>

#include <random>

namespace tallytree {
namespace {

TEST(KeyHasherTest, EqualsLibsodiumForEveryKeySizeAndBatchSize) {
  std::mt19937_64 random(1);
  const auto generate_byte = [&random] { return static_cast<char>(random()); };
  for (std::size_t max_size = 0; max_size <= kMaxKeySize + 1; ++max_size) {
    for (std::size_t key_count = 1; key_count <= 20; ++key_count) {
      std::vector<HashKey> hash_keys(key_count);
      // Exact allocations let ASan detect a read outside a key.
      std::vector<std::vector<char>> keys(key_count);
      std::vector<HashedKey> batch;
      for (std::size_t index = 0; index < key_count; ++index) {
        keys[index].resize(index % 2 == 0 ? max_size : random() % (max_size + 1));
        std::generate(keys[index].begin(), keys[index].end(), generate_byte);
        std::generate(hash_keys[index].begin(), hash_keys[index].end(), generate_byte);
        batch.push_back({&hash_keys[index], {keys[index].data(), keys[index].size()}});
      }
      for (const VectorWidth width : {VectorWidth::k256, VectorWidth::k512}) {
        std::vector<HashedKey> hashed = batch;
        hash_claim_keys(hashed, width);
        for (const HashedKey& key : hashed) {
          ASSERT_EQ(key.key_hash, hash_claim_key(*key.hash_key, key.key)) << key.key.size();
        }
      }
    }
  }
}

}  // namespace
}  // namespace tallytree
