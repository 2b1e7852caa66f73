#include "loadtest/load/single_claim_clients.h"

#include <fmt/format.h>

#include "loadtest/load/reply_parser.h"

namespace tallytree {
namespace {

// One source address has about 28,000 ports for a gateway, including those in TIME_WAIT.
constexpr std::uint32_t kLoopbackSourceCount = 250;

}  // namespace

class SingleClaimClients::Client final : private net::StreamHandler {
 public:
  Client(SingleClaimClients& owner, const GatewayTarget& gateway, ClaimRecord& claim,
         net::ConnectOptions options)
      : owner_(owner),
        scenario_(owner.thread_.run.scenario),
        gateway_index_(gateway.index),
        claim_(&claim),
        is_awaiting_auth_reply_(scenario_.generator.protocol == ClientProtocol::kResp),
        timer_(owner.thread_.loop, [this] { close(Outcome::kTimedOut); }) {
    open_stream(stream_, owner.thread_, gateway, scenario_.generator.protocol, *this,
                std::move(options));
    stream_.value().set_write_notification(false);
    owner.thread_.run.encoder.append_request(claim, stream_.value().get_output());
    timer_.set_timeout(scenario_.retry.timeout);
  }

  void set_position(std::list<Client>::iterator position) { position_ = position; }

 private:
  void handle_input() override {
    net::Stream& stream = stream_.value();
    ByteView input = stream.get_input();
    if (RespReply reply; is_awaiting_auth_reply_ && parse_setup_replies(input, reply)) {
      if (reply.head.type != '+') {
        close(reply.head.text.starts_with("OVERLOADED") ? Outcome::kOverloaded
                                                        : Outcome::kRejected);
        return;
      }
      is_awaiting_auth_reply_ = false;
    }
    if (!is_awaiting_auth_reply_ && claim_ != nullptr &&
        parse_reply(scenario_.generator.protocol, input, *claim_)) {
      if (scenario_.traffic.resumption_fraction > 0) {
        // A gateway that is short of CPU time issues none.
        if (net::TlsTicket ticket = stream.get_tls_ticket()) {
          owner_.tickets_[gateway_index_] = std::move(ticket);
        }
      }
      complete_claim();
      timer_.set_timeout(scenario_.traffic.linger_time);
    }
    stream.consume_input(stream.get_input().size() - input.size());
  }
  void handle_input_end() override { close(Outcome::kDisconnected); }
  void handle_close(const std::string& /*error*/) override { close(Outcome::kDisconnected); }

  void complete_claim() {
    claim_->completed_at = owner_.thread_.clock.read_reply_time();
    --owner_.pending_count_;
    owner_.callback_(*std::exchange(claim_, nullptr), gateway_index_);
  }

  // Destroys this object. `outcome` applies if the claim has no reply.
  void close(Outcome outcome) {
    if (claim_ != nullptr) {
      claim_->outcome = outcome;
      complete_claim();
    }
    owner_.clients_.erase(position_);
  }

  SingleClaimClients& owner_;
  const Scenario& scenario_;
  std::list<Client>::iterator position_;
  GatewayIndex gateway_index_;
  // Null once it is complete.
  ClaimRecord* claim_;
  bool is_awaiting_auth_reply_;
  std::optional<net::Stream> stream_;
  net::Timer timer_;
};

SingleClaimClients::SingleClaimClients(ThreadContext& thread, FastRandom& random,
                                       CompletionCallback callback)
    : thread_(thread), random_(random), callback_(std::move(callback)) {}

SingleClaimClients::~SingleClaimClients() = default;

void SingleClaimClients::send_claim(const GatewayTarget& gateway, ClaimRecord& claim) {
  net::ConnectOptions options;
  if (gateway.http_endpoint.host.starts_with("127.")) {
    options.source_host = fmt::format("127.0.1.{}", 1 + random_.draw_below(kLoopbackSourceCount));
  }
  if (random_.draw_boolean(thread_.run.scenario.traffic.resumption_fraction)) {
    options.tls_ticket = tickets_[gateway.index];
  }
  ++pending_count_;
  clients_.emplace_front(*this, gateway, claim, std::move(options)).set_position(clients_.begin());
}

}  // namespace tallytree
