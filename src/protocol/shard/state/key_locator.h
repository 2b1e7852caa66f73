#pragma once

#include <vector>

#include "protocol/shard/state/key_store.h"

namespace tallytree {

// Finds the records of a KeyStore by ledger index, in any order. It indexes a chunk of the store
// only once that is read, and then takes 1 byte per key.
class KeyLocator {
 public:
  // Returns a decoder of KeyRecords, of which the first has `index`. It ends with their chunk.
  // Precondition: `index` is below the length of `store`, which is the same in every call.
  [[nodiscard]] Decoder seek_index(const KeyStore& store, LedgerIndex index);

 private:
  struct Anchor {
    LedgerIndex first_index = 0;
    // In bytes from the start of the chunk.
    std::uint32_t offset = 0;
  };

  // By chunk: every kAnchorInterval-th record, up to the highest index that was sought.
  std::vector<std::vector<Anchor>> anchors_;
};

}  // namespace tallytree
