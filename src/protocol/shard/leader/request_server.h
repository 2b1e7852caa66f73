#pragma once

#include <functional>
#include <memory>
#include <span>

#include "protocol/shard/holds/hold_request_server.h"
#include "protocol/shard/leader/filter_server.h"
#include "protocol/shard/leader/journal_server.h"
#include "protocol/shard/leader/root_session.h"
#include "protocol/shard/leader/sale_table.h"

namespace tallytree {

// Decodes the combiners' requests at a shard leader, and dispatches each to its sale.
class RequestServer {
 public:
  // The references must outlive the RequestServer.
  struct Dependencies {
    LeaderContext& context;
    SaleTable& sales;
    const SaleDirectory& directory;
    raft::Replica& replica;
    RootSession& root;
    FilterServer& filters;
    HoldRequestServer& holds;
    JournalServer& journal;
  };

  explicit RequestServer(const Dependencies& dependencies);

  // Throws DecodeError at an invalid request, which closes the connection of the current frame.
  void handle_requests(Origin origin, std::span<const ByteView> requests);
  // For requests of an earlier frame. Logs an invalid one and answers it with kUnavailable.
  // `is_directory_confirmed` means that the directory has every change made before the requests.
  void handle_deferred_requests(Origin origin, std::span<const ByteView> requests,
                                bool is_directory_confirmed);
  // Answers the requests whose ReadIndex is confirmed.
  void release_confirmed_reads();
  void release_postponed_claims(SaleServer& sale);
  // Handles the claims again that no longer wait for their customers' reservations.
  void release_blocked_claims();

 private:
  struct DecodedRequest {
    ByteView bytes;
    Request request;
    SaleId sale_id = 0;
    SaleServer* sale = nullptr;
    // Set for a claim whose sale is known.
    std::uint64_t key_hash = 0;
  };

  struct ClaimBatch {
    std::array<ClaimRequest, kMaxRequestRunCount> claims;
    std::array<SaleServer*, kMaxRequestRunCount> sales{};
    std::array<HashedKey, kMaxRequestRunCount> keys;
    std::array<const Ledger*, kMaxRequestRunCount> ledgers{};
  };

  // Handles at least one of `requests`, and returns their number. Has handled no claim if it
  // throws.
  std::size_t handle_prefix(const Origin& origin, std::span<const ByteView> requests,
                            bool is_directory_confirmed);
  // Each of the next two handles a prefix of `requests`, and returns its length. That is 0 unless
  // the first request is of that kind and needs nothing that only handle_request does.
  std::size_t handle_claims(const Origin& origin, std::span<const ByteView> requests);
  std::size_t handle_hold_requests(const Origin& origin, std::span<const ByteView> requests);

  // Tries to log the first `count` of claim_batch_, and returns a mask of the logged ones. Has
  // logged none if it throws. Adds the claims of other shards to `misrouted_claims`.
  [[nodiscard]] std::uint64_t log_claims(unsigned count, std::uint64_t& misrouted_claims);
  // Returns those of the `tour_claims` of claim_batch_ whose customers have no allowance.
  [[nodiscard]] std::uint64_t check_customers(unsigned count, std::uint64_t tour_claims);
  // Refuses the `candidates` of claim_batch_ that are unknown keys of sold-out sales, which are
  // most of an on-sale. Returns the others.
  [[nodiscard]] std::uint64_t refuse_claims(const Origin& origin, std::uint64_t candidates);
  void handle_single_request(const Origin& origin, ByteView request, bool is_directory_confirmed);
  void handle_request(const Origin& origin, const DecodedRequest& decoded,
                      bool is_directory_confirmed);
  // Returns true if `claim` exceeds a limit by seats that a sale's deletion may have freed.
  [[nodiscard]] bool is_limit_uncertain(const SaleServer& sale, const ClaimRequest& claim,
                                        bool is_directory_confirmed);
  void defer_request(const Origin& origin, ByteView request);
  void handle_sale_request(SaleServer& sale, const Origin& origin, const Request& request);
  // Precondition: a ReadIndex that started after the lookup arrived is confirmed.
  void answer_lookup(SaleId sale_id, const Origin& origin, const Bytes& key);
  void handle_page_request(const Origin& origin, const PageRequest& request);
  // Calls `answer` after a ReadIndex, or answers kUnknownSale if the sale is deleted by then.
  void answer_after_read(SaleId sale_id, const Origin& origin,
                         std::function<void(const SaleServer&)> answer);

  LeaderContext& context_;
  SaleTable& sales_;
  const SaleDirectory& directory_;
  raft::Replica& replica_;
  RootSession& root_;
  FilterServer& filters_;
  HoldRequestServer& holds_;
  JournalServer& journal_;
  ReadQueue<std::function<void()>> confirmed_actions_;
  // Temporary storage for the requests of one call.
  ClaimBatch claim_batch_;
  CustomerBatch customer_batch_;
  std::array<HoldRequest, kMaxRequestRunCount> hold_batch_;
  AllowanceCheckBudget allowance_checks_;
  std::uint64_t invalid_request_count_ = 0;
  // The sum of max_size over the unanswered PageRequests, which may outlive this object.
  std::shared_ptr<std::size_t> pending_page_size_ = std::make_shared<std::size_t>();
};

}  // namespace tallytree
