// Each fuzzer defines create_seeds and run_input; fuzzer.cpp connects them to libFuzzer.
#pragma once

#include <vector>

#include "base/bytes.h"

namespace tallytree::fuzz {

[[nodiscard]] std::vector<Bytes> create_seeds();
// An exception that escapes is a finding.
void run_input(ByteView input);

// A structured input is a list of fields joined by a separator, which, unlike a length prefix,
// stays valid when the fuzzer inserts or deletes bytes. No field is empty.
[[nodiscard]] Bytes join_fields(const std::vector<Bytes>& fields);
[[nodiscard]] std::vector<ByteView> split_fields(ByteView input);

// Returns a heap copy without spare capacity, so that ASan reports any read beyond `bytes`.
[[nodiscard]] SharedBytes copy_exactly(ByteView bytes);

}  // namespace tallytree::fuzz
