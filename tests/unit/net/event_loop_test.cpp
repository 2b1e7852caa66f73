#include "io/net/event_loop.h"

#include <gmock/gmock.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <csignal>
#include <list>
#include <optional>
#include <thread>

#include "io/net/signal_watcher.h"
#include "recording_stream.h"

namespace tallytree::net {
namespace {

using testing::ElementsAre;

TEST(EventLoopTest, DeferringLoopWritesAfterUrgentEventsAndHangupsButBeforeOtherEvents) {
  EventLoop loop;
  std::vector<std::string> calls;
  const Socket client_event(eventfd(1, EFD_CLOEXEC));
  const Socket parent_event(eventfd(1, EFD_CLOEXEC));
  std::array<int, 2> descriptors{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, descriptors.data()), 0);
  const Socket closed_connection(descriptors[0]);
  const Socket remote_end(descriptors[1]);
  shutdown(remote_end.get_descriptor(), SHUT_WR);

  DeferredTask write_task(
      loop, [&] { calls.emplace_back("write"); }, Phase::kWrite);
  Watcher client(loop, [&](std::uint32_t /*events*/) { calls.emplace_back("client"); });
  Watcher closed_client(loop, [&](std::uint32_t /*events*/) { calls.emplace_back("hangup"); });
  Watcher parent(
      loop,
      [&](std::uint32_t /*events*/) {
        calls.emplace_back("parent");
        write_task.schedule();
      },
      Urgency::kUrgent);
  client.watch(client_event.get_descriptor(), EPOLLIN);
  closed_client.watch(closed_connection.get_descriptor(), EPOLLIN | EPOLLRDHUP);
  parent.watch(parent_event.get_descriptor(), EPOLLIN);
  loop.set_deferring(true);
  ASSERT_TRUE(loop.run_until([&] { return !calls.empty(); }, 10s));
  const auto is_urgent = testing::AnyOf("parent", "hangup");
  EXPECT_THAT(calls, ElementsAre(is_urgent, is_urgent, "write", "client"));
}

TEST(EventLoopTest, LateLoopServesUrgentEventsAndTimersBeforeMoreUnreadInput) {
  EventLoop loop;
  std::vector<std::string> calls;
  const Socket client_event(eventfd(1, EFD_CLOEXEC));
  const Socket parent_event(eventfd(1, EFD_CLOEXEC));
  DeferredTask write_task(
      loop, [&] { calls.emplace_back("write"); }, Phase::kWrite);
  Watcher client(loop, [&](std::uint32_t /*events*/) { calls.emplace_back("client"); });
  Watcher parent(
      loop,
      [&](std::uint32_t /*events*/) {
        calls.emplace_back("parent");
        write_task.schedule();
      },
      Urgency::kUrgent);
  client.watch(client_event.get_descriptor(), EPOLLIN);
  parent.watch(parent_event.get_descriptor(), EPOLLIN);
  Timer starvation(loop, [&] {
    std::this_thread::sleep_for(30ms);
    loop.skip_deferral();
  });
  Timer deadline(loop, [&] {
    calls.emplace_back("deadline");
    loop.stop();
  });
  loop.set_deferring(true);
  const BatchHook hook(loop, [&] {
    if (starvation.get_deadline() == kNever) {
      deadline.set_timeout(0s);
    }
  });
  starvation.set_timeout(0s);
  loop.run();
  ASSERT_GE(calls.size(), 6);
  EXPECT_THAT(std::vector(calls.end() - 6, calls.end()),
              ElementsAre("parent", "write", "client", "parent", "deadline", "write"));
}

TEST(EventLoopTest, WakeupIntervalDelaysInputButNotUnreadInput) {
  EventLoop loop;
  const Socket event(eventfd(1, EFD_CLOEXEC));
  std::vector<TimePoint> times;
  Watcher watcher(loop, [&](std::uint32_t /*events*/) {
    times.push_back(loop.get_now());
    // The test would time out if the last two iterations waited.
    loop.set_wakeup_interval(times.size() == 1 ? Duration(30ms) : Duration(1h));
    if (times.size() > 1) {
      loop.skip_deferral();
    }
  });
  watcher.watch(event.get_descriptor(), EPOLLIN);
  ASSERT_TRUE(loop.run_until([&] { return times.size() == 4; }, kTestTimeout));
  EXPECT_GE(times[1] - times[0], 30ms);
}

TEST(EventLoopTest, RunsTimersInDeadlineOrderAndNeverEarly) {
  EventLoop loop;
  const TimePoint start = loop.get_now();
  std::vector<std::string> calls;
  Timer postponed(loop, [&] {
    EXPECT_GE(std::chrono::steady_clock::now(), start + 9ms);
    calls.emplace_back("postponed");
    loop.stop();
  });
  Timer advanced(loop, [&] { calls.emplace_back("advanced"); });
  Timer canceled(loop, [&] { calls.emplace_back("canceled"); });
  postponed.set_timeout(1ms);
  postponed.set_timeout(9ms);
  advanced.set_timeout(1h);
  advanced.set_timeout(2ms);
  canceled.set_timeout(1ms);
  canceled.cancel();
  loop.run();
  EXPECT_THAT(calls, ElementsAre("advanced", "postponed"));
  EXPECT_EQ(postponed.get_deadline(), kNever);
}

TEST(EventLoopTest, RunsTimerThatIsEarlierThanTheArmedDeadline) {
  EventLoop loop;
  Timer distant(loop, [] {});
  Timer near(loop, [&] { loop.stop(); });
  distant.set_timeout(1h);
  loop.post([&] { loop.post([&] { near.set_timeout(1ms); }); });
  loop.run();
  EXPECT_NE(distant.get_deadline(), kNever);
}

TEST(EventLoopTest, RunsEachPhaseOnceInOrder) {
  EventLoop loop;
  std::vector<std::string> calls;
  DeferredTask write(
      loop, [&] { calls.emplace_back("write"); }, Phase::kWrite);
  DeferredTask process(loop, [&] { calls.emplace_back("process"); });
  const BatchHook hook(loop, [&] { calls.emplace_back("hook"); });
  Timer timer(loop, [&] {
    calls.emplace_back("timer");
    write.schedule();
    process.schedule();
    process.schedule();
    loop.stop();
  });
  timer.set_timeout(0s);
  loop.run();
  EXPECT_THAT(calls, ElementsAre("timer", "process", "hook", "write"));
}

TEST(EventLoopTest, DeliversInputWhileCallbacksRescheduleThemselves) {
  EventLoop loop;
  std::optional<Timer> timer;
  std::optional<DeferredTask> task;
  timer.emplace(loop, [&] { timer->set_deadline(TimePoint::min()); });
  task.emplace(loop, [&] { task->schedule(); });
  timer->set_timeout(0s);
  task->schedule();
  bool has_run = false;
  std::thread thread([&] { loop.post([&] { loop.post([&] { has_run = true; }); }); });
  EXPECT_TRUE(loop.run_until([&] { return has_run; }, kTestTimeout));
  thread.join();
}

TEST(EventLoopTest, DeliversInputThatArrivedDuringPauseBeforeExpiredTimer) {
  EventLoop loop;
  std::vector<std::string> calls;
  const Socket event(eventfd(0, EFD_CLOEXEC));
  Watcher watcher(loop, [&](std::uint32_t /*events*/) { calls.emplace_back("input"); });
  watcher.watch(event.get_descriptor(), EPOLLIN | EPOLLET);
  Timer timer(loop, [&] {
    calls.emplace_back("timeout");
    loop.stop();
  });
  timer.set_timeout(10ms);
  // The callback makes the input readable after this iteration has collected its events.
  loop.post([&] { eventfd_write(event.get_descriptor(), 1); });
  std::this_thread::sleep_for(50ms);
  loop.run();
  EXPECT_THAT(calls, ElementsAre("input", "timeout"));
}

TEST(EventLoopTest, SkipsCollectedEventOfDestroyedWatcher) {
  EventLoop loop;
  const std::array events{Socket(eventfd(1, EFD_CLOEXEC)), Socket(eventfd(1, EFD_CLOEXEC))};
  std::array<std::unique_ptr<Watcher>, 2> watchers;
  int call_count = 0;
  for (std::size_t index = 0; index < 2; ++index) {
    watchers[index] = std::make_unique<Watcher>(loop, [&, index](std::uint32_t /*events*/) {
      ++call_count;
      watchers[1 - index].reset();
      loop.stop();
    });
    watchers[index]->watch(events[index].get_descriptor(), EPOLLIN);
  }
  loop.run();
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, RunsEveryCallbackPostedFromOtherThreads) {
  constexpr int kPostCount = 10'000;
  EventLoop loop;
  int call_count = 0;
  const auto post_callbacks = [&] {
    for (int index = 0; index < kPostCount; ++index) {
      loop.post([&] { ++call_count; });
    }
  };
  std::thread first(post_callbacks);
  std::thread second(post_callbacks);
  EXPECT_TRUE(loop.run_until([&] { return call_count == 2 * kPostCount; }, kTestTimeout));
  first.join();
  second.join();
}

TEST(SignalWatcherTest, DeliversSignalAsEvent) {
  EventLoop loop;
  int received = 0;
  const SignalWatcher watcher(loop, {SIGUSR1}, [&](int number) { received = number; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_TRUE(loop.run_until([&] { return received == SIGUSR1; }, kTestTimeout));
}

TEST(SaturatedEventLoopTest, DeliversUrgentAndPreferredEventsInEveryIteration) {
  EventLoop loop;
  std::list<Socket> descriptors;
  std::list<Watcher> watchers;
  const auto add_ready_descriptor = [&](int& event_count, Urgency urgency) {
    const int descriptor = descriptors.emplace_back(eventfd(1, EFD_CLOEXEC)).get_descriptor();
    watchers
        .emplace_back(
            loop, [&event_count](std::uint32_t /*events*/) { ++event_count; }, urgency)
        .watch(descriptor, EPOLLIN);
  };
  int client_event_count = 0;
  for (int index = 0; index < 800; ++index) {
    add_ready_descriptor(client_event_count, Urgency::kDeferrable);
  }
  int peer_event_count = 0;
  add_ready_descriptor(peer_event_count, Urgency::kUrgent);
  int preferred_event_count = 0;
  add_ready_descriptor(preferred_event_count, Urgency::kDeferrable);
  watchers.back().set_urgency(Urgency::kPreferred);
  int iteration_count = 0;
  const BatchHook hook(loop, [&] { ++iteration_count; });
  ASSERT_TRUE(loop.run_until([&] { return iteration_count == 20; }, 10s));
  EXPECT_GE(preferred_event_count, 10 * iteration_count);
  EXPECT_LT(preferred_event_count, client_event_count);
  EXPECT_GE(peer_event_count, iteration_count);
  EXPECT_GT(loop.get_saturation_duration(), 0s);
  watchers.clear();
  ASSERT_TRUE(loop.run_until([&] { return loop.get_saturation_duration() == 0s; }, 10s));
}

}  // namespace
}  // namespace tallytree::net
