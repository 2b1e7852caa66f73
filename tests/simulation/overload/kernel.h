// The sockets, epoll and clocks of one gateway's process. system_calls.cpp directs the production
// code's system calls here.
#pragma once

#include <sys/epoll.h>

#include <deque>
#include <functional>
#include <memory>
#include <vector>

#include "io/net/handshake_pool.h"
#include "io/net/handshake_queue.h"
#include "io/net/socket_input.h"
#include "simulation/context.h"
#include "simulation/overload/plan.h"

namespace tallytree::simulation {

// The client's end of a connection.
class SocketPeer {
 public:
  virtual ~SocketPeer() = default;

  // The gateway's kernel has accepted `data`, whether or not the client is still there. The client
  // can read it at `arrival_time`.
  virtual void handle_output(ByteView data, TrueTime arrival_time) = 0;
  // The gateway has closed the connection, or has never accepted it.
  virtual void handle_close() = 0;
};

// What the kernel needs from the host of its process.
class Process {
 public:
  virtual ~Process() = default;

  [[nodiscard]] virtual TimePoint read_clock() const = 0;
  [[nodiscard]] virtual CpuUsage read_thread_usage() = 0;
  // Returns the time at which the CPU has done this work.
  virtual TrueTime charge_cpu(Duration cost) = 0;
  virtual void handle_ready_socket() = 0;
};

// The connections are plaintext. TLS is modelled by its costs, and by the production HandshakeQueue
// in front of kHandshakeThreadCount threads. Clients read every reply at once.
class Kernel {
 public:
  // One connection, or a listener. Only Kernel uses the members.
  struct Socket {
    struct Request {
      std::size_t end_offset = 0;
      TrueTime write_time{};
    };

    std::shared_ptr<SocketPeer> peer;
    // All that the client has written, from read_offset on unread. Only the first buffer_size_ of
    // those bytes have reached the gateway's kernel.
    Bytes input;
    std::size_t read_offset = 0;
    std::deque<Request> requests;
    // When the accept queue admitted the connection. The gateway cannot know of an earlier wait.
    TrueTime connect_time{};
    std::shared_ptr<net::HandshakeStep> handshake;
    bool is_established = false;
    bool is_client_closed = false;
    bool has_unacknowledged_output = false;
    bool is_reset = false;
    bool is_output_shut_down = false;
    epoll_event interest{};
    bool is_watched = false;
    bool is_in_ready_list = false;
  };
  using SocketPointer = std::shared_ptr<Socket>;

  // Directs the calling thread's system calls to one kernel while it exists.
  class Scope {
   public:
    explicit Scope(Kernel& kernel) : previous_(std::exchange(current_kernel, &kernel)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current_kernel = previous_; }

   private:
    Kernel* previous_;
  };

  // Above every real descriptor.
  static constexpr int kFirstDescriptor = 1 << 24;

  Kernel(Context& context, const OverloadPlan& plan, Process& process);

  // Returns nullptr outside a Scope.
  [[nodiscard]] static Kernel* find_current() { return current_kernel; }

  // For clients. Connections reach the first listener.
  [[nodiscard]] SocketPointer connect_client(std::shared_ptr<SocketPeer> peer);
  void write_request(const SocketPointer& socket, ByteView request);
  void close_client(const SocketPointer& socket);
  // Ends all calls of the SocketPeers, and releases them.
  void detach_clients();

  [[nodiscard]] Process& get_process() { return process_; }
  [[nodiscard]] WallTime get_wall_time() const;
  [[nodiscard]] bool has_ready_sockets();

  // The system calls. Those that can fail return a negated errno.
  [[nodiscard]] int create_listener();
  [[nodiscard]] int accept_connection(int descriptor);
  [[nodiscard]] net::SocketInput receive_input(int descriptor, std::span<char> buffer);
  [[nodiscard]] ssize_t send_output(int descriptor, ByteView data);
  void resize_accept_queue(int descriptor, std::size_t size);
  void shut_down_output(int descriptor);
  void close_socket(int descriptor);
  // Returns epoll's event bits.
  [[nodiscard]] std::uint32_t get_events(int descriptor) {
    return get_events(*find_socket(descriptor));
  }
  [[nodiscard]] bool has_unacknowledged_output(int descriptor) {
    return find_socket(descriptor)->has_unacknowledged_output;
  }
  // `interest` is null to stop watching.
  void watch_socket(int epoll, int descriptor, const epoll_event* interest);
  [[nodiscard]] int collect_events(int epoll, std::span<epoll_event> events);

 private:
  [[nodiscard]] SocketPointer& find_socket(int descriptor) {
    return sockets_.at(descriptor - kFirstDescriptor);
  }
  [[nodiscard]] int add_descriptor(SocketPointer socket);
  [[nodiscard]] std::uint32_t get_events(const Socket& socket) const;
  [[nodiscard]] std::uint32_t get_watched_events(const Socket& socket) const;
  // Returns the timestamp that Linux gives to the last read. Call before socket.requests changes.
  [[nodiscard]] TrueTime get_receive_time(const Socket& socket) const;
  void update_readiness(const SocketPointer& socket);
  void send_syn(const SocketPointer& socket);
  void start_handshake_steps();
  void finish_handshake(const SocketPointer& socket);

  static thread_local Kernel* current_kernel;

  Context& context_;
  const GatewayCosts costs_;
  const int scale_;
  // Of the gateway's receive buffer, and of the client's send buffer.
  const std::size_t buffer_size_;
  Process& process_;
  // By descriptor. The first is the listener.
  std::vector<SocketPointer> sockets_;
  std::vector<int> free_descriptors_;
  std::deque<SocketPointer> accept_queue_;
  std::size_t max_accept_queue_size_ = 0;
  // The instance with all sockets, and the one with only those of Urgency::kPreferred.
  int epoll_ = -1;
  int preferred_epoll_ = -1;
  std::vector<SocketPointer> preferred_sockets_;
  // As in epoll, each reported socket moves to the end, and one without events leaves.
  std::deque<SocketPointer> ready_list_;
  net::HandshakeQueue handshakes_;
  std::size_t busy_thread_count_ = 0;
};

}  // namespace tallytree::simulation
