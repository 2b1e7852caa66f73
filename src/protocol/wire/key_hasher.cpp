#include "protocol/wire/key_hasher.h"

#include <algorithm>

#include <cstring>
#include <utility>

namespace tallytree {
namespace {

#ifdef __x86_64__

// Fewer keys are hashed faster one by one.
constexpr std::size_t kMinVectorKeyCount = 3;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);

using Vector256 = std::uint64_t __attribute__((vector_size(32)));
using Vector512 = std::uint64_t __attribute__((vector_size(64)));

std::uint64_t load_word(const void* data) {
  std::uint64_t word = 0;
  std::memcpy(&word, data, sizeof(word));
  return word;
}

// Returns SipHash's last message word: the bytes after the last whole word, and the size.
std::uint64_t load_last_word(ByteView key) {
  std::uint64_t word = 0;
  if (key.size() < kWordSize) {
    std::copy(key.begin(), key.end(), reinterpret_cast<char*>(&word));
  } else if (const std::size_t tail_size = key.size() % kWordSize; tail_size > 0) {
    word = load_word(key.data() + key.size() - kWordSize) >> (8 * (kWordSize - tail_size));
  }
  return word | (std::uint64_t{key.size()} << 56U);
}

// The state of SipHash-2-4 for each lane. The callers' instruction set applies to this code.
template <class Vector>
struct SipState {
  Vector v0, v1, v2, v3;

  [[gnu::always_inline]] static void rotate_left(Vector& value, unsigned count) {
    value = (value << count) | (value >> (64 - count));
  }

  [[gnu::always_inline]] void run_round() {
    v0 += v1;
    v2 += v3;
    rotate_left(v1, 13);
    rotate_left(v3, 16);
    v1 ^= v0;
    v3 ^= v2;
    rotate_left(v0, 32);
    v0 += v3;
    v2 += v1;
    rotate_left(v1, 17);
    rotate_left(v3, 21);
    v1 ^= v2;
    v3 ^= v0;
    rotate_left(v2, 32);
  }

  [[gnu::always_inline]] void add_word(const Vector& word) {
    v3 ^= word;
    run_round();
    run_round();
    v0 ^= word;
  }
};

// Precondition: there is at least one key, and at most one for each lane.
template <class Vector>
[[gnu::always_inline]] inline void hash_in_lanes(std::span<HashedKey> keys) {
  std::size_t min_size = SIZE_MAX;
  std::size_t max_size = 0;
  for (const HashedKey& key : keys) {
    min_size = std::min(min_size, key.key.size());
    max_size = std::max(max_size, key.key.size());
  }
  // An unused lane repeats the last key.
  const auto gather_words = [keys](Vector & words, const auto& load)
      __attribute__((always_inline)) {
    [&]<std::size_t... Lane>(std::index_sequence<Lane...>) __attribute__((always_inline)) {
      words = Vector{load(keys[std::min(Lane, keys.size() - 1)])...};
    }
    (std::make_index_sequence<sizeof(Vector) / kWordSize>());
  };
  Vector key0{};
  Vector key1{};
  gather_words(key0, [](const HashedKey& key) { return load_word(key.hash_key->data()); });
  gather_words(key1,
               [](const HashedKey& key) { return load_word(key.hash_key->data() + kWordSize); });
  SipState<Vector> state{key0 ^ 0x736f6d6570736575U, key1 ^ 0x646f72616e646f6dU,
                         key0 ^ 0x6c7967656e657261U, key1 ^ 0x7465646279746573U};
  Vector words{};
  for (std::size_t offset = 0; offset <= max_size; offset += kWordSize) {
    if (offset + kWordSize <= min_size) {
      gather_words(words,
                   [offset](const HashedKey& key) { return load_word(key.key.data() + offset); });
    } else {
      gather_words(words, [offset](const HashedKey& key) {
        return offset + kWordSize <= key.key.size() ? load_word(key.key.data() + offset)
                                                    : load_last_word(key.key);
      });
    }
    if (offset <= min_size) {
      state.add_word(words);
      continue;
    }
    // A lane whose key has ended keeps its state.
    Vector mask{};
    gather_words(
        mask, [offset](const HashedKey& key) { return offset <= key.key.size() ? UINT64_MAX : 0; });
    SipState<Vector> next = state;
    next.add_word(words);
    state = {state.v0 ^ ((state.v0 ^ next.v0) & mask), state.v1 ^ ((state.v1 ^ next.v1) & mask),
             state.v2 ^ ((state.v2 ^ next.v2) & mask), state.v3 ^ ((state.v3 ^ next.v3) & mask)};
  }
  state.v2 ^= 0xFFU;
  state.run_round();
  state.run_round();
  state.run_round();
  state.run_round();
  const Vector hashes = state.v0 ^ state.v1 ^ state.v2 ^ state.v3;
  for (std::size_t lane = 0; lane < keys.size(); ++lane) {
    keys[lane].key_hash = hashes[lane];
  }
}

// Returns the keys that are left to hash one by one.
template <class Vector>
[[gnu::always_inline]] inline std::span<HashedKey> hash_in_groups(std::span<HashedKey> keys) {
  while (keys.size() >= kMinVectorKeyCount) {
    const std::size_t count = std::min(keys.size(), sizeof(Vector) / kWordSize);
    hash_in_lanes<Vector>(keys.first(count));
    keys = keys.subspan(count);
  }
  return keys;
}

[[gnu::target("avx512f")]] std::span<HashedKey> hash_with_avx512(std::span<HashedKey> keys) {
  return hash_in_groups<Vector512>(keys);
}

[[gnu::target("avx2")]] std::span<HashedKey> hash_with_avx2(std::span<HashedKey> keys) {
  return hash_in_groups<Vector256>(keys);
}

// Returns the keys that are left to hash one by one.
std::span<HashedKey> hash_in_vectors(std::span<HashedKey> keys, VectorWidth max_width) {
  if (max_width >= VectorWidth::k512 && __builtin_cpu_supports("avx512f")) {
    return hash_with_avx512(keys);
  }
  return __builtin_cpu_supports("avx2") ? hash_with_avx2(keys) : keys;
}

#else

std::span<HashedKey> hash_in_vectors(std::span<HashedKey> keys, VectorWidth /*max_width*/) {
  return keys;
}

#endif

}  // namespace

void hash_claim_keys(std::span<HashedKey> keys, VectorWidth max_width) {
  for (HashedKey& key : hash_in_vectors(keys, max_width)) {
    key.key_hash = hash_claim_key(*key.hash_key, key.key);
  }
}

}  // namespace tallytree
