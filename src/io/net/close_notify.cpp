#include "io/net/close_notify.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <memory>
#include <vector>

#include "base/bytes.h"

namespace tallytree::net {
namespace {

using namespace std::string_view_literals;

// The record header of an alert in TLS 1.3, and in TLS 1.2 with ChaCha20 and with AES-GCM. Its last
// byte is the size of the rest.
constexpr std::array kAlertHeaders = {"\x17\x03\x03\x00\x13"sv, "\x15\x03\x03\x00\x12"sv,
                                      "\x15\x03\x03\x00\x1a"sv};
constexpr std::size_t kMaxAlertSize = kAlertHeaders.back().size() + kAlertHeaders.back().back();

using ScratchBuffer = std::array<char, std::size_t{64} << 10U>;

}  // namespace

bool may_end_with_close_notify(const Socket& socket, std::size_t unread_size) {
  if (unread_size < kMaxAlertSize) {
    // An earlier read may have taken the header.
    return true;
  }
  // A peek starts at the first unread byte, so all bytes before the tail overwrite one buffer.
  thread_local const auto kScratch = std::make_unique_for_overwrite<ScratchBuffer>();
  std::vector<iovec> segments;
  for (std::size_t size = unread_size - kMaxAlertSize; size != 0; size -= segments.back().iov_len) {
    segments.push_back({kScratch->data(), std::min(size, kScratch->size())});
  }
  std::array<char, kMaxAlertSize> tail{};
  segments.push_back({tail.data(), tail.size()});
  msghdr message{.msg_iov = segments.data(), .msg_iovlen = segments.size()};
  if (recvmsg(socket.get_descriptor(), &message, MSG_PEEK) != static_cast<ssize_t>(unread_size)) {
    return true;
  }
  return std::ranges::any_of(kAlertHeaders, [&](ByteView header) {
    return ByteView(tail.data(), tail.size() - header.back()).ends_with(header);
  });
}

}  // namespace tallytree::net
