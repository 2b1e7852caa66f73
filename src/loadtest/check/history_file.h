// A history file has the line "tallytree history 2", one line of JSON that describes the run, and
// sections of ClaimRecords, ReadRecords, SubscriptionRecords and, in a run with holds, HoldRecords.
// A section is a 64-bit count followed by that many little-endian records. In version 1, which is
// still read, a HoldRecord ends before seat_checksum. Releases up to 0.5.0 wrote no usage records
// and no traces.
#pragma once

#include <filesystem>

#include "loadtest/check/history.h"

namespace tallytree {

// Both throw std::runtime_error with a message that names `path` and the cause.
void write_history(const std::filesystem::path& path, const History& history);
[[nodiscard]] History read_history(const std::filesystem::path& path);

}  // namespace tallytree
