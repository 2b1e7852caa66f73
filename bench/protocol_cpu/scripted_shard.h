#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "protocol/tree/uplink.h"
#include "protocol/wire/root_messages.h"

namespace tallytree::bench {

// Stands for a shard's leader towards the root. It has no keys and no log, so that the root's work
// dominates a run.
class ScriptedShard final : public ProtocolNode, private UplinkHandler {
 public:
  struct Counts {
    std::uint64_t allocated_indexes = 0;
    std::uint64_t acknowledged_changes = 0;
    std::uint64_t assignments = 0;
  };

  ScriptedShard(const TreeConfig& config, Environment& environment)
      : uplink_(config, environment, *this) {}

  // Each of these adds to the messages of the next flush.
  void add_keys(SaleId sale_id, SeatCount count);
  void add_change(SaleId sale_id);
  void return_seat(SaleId sale_id);

  [[nodiscard]] const SaleDirectory& get_directory() const { return uplink_.get_directory(); }
  [[nodiscard]] const Counts& get_counts() const { return counts_; }

  void handle_connect(NodeId peer, TimePoint /*now*/) override { uplink_.handle_connect(peer); }
  void handle_disconnect(NodeId peer, TimePoint /*now*/) override {
    uplink_.handle_disconnect(peer);
  }
  void handle_frame(NodeId peer, ByteView frame, TimePoint now) override {
    uplink_.handle_frame(peer, frame, now);
  }
  [[nodiscard]] TimePoint flush(TimePoint now) override;
  void begin_drain(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_drained() const override { return true; }
  [[nodiscard]] NodeStatus get_status() const override { return {}; }

 private:
  struct Ledger {
    LedgerIndex length = 0;
    LedgerIndex allocated_length = 0;
    std::uint64_t return_count = 0;
    std::uint64_t assignment_count = 0;
  };

  template <class Message>
  void send_message(const Message& message) {
    append_alternative<ShardMessage>(uplink_.get_outgoing_messages(), message);
  }
  void handle_answer(const Origin& /*origin*/, ByteView /*request*/,
                     const Answer& /*answer*/) override {}
  void handle_root_messages(ByteView messages) override;

  Uplink uplink_;
  std::optional<std::uint64_t> session_number_;
  boost::unordered_flat_map<SaleId, Ledger> ledgers_;
  Bytes reports_;
  Bytes changes_;
  // Also the number of a ChangeReport that ends with the last change.
  std::uint64_t change_count_ = 0;
  Counts counts_;
};

}  // namespace tallytree::bench
