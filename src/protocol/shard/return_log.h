#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "protocol/wire/holds.h"

namespace tallytree {

// One ledger's stream of returns. No operation takes time in proportion to its length, because tens
// of millions of holds can expire together.
class ReturnLog {
 public:
  struct Return {
    // A seat, or the number of a vacated position.
    SeatNumber number = 0;
    LedgerIndex index = 0;
    WallTime time = 0;
  };

  void append_return(const Return& item);

  [[nodiscard]] std::uint64_t get_length() const { return prefix_.length; }
  [[nodiscard]] const Return& get_return(std::uint64_t offset) const {
    return (*chunks_[offset / kChunkLength])[offset % kChunkLength];
  }
  // Returns the time of the first Return of `index`.
  [[nodiscard]] std::optional<WallTime> find_time(LedgerIndex index) const;
  // Takes time in proportion to the returns after `prefix`.
  [[nodiscard]] bool has_prefix(const StreamPrefix& prefix) const;
  // Returns the encoded Returns, in order. Only the last piece is a copy.
  [[nodiscard]] std::vector<SharedBytes> share_chunks() const;

 private:
  static constexpr std::size_t kChunkLength = 65'536;
  static constexpr std::size_t kPageLength = 1024;

  std::vector<std::shared_ptr<std::vector<Return>>> chunks_;
  StreamPrefix prefix_;
  // By ledger index, 1 plus the offset of its first Return. A page without a Return is empty.
  std::vector<std::vector<std::uint32_t>> offset_pages_;
};

}  // namespace tallytree
