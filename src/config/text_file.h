#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

namespace tallytree {

// Throws ConfigError if the file is unreadable or larger than 16 MiB.
[[nodiscard]] std::string read_text_file(const std::filesystem::path& path);

enum class FileAccess : std::uint8_t { kOwnerOnly, kWorldReadable };
enum class FileSync : std::uint8_t { kDurable, kBuffered };

// Creates or atomically replaces `path`. Throws std::system_error.
void write_text_file(const std::filesystem::path& path, std::string_view text, FileAccess access,
                     FileSync sync);

}  // namespace tallytree
