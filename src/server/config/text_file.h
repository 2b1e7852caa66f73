#pragma once

#include <cstdint>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

namespace tallytree {

using FileHandle = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// Throws ConfigError if the file is unreadable or larger than 16 MiB.
[[nodiscard]] std::string read_text_file(const std::filesystem::path& path);

enum class FileAccess : std::uint8_t { kOwnerOnly, kWorldReadable };
enum class FileSync : std::uint8_t { kDurable, kBuffered };

// Writes a temporary file that replaces `path` at commit_file, or is removed by the destructor. If
// `path` is a symbolic link its target is replaced. Every method throws std::system_error.
class AtomicFile {
 public:
  // Fails if `path` exists and is not a regular file.
  AtomicFile(const std::filesystem::path& path, FileAccess access);
  ~AtomicFile();
  AtomicFile(const AtomicFile&) = delete;
  AtomicFile& operator=(const AtomicFile&) = delete;

  void append_text(std::string_view text);
  void commit_file(FileSync sync);
  // Empty once committed.
  [[nodiscard]] const std::string& get_temporary_path() const { return temporary_path_; }

 private:
  std::filesystem::path path_;
  FileAccess access_;
  std::string temporary_path_;  // Empty once committed.
  FileHandle file_{nullptr, std::fclose};
};

// Writes `text` through an AtomicFile.
void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access,
                     FileSync sync);

// Removes the temporary files that the AtomicFiles of killed processes have left in `directory`.
// Throws std::system_error.
void remove_temporary_files(const std::filesystem::path& directory);

// Removes `path` and syncs its directory. Throws std::system_error.
void remove_file_durably(const std::filesystem::path& path);

}  // namespace tallytree
