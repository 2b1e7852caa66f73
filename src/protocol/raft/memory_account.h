#pragma once

#include <cstdint>

namespace tallytree::raft {

// The memory that a replica may use for a catch-up, beside its state.
class MemoryAccount {
 public:
  virtual ~MemoryAccount() = default;

  // Returns the bytes of entries that a leader may retain for lagging followers, beyond its tail.
  [[nodiscard]] virtual std::uint64_t get_max_backlog_size() const = 0;
  // Records how many it retains.
  virtual void set_backlog_size(std::uint64_t size) = 0;
  // Returns true if loading more of a snapshot could exhaust the memory of the process or its host.
  [[nodiscard]] virtual bool is_nearly_exhausted() const = 0;
};

}  // namespace tallytree::raft
