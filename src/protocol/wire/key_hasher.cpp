#include "protocol/wire/key_hasher.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace tallytree {
namespace {

#ifdef __x86_64__

constexpr std::size_t kLaneCount = 8;
// Fewer keys are hashed faster one by one.
constexpr std::size_t kMinVectorKeyCount = 3;
constexpr std::size_t kWordSize = sizeof(std::uint64_t);

using Vector = std::uint64_t __attribute__((vector_size(kLaneCount * kWordSize)));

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

// The state of SipHash-2-4 for each lane.
struct SipState {
  Vector v0, v1, v2, v3;

  [[gnu::target("avx512f")]] static Vector rotate_left(Vector value, unsigned count) {
    return (value << count) | (value >> (64 - count));
  }
  [[gnu::target("avx512f")]] void run_rounds(int round_count) {
    for (; round_count > 0; --round_count) {
      v0 += v1;
      v2 += v3;
      v1 = rotate_left(v1, 13) ^ v0;
      v3 = rotate_left(v3, 16) ^ v2;
      v0 = rotate_left(v0, 32) + v3;
      v2 += v1;
      v1 = rotate_left(v1, 17) ^ v2;
      v3 = rotate_left(v3, 21) ^ v0;
      v2 = rotate_left(v2, 32);
    }
  }
};

// Precondition: at most kLaneCount keys, each of at most kMaxKeySize bytes.
[[gnu::target("avx512f")]] void hash_in_lanes(std::span<HashedKey> keys) {
  std::size_t max_size = 0;
  for (const HashedKey& key : keys) {
    max_size = std::max(max_size, key.key.size());
  }
  const std::size_t word_count = max_size / kWordSize + 1;
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the first word_count are used.
  std::array<Vector, kMaxKeySize / kWordSize + 1> words;
  std::fill_n(words.begin(), word_count, Vector{});
  Vector key0{};
  Vector key1{};
  Vector last_word_index{};
  for (std::size_t lane = 0; lane < keys.size(); ++lane) {
    const ByteView key = keys[lane].key;
    key0[lane] = load_word(keys[lane].hash_key->data());
    key1[lane] = load_word(keys[lane].hash_key->data() + kWordSize);
    last_word_index[lane] = key.size() / kWordSize;
    for (std::size_t index = 0; index < key.size() / kWordSize; ++index) {
      words[index][lane] = load_word(key.data() + index * kWordSize);
    }
    words[key.size() / kWordSize][lane] = load_last_word(key);
  }
  SipState state{key0 ^ 0x736f6d6570736575U, key1 ^ 0x646f72616e646f6dU, key0 ^ 0x6c7967656e657261U,
                 key1 ^ 0x7465646279746573U};
  for (std::size_t index = 0; index < word_count; ++index) {
    SipState next = state;
    next.v3 ^= words[index];
    next.run_rounds(2);
    next.v0 ^= words[index];
    // A lane whose key has ended keeps its state.
    const auto has_word = last_word_index >= index;
    state = {has_word ? next.v0 : state.v0, has_word ? next.v1 : state.v1,
             has_word ? next.v2 : state.v2, has_word ? next.v3 : state.v3};
  }
  state.v2 ^= 0xFFU;
  state.run_rounds(4);
  const Vector hashes = state.v0 ^ state.v1 ^ state.v2 ^ state.v3;
  for (std::size_t lane = 0; lane < keys.size(); ++lane) {
    keys[lane].key_hash = hashes[lane];
  }
}

// Returns the keys that are left to hash one by one.
std::span<HashedKey> hash_in_vectors(std::span<HashedKey> keys) {
  const auto is_too_long = [](const HashedKey& key) { return key.key.size() > kMaxKeySize; };
  if (!__builtin_cpu_supports("avx512f") || std::any_of(keys.begin(), keys.end(), is_too_long)) {
    return keys;
  }
  while (keys.size() >= kMinVectorKeyCount) {
    const std::size_t count = std::min(keys.size(), kLaneCount);
    hash_in_lanes(keys.first(count));
    keys = keys.subspan(count);
  }
  return keys;
}

#else

std::span<HashedKey> hash_in_vectors(std::span<HashedKey> keys) { return keys; }

#endif

}  // namespace

void hash_claim_keys(std::span<HashedKey> keys) {
  for (HashedKey& key : hash_in_vectors(keys)) {
    key.key_hash = hash_claim_key(*key.hash_key, key.key);
  }
}

}  // namespace tallytree
