#pragma once

#include <boost/circular_buffer.hpp>
#include <functional>
#include <memory>
#include <utility>

#include "loadtest/load/batch_queue.h"
#include "loadtest/load/gateway_connection.h"
#include "loadtest/load/reply_parser.h"

namespace tallytree {

// Pipelines requests of one kind and completes their records. Calls
// listener.handle_completion(record, gateway_index, reply) once for each, where
// `reply` is empty if there was none. Not thread-safe.
template <typename Record, typename Listener>
class RequestConnection final : public GatewayConnection {
 public:
  RequestConnection(ThreadContext& thread, const GatewayTarget& gateway, Listener& listener,
                    ClientProtocol protocol)
      : GatewayConnection(thread, gateway, protocol),
        listener_(listener),
        protocol_(protocol),
        is_unordered_(thread.run.scenario.generator.has_unordered_replies) {
    if (kHasBatchRequest && thread.run.scenario.generator.batch_size != 0) {
      batches_ = std::make_unique<BatchQueue<Record>>();
    }
  }

  // `record` must keep its address until it completes. Precondition: is_connected(). With
  // generator.batch_size, send_batches must follow in the same iteration of the event loop.
  void send_request(Record& record) {
    if (batches_) {
      batches_->add_record(record);
      return;
    }
    if (in_flight_.full()) {
      in_flight_.set_capacity(2 * in_flight_.capacity());
    }
    in_flight_.push_back(&record);
    get_thread().run.encoder.append_request(record, get_output());
  }

  void send_batches() {
    if (batches_ && batches_->has_unsent_records()) {
      batches_->send_batches(get_thread().run, get_output());
    }
  }

  [[nodiscard]] bool is_idle() const { return find_oldest_record() == nullptr; }

  // One timeout fails the connection and every request on it.
  void check_timeout(RunTime now, RunTime timeout) {
    if (const Record* oldest = find_oldest_record();
        oldest != nullptr && now > oldest->sent_at + timeout) {
      disconnect(Outcome::kTimedOut, "a request timed out");
    }
  }

 private:
  static constexpr std::size_t kInitialCapacity = 256;
  static constexpr bool kHasBatchRequest = !std::is_same_v<Record, ReadRecord>;

  [[nodiscard]] const Record* find_oldest_record() const {
    if (batches_) {
      return batches_->find_oldest_record();
    }
    return in_flight_.empty() ? nullptr : in_flight_.front();
  }

  void handle_connect() override {
    if (is_unordered_) {
      get_output() += encode_resp_command({"CLIENT", "UNORDERED"});
      is_setup_reply_due_ = true;
      first_tag_ = 0;
    }
  }

  void handle_replies(ByteView& input) override {
    const RunTime now = get_thread().clock.read_reply_time();
    if (is_unordered_) {
      return read_tagged_replies(now, input);
    }
    if constexpr (kHasBatchRequest) {
      if (batches_) {
        batches_->read_replies(protocol_, input,
                               std::bind_front(&RequestConnection::complete_request, this, now));
      }
    }
    for (ByteView start = input;
         !in_flight_.empty() && parse_reply(protocol_, input, *in_flight_.front()); start = input) {
      complete_single_request(now, 0, {start.data(), start.size() - input.size()});
    }
    if (is_idle() && !input.empty()) {
      disconnect(Outcome::kDisconnected, "the gateway sent a reply without a request");
    }
  }

  void read_tagged_replies(RunTime now, ByteView& input) {
    if (is_setup_reply_due_) {
      RespReply reply;
      if (!parse_resp_reply(input, reply)) {
        return;
      }
      if (reply.head.type != '+') {
        return disconnect(Outcome::kDisconnected,
                          "CLIENT UNORDERED failed: " + std::string(reply.head.text));
      }
      is_setup_reply_due_ = false;
    }
    std::uint32_t tag = 0;
    for (ByteView remainder = input; parse_reply_tag(remainder, tag); input = remainder) {
      const std::uint32_t index = tag - first_tag_;
      if (index >= in_flight_.size() || in_flight_[index] == nullptr) {
        return disconnect(Outcome::kDisconnected, "the gateway sent a reply without a request");
      }
      const ByteView start = remainder;
      if (!parse_reply(protocol_, remainder, *in_flight_[index])) {
        return;
      }
      complete_single_request(now, index, {start.data(), start.size() - remainder.size()});
    }
  }

  void handle_disconnect(Outcome outcome) override {
    const RunTime now = get_thread().clock.read_reply_time();
    if constexpr (kHasBatchRequest) {
      if (batches_) {
        batches_->fail_batches(outcome,
                               std::bind_front(&RequestConnection::complete_request, this, now));
      }
    }
    while (!in_flight_.empty()) {
      in_flight_.front()->outcome = outcome;
      complete_single_request(now, 0, {});
    }
  }

  void complete_single_request(RunTime now, std::size_t index, ByteView reply) {
    Record& record = *std::exchange(in_flight_[index], nullptr);
    for (; !in_flight_.empty() && in_flight_.front() == nullptr; ++first_tag_) {
      in_flight_.pop_front();
    }
    complete_request(now, record, reply);
  }

  void complete_request(RunTime now, Record& record, ByteView reply) {
    record.completed_at = now;
    listener_.handle_completion(record, get_gateway().index, reply);
  }

  Listener& listener_;
  ClientProtocol protocol_;
  bool is_unordered_;
  bool is_setup_reply_due_ = false;
  // That of the first element of in_flight_.
  std::uint32_t first_tag_ = 0;
  // In request order. A completed request is null until the earlier ones are complete.
  boost::circular_buffer<Record*> in_flight_{kInitialCapacity};
  // Null without generator.batch_size. Otherwise it replaces in_flight_.
  std::unique_ptr<BatchQueue<Record>> batches_;
};

}  // namespace tallytree
