#pragma once

#include <utility>
#include <vector>

#include "unit/tree/cpu_environment.h"

namespace tallytree {

// Records the frames that a node sends.
class RecordingEnvironment : public CpuEnvironment {
 public:
  void send_frame(NodeId peer, ByteView frame) override { frames.emplace_back(peer, frame); }
  [[nodiscard]] bool is_writable(NodeId peer) const override { return peer != blocked_peer; }
  [[nodiscard]] std::uint64_t generate_random() override { return ++random_value; }

  std::vector<std::pair<NodeId, Bytes>> frames;
  std::optional<NodeId> blocked_peer;
  std::uint64_t random_value = 0;
};

}  // namespace tallytree
