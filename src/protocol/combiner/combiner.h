#pragma once

#include <utility>
#include <vector>

#include "protocol/filter/chunk_cache.h"
#include "protocol/tree/downlink.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// An interior node of the tree: it merges its children's requests into one request per lane and
// splits the answers. It holds nothing that its children cannot send again.
class Combiner : public ProtocolNode, private DownlinkHandler, private UplinkHandler {
 public:
  Combiner(const TreeConfig& config, Environment& environment);

  void handle_connect(NodeId peer, TimePoint now) override;
  void handle_disconnect(NodeId peer, TimePoint now) override;
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override;
  [[nodiscard]] TimePoint flush(TimePoint now) override;
  [[nodiscard]] bool can_defer_clients() const override { return uplink_.is_batching_requests(); }
  [[nodiscard]] ParentLoad get_parent_load() const override { return uplink_.get_parent_load(); }
  void set_min_batch_interval(Duration interval) override {
    uplink_.set_min_batch_interval(interval);
  }
  void update_tree(const TreeConfig& config) override { uplink_.update_tree(config); }
  void begin_drain(TimePoint now) override;
  [[nodiscard]] bool is_drained() const override;
  [[nodiscard]] NodeStatus get_status() const override;
  [[nodiscard]] std::uint64_t get_received_claim_count() const override { return claims_received_; }

 protected:
  [[nodiscard]] Uplink& get_uplink() { return uplink_; }
  [[nodiscard]] Downlink& get_downlink() { return downlink_; }
  void handle_run(const ReceivedRun& run, TimePoint now) override;
  void handle_answer(const Origin& origin, ByteView request, const Answer& answer) override;

 private:
  void handle_answer_run(const Origin& origin, std::uint32_t count, const Answer& answer) override;
  [[nodiscard]] bool is_abandoned(const Origin& origin) const override;
  void handle_unmatched_grant(GroupIndex group, const Grant& grant) override;

  ClaimTracer tracer_;
  Uplink uplink_;
  Downlink downlink_;
  ChunkCache filter_chunks_;
  // For the grants that no child gets.
  std::vector<std::pair<LaneIndex, UndeliveredReceipt>> undelivered_receipts_;
  std::vector<QuotaAssignment> quotas_;
  bool is_draining_ = false;
  std::uint64_t claims_received_ = 0;
};

}  // namespace tallytree
