#include "api/event_hub.h"

#include <utility>

namespace tallytree {

EventHub::Subscription EventHub::subscribe(std::string_view sale, Callback callback) {
  if (!can_subscribe(1)) {
    return nullptr;
  }
  const auto entry = callbacks_.emplace(sale, std::move(callback));
  return {this, [hub = shared_from_this(), entry](void*) { hub->callbacks_.erase(entry); }};
}

void EventHub::publish(const SaleRecord& record) {
  if (callbacks_.contains(record.name)) {
    pending_records_.push_back(record);
    timer_.set_timeout(Duration::zero());
  }
}

void EventHub::notify_subscribers() {
  for (const SaleRecord& record : std::exchange(pending_records_, {})) {
    for (auto [entry, end] = callbacks_.equal_range(record.name); entry != end; ++entry) {
      entry->second(record);
    }
  }
}

}  // namespace tallytree
