#include "io/net/address_cache.h"

#include <fmt/format.h>

#include <thread>

#include "base/ip_address.h"
#include "io/net/address.h"
#include "io/net/mailbox.h"

namespace tallytree::net {
namespace {

AddressCache::Entry look_up_host(const std::string& host) {
  AddressCache::Entry result;
  try {
    for (const SocketAddress& address : resolve_endpoint({host, 0})) {
      result.addresses.push_back(address.get_endpoint().host);
    }
  } catch (const NetworkError& error) {
    result.error = error.what();
  }
  return result;
}

void store_result(AddressCache::Entry result, AddressCache::Entry& entry) {
  if (result.addresses.empty()) {
    result.addresses = std::move(entry.addresses);
  }
  entry = std::move(result);
}

}  // namespace

const AddressCache::Entry& AddressCache::refresh_entry(const std::string& host) {
  std::shared_ptr<Entry>& entry = entries_[host];
  if (entry == nullptr) {
    entry = std::make_shared<Entry>();
  }
  if (is_ip_address(host)) {
    entry->addresses = {host};
  } else if (!entry->is_lookup_pending) {
    try {
      std::thread([host, entry, mailbox = loop_.get_mailbox()] {
        mailbox->post([entry, result = look_up_host(host)] { store_result(result, *entry); });
      }).detach();
      entry->is_lookup_pending = true;
    } catch (const std::system_error& error) {
      entry->error = fmt::format("cannot start the resolver thread: {}", error.what());
    }
  }
  return *entry;
}

}  // namespace tallytree::net
