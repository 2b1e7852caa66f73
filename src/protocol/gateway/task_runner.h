#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "protocol/gateway/client_port.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// One client request that takes several steps: everything but a claim on a known sale that its
// shard decides at the first attempt.
struct Task {
  using ResultHandler = std::function<void(const OperationResult&)>;

  RequestToken token = 0;
  bool is_claim = false;
  TimePoint start_time;
  bool is_finished = false;
  // Set by synchronize_directory if the root may have lost the record of a sale.
  bool is_directory_incomplete = false;
  // The elements of a batch share a task until their sales are known. Relative to `token`.
  ElementMask elements = 1;
  // The elements or sale records that a step of this task handles once the directory is current.
  std::size_t item_count = 1;
  // What reserve_page_size has given to this task.
  std::uint32_t page_size = 0;
  // If set, it is the result instead of kUnavailable or kOverloaded.
  std::unique_ptr<OperationResult> fallback_result;
  // If set, it gets the result instead of the ClientHandler.
  std::unique_ptr<ResultHandler> handle_result;
};
using TaskPointer = std::shared_ptr<Task>;

// Runs the steps of tasks and enforces their deadline. No step of a finished task runs.
class TaskRunner {
 public:
  using AnswerStep = std::function<void(const Answer&)>;
  using Step = std::function<void()>;
  using ClaimCompleter = std::function<void(RequestToken, const ClaimResult&)>;

  // One flush resumes no further task once the sum of Task::item_count has reached this. One
  // directory update can release every request of a gateway, and claims wait for the flush.
  static constexpr std::size_t kMaxResumedItemCount = 4096;

  explicit TaskRunner(Uplink& uplink, const SizeLimits& size_limits = {},
                      AttemptId last_attempt = 0)
      : uplink_(uplink), size_limits_(size_limits), last_attempt_(last_attempt) {}

  // If set, `complete_claim` gets the results of claims instead of `handler`.
  void set_client_handler(ClientHandler& handler, ClaimCompleter complete_claim = {}) {
    client_handler_ = &handler;
    complete_claim_ = complete_claim ? std::move(complete_claim)
                                     : std::bind_front(&ClientHandler::complete_claim, &handler);
  }
  [[nodiscard]] const SaleDirectory& get_directory() const { return uplink_.get_directory(); }
  [[nodiscard]] const SizeLimits& get_size_limits() const { return size_limits_; }
  [[nodiscard]] bool is_idle() const { return unfinished_count_ == 0; }

  // For every claim of this gateway, with or without a task.
  [[nodiscard]] AttemptId create_attempt_id() {
    return ++last_attempt_ != kUnknownAttempt ? last_attempt_ : ++last_attempt_;
  }

  // Sets the time of the steps that follow, unless that is later already.
  void advance_time(TimePoint time) { now_ = std::max(now_, time); }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  // The task expires kRequestTimeout after `start_time`, less Uplink::get_reply_margin.
  [[nodiscard]] TaskPointer start_task(RequestToken token, bool is_claim, TimePoint start_time);
  void finish_task(Task& task, const OperationResult& result);
  // Completes one of task.elements. Precondition: `task` is finished or dismissed.
  void complete_element(const Task& task, unsigned index, const OperationResult& result);
  // Finishes `task` without a completion, because other tasks take over its tokens.
  void dismiss_task(Task& task);

  // Calls `step` with the answer, unless that is kOverloaded or kUnavailable and finishes the task.
  // A claim or HoldRequest that is no longer awaited gets kUnavailable instead of being sent.
  void send_request(const TaskPointer& task, GroupIndex group, const Request& request,
                    AnswerStep step);
  // Calls `step` once the directory has the version in the body of `answer`.
  void wait_for_directory(const TaskPointer& task, const Answer& answer, Step step);
  // Calls `step` in the next flush, and so after the requests of the current one are sent.
  void defer_step(const TaskPointer& task, Step step) {
    directory_steps_.emplace(0, std::pair(task, std::move(step)));
  }
  // Calls `step` once the directory has every change that the root committed before this call.
  void synchronize_directory(const TaskPointer& task, Step step);
  // Calls `step`, in the order of these calls, once `size` bytes of SizeLimits::page_step_size are
  // free. `task` keeps them until it finishes, or exchanges them in another call, which goes first.
  void reserve_page_size(const TaskPointer& task, std::uint32_t size, Step step);

  [[nodiscard]] bool has_reserved_page() const { return page_size_ > 0 || !waiting_pages_.empty(); }

  // Returns false if the task has already finished.
  bool handle_answer(const Origin& origin, const Answer& answer);
  // Resumes the tasks that wait for the directory, and finishes the expired ones.
  void flush();
  [[nodiscard]] TimePoint get_deadline() const;

 private:
  [[nodiscard]] bool has_ready_step() const {
    return !directory_steps_.empty() &&
           directory_steps_.begin()->first <= get_directory().get_version();
  }
  [[nodiscard]] bool has_ready_page() const {
    return !waiting_pages_.empty() &&
           (waiting_pages_.front().task->is_finished ||
            page_size_ + waiting_pages_.front().size <= size_limits_.page_step_size);
  }

  struct WaitingPage {
    TaskPointer task;
    std::uint32_t size = 0;
    Step step;
  };

  Uplink& uplink_;
  SizeLimits size_limits_;
  AttemptId last_attempt_;
  ClientHandler* client_handler_ = nullptr;
  ClaimCompleter complete_claim_;
  TimePoint now_;
  // By deadline. A resubmitted claim expires before the tasks that started after its arrival.
  std::multimap<TimePoint, TaskPointer> tasks_;
  std::size_t unfinished_count_ = 0;
  SequenceNumber next_request_number_ = 0;
  boost::unordered_flat_map<SequenceNumber, std::pair<TaskPointer, AnswerStep>> answer_steps_;
  std::multimap<std::uint64_t, std::pair<TaskPointer, Step>> directory_steps_;
  std::deque<WaitingPage> waiting_pages_;
  // The sum of Task::page_size over the unfinished tasks.
  std::uint32_t page_size_ = 0;
};

}  // namespace tallytree
