#include "protocol/raft/snapshot_transfer.h"

#include <algorithm>
#include <utility>

#include "protocol/wire/codec.h"
#include "protocol/wire/timing.h"

namespace tallytree::raft {

SnapshotSender::SnapshotSender(const ReplicaConfig& config, Snapshot snapshot,
                               SequenceNumber transfer_id)
    : config_(config), snapshot_(std::move(snapshot)), transfer_id_(transfer_id), offsets_{0} {
  for (const SharedBytes& piece : snapshot_.pieces) {
    offsets_.push_back(offsets_.back() + piece.view.size());
  }
}

TimePoint SnapshotSender::get_send_time() const {
  const bool can_send = sent_count_ < snapshot_.pieces.size() &&
                        offsets_[sent_count_] - offsets_[acknowledged_count_] < config_.window_size;
  return can_send ? send_time_ : kNever;
}

SnapshotPart SnapshotSender::take_part(bool has_budget, TimePoint now) {
  SnapshotPart part = {transfer_id_, snapshot_.pieces.size(), sent_count_, {}};
  if (!has_budget || now < get_send_time()) {
    return part;
  }
  const std::uint64_t end_offset = offsets_[sent_count_] + config_.batch_size;
  do {
    part.pieces.push_back(snapshot_.pieces[sent_count_++].view);
  } while (sent_count_ < snapshot_.pieces.size() && offsets_[sent_count_ + 1] <= end_offset);
  const std::uint64_t size = offsets_[sent_count_] - offsets_[part.first_piece_index];
  send_time_ = now + kSnapshotBatchInterval *
                         static_cast<Duration::rep>(std::min(size, config_.batch_size)) /
                         static_cast<Duration::rep>(config_.batch_size);
  return part;
}

void SnapshotSender::handle_progress(const std::optional<SnapshotProgress>& progress,
                                     bool is_rejected) {
  const std::uint64_t count =
      progress && progress->transfer_id == transfer_id_ ? progress->piece_count : 0;
  if (count > snapshot_.pieces.size()) {
    throw DecodeError("snapshot progress has a piece_count above total_piece_count");
  }
  acknowledged_count_ = is_rejected ? count : std::max(acknowledged_count_, count);
  sent_count_ = is_rejected ? count : std::max(sent_count_, count);
}

SnapshotReceiver::SnapshotReceiver(StateMachine& state_machine, LogPosition position,
                                   const SnapshotPart& part)
    : state_machine_(state_machine),
      loader_(state_machine.create_loader()),
      position_(position),
      transfer_id_(part.transfer_id),
      total_piece_count_(part.total_piece_count) {}

bool SnapshotReceiver::add_part(LogPosition position, const SnapshotPart& part) {
  if (position != position_ || part.total_piece_count != total_piece_count_) {
    throw DecodeError("snapshot part changes the position or total_piece_count of its transfer");
  }
  if (part.first_piece_index > piece_count_) {
    return false;
  }
  for (; piece_count_ - part.first_piece_index < part.pieces.size(); ++piece_count_) {
    loader_->add_piece(part.pieces[piece_count_ - part.first_piece_index]);
  }
  return true;
}

Snapshot SnapshotReceiver::finish_snapshot() {
  loader_->finish_loading();
  return {position_.index, position_.term, state_machine_.create_snapshot()};
}

}  // namespace tallytree::raft
