#include "io/net/tls_memory.h"

#include <malloc.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/invariant.h"

namespace tallytree::net {
namespace {

// Null unless this thread has a meter.
TlsMemoryMeter*& get_current_meter() {
  thread_local TlsMemoryMeter* meter = nullptr;
  return meter;
}

}  // namespace

// NOLINTBEGIN(cppcoreguidelines-no-malloc)
struct TlsAllocator {
  static bool is_allowed(std::size_t size) {
    const TlsMemoryMeter* meter = get_current_meter();
    return meter == nullptr || size <= meter->max_block_size_;
  }

  static void* record_block(void* block, std::int64_t sign) {
    if (const TlsMemoryMeter* meter = get_current_meter()) {
      meter->total_size_ += sign * static_cast<std::int64_t>(malloc_usable_size(block));
    }
    return block;
  }

  static void* allocate_block(std::size_t size, const char* /*file*/, int /*line*/) {
    return is_allowed(size) ? record_block(malloc(size), 1) : nullptr;
  }

  static void* resize_block(void* block, std::size_t size, const char* file, int line) {
    void* new_block = size == 0 ? nullptr : allocate_block(size, file, line);
    if (new_block != nullptr && block != nullptr) {
      std::memcpy(new_block, block, std::min(size, malloc_usable_size(block)));
    }
    if (new_block != nullptr || size == 0) {
      free_block(block, file, line);
    }
    return new_block;
  }

  // Erases `block`, which may contain traffic secrets.
  static void free_block(void* block, const char* /*file*/, int /*line*/) {
    if (block != nullptr) {
      explicit_bzero(block, malloc_usable_size(block));
      free(record_block(block, -1));
    }
  }

  // OpenSSL accepts these functions only before its first allocation.
  [[gnu::constructor, gnu::used]] static void install_functions() {
    TALLYTREE_ASSERT(CRYPTO_set_mem_functions(allocate_block, resize_block, free_block) == 1);
  }
};
// NOLINTEND(cppcoreguidelines-no-malloc)

TlsMemoryMeter::TlsMemoryMeter(std::int64_t& total_size, std::size_t max_block_size)
    : total_size_(total_size),
      max_block_size_(max_block_size),
      previous_meter_(std::exchange(get_current_meter(), this)) {}

TlsMemoryMeter::~TlsMemoryMeter() { get_current_meter() = previous_meter_; }

}  // namespace tallytree::net
