#include "protocol/shard/return_log.h"

#include <algorithm>
#include <type_traits>

namespace tallytree {

void ReturnLog::append_return(const Return& item) {
  if (get_length() % kChunkLength == 0) {
    chunks_.push_back(std::make_shared<std::vector<Return>>());
    chunks_.back()->reserve(get_length() == 0 ? 1 : kChunkLength);
  }
  chunks_.back()->push_back(item);
  prefix_.append_item(item.number.get_value());
  const std::size_t index = item.index.get_value();
  offset_pages_.resize(std::max(offset_pages_.size(), index / kPageLength + 1));
  std::vector<std::uint32_t>& page = offset_pages_[index / kPageLength];
  page.resize(kPageLength);
  if (page[index % kPageLength] == 0) {
    // A seat's index returns once and a position's at most twice, so the length fits.
    page[index % kPageLength] = static_cast<std::uint32_t>(get_length());
  }
}

std::optional<WallTime> ReturnLog::find_time(LedgerIndex index) const {
  const std::size_t page_index = index.get_value() / kPageLength;
  if (page_index >= offset_pages_.size() || offset_pages_[page_index].empty()) {
    return std::nullopt;
  }
  const std::uint32_t end = offset_pages_[page_index][index.get_value() % kPageLength];
  return end == 0 ? std::nullopt : std::optional(get_return(end - 1).time);
}

bool ReturnLog::has_prefix(const StreamPrefix& prefix) const {
  StreamPrefix own = prefix_;
  while (own.length > prefix.length) {
    own.remove_last_item(get_return(own.length - 1).number.get_value());
  }
  return own == prefix;
}

std::vector<SharedBytes> ReturnLog::share_chunks() const {
  static_assert(std::has_unique_object_representations_v<Return>,
                "a Return in memory must equal its encoding");
  std::vector<SharedBytes> pieces;
  for (const auto& chunk : chunks_) {
    const ByteView view(reinterpret_cast<const char*>(chunk->data()),
                        chunk->size() * sizeof(Return));
    pieces.push_back(chunk == chunks_.back() ? share_bytes(Bytes(view)) : SharedBytes{chunk, view});
  }
  return pieces;
}

}  // namespace tallytree
