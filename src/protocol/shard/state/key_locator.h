#pragma once

#include <vector>

#include "protocol/shard/state/key_store.h"

namespace tallytree {

// Finds the records of a KeyStore by ledger index, in any order. It indexes a chunk of the store
// only once that is read, and then takes 2 bytes per key.
class KeyLocator {
 public:
  static constexpr std::uint32_t kAnchorInterval = 4;

  // Returns encoded KeyRecords up to the end of their chunk. One of the first kAnchorInterval has
  // `index`. Precondition: `index` is below the length of `store`, which is the same in every call.
  [[nodiscard]] ByteView find_records(const KeyStore& store, LedgerIndex index);

 private:
  struct Anchor {
    LedgerIndex first_index = 0;
    // In bytes from the start of the chunk.
    std::uint32_t offset = 0;
  };
  struct ChunkIndex {
    // For every kAnchorInterval-th record.
    std::vector<Anchor> anchors;
    // The first record that is not indexed, and the number of those before it.
    Anchor end;
    std::uint32_t record_count = 0;
  };

  std::vector<ChunkIndex> chunks_;
};

}  // namespace tallytree
