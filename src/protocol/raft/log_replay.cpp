#include "protocol/raft/log_replay.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <limits>
#include <memory>
#include <utility>

#include "protocol/wire/size_limits.h"

namespace tallytree::raft {
namespace {

class ReplayVisitor final : public LogVisitor {
 public:
  ReplayVisitor(Log& log, StateMachine& state_machine, std::uint64_t retained_size)
      : log_(log), state_machine_(state_machine), retained_size_(retained_size) {}

  void begin_snapshot(LogIndex last_index, Term last_term) override {
    snapshot_position_ = {last_term, last_index};
    loader_ = state_machine_.create_loader();
  }

  void visit_snapshot_piece(SharedBytes piece) override { loader_->add_piece(piece.view); }

  void end_snapshot() override {
    loader_->finish_loading();
    loader_.reset();
    log_.reset_to_snapshot(snapshot_position_);
  }

  void abandon_snapshot() override { loader_.reset(); }

  void visit_write(LogWrite write) override {
    hard_state_ = write.hard_state.value_or(hard_state_);
    for (LogEntry& entry : write.entries) {
      log_.append_entry(std::move(entry));
    }
    log_.raise_commit_index(write.commit_index);
    log_.apply_entries(state_machine_, write.commit_index,
                       std::numeric_limits<std::uint64_t>::max());
    log_.discard_entries(write.commit_index, retained_size_);
  }

  [[nodiscard]] HardState get_hard_state() const {
    // A damaged store can yield a snapshot without the hard state that preceded it.
    const Term last_term = log_.get_last().term;
    HardState state = hard_state_;
    if (state.term < last_term) {
      state.term = last_term;
      state.voted_for.reset();
    }
    // A replica that has recovered on this disk has stored its incarnation, or in format 1 a term.
    state.is_log_incomplete |= state.term == 0 && state.incarnations == GroupIncarnations{};
    return state;
  }

 private:
  Log& log_;
  StateMachine& state_machine_;
  std::uint64_t retained_size_;
  HardState hard_state_;
  LogPosition snapshot_position_;
  std::unique_ptr<SnapshotLoader> loader_;
};

// A leader of 0.3.0 could store an entry that fits no frame. No follower received it or any later
// entry of this log, so none of them is committed. The next write replaces them in the store.
void discard_unsendable_entries(Log& log) {
  for (LogIndex index = log.get_commit_index() + 1; index <= log.get_last_index(); ++index) {
    if (const std::size_t size = log.get_entry(index).command.view.size(); size > kMaxCommandSize) {
      spdlog::warn("discarding the uncommitted entries from index {} on: its {} bytes exceed {}",
                   index, size, kMaxCommandSize);
      log.truncate_after(index - 1);
    }
  }
}

}  // namespace

HardState replay_log(const LogReader& read_log, Log& log, StateMachine& state_machine,
                     std::uint64_t retained_size) {
  ReplayVisitor visitor(log, state_machine, retained_size);
  read_log(visitor);
  const HardState hard_state = visitor.get_hard_state();
  discard_unsendable_entries(log);
  return hard_state;
}

}  // namespace tallytree::raft
