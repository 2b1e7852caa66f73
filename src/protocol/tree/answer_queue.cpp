#include "protocol/tree/answer_queue.h"

#include <utility>

namespace tallytree {
namespace {

constexpr std::size_t kAnswerFrameSize = std::size_t{1} << 20U;

}  // namespace

bool can_extend_run(const AnswerRun& run, const Origin& origin, std::uint32_t count,
                    const Answer& answer) {
  if (run.lane != origin.lane || run.first_sequence + run.count != origin.sequence ||
      run.answer.status != answer.status || run.count + count > kMaxAnswerRunCount ||
      !answer.body.empty()) {
    return false;
  }
  if (!run.answer.grant || !answer.grant) {
    return !run.answer.grant && !answer.grant;
  }
  // A run has seats or positions, although the first position's number can follow the last seat's.
  return answer.grant == run.answer.grant->advance_by(run.count) &&
         is_position_number(answer.grant->first_seat) ==
             is_position_number(run.answer.grant->first_seat);
}

void AnswerQueue::add_answers(const Origin& origin, std::uint32_t count, const Answer& answer) {
  if (open_run_ && can_extend_run(*open_run_, origin, count, answer)) {
    open_run_->count += count;
    return;
  }
  close_run();
  open_run_ = AnswerRun{origin.lane, origin.sequence, count, answer};
  // The body is valid only during this call.
  if (!answer.body.empty()) {
    close_run();
  }
}

void AnswerQueue::take_frame(Bytes& frame) {
  close_run();
  if (full_frames_.empty()) {
    frame += runs_;
    runs_.clear();
  } else {
    frame += full_frames_.front();
    full_frame_size_ -= full_frames_.front().size();
    full_frames_.pop_front();
  }
}

void AnswerQueue::close_run() {
  if (!open_run_) {
    return;
  }
  append_encoded(runs_, *open_run_);
  open_run_.reset();
  if (runs_.size() >= kAnswerFrameSize) {
    full_frame_size_ += runs_.size();
    full_frames_.push_back(std::exchange(runs_, {}));
  }
}

}  // namespace tallytree
