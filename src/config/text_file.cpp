#include "config/text_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <system_error>

#include "config/config_error.h"

namespace tallytree {
namespace {

constexpr std::size_t kMaxFileSize = std::size_t{16} << 20U;

using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

[[noreturn]] void throw_read_error(const std::filesystem::path& path) {
  throw ConfigError(
      fmt::format("{}: cannot read: {}", path.string(), std::generic_category().message(errno)));
}

void check_write(bool is_success, const std::filesystem::path& path) {
  if (!is_success) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
  }
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path) {
  const File file(std::fopen(path.c_str(), "re"), std::fclose);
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

void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access,
                     FileSync sync) {
  std::string temporary_path = path.string() + ".XXXXXX";
  // mkostemp creates the file with mode 0600, so a secret is never readable by others.
  const File file(fdopen(mkostemp(temporary_path.data(), O_CLOEXEC), "w"), std::fclose);
  check_write(file != nullptr, path);
  const int descriptor = fileno(file.get());
  try {
    check_write(access == FileAccess::kOwnerOnly || fchmod(descriptor, 0644) == 0, path);
    check_write(std::fwrite(text.data(), 1, text.size(), file.get()) == text.size(), path);
    check_write(std::fflush(file.get()) == 0, path);
    check_write(sync == FileSync::kBuffered || fsync(descriptor) == 0, path);
    std::filesystem::rename(temporary_path, path);
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
  if (sync == FileSync::kDurable) {
    const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
    const File directory(std::fopen(parent.c_str(), "re"), std::fclose);
    check_write(directory && fsync(fileno(directory.get())) == 0, parent);
  }
}

}  // namespace tallytree
