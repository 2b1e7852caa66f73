#pragma once

#include <filesystem>
#include <stdexcept>
#include <string>
#include <string_view>

namespace tallytree::storage {

// The data directory cannot be used, or an I/O call failed. The message names the file and the
// cause. The replica must stop.
class StorageError : public std::runtime_error {
 public:
  explicit StorageError(const std::string& message, int error_number = 0)
      : std::runtime_error(message), error_number_(error_number) {}

  // Returns the errno of the failed call, or 0.
  [[nodiscard]] int get_error_number() const { return error_number_; }

 private:
  int error_number_;
};

// A stored file is missing or corrupted. A running store requests a repair instead of stopping.
class DamageError : public StorageError {
 public:
  using StorageError::StorageError;
};

// Returns whether a read that failed with `error_number` shows damage. EMFILE, for one, does not.
[[nodiscard]] bool is_damage_error(int error_number);

// Throws DamageError if `error_number` is ENOENT, and StorageError otherwise.
[[noreturn]] void report_io_failure(const std::filesystem::path& path, std::string_view operation,
                                    int error_number);

}  // namespace tallytree::storage
