#pragma once

#include <optional>

#include "loadtest/load/gateway_connection.h"

namespace tallytree {

// Connects, writes `requests` and closes the connection without reading. Not thread-safe.
class LeavingClient final : private net::StreamHandler {
 public:
  LeavingClient(ThreadContext& thread, const GatewayTarget& gateway, ByteView requests) {
    open_stream(stream_, thread, gateway, thread.run.scenario.generator.protocol, *this);
    stream_.value().get_output() += requests;
  }

  [[nodiscard]] bool has_left() const { return !stream_; }

 private:
  void handle_write() override {
    if (stream_.value().get_unwritten_size() == 0) {
      stream_.reset();
    }
  }
  void handle_input() override {}
  void handle_input_end() override { stream_.reset(); }
  void handle_close(const std::string& /*error*/) override { stream_.reset(); }

  std::optional<net::Stream> stream_;
};

}  // namespace tallytree
