#pragma once

#include <sys/types.h>

#include <cstdint>
#include <deque>
#include <filesystem>
#include <memory>
#include <utility>

#include "io/net/event_loop.h"
#include "protocol/wire/protocol_node.h"

namespace tallytree::net {

// Maps memory that the processes of one user on this host share, as files in a tmpfs. A file exists
// only for `name_lifetime`, during which the processes find it; the kernel frees its pages once the
// last of them has unmapped it. Not thread-safe.
class SharedMemoryDirectory {
 public:
  // The default lifetime is the time within which every gateway learns that a sale has sold out.
  explicit SharedMemoryDirectory(EventLoop& loop, std::filesystem::path directory = "/dev/shm",
                                 Duration name_lifetime = 2s);
  SharedMemoryDirectory(const SharedMemoryDirectory&) = delete;
  SharedMemoryDirectory& operator=(const SharedMemoryDirectory&) = delete;
  ~SharedMemoryDirectory();

  // Maps `size` bytes that start as zeros. Maps nothing if the directory is missing or full,
  // or if the file of `id` is larger or is accessible to another user.
  [[nodiscard]] SharedSegment map_segment(std::uint64_t id, std::size_t size);

 private:
  [[nodiscard]] bool allocate_file(int descriptor, off_t size) const;
  [[nodiscard]] bool is_stale(const std::filesystem::path& path) const;
  // Removes the files that killed processes have left.
  void remove_stale_files() const;
  void remove_expired_files(TimePoint now);

  EventLoop& loop_;
  std::filesystem::path directory_;
  Duration name_lifetime_;
  // The files that this process has opened, by expiry time.
  std::deque<std::pair<TimePoint, std::filesystem::path>> files_;
  Timer expiry_timer_;
};

}  // namespace tallytree::net
