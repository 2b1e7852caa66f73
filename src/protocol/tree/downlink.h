#pragma once

#include <boost/container/flat_map.hpp>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "base/pacer.h"
#include "protocol/tree/answer_clock.h"
#include "protocol/tree/answer_queue.h"
#include "protocol/tree/claim_tracer.h"
#include "protocol/tree/demand_table.h"
#include "protocol/tree/gateway_evidence.h"
#include "protocol/tree/grant_table.h"
#include "protocol/tree/message_budget.h"
#include "protocol/tree/sale_directory.h"

namespace tallytree {

class DownlinkHandler {
 public:
  virtual ~DownlinkHandler() = default;

  // The arguments are valid only during the call.
  virtual void handle_run(const ReceivedRun& run, TimePoint now) = 0;
  virtual void handle_messages(NodeId /*child*/, LinkKey /*link*/, ByteView /*messages*/,
                               TimePoint /*now*/) {}
};

// The lower half of a combiner or replica: it receives its children's requests, sends their
// answers, forwards the sale directory, and divides its message rate and quotas among the links.
class Downlink {
 public:
  // What a node offers its children.
  struct Offer {
    Service service;
    // nullptr if the node has none.
    const SaleDirectory* directory = nullptr;
    // For all links together.
    double message_rate = 0;
    // In ascending order of lane.
    std::span<const QuotaAssignment> quotas;
    // nullptr if the node has none.
    const GrantTable* grants = nullptr;
    // For both, see DownHeader.
    bool needs_heartbeats = false;
    std::uint8_t leader_wait_percent = 0;
    BatchSchedule batch_schedule;
  };

  // For all children together. Windows bound the number of answers, and so the size of small ones.
  static constexpr std::size_t kMaxUnsentAnswerSize = std::size_t{16} << 20U;
  static constexpr std::size_t kMaxSmallBodySize = 256;

  Downlink(Environment& environment, DownlinkHandler& handler)
      : environment_(environment), handler_(handler) {}

  // The time within which a frame is echoed, if no answer leaves earlier.
  void set_echo_delay(Duration echo_delay) { echo_delay_ = echo_delay; }
  // `tracer` outlives this object.
  void set_tracer(ClaimTracer& tracer) { tracer_ = &tracer; }
  void handle_connect(NodeId child);
  void handle_disconnect(NodeId child);
  void handle_frame(NodeId child, ByteView frame, TimePoint now);
  [[nodiscard]] TimePoint flush(const Offer& offer, TimePoint now);

  [[nodiscard]] bool is_connected(LinkKey link) const {
    const Child& child = children_[link % kMaxChildCount];
    return child.key == link && child.is_connected;
  }
  // Answers `count` consecutive requests of one batch from `origin` on, like an AnswerRun. Discards
  // the answer if the origin's connection has closed. A large answer to a client's request becomes
  // kUnavailable unless has_answer_capacity.
  void send_answer(const Origin& origin, const Answer& answer, std::uint32_t count = 1);
  // Returns false while the unsent answers of `link` exceed its share of kMaxUnsentAnswerSize.
  [[nodiscard]] bool has_answer_capacity(LinkKey link) const;
  // Returns the buffer to append messages to. They follow every earlier change of the directory.
  // Precondition: is_connected(link).
  [[nodiscard]] Bytes& get_outgoing_messages(LinkKey link);
  [[nodiscard]] bool has_unsent_answers() const;
  [[nodiscard]] const DemandTable& get_demands() const { return demands_; }
  [[nodiscard]] bool has_grant_subscribers() const { return grant_subscriber_count_ > 0; }

  // Covers the connected children. Neither it nor a child's siblings keep the watermark of a
  // disconnected one, so restarting the nodes that have seen a lost root ends every trace of it.
  [[nodiscard]] const Watermark& get_watermark() const { return child_watermark_; }
  // Every later frame passes the counts of `watermark` on to its child.
  void record_watermark(const Watermark& watermark) { watermark_.merge_watermark(watermark); }

  // Appends the children whose recent frame seeks a leader.
  void list_seeking_children(std::vector<NodeId>& children, TimePoint now) const;
  // Returns true if `child` has sent no recent frame, or has failed to connect.
  [[nodiscard]] bool is_child_silent(NodeId child, TimePoint now) const;
  // Returns true if `child` uses this node as its parent, and still sends heartbeats.
  [[nodiscard]] bool is_child_served(NodeId child, TimePoint now) const;
  [[nodiscard]] std::int64_t count_served_children(TimePoint now) const;
  // On the root: returns the groups of the shard leaders that have recently sent a frame.
  [[nodiscard]] GroupMask get_child_groups(TimePoint now) const;
  // On the root: returns the groups of the shard leaders that have no root leader.
  [[nodiscard]] GroupMask get_seeking_groups(TimePoint now) const;
  // On the root: returns the number of shards that every connected child dials.
  [[nodiscard]] std::uint8_t get_routed_shard_count() const;
  [[nodiscard]] const GatewayEvidence& get_gateway_evidence() const { return gateway_evidence_; }
  // Returns when a gateway last reached the root. Unlike GatewayEvidence, it also counts the
  // children that do not use this node.
  [[nodiscard]] TimePoint get_root_contact_time() const { return root_contact_time_; }

 private:
  static constexpr LinkKey kMaxChildCount = 1U << 16U;

  // What a child has said and been told about its link.
  struct LinkState {
    bool is_active = false;
    bool is_seeking_leader = false;
    std::uint8_t shard_count = kMaxShardCount;
    bool has_directory = false;
    // The child lacks many changes, and this flush has sent its share of directory records.
    bool is_update_deferred = false;
    // The current value of DownHeader::needs_heartbeats, and the last one sent.
    bool needs_heartbeats = false;
    bool sends_heartbeats = false;
    TimePoint gateway_time = TimePoint::min();
    TimePoint receive_time = TimePoint::min();
    Duration min_interval{};
    Duration batch_interval{};
    std::uint64_t received_frame_number = 0;
    std::uint64_t echoed_frame_number = 0;
    TimePoint echo_time = kNever;
    std::optional<Service> announced_service;
    std::uint64_t directory_cursor = 0;
    GrantCursor grants;
    Watermark watermark;
  };
  struct Child {
    NodeId id;
    // The index in children_, plus kMaxChildCount for each earlier connection.
    LinkKey key = 0;
    bool is_connected = false;
    LinkState link;
    Pacer pacer;
    TimePoint send_time;
    Bytes messages;
    AnswerClock answer_clock;
    AnswerQueue answers;
    DemandTable::ChildDemands demands;
  };

  // The last directory update of the current flush, which children with the same start share.
  struct SharedUpdate {
    // A LinkState's directory_cursor and has_directory.
    std::pair<std::uint64_t, bool> start;
    std::uint64_t end_cursor = 0;
    std::optional<DirectoryUpdate> update;
  };

  void record_header(Child& child, const UpHeader& header, TimePoint now);
  [[nodiscard]] static bool is_seeking(const Child& child, TimePoint now);
  [[nodiscard]] static bool is_served(const Child& child, TimePoint now);
  [[nodiscard]] static bool needs_update(const Child& child, const SaleDirectory* directory);
  [[nodiscard]] bool should_defer_update(const Child& child, const SaleDirectory* directory) const;
  [[nodiscard]] static TimePoint get_frame_time(Child& child, const Offer& offer, Duration interval,
                                                TimePoint now);
  void send_frame(Child& child, const Offer& offer, Duration interval, TimePoint now);

  Environment& environment_;
  DownlinkHandler& handler_;
  Duration echo_delay_ = kMaxEchoDelay;
  ClaimTracer* tracer_ = nullptr;
  std::vector<Child> children_;
  boost::container::flat_map<NodeId, std::size_t> child_indexes_;
  std::size_t connected_count_ = 0;
  // The sum of the sizes of the children's answer queues.
  std::size_t unsent_answer_size_ = 0;
  // The records of the long directory updates that the current flush has sent.
  std::size_t flushed_record_count_ = 0;
  // The children before this one have had their turn for a long directory update.
  std::size_t next_updated_index_ = 0;
  // The time of the previous flush if it has deferred an update, and the current flush's limit on
  // flushed_record_count_.
  TimePoint deferral_time_ = kNever;
  std::size_t max_record_count_ = 0;
  std::size_t active_count_ = 0;
  std::size_t grant_subscriber_count_ = 0;
  DemandTable demands_;
  Watermark watermark_;
  // The maximum of the children's LinkState::watermark.
  Watermark child_watermark_;
  // Until then a child that has never connected may still be dialing. Set by the first flush.
  TimePoint dial_deadline_ = kNever;
  // When a child last sent a request in a claim lane.
  TimePoint claim_time_ = TimePoint::min();
  GatewayEvidence gateway_evidence_;
  TimePoint root_contact_time_ = TimePoint::min();
  SharedUpdate shared_update_;
  Bytes quotas_;
  Bytes frame_;
};

}  // namespace tallytree
