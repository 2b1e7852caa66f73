#pragma once

#include <algorithm>
#include <cstdint>

namespace tallytree {

// The high-water mark of the root's commits that a node or its descendants have seen. It travels
// upwards in every frame, so that a root which has lost them can find out.
struct Watermark {
  std::uint64_t directory_version = 0;
  // The number of CutCommands that the root has applied, without those of change_count.
  std::uint64_t cut_count = 0;
  // The number of those with which it has logged changes while it checked its log. In cut_count,
  // they could conceal a lost cut.
  std::uint32_t change_count = 0;

  void merge_watermark(const Watermark& other) {
    directory_version = std::max(directory_version, other.directory_version);
    cut_count = std::max(cut_count, other.cut_count);
    change_count = std::max(change_count, other.change_count);
  }
  [[nodiscard]] bool is_ahead_of(const Watermark& other) const {
    return directory_version > other.directory_version || cut_count > other.cut_count ||
           change_count > other.change_count;
  }
};

}  // namespace tallytree
