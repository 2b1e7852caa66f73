#pragma once

#include <cstddef>
#include <memory>
#include <span>

namespace tallytree {

inline constexpr std::size_t kHugePageSize = std::size_t{2} << 20U;

// Returns the first multiple of kHugePageSize at or after `address`.
[[nodiscard]] char* align_to_huge_page(char* address);
// Asks for transparent huge pages in the part of `bytes` that consists of whole ones.
void request_huge_pages(std::span<char> bytes);
// Makes a page-aligned part of a MappedMemory become resident in small pages.
void disable_huge_pages(std::span<char> bytes);
// Makes `bytes` resident by writing a zero into each of its pages.
void touch_pages(std::span<char> bytes);

// Owns an anonymous mapping: zero-initialized, page-aligned memory that becomes resident when it is
// first written, and returns to the system on destruction. From kHugePageSize on, it is on
// transparent huge pages if the system has them.
class MappedMemory {
 public:
  // Throws std::bad_alloc. Precondition: size > 0.
  explicit MappedMemory(std::size_t size);

  [[nodiscard]] std::span<char> get_bytes() const { return bytes_; }

 private:
  struct Unmapper {
    std::size_t size;
    void operator()(void* mapping) const;
  };

  std::unique_ptr<void, Unmapper> mapping_;
  std::span<char> bytes_;
};

// Returns a MappedMemory whose pages are all resident.
[[nodiscard]] MappedMemory map_resident_memory(std::size_t size);
// Returns the pages of `bytes`, a page-aligned part of a MappedMemory, to the system. They read as
// zeros afterwards.
void release_pages(std::span<char> bytes);

}  // namespace tallytree
