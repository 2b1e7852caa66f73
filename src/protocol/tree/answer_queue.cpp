#include "protocol/tree/answer_queue.h"

#include <utility>

#include "base/invariant.h"

namespace tallytree {
namespace {

constexpr std::size_t kAnswerFrameSize = std::size_t{1} << 20U;
// A longer block costs the receivers less as an AnswerRun of its own.
constexpr std::uint32_t kMaxListedBlockCount = 4;
// A list of this length takes no further grant.
constexpr std::size_t kFullListCount = 1024;

}  // namespace

bool can_extend_run(const AnswerRun& run, const Origin& origin, std::uint32_t count,
                    const Answer& answer) {
  if (run.lane != origin.lane || run.first_sequence + run.count != origin.sequence ||
      run.answer.status != answer.status || run.count + count > kMaxAnswerRunCount ||
      !answer.body.empty() || !answer.grants.empty()) {
    return false;
  }
  return run.answer.grant ? answer.grant == run.answer.grant->advance_by(run.count) : !answer.grant;
}

[[gnu::noinline]] void AnswerQueue::add_answers(const Origin& origin, std::uint32_t count,
                                                const Answer& answer) {
  if (open_run_ && can_extend_run(*open_run_, origin, count, answer)) {
    open_run_->count += count;
    return;
  }
  if (open_run_) {
    close_run(open_run_->lane == origin.lane &&
              open_run_->first_sequence + open_run_->count == origin.sequence &&
              open_run_->answer.status == answer.status && answer.has_grants());
    if (count == 1 && try_list_grant(origin, answer)) {
      return;
    }
  }

  // The body and the grants are valid only during this call.
  if (!answer.body.empty()) {
    close_list();
    append_run({origin.lane, origin.sequence, count, answer});
  } else if (!answer.grants.empty()) {
    TALLYTREE_ASSERT(answer.grants.size() >= count * kEncodedGrantSize);
    prepare_list(origin.lane, origin.sequence, answer.status);
    const auto* first = reinterpret_cast<const EncodedGrant*>(answer.grants.data());
    listed_grants_.insert(listed_grants_.end(), first, first + count);
  } else {
    open_run_ = AnswerRun{origin.lane, origin.sequence, count, answer};
  }
}

void AnswerQueue::take_frame(Bytes& frame) {
  if (open_run_) {
    close_run(false);
  }
  close_list();
  if (full_frames_.empty()) {
    frame += runs_;
    runs_.clear();
  } else {
    frame += full_frames_.front();
    full_frame_size_ -= full_frames_.front().size();
    full_frames_.pop_front();
  }
}

bool AnswerQueue::can_extend_list(LaneIndex lane, SequenceNumber sequence, Status status) const {
  return !listed_grants_.empty() && listed_grants_.size() < kFullListCount &&
         open_list_.lane == lane && open_list_.answer.status == status &&
         open_list_.first_sequence + listed_grants_.size() == sequence;
}

void AnswerQueue::prepare_list(LaneIndex lane, SequenceNumber sequence, Status status) {
  if (!can_extend_list(lane, sequence, status)) {
    close_list();
    open_list_ = {.lane = lane, .first_sequence = sequence, .answer = {status}};
  }
}

void AnswerQueue::close_run(bool is_continued) {
  const AnswerRun& run = *open_run_;
  if (run.answer.grant && run.count <= kMaxListedBlockCount &&
      (is_continued || can_extend_list(run.lane, run.first_sequence, run.answer.status))) {
    prepare_list(run.lane, run.first_sequence, run.answer.status);
    for (std::uint32_t offset = 0; offset < run.count; ++offset) {
      listed_grants_.emplace_back(run.answer.grant->advance_by(offset));
    }
  } else {
    close_list();
    append_run(run);
  }
  open_run_.reset();
}

void AnswerQueue::close_list() {
  if (!listed_grants_.empty()) {
    open_list_.count = static_cast<std::uint32_t>(listed_grants_.size());
    open_list_.answer.grants = {reinterpret_cast<const char*>(listed_grants_.data()),
                                listed_grants_.size() * kEncodedGrantSize};
    append_run(open_list_);
    listed_grants_.clear();
  }
}

void AnswerQueue::append_run(const AnswerRun& run) {
  append_encoded(runs_, run);
  if (runs_.size() >= kAnswerFrameSize) {
    full_frame_size_ += runs_.size();
    full_frames_.push_back(std::exchange(runs_, {}));
  }
}

}  // namespace tallytree
