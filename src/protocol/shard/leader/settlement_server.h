#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>
#include <memory>

#include "protocol/shard/holds/hold_server.h"
#include "protocol/shard/leader/root_session.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// A shard leader's part of the root's Settlements. It replies to a request after a ReadIndex, and
// again once the prefix is settled. Meanwhile it tells the root how many seats have a receipt.
class SettlementServer {
 public:
  // The references must outlive this object.
  SettlementServer(LeaderContext& context, SaleTable& sales, raft::Replica& replica,
                   RootSession& root, const HoldServer& holds)
      : context_(context), sales_(sales), replica_(replica), root_(root), holds_(holds) {}

  void handle_request(const SettleRequest& request);
  // The root repeats its open requests in a new session.
  void discard_requests() { watches_.clear(); }
  // `has_reports` says that a frame is about to leave for the root anyway.
  [[nodiscard]] TimePoint flush(bool has_reports);

 private:
  struct OpenRequest {
    SettleRequest request;
    raft::ReadNumber read_number = 0;
    std::uint64_t start_revocation_count = 0;
  };
  // A sale with a recent request.
  struct Watch {
    // In order of arrival. The first replied_count have had their first reply.
    std::deque<OpenRequest> requests;
    std::size_t replied_count = 0;
    TimePoint last_request_time;
    SeatCount sent_receipt_count = 0;

    void pop_request();
  };

  void flush_watch(SaleServer& sale, Watch& watch);
  // Returns false if no reply is possible yet. Extends the prefix of a draining request, once.
  [[nodiscard]] bool prepare_reply(const SaleServer& sale, OpenRequest& open) const;

  LeaderContext& context_;
  SaleTable& sales_;
  raft::Replica& replica_;
  RootSession& root_;
  const HoldServer& holds_;
  boost::container::flat_map<SaleId, std::unique_ptr<Watch>> watches_;
  TimePoint next_check_time_;
};

}  // namespace tallytree
