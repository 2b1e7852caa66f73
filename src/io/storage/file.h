#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"

namespace tallytree::storage {

// The unit of every write to a segment or snapshot: a multiple of any common sector size.
inline constexpr std::size_t kBlockSize = 4096;

// Owns a file descriptor. Every method throws StorageError if its system call fails.
class File {
 public:
  // Opens a file or directory for reading.
  [[nodiscard]] static File open_for_reading(const std::filesystem::path& path);
  // Creates a file without a name on the file system of `directory`. Closing it frees its blocks.
  [[nodiscard]] static File create_unnamed(const std::filesystem::path& directory);

  // These four act on the file `name` in this directory, wherever get_path() leads by now.
  [[nodiscard]] File open_entry_for_writing(const std::filesystem::path& name) const;
  // Creates an empty file with mode 0600, replacing any previous content.
  [[nodiscard]] File create_entry(const std::filesystem::path& name) const;
  // Removing a missing file is not an error.
  void remove_entry(const std::filesystem::path& name) const;
  void rename_entry(const std::filesystem::path& name, const std::filesystem::path& new_name) const;

  File(File&& other) noexcept;
  File& operator=(File&& other) noexcept;
  ~File();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  [[nodiscard]] struct stat read_status() const;
  [[nodiscard]] std::uint64_t get_size() const;
  // Returns false if get_path() no longer names the open file.
  [[nodiscard]] bool is_at_path() const;
  // Throws DamageError unless is_at_path().
  void verify_path() const;

  // Bypasses the page cache, if the file system supports that. Later reads and writes must have an
  // address, offset and size that are multiples of kBlockSize.
  void enable_direct_io() const;
  // Returns false if another open file holds a lock, and either lock is exclusive.
  [[nodiscard]] bool try_lock(bool is_exclusive) const;

  // Precondition: the range is inside the file.
  void read_at(std::uint64_t offset, std::span<char> output) const;
  // Reads at least `min_size` bytes, and more if the file and `output` have them.
  void read_at_least(std::uint64_t offset, std::span<char> output, std::size_t min_size) const;
  void write_at(std::uint64_t offset, ByteView bytes) const;
  // Reserves disk space and extends the file with zeros.
  void allocate_space(std::uint64_t size) const;
  void truncate_to(std::uint64_t size) const;
  void sync_data() const;
  void sync_all() const;

 private:
  // Opens `path`, or its last component in `directory` unless that is null.
  File(std::filesystem::path path, int flags, const File* directory = nullptr);
  [[noreturn]] void report_failure(std::string_view operation, int error_number) const;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace tallytree::storage
