#pragma once

#include "protocol/raft/context.h"
#include "protocol/raft/messages.h"

namespace tallytree::raft {

// This process's incarnation, and the highest one seen of each id of the group, which is part of
// the hard state. See "Incarnations" in docs/replication.md.
class IncarnationTable {
 public:
  explicit IncarnationTable(const Context& context) : context_(context) {}

  // Unset until the result of choose_own is durable. A peer that knows a higher incarnation of this
  // id than the disk therefore proves that the disk is old.
  [[nodiscard]] Incarnation get_own() const { return is_own_durable_ ? own_ : Incarnation(); }
  [[nodiscard]] Incarnation get_highest(PeerIndex peer) const;
  // Returns the value of Frame::incarnations for this process's frames.
  [[nodiscard]] GroupIncarnations get_advertised() const;
  // Returns true if another process with this replica's id has a higher incarnation.
  [[nodiscard]] bool is_superseded() const;

  // Raises each stored incarnation to the one in `incarnations`.
  void merge_incarnations(const GroupIncarnations& incarnations);
  // Takes an incarnation above every one seen of this id. Later calls have no effect.
  void choose_own();
  // Returns true once, when get_own becomes set.
  [[nodiscard]] bool poll_own_durability();

 private:
  [[nodiscard]] const GroupIncarnations& get_stored() const;

  const Context& context_;
  Incarnation own_;
  bool is_own_durable_ = false;
};

}  // namespace tallytree::raft
