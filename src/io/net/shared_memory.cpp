#include "io/net/shared_memory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <string_view>
#include <system_error>

namespace tallytree::net {
namespace {

constexpr std::string_view kFilePrefix = "tallytree-segment-";

}  // namespace

SharedMemoryDirectory::SharedMemoryDirectory(EventLoop& loop, std::filesystem::path directory,
                                             Duration name_lifetime)
    : loop_(loop),
      directory_(std::move(directory)),
      name_lifetime_(name_lifetime),
      expiry_timer_(loop, [this] { remove_expired_files(loop_.get_now()); }) {}

SharedMemoryDirectory::~SharedMemoryDirectory() { remove_expired_files(kNever); }

SharedSegment SharedMemoryDirectory::map_segment(std::uint64_t id, std::size_t size) {
  const std::filesystem::path path = directory_ / fmt::format("{}{:016x}", kFilePrefix, id);
  const auto file_size = static_cast<off_t>(size);
  constexpr int kFlags = O_RDWR | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  Socket file(open(path.c_str(), kFlags));
  if (!file.is_open()) {
    // O_CREAT can lock the directory even if the file exists.
    file = Socket(open(path.c_str(), kFlags | O_CREAT, S_IRUSR | S_IWUSR));
  }
  const int descriptor = file.get_descriptor();
  struct stat status {};
  if (!file.is_open() || fstat(descriptor, &status) != 0 || status.st_uid != geteuid() ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0 || status.st_size > file_size) {
    return {};
  }
  if (status.st_size < file_size) {
    // Only the holder of the lock allocates, and the kernel releases it if that process is killed.
    // On a saturated host, hundreds of gateways that queued for it would wait for seconds.
    if (flock(descriptor, LOCK_EX | LOCK_NB) != 0) {
      // The holder of a stale file's lock is paused.
      return {.is_pending = !is_stale(path)};
    }
    if (!allocate_file(descriptor, file_size)) {
      unlink(path.c_str());
      return {};
    }
  }
  files_.emplace_back(loop_.get_now() + name_lifetime_, path);
  expiry_timer_.set_deadline(files_.front().first);
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) {
    return {};
  }
  return {.memory = {static_cast<char*>(address), [size](char* bytes) { munmap(bytes, size); }}};
}

bool SharedMemoryDirectory::allocate_file(int descriptor, off_t size) const {
  // Otherwise a file that a killed process has created could count as stale.
  futimens(descriptor, nullptr);
  remove_stale_files();
  // A write to a sparse file would raise SIGBUS if the file system were full. The file reaches
  // `size` only once all its pages exist.
  return fallocate(descriptor, 0, 0, size) == 0;
}

bool SharedMemoryDirectory::is_stale(const std::filesystem::path& path) const {
  std::error_code error;
  const auto write_time = std::filesystem::last_write_time(path, error);
  return !error && std::chrono::abs(std::filesystem::file_time_type::clock::now() - write_time) >
                       name_lifetime_;
}

void SharedMemoryDirectory::remove_stale_files() const {
  namespace fs = std::filesystem;
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    if (entry->path().filename().string().starts_with(kFilePrefix) && is_stale(entry->path())) {
      unlink(entry->path().c_str());
    }
  }
}

void SharedMemoryDirectory::remove_expired_files(TimePoint now) {
  for (; !files_.empty() && files_.front().first <= now; files_.pop_front()) {
    // Usually another process has removed it, and unlink would lock the directory even then.
    if (const char* path = files_.front().second.c_str(); access(path, F_OK) == 0) {
      unlink(path);
    }
  }
  expiry_timer_.set_deadline(files_.empty() ? kNever : files_.front().first);
}

}  // namespace tallytree::net
