// Whatever frames its peers send, a node of any role may throw only DecodeError. The first input
// field selects the node and the others are its events. The seeds are the events that each node
// sees while a small cluster runs one sale, so mutations start from every phase of the protocol.
#include "fuzzer.h"
#include "protocol/wire/codec.h"
#include "scripted_node.h"

namespace tallytree::fuzz {
namespace {

class RecordingCluster {
 public:
  RecordingCluster() {
    for (const TreeConfig& config : get_cluster()) {
      traces_.push_back({encode(get_node_index(config.id))});
      nodes_.push_back(std::make_unique<ScriptedNode>(config));
    }
  }

  void apply_event(std::uint8_t node_index, EventKind kind, std::uint8_t argument,
                   ByteView frame = {}) {
    traces_[node_index].push_back(encode(kind, argument).append(frame));
    TALLYTREE_ASSERT(nodes_[node_index]->apply_event(traces_[node_index].back()));
  }

  // `kind` is kConnect or kDisconnect.
  void change_connections(NodeId id, EventKind kind) {
    for (const TreeConfig& peer : get_cluster()) {
      apply_event(get_node_index(id), kind, get_node_index(peer.id));
      apply_event(get_node_index(peer.id), kind, get_node_index(id));
    }
  }

  void run_rounds(int round_count) {
    for (; round_count > 0; --round_count) {
      for (const TreeConfig& config : get_cluster()) {
        const std::uint8_t sender = get_node_index(config.id);
        apply_event(sender, EventKind::kTick, 2);
        for (const auto& [peer, frame] : nodes_[sender]->take_sent_frames()) {
          apply_event(get_node_index(peer), EventKind::kFrame, sender, frame);
        }
      }
    }
  }

  void add_seeds(std::vector<Bytes>& seeds) const {
    for (const std::vector<Bytes>& trace : traces_) {
      seeds.push_back(join_fields(trace));
    }
  }

  [[nodiscard]] std::size_t get_grant_count() const { return nodes_.back()->get_grant_count(); }

 private:
  std::vector<std::unique_ptr<ScriptedNode>> nodes_;
  std::vector<std::vector<Bytes>> traces_;
};

}  // namespace

std::vector<Bytes> create_seeds() {
  const std::uint8_t gateway = get_node_index({Role::kGateway, 0, 0});
  RecordingCluster cluster;
  for (const TreeConfig& config : get_cluster()) {
    cluster.change_connections(config.id, EventKind::kConnect);
    if (config.id.index == 0) {
      cluster.apply_event(get_node_index(config.id), EventKind::kBootstrap, 0);
    }
  }
  cluster.run_rounds(25);

  std::vector<Bytes> seeds;
  for (std::uint8_t request_index = 0; request_index < kClientRequestCount; ++request_index) {
    // The third replicas miss some entries and then catch up from snapshots.
    if (request_index == 2 || request_index == 10) {
      const EventKind kind = request_index == 2 ? EventKind::kDisconnect : EventKind::kConnect;
      cluster.change_connections({Role::kRoot, 0, 2}, kind);
      cluster.change_connections({Role::kShard, 0, 2}, kind);
    }
    cluster.apply_event(gateway, EventKind::kClientRequest, request_index);
    cluster.run_rounds(22);
    if (request_index % 4 == 3) {
      cluster.add_seeds(seeds);
    }
  }
  // Otherwise the seeds no longer reach the claim path.
  TALLYTREE_ASSERT(cluster.get_grant_count() == 5);
  return seeds;
}

void run_input(ByteView input) {
  const std::vector<ByteView> fields = split_fields(input);
  if (fields.empty()) {
    return;
  }
  ScriptedNode node(get_cluster()[static_cast<std::uint8_t>(fields[0][0]) % get_cluster().size()]);
  for (std::size_t index = 1; index < fields.size() && node.apply_event(fields[index]); ++index) {
    static_cast<void>(node.take_sent_frames());
  }
}

}  // namespace tallytree::fuzz
