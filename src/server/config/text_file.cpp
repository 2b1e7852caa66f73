#include "server/config/text_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "server/config/config_error.h"

namespace tallytree {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{16} << 20U;
constexpr std::string_view kTemporaryExtension = ".tallytree-tmp";

[[noreturn]] void throw_read_error(const std::filesystem::path& path) {
  throw ConfigError(
      fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
}

void check_write(bool is_success, const std::filesystem::path& path) {
  if (!is_success) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

void sync_directory(const std::filesystem::path& path) {
  const FileHandle directory(std::fopen(path.c_str(), "re"), std::fclose);
  check_write(directory && fsync(fileno(directory.get())) == 0, path);
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  const FileHandle file(std::fopen(path.c_str(), "re"), std::fclose);
  if (!file) {
    throw_read_error(path);
  }
  std::string text;
  std::array<char, 16'384> buffer{};
  while (const std::size_t size = std::fread(buffer.data(), 1, buffer.size(), file.get())) {
    text.append(buffer.data(), size);
    if (text.size() > kMaxFileSize) {
      throw ConfigError(fmt::format("{}: larger than {} bytes", path.string(), kMaxFileSize));
    }
  }
  if (std::ferror(file.get()) != 0) {
    throw_read_error(path);
  }
  return text;
}

AtomicFile::AtomicFile(const std::filesystem::path& path, FileAccess access)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(path))),
      access_(access),
      temporary_path_(fmt::format("{}.XXXXXX{}", path_.string(), kTemporaryExtension)) {
  if (std::filesystem::exists(path) && !std::filesystem::is_regular_file(path)) {
    throw std::system_error(std::make_error_code(std::errc::invalid_argument),
                            path.string() + " is not a regular file");
  }
  // mkostemps creates the file with mode 0600, so a secret is never readable by others.
  const int descriptor = mkostemps(temporary_path_.data(), kTemporaryExtension.size(), O_CLOEXEC);
  check_write(descriptor >= 0, path_);
  file_.reset(fdopen(descriptor, "w"));
  check_write(file_ != nullptr, path_);
}

AtomicFile::~AtomicFile() {
  if (!temporary_path_.empty()) {
    unlink(temporary_path_.c_str());
  }
}

void AtomicFile::append_text(std::string_view text) {
  check_write(std::fwrite(text.data(), 1, text.size(), file_.get()) == text.size(), path_);
}

void AtomicFile::commit_file(FileSync sync) {
  const int descriptor = fileno(file_.get());
  check_write(access_ == FileAccess::kOwnerOnly || fchmod(descriptor, 0644) == 0, path_);
  check_write(std::fflush(file_.get()) == 0, path_);
  check_write(sync == FileSync::kBuffered || fsync(descriptor) == 0, path_);
  std::filesystem::rename(temporary_path_, path_);
  temporary_path_.clear();
  if (sync == FileSync::kDurable) {
    sync_directory(path_.parent_path());
  }
}

void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access,
                     FileSync sync) {
  AtomicFile file(path, access);
  file.append_text(text);
  file.commit_file(sync);
}

void remove_temporary_files(const std::filesystem::path& directory) {
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.path().extension() == kTemporaryExtension) {
      remove_file_durably(entry.path());
    }
  }
}

void remove_file_durably(const std::filesystem::path& path) {
  std::filesystem::remove(path);
  sync_directory(std::filesystem::absolute(path).parent_path());
}

}  // namespace tallytree
