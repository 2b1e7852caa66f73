#pragma once

#include <span>

#include "base/bytes.h"
#include "protocol/wire/sale.h"

namespace tallytree {

struct HashedKey {
  const HashKey* hash_key = nullptr;
  ByteView key;
  std::uint64_t key_hash = 0;
};

// Sets each key_hash to hash_claim_key(*hash_key, key). With AVX-512 it hashes eight keys at a
// time, which libsodium cannot; see journal/shard-cpu.md.
void hash_claim_keys(std::span<HashedKey> keys);

}  // namespace tallytree
