#include "protocol/raft/messages.h"

#include "protocol/wire/codec.h"

namespace tallytree::raft {
namespace {

void check_field(bool is_valid, const char* message) {
  if (!is_valid) {
    throw DecodeError(message);
  }
}

void check_position(LogPosition position, Term frame_term) {
  check_field(position.term <= frame_term, "log position has a term above the frame's term");
  check_field(position.index.get_value() < kMaxCounter,
              "log position has an index of 2^62 or more");
  check_field((position.term == 0) == (position.index == 0),
              "log position has exactly one of term and index equal to 0");
}

void check_reserved_term(Term term, const Frame& frame) {
  check_field(term.get_value() < kMaxCounter, "reserved_term is 2^62 or more");
  check_field(term == 0 || frame.replica_count == kMaxReplicaCount,
              "reserved_term is set in a group of three");
}

void check_append(const Append& append, Term frame_term) {
  check_position(append.previous, frame_term);
  Term previous_term = append.previous.term;
  for (const AppendEntry& entry : append.entries) {
    check_field(entry.term > 0 && entry.term >= previous_term && entry.term <= frame_term,
                "entry term is 0, below the previous entry's term or above the frame's term");
    previous_term = entry.term;
  }
  if (append.snapshot) {
    const SnapshotPart& part = *append.snapshot;
    check_field(append.entries.empty(), "append has both entries and a snapshot part");
    check_field(part.first_piece_index <= part.total_piece_count &&
                    part.pieces.size() <= part.total_piece_count - part.first_piece_index,
                "snapshot part exceeds total_piece_count");
  }
}

}  // namespace

Frame decode_frame(ByteView bytes) {
  auto frame = decode<Frame>(bytes);
  check_field(frame.term.get_value() < kMaxCounter, "frame has a term of 2^62 or more");
  for (const Incarnation& incarnation : frame.incarnations) {
    check_field(incarnation.number < kMaxCounter, "frame has an incarnation of 2^62 or more");
  }
  check_field(infer_group_size(frame.incarnations) <= frame.replica_count,
              "frame has an incarnation of a replica beyond its replica_count");
  check_field(frame.majority_losses.resolved_count <= frame.majority_losses.detected_count &&
                  frame.majority_losses.detected_count < kMaxCounter,
              "detected_count is below resolved_count, or 2^62 or more");
  if (frame.recovery_query) {
    check_reserved_term(frame.recovery_query->reserved_term, frame);
  }
  if (frame.recovery_answer) {
    check_reserved_term(frame.recovery_answer->reserved_term, frame);
    check_position(frame.recovery_answer->last, frame.term);
  }
  if (frame.vote_request) {
    check_position(frame.vote_request->last, frame.term);
  }
  if (frame.append) {
    check_append(*frame.append, frame.term);
  }
  if (frame.resignation) {
    check_field(frame.resignation->action <= Resignation::Action::kStartVote,
                "resignation has an unknown action");
  }
  return frame;
}

}  // namespace tallytree::raft
