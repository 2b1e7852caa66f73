#pragma once

#include <deque>

#include "protocol/shard/leader/sale_table.h"
#include "protocol/tree/session_window.h"
#include "protocol/tree/uplink.h"

namespace tallytree {

// A shard leader's session with the root leader.
class RootSession {
 public:
  // A request that waits until the shard's sale directory is known to be current.
  struct DeferredRequest {
    Origin origin;
    Bytes request;
    TimePoint start_time;
    std::uint64_t barrier_number = 0;
  };

  // `state` is that at the start of `term`.
  RootSession(Uplink& uplink, Environment& environment, const ShardState& state, raft::Term term);

  // Returns true between a JoinReply and the next change of root leader or connection.
  [[nodiscard]] bool is_established() const {
    return has_join_reply_ && session_number_ == uplink_.get_session_number();
  }
  // Returns false if `reply` answers an earlier Join.
  bool accept_join_reply(const JoinReply& reply);

  [[nodiscard]] std::uint64_t get_join_id() const { return join_id_; }

  // Discards `message` unless the session is established.
  template <class Message>
  void send_message(const Message& message) {
    if (is_established()) {
      append_alternative<ShardMessage>(uplink_.get_outgoing_messages(), message);
    }
  }

  // Restarts with each accepted JoinReply.
  [[nodiscard]] SessionWindow& get_return_window() { return return_window_; }

  // Returns false if too many requests are deferred.
  [[nodiscard]] bool defer_request(const Origin& origin, ByteView request, TimePoint now);
  // Returns the number of a Barrier that is sent after this call.
  [[nodiscard]] std::uint64_t request_barrier() {
    needs_barrier_ = true;
    return next_barrier_number_;
  }
  [[nodiscard]] std::uint64_t get_confirmed_barrier() const { return confirmed_barrier_number_; }
  // Returns the number of the last Barrier whose echo had is_root_checking.
  [[nodiscard]] std::uint64_t get_checking_barrier() const { return checking_barrier_number_; }
  // Returns the latest time of the root at which it is known to have closed no further sale than
  // those that the directory shows. It is unset until the first JoinReply.
  [[nodiscard]] std::optional<WallTime> get_root_time() const { return root_time_; }
  void record_root_time(WallTime time) { root_time_ = std::max(root_time_.value_or(0), time); }
  // Returns the requests that were deferred before `barrier` was sent.
  [[nodiscard]] std::vector<DeferredRequest> take_confirmed_requests(const Barrier& barrier);

  // Sends a Join if the session has ended, and a Barrier if a request waits for one.
  void flush(const ShardState& state, const SaleTable& sales, TimePoint now);

 private:
  Uplink& uplink_;
  Environment& environment_;
  raft::Term term_;

  SessionWindow return_window_;
  std::vector<AllocatedLength> inherited_lengths_;
  std::optional<std::uint64_t> session_number_;
  std::uint64_t join_id_ = 0;
  bool has_join_reply_ = false;
  std::uint64_t next_barrier_number_ = 1;
  std::uint64_t confirmed_barrier_number_ = 0;
  std::uint64_t checking_barrier_number_ = 0;
  std::optional<WallTime> root_time_;
  bool needs_barrier_ = false;
  std::deque<DeferredRequest> deferred_requests_;
};

}  // namespace tallytree
