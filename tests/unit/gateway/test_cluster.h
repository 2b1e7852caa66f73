#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <random>

#include "protocol/gateway/gateway.h"
#include "protocol/root/root_node.h"
#include "protocol/shard/shard_node.h"
#include "support/memory_log_store.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {

// A root, one shard and a gateway with the production limits, whose frames and syncs take one step.
// Unlike the cluster simulation it keeps no history, so a test can use millions of seats.
class TestCluster : private ClientHandler {
 public:
  TestCluster() {
    for (const Role role : {Role::kRoot, Role::kShard}) {
      for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
        hosts_[{role, 0, index}].random.seed(hosts_.size());
      }
    }
    hosts_.try_emplace(kGateway);
    restart_nodes();
    run_for(100ms);
    for (const Role role : {Role::kRoot, Role::kShard}) {
      dynamic_cast<ReplicaNode&>(*hosts_.at({role, 0, 0}).node).request_bootstrap(now_);
    }
    run_for(2s);
  }

  // Starts a new process of every node, with all connections.
  void restart_nodes(bool keeps_gateway = false, bool restores_backups = true) {
    restart_nodes_except(keeps_gateway ? std::optional(Role::kGateway) : std::nullopt,
                         restores_backups);
  }
  // The nodes of `kept_role` only lose their connections.
  void restart_nodes_except(std::optional<Role> kept_role, bool restores_backups = true) {
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(create_config(id))) {
        if (id.role == kept_role) {
          host.node->handle_disconnect(peer, now_);
        }
        if (peer.role == kept_role) {
          hosts_.at(peer).node->handle_disconnect(id, now_);
        }
      }
    }
    for (auto& [id, host] : hosts_) {
      host.sent_frames.clear();
      host.is_isolated = false;
      host.sync.reset();
      if (id.role == kept_role) {
        continue;
      }
      host.node.reset();
      host.store.crash();
      if (host.backup && restores_backups) {
        host.store.restore_disk(*std::exchange(host.backup, std::nullopt));
      }
      start_node(id, host);
    }
    is_root_cut_ = false;
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(create_config(id))) {
        host.node->handle_connect(peer, now_);
        hosts_.at(peer).node->handle_connect(id, now_);
      }
    }
  }

  // From the next restart_nodes on, the root also waits for a second shard, which never joins.
  void set_missing_shard(bool is_missing) { has_missing_shard_ = is_missing; }

  // Reloads every node with one more shard, and starts that with empty disks. It has a leader only
  // after initialize_last_shard.
  void add_shard() {
    const std::uint8_t shard = shard_count_++;
    update_trees();
    for (std::uint16_t index = 0; index < kDefaultReplicaCount; ++index) {
      const NodeId id{Role::kShard, shard, index};
      hosts_[id].random.seed(hosts_.size() + 1 + now_.time_since_epoch().count());
      start_node(id, hosts_.at(id));
    }
    visit_last_shard_links(&ProtocolNode::handle_connect);
    run_for(100ms);
  }
  void initialize_last_shard() {
    const NodeId id{Role::kShard, static_cast<std::uint8_t>(shard_count_ - 1), 0};
    dynamic_cast<ReplicaNode&>(*hosts_.at(id).node).request_bootstrap(now_);
    run_for(2s);
  }
  // Stops the highest shard, discards its disks, and reloads every other node.
  void retire_shard() {
    visit_last_shard_links(&ProtocolNode::handle_disconnect);
    --shard_count_;
    std::erase_if(hosts_, [this](const auto& entry) { return entry.first.shard == shard_count_; });
    for (auto& [id, host] : hosts_) {
      std::erase_if(host.sent_frames,
                    [this](const auto& frame) { return frame.first.shard == shard_count_; });
    }
    update_trees();
  }
  // Returns the leader of the root, or of `shard`.
  [[nodiscard]] ReplicaNode& get_leader(Role role, std::uint8_t shard = 0) {
    const auto leader = std::ranges::find_if(hosts_, [&](const auto& entry) {
      return is_same_group(entry.first, {role, shard}) && entry.second.node->is_leader();
    });
    return dynamic_cast<ReplicaNode&>(*hosts_.at(leader->first).node);
  }
  // The root's frames to the nodes of `role` wait until a call with another value.
  void delay_root_frames(std::optional<Role> role) { delayed_role_ = role; }

  // The next restart_nodes restores the disks of `role` to their present contents.
  void back_up_disks(Role role) {
    for (auto& [id, host] : hosts_) {
      if (id.role == role) {
        host.backup = host.store.get_disk();
      }
    }
  }

  // The same for one replica of `role`. The others then get empty disks.
  void back_up_minority(Role role) {
    for (auto& [id, host] : hosts_) {
      if (id.role == role) {
        host.backup = id.index == 0 ? host.store.get_disk() : raft::MemoryLogStore::Disk();
      }
    }
  }

  // Drops the frames between the shard and the root until restart_nodes or reconnect_root_links.
  void cut_root_links() { is_root_cut_ = true; }
  void reconnect_root_links() {
    is_root_cut_ = false;
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(create_config(id))) {
        if (id.role == Role::kShard && peer.role == Role::kRoot) {
          host.node->handle_disconnect(peer, now_);
          hosts_.at(peer).node->handle_disconnect(id, now_);
          host.node->handle_connect(peer, now_);
          hosts_.at(peer).node->handle_connect(id, now_);
        }
      }
    }
  }

  // Until restart_nodes, the root's leader exchanges no frame with its followers. That call keeps
  // its disk, whatever back_up_disks has saved.
  void isolate_root_leader() {
    for (auto& [id, host] : hosts_) {
      if (id.role == Role::kRoot && host.node->is_leader()) {
        host.is_isolated = true;
        host.backup.reset();
      }
    }
  }

  // Until restart_nodes, the leader of shard 0 exchanges no frame with its followers.
  void isolate_shard_leader() {
    for (auto& [id, host] : hosts_) {
      host.is_isolated |= host.node.get() == &get_leader(Role::kShard);
    }
  }

  // Each later sync of one follower of `role` takes `latency`.
  void slow_down_follower(Role role, Duration latency) {
    for (auto& [id, host] : hosts_) {
      if (id.role == role && !host.node->is_leader()) {
        host.sync_latency = latency;
        return;
      }
    }
  }

  // The leader of `role` no longer runs or receives frames.
  void stop_leader(Role role) {
    for (auto& [id, host] : hosts_) {
      host.is_stopped |= id.role == role && host.node->is_leader();
    }
  }

  // No write of `role` completes during `duration`.
  void stall_disks(Role role, Duration duration) {
    for (auto& [id, host] : hosts_) {
      host.stall_end_time = id.role == role ? now_ + duration : host.stall_end_time;
    }
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (auto& [id, host] : hosts_) {
        if (host.is_stopped) {
          continue;
        }
        host.wall_time = now_.time_since_epoch() / 1us;
        if (now_ >= host.stall_end_time) {
          host.advance_sync(now_);
        }
        (void)host.node->flush(now_);
        for (const auto& [peer, frame] : std::exchange(host.sent_frames, {})) {
          if (id.role == Role::kRoot && peer.role == delayed_role_) {
            host.sent_frames.emplace_back(peer, frame);
          } else if (!hosts_.at(peer).is_stopped &&
                     (id.role != peer.role || !(host.is_isolated || hosts_.at(peer).is_isolated)) &&
                     (!is_root_cut_ || !is_replica(id) || !is_replica(peer) ||
                      id.role == peer.role)) {
            std::size_t& max_size = max_frame_sizes[{id.role, peer.role}];
            max_size = std::max(max_size, frame.size());
            hosts_.at(peer).node->handle_frame(id, frame, now_);
          }
        }
      }
    }
  }

  // Returns false if `condition` is still false after 20 s.
  [[nodiscard]] bool run_until(const std::function<bool()>& condition) {
    for (const TimePoint deadline = now_ + 20s; now_ < deadline; run_for(1ms)) {
      if (condition()) {
        return true;
      }
    }
    return false;
  }

  void start_operation(const Operation& operation, Duration age = {}) {
    get_gateway().submit_operation(next_token_++, operation, now_ - age);
  }
  void start_claim(std::string_view sale, std::string_view key) {
    get_gateway().submit_claim(next_token_++, sale, key, 1, now_);
  }
  void start_batch(const KeyBatch& batch) {
    get_gateway().submit_batch(std::exchange(next_token_, next_token_ + batch.elements.size()),
                               batch, now_);
  }
  [[nodiscard]] bool has_pending_request() const { return result_count_ != next_token_; }
  [[nodiscard]] std::size_t get_result_count() const { return result_count_; }
  [[nodiscard]] const OperationResult& get_last_result() const { return last_result_; }

  OperationResult run_operation(const Operation& operation) {
    start_operation(operation);
    wait_for_results();
    return last_result_;
  }

  // Submits `operations` together. Returns the number that did not get kOk.
  std::size_t run_operations(const std::vector<Operation>& operations) {
    const std::size_t previous_count = failure_count_;
    for (const Operation& operation : operations) {
      start_operation(operation);
    }
    wait_for_results();
    return failure_count_ - previous_count;
  }

  // Sends the keys `first_key` to `first_key + count - 1`, and expects each to succeed.
  void run_batch(KeyAction action, std::string_view sale, int first_key, int count,
                 Quantity quantity = kMaxQuantity) {
    std::vector<std::string> keys;
    std::vector<BatchElement> elements;
    keys.reserve(count);
    elements.reserve(count);
    for (int index = 0; index < count; ++index) {
      elements.push_back({sale, keys.emplace_back(std::to_string(first_key + index)), quantity});
    }
    get_gateway().submit_batch(std::exchange(next_token_, next_token_ + count), {action, elements},
                               now_);
    const std::size_t previous_count = failure_count_;
    wait_for_results();
    EXPECT_EQ(failure_count_, previous_count);
  }

  // Submits `claims` as one batch, and returns their results.
  std::vector<ClaimResult> run_claims(std::span<const BatchElement> claims) {
    start_claims(claims);
    return take_claim_results();
  }
  // The same in two steps. Several batches can start, unless another request comes between them.
  void start_claims(std::span<const BatchElement> claims) {
    first_claim_token_ = next_token_ - claim_results_.size();
    claim_results_.resize(claim_results_.size() + claims.size());
    get_gateway().submit_batch(std::exchange(next_token_, next_token_ + claims.size()),
                               {KeyAction::kClaim, claims}, now_);
  }
  std::vector<ClaimResult> take_claim_results() {
    wait_for_results();
    return std::exchange(claim_results_, {});
  }

  // Sends one key, whose client has got kUnavailable before the shard answers.
  void run_expired_request(KeyAction action, std::string_view sale, std::string_view key) {
    const BatchElement element{sale, key, 1};
    get_gateway().submit_batch(next_token_++, {action, {&element, 1}}, now_);
    run_for(1ms);
    expired_token_ = next_token_ - 1;
    wait_for_results();
  }

  // Reports the seats of every grant since the last call as written.
  void report_deliveries() {
    for (const Delivery& delivery : std::exchange(deliveries_, {})) {
      get_gateway().report_delivery(delivery, true);
    }
  }
  // Reports the latest grant that has no report yet.
  void report_last_delivery(bool is_written) {
    get_gateway().report_delivery(deliveries_.back(), is_written);
    deliveries_.pop_back();
  }
  // Reports the earliest one.
  void report_first_delivery(bool is_written) {
    get_gateway().report_delivery(deliveries_.front(), is_written);
    deliveries_.erase(deliveries_.begin());
  }
  // Covers every sale and every process of the gateway.
  [[nodiscard]] bool has_seen_alarm() const { return has_seen_alarm_; }
  [[nodiscard]] std::size_t get_sale_change_count() const { return sale_change_count_; }
  [[nodiscard]] std::uint64_t count_shard_claims() const {
    std::uint64_t count = 0;
    for (const auto& [id, host] : hosts_) {
      count += id.role == Role::kShard ? host.node->get_status().claims_received : 0;
    }
    return count;
  }
  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] Gateway& get_gateway() { return dynamic_cast<Gateway&>(*hosts_.at(kGateway).node); }

  // By the roles of the sender and the receiver.
  std::map<std::pair<Role, Role>, std::size_t> max_frame_sizes;
  // Of every completed operation.
  std::vector<Status> operation_statuses;

 private:
  static constexpr NodeId kGateway{Role::kGateway, 0, 0};

  struct Host : CpuEnvironment {
    void send_frame(NodeId peer, ByteView frame) override { sent_frames.emplace_back(peer, frame); }
    [[nodiscard]] WallTime get_wall_time() const override { return wall_time; }
    [[nodiscard]] std::uint64_t generate_random() override { return random(); }
    // One sync covers the writes submitted before it starts.
    void advance_sync(TimePoint now) {
      if (!sync && store.get_pending_write_count() > 0) {
        sync = {now + sync_latency, store.get_submitted_write()};
      }
      if (sync && now >= sync->first) {
        store.complete_writes(sync->second);
        sync.reset();
      }
    }

    // NOLINTNEXTLINE(cert-msc32-c,cert-msc51-cpp): the test is deterministic.
    std::mt19937_64 random;
    WallTime wall_time = 0;
    bool is_stopped = false;
    bool is_isolated = false;
    TimePoint stall_end_time;
    Duration sync_latency{};
    // The end time and the last write of the running sync.
    std::optional<std::pair<TimePoint, raft::WriteNumber>> sync;
    std::vector<std::pair<NodeId, Bytes>> sent_frames;
    raft::MemoryLogStore store;
    std::optional<raft::MemoryLogStore::Disk> backup;
    std::unique_ptr<ProtocolNode> node;
  };

  [[nodiscard]] TreeConfig create_config(NodeId id) const {
    const int missing_count = id.role == Role::kRoot && has_missing_shard_ ? 1 : 0;
    return {.id = id, .shard_count = static_cast<std::uint8_t>(shard_count_ + missing_count)};
  }

  void start_node(NodeId id, Host& host) {
    const raft::ReplicaConfig config{.id = id};
    if (id.role == Role::kRoot) {
      host.node = std::make_unique<RootNode>(create_config(id), config, host, host.store, now_);
    } else if (id.role == Role::kShard) {
      host.node = std::make_unique<ShardNode>(create_config(id), config, host, host.store, now_);
    } else {
      host.node = std::make_unique<Gateway>(create_config(id), host);
      get_gateway().set_client_handler(*this);
    }
  }

  void update_trees() {
    for (auto& [id, host] : hosts_) {
      host.node->update_tree(create_config(id));
    }
  }

  // Calls `handler` at both ends of each link of the highest shard, which is not shard 0.
  void visit_last_shard_links(void (ProtocolNode::*handler)(NodeId, TimePoint)) {
    for (auto& [id, host] : hosts_) {
      for (const NodeId peer : list_dialed_peers(create_config(id))) {
        if (std::max(id.shard, peer.shard) == shard_count_ - 1) {
          std::invoke(handler, *host.node, peer, now_);
          std::invoke(handler, *hosts_.at(peer).node, id, now_);
        }
      }
    }
  }

  void wait_for_results() {
    EXPECT_TRUE(run_until([this] { return result_count_ == next_token_; }));
  }

  void complete_claim(RequestToken token, const ClaimResult& result) override {
    if (token - first_claim_token_ < claim_results_.size()) {
      claim_results_[token - first_claim_token_] = result;
    }
    ++result_count_;
    if (result.status == Status::kGranted) {
      deliveries_.push_back(result.delivery);
    } else if (result.status != Status::kWaitlisted) {
      ++failure_count_;
    }
  }
  void complete_operation(RequestToken /*token*/, const OperationResult& result) override {
    ++result_count_;
    failure_count_ += result.status == Status::kOk ? 0 : 1;
    last_result_ = result;
    operation_statuses.push_back(result.status);
  }
  [[nodiscard]] bool is_claim_awaited(RequestToken token) const override {
    return token != expired_token_;
  }
  void handle_sale_change(const SaleRecord& record) override {
    has_seen_alarm_ |= record.has_alarm_fired;
    ++sale_change_count_;
  }

  TimePoint now_{1h};
  std::map<NodeId, Host> hosts_;
  std::uint8_t shard_count_ = 1;
  bool has_missing_shard_ = false;
  std::optional<Role> delayed_role_;
  bool is_root_cut_ = false;
  bool has_seen_alarm_ = false;
  std::size_t sale_change_count_ = 0;
  RequestToken next_token_ = 0;
  std::optional<RequestToken> expired_token_;
  RequestToken result_count_ = 0;
  std::size_t failure_count_ = 0;
  OperationResult last_result_;
  std::vector<Delivery> deliveries_;
  // Those of the current run_claims.
  RequestToken first_claim_token_ = 0;
  std::vector<ClaimResult> claim_results_;
};

}  // namespace tallytree
