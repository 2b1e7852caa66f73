#include <event2/event.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <functional>
#include <memory>

#include "workload.h"

namespace tallytree::experiment {
namespace {

timeval convert_duration(Duration duration) {
  const std::int64_t microseconds = std::max<std::int64_t>(0, duration / 1us);
  return {microseconds / 1'000'000, microseconds % 1'000'000};
}

void call_function(int /*descriptor*/, std::int16_t /*events*/, void* function) {
  (*static_cast<std::function<void()>*>(function))();
}

}  // namespace

// EVENT_BASE_FLAG_PRECISE_TIMER is required: the default resolution is 1 ms or worse.
void run_libevent_loop(const Workload& workload) {
  const std::unique_ptr<event_config, decltype(&event_config_free)> config(event_config_new(),
                                                                           &event_config_free);
  event_config_set_flag(config.get(), EVENT_BASE_FLAG_NOLOCK | EVENT_BASE_FLAG_PRECISE_TIMER);
  const std::unique_ptr<event_base, decltype(&event_base_free)> base(
      event_base_new_with_config(config.get()), &event_base_free);
  const net::Socket socket = workload.open_socket();
  const int descriptor = socket.get_descriptor();
  std::function<void()> read_input;
  std::function<void()> send_frame;
  using Event = std::unique_ptr<event, decltype(&event_free)>;
  const Event input(
      event_new(base.get(), descriptor, EV_READ | EV_PERSIST, &call_function, &read_input),
      &event_free);
  const Event timer(event_new(base.get(), -1, 0, &call_function, &send_frame), &event_free);

  std::array<char, 16384> buffer{};
  std::uint64_t received_size = 0;
  read_input = [&] {
    const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
    if (size > 0 && !workload.is_client) {
      send(descriptor, buffer.data(), size, 0);
    }
    received_size += std::max<ssize_t>(size, 0);
    if (size == 0 || received_size >= workload.total_size) {
      event_base_loopbreak(base.get());
    }
  };
  std::int64_t sent_count = 0;
  const auto schedule_send = [&] {
    const timeval delay = convert_duration(workload.first_send_time + sent_count * kSendInterval -
                                           std::chrono::steady_clock::now());
    event_add(timer.get(), &delay);
  };
  send_frame = [&] {
    send(descriptor, buffer.data(), kFrameSize, 0);
    if (++sent_count * kFrameSize < workload.total_size) {
      schedule_send();
    }
  };
  const timeval silence_timeout = convert_duration(kSilenceTimeout);
  event_add(input.get(), &silence_timeout);
  if (workload.is_client) {
    schedule_send();
  }
  event_base_dispatch(base.get());
}

}  // namespace tallytree::experiment
