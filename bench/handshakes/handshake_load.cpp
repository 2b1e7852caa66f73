// Usage: handshake_load HOST PORT SECONDS CONNECTIONS PATH TOKEN
//
// Keeps CONNECTIONS connections busy. Each makes a full TLS 1.3 handshake, sends one claim with a
// new key to PATH, and closes after the reply. Prints the numbers of grants and of failures.
//
// OpenSSL's client needs more CPU time than the gateway. This one does no public-key operation: its
// X25519 share is the base point, so the shared secret is the server's share, and it verifies no
// certificate. The gateway does its usual work. The connections have NO secrecy.
#include <fmt/format.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>
#include <sodium.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <optional>
#include <stdexcept>
#include <vector>

#include "base/time.h"
#include "io/net/address.h"
#include "io/net/system_call.h"
#include "io/net/tls_record_key.h"

namespace tallytree::net {
namespace {

using namespace std::string_literals;

constexpr std::size_t kHashSize = SHA256_DIGEST_LENGTH;
// The start of a key_share extension with one X25519 share, in a ServerHello.
constexpr ByteView kServerSharePrefix{"\x00\x33\x00\x24\x00\x1d\x00\x20", 8};

const std::uint8_t* get_bytes(ByteView text) {
  return reinterpret_cast<const std::uint8_t*>(text.data());
}
ByteView get_text(const TrafficSecret& secret) {
  return {reinterpret_cast<const char*>(secret.data()), secret.size()};
}

// Returns `content` after its length, in `length_size` bytes.
Bytes add_length(int length_size, ByteView content) {
  Bytes output;
  for (int index = length_size - 1; index >= 0; --index) {
    output.push_back(static_cast<char>(content.size() >> (8U * index)));
  }
  return output.append(content);
}

TrafficSecret compute_hash(ByteView text) {
  TrafficSecret hash{};
  SHA256(get_bytes(text), text.size(), hash.data());
  return hash;
}

TrafficSecret compute_hmac(const TrafficSecret& key, ByteView text) {
  TrafficSecret output{};
  crypto_auth_hmacsha256(output.data(), get_bytes(text), text.size(), key.data());
  return output;
}

// RFC 8446, section 7.1.
TrafficSecret expand_label(const TrafficSecret& secret, const Bytes& label, ByteView context) {
  return compute_hmac(
      secret, "\x00\x20"s + add_length(1, "tls13 " + label) + add_length(1, context) + "\x01");
}

TrafficSecret extract_next_secret(const TrafficSecret& secret, ByteView input) {
  return compute_hmac(expand_label(secret, "derived", get_text(compute_hash(""))), input);
}

Bytes create_client_hello() {
  const Bytes zeros(kHashSize, 0);
  // TLS 1.3, X25519, ECDSA P-256 or Ed25519 or RSA-PSS, resumption with a key exchange, the share.
  const Bytes extensions = "\x00\x2b\x00\x03\x02\x03\x04"s + "\x00\x0a\x00\x04\x00\x02\x00\x1d"s +
                           "\x00\x0d\x00\x08\x00\x06\x04\x03\x08\x07\x08\x04"s +
                           "\x00\x2d\x00\x02\x01\x01"s +
                           "\x00\x33\x00\x26\x00\x24\x00\x1d\x00\x20\x09"s + zeros.substr(1);
  // The random, a session id, TLS_AES_128_GCM_SHA256 and no compression.
  return "\x01" + add_length(3, "\x03\x03" + zeros + add_length(1, zeros) +
                                    "\x00\x02\x13\x01\x01\x00"s + add_length(2, extensions));
}

// One connection. Its methods throw std::runtime_error.
class Client {
 public:
  Client(const SocketAddress& address, Bytes request)
      : socket_(create_tcp_socket(address.get_family())), request_(std::move(request)) {
    std::ignore = connect(socket_.get_descriptor(), address.get_data(), address.get_size());
  }

  [[nodiscard]] int get_descriptor() const { return socket_.get_descriptor(); }

  // Returns true once the claim is granted.
  bool handle_events(std::uint32_t events) {
    if (transcript_.empty()) {
      static const Bytes kClientHello = create_client_hello();
      transcript_ = kClientHello;
      send_bytes("\x16\x03\x01" + add_length(2, kClientHello));
    }
    if ((events & (EPOLLIN | EPOLLERR | EPOLLHUP)) == 0) {
      return false;
    }
    static std::array<char, 65536> buffer;
    const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
    if (size == 0 || (size < 0 && errno != EAGAIN)) {
      throw std::runtime_error("the gateway closed the connection");
    }
    input_.append(buffer.data(), std::max<ssize_t>(size, 0));
    while (input_.size() >= TlsRecordKey::kHeaderSize) {
      const std::size_t record_size = TlsRecordKey::kHeaderSize +
                                      get_bytes(input_)[3] * std::size_t{256} +
                                      get_bytes(input_)[4];
      if (input_.size() < record_size) {
        break;
      }
      if (handle_record(ByteView(input_).substr(0, record_size))) {
        return true;
      }
      input_.erase(0, record_size);
    }
    return false;
  }

 private:
  void send_bytes(ByteView bytes) {
    if (send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL) != std::ssize(bytes)) {
      throw std::runtime_error("send failed: " + describe_error(errno));
    }
  }

  bool handle_record(ByteView record) {
    if (record[0] == SSL3_RT_CHANGE_CIPHER_SPEC) {
      return false;
    }
    if (!read_key_) {
      handle_server_hello(record.substr(TlsRecordKey::kHeaderSize));
      return false;
    }
    Bytes content(record.size() - TlsRecordKey::kHeaderSize - AesGcm::kTagSize, 0);
    if (!read_key_->decrypt_record(record, content.data())) {
      throw std::runtime_error("a record is not authentic");
    }
    if (content.back() != SSL3_RT_HANDSHAKE) {
      return content.starts_with("HTTP/1.1 200") ? true : throw std::runtime_error(content);
    }
    // OpenSSL sends each message in a record of its own.
    transcript_.append(content, 0, content.size() - 1);
    if (content.front() == SSL3_MT_FINISHED) {
      send_request();
    }
    return false;
  }

  void handle_server_hello(ByteView message) {
    const std::size_t index = message.rfind(kServerSharePrefix);
    if (index == ByteView::npos) {
      throw std::runtime_error("the gateway sent no X25519 share");
    }
    static const TrafficSecret kEarlySecret = compute_hmac({}, get_text({}));
    handshake_secret_ = extract_next_secret(
        kEarlySecret, message.substr(index + kServerSharePrefix.size(), kHashSize));
    const TrafficSecret hash = compute_hash(transcript_.append(message));
    client_secret_ = expand_label(handshake_secret_, "c hs traffic", get_text(hash));
    read_key_.emplace(expand_label(handshake_secret_, "s hs traffic", get_text(hash)), 0);
  }

  void send_request() {
    const TrafficSecret hash = compute_hash(transcript_);
    const TrafficSecret proof =
        compute_hmac(expand_label(client_secret_, "finished", ""), get_text(hash));
    const TrafficSecret master_secret = extract_next_secret(handshake_secret_, get_text({}));
    Bytes output;
    TlsRecordKey(client_secret_, 0)
        .append_record(SSL3_RT_HANDSHAKE, "\x14" + add_length(3, get_text(proof)), output);
    TlsRecordKey(expand_label(master_secret, "c ap traffic", get_text(hash)), 0)
        .append_record(SSL3_RT_APPLICATION_DATA, request_, output);
    read_key_.emplace(expand_label(master_secret, "s ap traffic", get_text(hash)), 0);
    send_bytes(output);
  }

  Socket socket_;
  Bytes request_;
  Bytes input_;
  Bytes transcript_;
  TrafficSecret handshake_secret_{};
  TrafficSecret client_secret_{};
  std::optional<TlsRecordKey> read_key_;
};

void run_load(const std::vector<std::string>& arguments) {
  const SocketAddress address =
      resolve_endpoint({arguments.at(0), static_cast<std::uint16_t>(std::stoi(arguments.at(1)))})
          .front();
  const TimePoint end_time = std::chrono::steady_clock::now() + std::stoi(arguments.at(2)) * 1s;
  std::vector<std::optional<Client>> clients(std::stoul(arguments.at(3)));
  const Socket poller(check_result(epoll_create1(0), "epoll_create1"));
  std::uint64_t key_count = 0;
  const auto start_client = [&](std::size_t index) {
    clients[index].emplace(
        address, fmt::format("POST {} HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer {}\r\n"
                             "Idempotency-Key: {}-{}\r\n\r\n",
                             arguments.at(4), arguments.at(5), getpid(), ++key_count));
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET, .data = {.u64 = index}};
    epoll_ctl(poller.get_descriptor(), EPOLL_CTL_ADD, clients[index]->get_descriptor(), &event);
  };
  for (std::size_t index = 0; index < clients.size(); ++index) {
    start_client(index);
  }
  std::uint64_t grant_count = 0;
  std::uint64_t failure_count = 0;
  std::vector<epoll_event> events(clients.size());
  while (std::chrono::steady_clock::now() < end_time) {
    const int count =
        epoll_wait(poller.get_descriptor(), events.data(), static_cast<int>(events.size()), 100);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
      try {
        if (!clients[event.data.u64]->handle_events(event.events)) {
          continue;
        }
        ++grant_count;
      } catch (const std::runtime_error& error) {
        if (++failure_count == 1) {
          fmt::print(stderr, "the first failure: {}\n", error.what());
        }
      }
      start_client(event.data.u64);
    }
  }
  fmt::print("{} {}\n", grant_count, failure_count);
}

}  // namespace
}  // namespace tallytree::net

int main(int argc, char** argv) {
  try {
    tallytree::net::run_load({argv + 1, argv + argc});
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}\nusage: handshake_load HOST PORT SECONDS CONNECTIONS PATH TOKEN\n",
               error.what());
    return 2;
  }
}
