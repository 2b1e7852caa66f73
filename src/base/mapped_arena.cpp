#include "base/mapped_arena.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace tallytree {
namespace {

constexpr std::size_t kMinMappingSize = std::size_t{1} << 20U;

std::shared_ptr<char> create_mapping(std::size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    throw std::bad_alloc();
  }
  return {static_cast<char*>(address), [size](char* mapping) { munmap(mapping, size); }};
}

}  // namespace

SharedBytes MappedArena::copy_bytes(ByteView bytes) {
  std::shared_ptr<char> mapping = mapping_.lock();
  if (!mapping || bytes.size() > mapping_size_ - used_size_) {
    const std::size_t size = std::max(kMinMappingSize, bytes.size());
    mapping_ = mapping = create_mapping(size);
    mapping_size_ = size;
    used_size_ = 0;
  }
  char* copy = mapping.get() + used_size_;
  std::copy(bytes.begin(), bytes.end(), copy);
  used_size_ += bytes.size();
  return {std::move(mapping), {copy, bytes.size()}};
}

}  // namespace tallytree
