#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <memory>
#include <vector>

#include "protocol/tree/wakeup_pacer.h"
#include "protocol/wire/protocol_node.h"
#include "simulation/cpu_model.h"
#include "simulation/network.h"
#include "simulation/node_clock.h"

namespace tallytree::simulation {

// A machine and the process that drives one ProtocolNode on it. It calls flush only when the
// ProtocolNode contract requires it, so a missed wakeup stalls the node as it would in the server.
// Checks the message bound, and that the node does not spin.
class NodeHost : public Endpoint, public Environment {
 public:
  NodeHost(Context& context, TreeConfig config);

  void attach_link(NodeId peer, Link& link, Link::Side side);
  // Makes this host a second machine with the id and the peers of `original`, without connections.
  void share_links(const NodeHost& original) { peers_ = original.peers_; }
  // Takes the link to `peer` from the other host with this id, unless that one is paused.
  void take_link(NodeId peer, const NodeHost& other_host);
  [[nodiscard]] std::vector<NodeId> list_peers() const;

  // Each of these three does nothing if the process is already in the target state.
  void start_process();
  // Peers learn of the stop within `max_close_delay`. The process restarts after `downtime`.
  void kill_process(Duration max_close_delay, Duration downtime);
  // Stops the process once it has drained, or kills it after kDrainTimeout.
  void drain_process(Duration downtime);
  void set_paused(bool is_paused);
  // A starved process runs for a few milliseconds at a time, between pauses of up to 300 ms.
  void set_starved(bool is_starved);

  void jump_clock(Duration jump);
  void set_clock_rate(int rate_percent);
  void set_wall_clock_offset(Duration offset) { wall_clock_offset_ = offset; }

  [[nodiscard]] const TreeConfig& get_config() const { return config_; }
  [[nodiscard]] bool is_alive() const { return node_ != nullptr; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  // Precondition: is_alive().
  [[nodiscard]] NodeStatus get_status() const { return node_->get_status(); }
  [[nodiscard]] std::size_t get_peak_message_rate() const { return message_times_.size(); }
  // Returns the highest wall time that the node has read.
  [[nodiscard]] WallTime get_max_wall_time() const { return max_wall_time_; }

  [[nodiscard]] NodeId get_id() const override { return config_.id; }
  [[nodiscard]] bool is_running() const override { return is_alive() && !is_paused_; }
  [[nodiscard]] TrueTime get_input_time() const override {
    return cpu_.get_input_time(context_.get_time());
  }
  [[nodiscard]] bool is_sleeping() const { return cpu_.is_sleeping(context_.get_time()); }
  void receive_connect(NodeId peer) override;
  void receive_disconnect(NodeId peer) override;
  void receive_frame(NodeId peer, ByteView frame) override;
  void request_flush() override;

  void send_frame(NodeId peer, ByteView frame) override;
  [[nodiscard]] bool is_writable(NodeId peer) const override;
  [[nodiscard]] WallTime get_wall_time() const override;
  [[nodiscard]] SizeLimits get_size_limits() const override {
    return context_.scenario.size_limits;
  }
  [[nodiscard]] CpuUsage read_cpu_usage() override { return cpu_.get_usage(context_.get_time()); }
  [[nodiscard]] std::uint64_t generate_random() override { return context_.random.draw_bits(); }

  static constexpr Duration kDrainTimeout = 3s;
  // The longest delay between an event or a deadline and the flush that follows it.
  static constexpr Duration kMaxFlushDelay = 100us;

 protected:
  [[nodiscard]] virtual std::unique_ptr<ProtocolNode> create_node() = 0;
  // Returns the time of the next flush.
  [[nodiscard]] virtual TimePoint run_flush(TimePoint now) { return node_->flush(now); }
  // Called after the node is destroyed. `is_drained` is true after a complete drain.
  virtual void handle_exit(bool /*is_drained*/) {}
  // A drain starts only while this returns true, as the server first drains its clients.
  [[nodiscard]] virtual bool is_idle() const { return true; }

  // Runs `action` in the current process after `delay` and any pause, unless the process ends.
  template <typename Action>
  void post_action(Duration delay, Action action) {
    context_.scheduler.schedule_after(delay,
                                      [this, stop_count = stop_count_, action = std::move(action)] {
                                        if (stop_count != stop_count_) {
                                          return;
                                        }
                                        if (is_paused_) {
                                          paused_actions_.emplace_back(action);
                                          return;
                                        }
                                        action();
                                        request_flush();
                                      });
  }

  // Occupies the CPU for `cost`, as part of the current batch of inputs.
  void add_input_cost(Duration cost);
  // The same as part of the current flush. Returns the time at which the CPU has done that work.
  TrueTime add_flush_cost(Duration cost) {
    cpu_.add_cost(context_.get_time(), cost);
    return cpu_.get_flush_time(context_.get_time());
  }

  [[nodiscard]] Context& get_context() const { return context_; }
  [[nodiscard]] TimePoint get_local_time() const;
  // Returns the local time without the pauses and jumps, during which no node can meet a deadline.
  [[nodiscard]] TimePoint get_active_time() const;

 private:
  struct Peer {
    Link* link;
    Link::Side side;
  };

  template <typename Call>
  void call_node(const Call& call);
  [[nodiscard]] bool is_in_damaged_group(NodeId id) const;
  [[nodiscard]] bool owns_link(const Peer& peer) const;
  void flush_node();
  [[nodiscard]] std::uint64_t get_max_apply_count() const;
  void stop_process(Duration max_close_delay, bool is_drained);
  void close_connection(NodeId peer);
  void count_message();
  // Returns the cost of the claims that the node has started since the last call.
  [[nodiscard]] Duration take_claim_cost();
  void switch_time_slice();

  Context& context_;
  const TreeConfig config_;
  boost::container::flat_map<NodeId, Peer> peers_;
  std::unique_ptr<ProtocolNode> node_;
  std::uint64_t stop_count_ = 0;
  Duration downtime_{};
  Timer restart_timer_;

  bool is_paused_ = false;
  TimePoint pause_time_;
  Duration inactive_duration_{};
  std::vector<Scheduler::Action> paused_actions_;
  bool is_draining_ = false;
  bool has_node_drain_begun_ = false;

  CpuModel cpu_{context_.cores};
  std::optional<WakeupPacer> wakeup_pacer_;
  // The claims_received of this process whose cost cpu_ includes.
  std::uint64_t charged_claim_count_ = 0;
  Timer time_slice_timer_;

  NodeClock clock_;
  Duration wall_clock_offset_{};
  mutable WallTime max_wall_time_ = 0;

  Timer flush_timer_;
  // Consecutive flushes that had no input and asked for an immediate flush.
  std::uint64_t spin_count_ = 0;
  // claims_received at the last flush that returned a past time.
  std::uint64_t spin_claim_count_ = 0;
  // This process's total of such flushes beyond the limit.
  std::uint64_t excess_spin_count_ = 0;
  // Of the last N messages, where N is the highest number of messages in any second so far.
  std::deque<TrueTime> message_times_;
};

}  // namespace tallytree::simulation
