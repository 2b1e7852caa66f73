#include "fuzzer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "base/invariant.h"

namespace tallytree::fuzz {
namespace {

constexpr ByteView kSeparator = "\xF5\xA7\xC1";

}  // namespace

Bytes join_fields(const std::vector<Bytes>& fields) {
  Bytes input;
  for (const Bytes& field : fields) {
    input.append(field).append(kSeparator);
  }
  return input;
}

std::vector<ByteView> split_fields(ByteView input) {
  std::vector<ByteView> fields;
  while (!input.empty()) {
    const ByteView field = input.substr(0, input.find(kSeparator));
    if (!field.empty()) {
      fields.push_back(field);
    }
    input.remove_prefix(std::min(input.size(), field.size() + kSeparator.size()));
  }
  return fields;
}

SharedBytes copy_exactly(ByteView bytes) {
  auto owner = std::make_shared<const std::vector<char>>(bytes.begin(), bytes.end());
  const ByteView view(owner->data(), owner->size());
  return {std::move(owner), view};
}

}  // namespace tallytree::fuzz

// Writes the seeds into the directory TALLYTREE_FUZZ_CORPUS, if that is set.
extern "C" int LLVMFuzzerInitialize(int* /*argument_count*/, char*** /*arguments*/) {
  spdlog::set_level(spdlog::level::off);
  if (const char* corpus_directory = std::getenv("TALLYTREE_FUZZ_CORPUS")) {
    int seed_count = 0;
    for (const tallytree::Bytes& seed : tallytree::fuzz::create_seeds()) {
      std::ofstream file(std::filesystem::path(corpus_directory) /
                         ("seed-" + std::to_string(seed_count++)));
      TALLYTREE_ASSERT(file << seed << std::flush);
    }
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tallytree::fuzz::run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
