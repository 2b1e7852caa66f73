#include "server/api/root_monitor.h"

#include <utility>

#include "protocol/tree/origin.h"

namespace tallytree {
namespace {

// An outage is reported within this interval plus kRequestTimeout.
constexpr Duration kProbeInterval = kRequestTimeout / 4;

}  // namespace

RootMonitor::RootMonitor(ClientServer& clients, std::function<bool()> is_needed,
                         std::function<void()> handle_outage)
    : clients_(clients),
      is_needed_(std::move(is_needed)),
      handle_outage_(std::move(handle_outage)),
      probe_timer_(clients.get_loop(), [this] { send_probe(); }),
      outage_timer_(clients.get_loop(), [this] { handle_outage_(); }) {}

void RootMonitor::start_probing() {
  if (!std::exchange(is_probing_, true)) {
    probe_timer_.set_timeout(kProbeInterval);
  }
}

void RootMonitor::send_probe() {
  is_probing_ = is_needed_();
  if (!is_probing_) {
    cancel_outage();
    return;
  }
  const TimePoint now = clients_.get_loop().get_now();
  if (unconfirmed_since_ == kNever) {
    unconfirmed_since_ = now;
    outage_timer_.set_deadline(now + kRequestTimeout);
  }
  // No sale has an empty name, so the operation only confirms the directory.
  clients_.get_port().submit_operation(kProbeToken, ResolveSale{}, now);
}

void RootMonitor::complete_probe(const OperationResult& result) {
  probe_timer_.set_timeout(kProbeInterval);
  if (is_directory_confirmed(result)) {
    cancel_outage();
  } else if (clients_.get_loop().get_now() - unconfirmed_since_ >= kRequestTimeout) {
    handle_outage_();
  }
}

void RootMonitor::cancel_outage() {
  unconfirmed_since_ = kNever;
  outage_timer_.cancel();
}

}  // namespace tallytree
