#pragma once

#include <vector>

#include "protocol/wire/frames.h"

namespace tallytree {

// Decodes the AnswerRuns that follow a DownHeader. A list of grants becomes one run per request.
inline std::vector<AnswerRun> decode_answer_runs(ByteView encoded_runs) {
  std::vector<AnswerRun> runs;
  for (Decoder decoder(encoded_runs); !decoder.is_empty();) {
    const auto run = decoder.read<AnswerRun>();
    if (run.answer.grants.empty()) {
      runs.push_back(run);
      continue;
    }
    for (std::uint32_t offset = 0; offset < run.count; ++offset) {
      runs.push_back({run.lane, run.first_sequence + offset, 1, run.answer.select_request(offset)});
    }
  }
  return runs;
}

}  // namespace tallytree
