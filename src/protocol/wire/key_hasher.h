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

// In bits.
enum class VectorWidth : std::uint8_t { k256, k512 };

// Sets each key_hash to hash_claim_key(*hash_key, key). With AVX2 or AVX-512 it hashes four or
// eight keys at a time, which libsodium cannot; see journal/shard-cpu.md.
void hash_claim_keys(std::span<HashedKey> keys, VectorWidth max_width = VectorWidth::k512);

}  // namespace tallytree
