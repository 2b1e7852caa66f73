#include "io/storage/storage_error.h"

#include <fmt/format.h>

#include <cerrno>
#include <system_error>

namespace tallytree::storage {

bool is_damage_error(int error_number) {
  switch (error_number) {
    case EIO:
    case ENODATA:  // The block layer's medium error.
    case EILSEQ:   // The block layer's integrity error.
    case EBADMSG:  // A wrong checksum in ext4 or XFS.
    case EUCLEAN:  // Corrupted metadata in ext4 or XFS.
      return true;
    default:
      return false;
  }
}

void report_io_failure(const std::filesystem::path& path, std::string_view operation,
                       int error_number) {
  const std::string message = fmt::format("{}: {} failed: {}", path.string(), operation,
                                          std::generic_category().message(error_number));
  if (error_number == ENOENT) {
    throw DamageError(message, error_number);
  }
  throw StorageError(message, error_number);
}

}  // namespace tallytree::storage
