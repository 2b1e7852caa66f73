#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "protocol/tree/origin.h"

namespace tallytree {

// Returns true if `run` can also answer `count` requests from `origin` on with `answer`.
[[nodiscard]] bool can_extend_run(const AnswerRun& run, const Origin& origin, std::uint32_t count,
                                  const Answer& answer);

// The unsent answers for one child, merged into AnswerRuns and divided into frames.
class AnswerQueue {
 public:
  // Answers `count` consecutive requests from `origin` on, like an AnswerRun.
  void add_answers(const Origin& origin, std::uint32_t count, const Answer& answer);
  // Appends the answers of one frame to `frame`, and removes them.
  void take_frame(Bytes& frame);

  [[nodiscard]] bool is_empty() const { return !open_run_ && runs_.empty() && !has_full_frame(); }
  [[nodiscard]] bool has_full_frame() const { return !full_frames_.empty(); }
  // In bytes, without the run that can still grow.
  [[nodiscard]] std::size_t get_size() const { return full_frame_size_ + runs_.size(); }

 private:
  void close_run();

  // In this order: encoded runs that fill a frame each, other encoded runs, and the run that can
  // still grow.
  std::deque<Bytes> full_frames_;
  std::size_t full_frame_size_ = 0;
  Bytes runs_;
  std::optional<AnswerRun> open_run_;
};

}  // namespace tallytree
