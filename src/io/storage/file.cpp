#include "io/storage/file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "io/storage/storage_error.h"

namespace tallytree::storage {

File File::open_for_reading(const std::filesystem::path& path) { return {path, O_RDONLY}; }

File File::open_entry_for_writing(const std::filesystem::path& name) const {
  return {path_ / name, O_WRONLY, this};
}

File File::create_entry(const std::filesystem::path& name) const {
  return {path_ / name, O_WRONLY | O_CREAT | O_TRUNC, this};
}

void File::remove_entry(const std::filesystem::path& name) const {
  if (unlinkat(descriptor_, name.c_str(), 0) != 0 && errno != ENOENT) {
    const int error_number = errno;
    report_io_failure(path_ / name, "remove", error_number);
  }
}

void File::rename_entry(const std::filesystem::path& name,
                        const std::filesystem::path& new_name) const {
  if (renameat(descriptor_, name.c_str(), descriptor_, new_name.c_str()) != 0) {
    const int error_number = errno;
    report_io_failure(path_ / name, "rename", error_number);
  }
}

File::File(std::filesystem::path path, int flags, const File* directory)
    : path_(std::move(path)),
      descriptor_(openat(directory != nullptr ? directory->descriptor_ : AT_FDCWD,
                         (directory != nullptr ? path_.filename() : path_).c_str(),
                         flags | O_CLOEXEC, S_IRUSR | S_IWUSR)) {
  if (descriptor_ < 0) {
    report_failure("open", errno);
  }
}

File File::create_unnamed(const std::filesystem::path& directory) {
  return {directory, O_WRONLY | O_TMPFILE};
}

File::File(File&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

File& File::operator=(File&& other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    close(descriptor_);
  }
}

struct stat File::read_status() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) {
    report_failure("fstat", errno);
  }
  return status;
}

std::uint64_t File::get_size() const { return static_cast<std::uint64_t>(read_status().st_size); }

bool File::is_at_path() const {
  struct stat path_status {};
  if (stat(path_.c_str(), &path_status) != 0) {
    if (errno != ENOENT) {
      report_failure("stat", errno);
    }
    return false;
  }
  const struct stat status = read_status();
  return status.st_dev == path_status.st_dev && status.st_ino == path_status.st_ino;
}

void File::verify_path() const {
  if (!is_at_path()) {
    throw DamageError(fmt::format("{} was removed or replaced", path_.string()));
  }
}

void File::enable_direct_io() const {
  if (fcntl(descriptor_, F_SETFL, O_DIRECT) != 0 && errno != EINVAL) {
    report_failure("fcntl", errno);
  }
}

bool File::try_lock(bool is_exclusive) const {
  if (flock(descriptor_, (is_exclusive ? LOCK_EX : LOCK_SH) | LOCK_NB) == 0) {
    return true;
  }
  if (errno != EWOULDBLOCK) {
    report_failure("flock", errno);
  }
  return false;
}

void File::read_at(std::uint64_t offset, std::span<char> output) const {
  read_at_least(offset, output, output.size());
}

void File::read_at_least(std::uint64_t offset, std::span<char> output, std::size_t min_size) const {
  for (const std::uint64_t end_offset = offset + min_size; offset < end_offset;) {
    const ssize_t size =
        pread(descriptor_, output.data(), output.size(), static_cast<off_t>(offset));
    if (size > 0) {
      output = output.subspan(static_cast<std::size_t>(size));
      offset += static_cast<std::uint64_t>(size);
    } else if (size == 0 || errno != EINTR) {
      report_failure("read", size == 0 ? ENODATA : errno);
    }
  }
}

void File::write_at(std::uint64_t offset, ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t size =
        pwrite(descriptor_, bytes.data(), bytes.size(), static_cast<off_t>(offset));
    if (size >= 0) {
      bytes.remove_prefix(static_cast<std::size_t>(size));
      offset += static_cast<std::uint64_t>(size);
    } else if (errno != EINTR) {
      report_failure("write", errno);
    }
  }
}

void File::allocate_space(std::uint64_t size) const {
  // Without fallocate support, the writes themselves extend the file.
  while (fallocate(descriptor_, 0, 0, static_cast<off_t>(size)) != 0 && errno != EOPNOTSUPP) {
    if (errno != EINTR) {
      report_failure("fallocate", errno);
    }
  }
}

void File::truncate_to(std::uint64_t size) const {
  if (ftruncate(descriptor_, static_cast<off_t>(size)) != 0) {
    report_failure("ftruncate", errno);
  }
}

// A failed sync is never retried: the kernel may have dropped the data and cleared the error.
void File::sync_data() const {
  if (fdatasync(descriptor_) != 0) {
    report_failure("fdatasync", errno);
  }
}

void File::sync_all() const {
  if (fsync(descriptor_) != 0) {
    report_failure("fsync", errno);
  }
}

void File::report_failure(std::string_view operation, int error_number) const {
  report_io_failure(path_, operation, error_number);
}

}  // namespace tallytree::storage
