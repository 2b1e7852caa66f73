// Replaces the C library's system calls, so that the production event loop, streams and client
// protocols run unchanged on a Kernel. Outside a Kernel::Scope, each is the real call.
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstring>
#include <ctime>

#include "simulation/overload/kernel.h"

using namespace std::chrono_literals;
using tallytree::simulation::Kernel;

namespace {

// Returns nullptr for a real descriptor.
Kernel* find_kernel(int descriptor) {
  return descriptor >= Kernel::kFirstDescriptor ? Kernel::find_current() : nullptr;
}

template <typename Result>
Result set_errno(Result result) {
  if (result < 0) {
    errno = static_cast<int>(-result);
    return -1;
  }
  return result;
}

template <typename... Arguments>
int call_system(long number, Arguments... arguments) {
  return static_cast<int>(syscall(number, arguments...));
}

timespec create_timespec(tallytree::Duration time) { return {time / 1s, (time % 1s).count()}; }

template <typename Value>
void write_control_message(cmsghdr& header, int level, int type, const Value& value) {
  header = {.cmsg_len = CMSG_LEN(sizeof(value)), .cmsg_level = level, .cmsg_type = type};
  std::memcpy(CMSG_DATA(&header), &value, sizeof(value));
}

int read_address(long number, int descriptor, sockaddr* address, socklen_t* size) {
  if (find_kernel(descriptor) == nullptr) {
    return call_system(number, descriptor, address, size);
  }
  const sockaddr_in loopback{AF_INET, htons(1), {htonl(INADDR_LOOPBACK)}};
  *size = sizeof(loopback);
  std::memcpy(address, &loopback, sizeof(loopback));
  return 0;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int socket(int domain, int type, int protocol) noexcept {
  Kernel* kernel = Kernel::find_current();
  return kernel != nullptr ? kernel->create_listener()
                           : call_system(SYS_socket, domain, type, protocol);
}

int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) noexcept {
  return find_kernel(descriptor) != nullptr
             ? 0
             : call_system(SYS_setsockopt, descriptor, level, name, value, size);
}

int bind(int descriptor, const sockaddr* address, socklen_t size) noexcept {
  return find_kernel(descriptor) != nullptr ? 0 : call_system(SYS_bind, descriptor, address, size);
}

int listen(int descriptor, int backlog_size) noexcept {
  if (Kernel* kernel = find_kernel(descriptor)) {
    kernel->resize_accept_queue(descriptor, backlog_size);
    return 0;
  }
  return call_system(SYS_listen, descriptor, backlog_size);
}

int getsockname(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  return read_address(SYS_getsockname, descriptor, address, size);
}

int getpeername(int descriptor, sockaddr* address, socklen_t* size) noexcept {
  return read_address(SYS_getpeername, descriptor, address, size);
}

int accept4(int descriptor, sockaddr* address, socklen_t* size, int flags) {
  Kernel* kernel = find_kernel(descriptor);
  return kernel != nullptr ? set_errno(kernel->accept_connection(descriptor))
                           : call_system(SYS_accept4, descriptor, address, size, flags);
}

ssize_t recvmsg(int descriptor, msghdr* message, int flags) {
  Kernel* kernel = find_kernel(descriptor);
  if (kernel == nullptr) {
    return syscall(SYS_recvmsg, descriptor, message, flags);
  }
  const tallytree::net::SocketInput input = kernel->receive_input(
      descriptor, {static_cast<char*>(message->msg_iov->iov_base), message->msg_iov->iov_len});
  if (input.size > 0) {
    const tallytree::Duration age = kernel->get_process().read_clock() - input.arrival_time;
    const std::array<timespec, 3> times{create_timespec(kernel->get_wall_time() * 1us - age)};
    cmsghdr* header = CMSG_FIRSTHDR(message);
    write_control_message(*header, SOL_SOCKET, SCM_TIMESTAMPING, times);
    write_control_message(*CMSG_NXTHDR(message, header), IPPROTO_TCP, TCP_CM_INQ,
                          input.has_backlog ? 1 : 0);
  }
  return set_errno(input.size);
}

ssize_t send(int descriptor, const void* data, std::size_t size, int flags) {
  Kernel* kernel = find_kernel(descriptor);
  return kernel != nullptr
             ? set_errno(kernel->send_output(descriptor, {static_cast<const char*>(data), size}))
             : sendto(descriptor, data, size, flags, nullptr, 0);
}

int shutdown(int descriptor, int directions) noexcept {
  if (Kernel* kernel = find_kernel(descriptor)) {
    kernel->shut_down_output(descriptor);
    return 0;
  }
  return call_system(SYS_shutdown, descriptor, directions);
}

int close(int descriptor) {
  if (Kernel* kernel = find_kernel(descriptor)) {
    kernel->close_socket(descriptor);
    return 0;
  }
  return call_system(SYS_close, descriptor);
}

// glibc declares `entries` as write-only.
#pragma GCC diagnostic push
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
int poll(pollfd* entries, nfds_t count, int timeout_ms) {
  if (Kernel* kernel = count == 1 ? find_kernel(entries->fd) : nullptr) {
    entries->revents = static_cast<std::int16_t>(kernel->get_events(entries->fd) &
                                                 (entries->events | POLLERR | POLLHUP));
    return entries->revents != 0 ? 1 : 0;
  }
  const timespec timeout{timeout_ms / 1000, timeout_ms % 1000 * 1'000'000L};
  return ppoll(entries, count, timeout_ms < 0 ? nullptr : &timeout, nullptr);
}
#pragma GCC diagnostic pop

// NOLINTNEXTLINE(cert-dcl50-cpp): the C library declares it so.
int ioctl(int descriptor, unsigned long request, ...) noexcept {
  std::va_list arguments;
  va_start(arguments, request);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  if (Kernel* kernel = find_kernel(descriptor)) {
    *static_cast<int*>(argument) =
        request == SIOCOUTQ && kernel->has_unacknowledged_output(descriptor) ? 1 : 0;
    return 0;
  }
  return call_system(SYS_ioctl, descriptor, request, argument);
}

int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  if (Kernel* kernel = find_kernel(descriptor)) {
    kernel->watch_socket(epoll, descriptor, operation == EPOLL_CTL_DEL ? nullptr : event);
    return 0;
  }
  return call_system(SYS_epoll_ctl, epoll, operation, descriptor, event);
}

int epoll_wait(int epoll, epoll_event* events, int count, int timeout_ms) {
  Kernel* kernel = Kernel::find_current();
  return kernel != nullptr
             ? kernel->collect_events(epoll, {events, static_cast<std::size_t>(count)})
             : epoll_pwait(epoll, events, count, timeout_ms, nullptr);
}

// The only file that a gateway's loop reads is /proc/thread-self/schedstat.
ssize_t pread(int descriptor, void* buffer, std::size_t size, off_t offset) {
  if (Kernel* kernel = Kernel::find_current()) {
    const tallytree::CpuUsage usage = kernel->get_process().read_thread_usage();
    const std::string text = fmt::format("{} {} {}\n", usage.running_time.count(),
                                         usage.waiting_time.count(), usage.wait_count);
    return static_cast<ssize_t>(text.copy(static_cast<char*>(buffer), size));
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

int clock_gettime(clockid_t clock, timespec* time) noexcept {
  Kernel* kernel = Kernel::find_current();
  if (kernel == nullptr) {
    return call_system(SYS_clock_gettime, clock, time);
  }
  tallytree::Duration value = kernel->get_process().read_clock().time_since_epoch();
  if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) {
    value = std::chrono::microseconds(kernel->get_wall_time());
  } else if (clock == CLOCK_THREAD_CPUTIME_ID) {
    value = kernel->get_process().read_thread_usage().running_time;
  }
  *time = create_timespec(value);
  return 0;
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
