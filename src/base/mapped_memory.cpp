#include "base/mapped_memory.h"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>
#include <new>

namespace tallytree {

char* align_to_huge_page(char* address) {
  return address + (0 - reinterpret_cast<std::uintptr_t>(address)) % kHugePageSize;
}

void request_huge_pages(std::span<char> bytes) {
  void* address = bytes.data();
  std::size_t size = bytes.size();
  if (std::align(kHugePageSize, kHugePageSize, address, size) != nullptr) {
    madvise(address, size - size % kHugePageSize, MADV_HUGEPAGE);
  }
}

void disable_huge_pages(std::span<char> bytes) {
  madvise(bytes.data(), bytes.size(), MADV_NOHUGEPAGE);
}

void touch_pages(std::span<char> bytes) {
  const auto page_size = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  for (std::size_t offset = 0; offset < bytes.size(); offset += page_size) {
    static_cast<volatile char*>(bytes.data())[offset] = 0;
  }
}

MappedMemory::MappedMemory(std::size_t size) : mapping_(nullptr, {size}) {
  const bool is_huge = size >= kHugePageSize;
  const std::size_t mapping_size = size + (is_huge ? kHugePageSize : 0);
  void* address =
      mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    throw std::bad_alloc();
  }
  mapping_ = {address, Unmapper{mapping_size}};
  char* begin = static_cast<char*>(address);
  bytes_ = {is_huge ? align_to_huge_page(begin) : begin, size};
  request_huge_pages(bytes_);
}

void MappedMemory::Unmapper::operator()(void* mapping) const { munmap(mapping, size); }

MappedMemory map_resident_memory(std::size_t size) {
  MappedMemory memory(size);
  touch_pages(memory.get_bytes());
  return memory;
}

void release_pages(std::span<char> bytes) { madvise(bytes.data(), bytes.size(), MADV_DONTNEED); }

}  // namespace tallytree
