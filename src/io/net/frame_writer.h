#pragma once

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "base/cpu_sampler.h"
#include "io/net/cpu_usage_reader.h"
#include "io/net/detached_output.h"
#include "io/net/event_loop.h"
#include "io/net/frame_list.h"
#include "io/net/traffic_meter.h"

namespace tallytree::net {

// Above this many unwritten bytes, a peer's connection is not writable.
inline constexpr std::size_t kWritableBacklogSize = std::size_t{1} << 20U;

// When a node's frames leave through its FrameWriter.
enum class WriterMode : std::uint8_t {
  kNever,
  // While the event loop is busy, and neither thread waits for a core.
  kUnderLoad,
  kAlways,
};

// Returns whether a FrameWriter with WriterMode::kUnderLoad takes frames after `sample`, whose
// waiting_time is that of both threads.
[[nodiscard]] bool should_use_writer(const CpuSample& sample, bool is_active);

// Packs, encrypts and sends frames on a second thread, which the first use starts. That costs a
// wakeup per iteration, so it pays only for a busy event loop; see journal/writer-thread.md. Call
// every method from the loop's thread.
class FrameWriter {
 public:
  // The frames of one connection. While it has a backlog, every frame must go through it.
  class Channel {
   public:
    // Gets the ciphertext that the socket has not accepted, and the frames behind it. The channel
    // is empty again.
    using BlockedHandler = std::function<void(ByteView ciphertext, const FrameList& frames)>;

    Channel(std::shared_ptr<DetachedOutput> output, BlockedHandler handle_blocked)
        : output_(std::move(output)), handle_blocked_(std::move(handle_blocked)) {}

    // The loop iterates when this falls to kWritableBacklogSize.
    [[nodiscard]] std::size_t get_backlog_size() const { return backlog_size_; }
    void remove_handler() { handle_blocked_ = nullptr; }

   private:
    friend class FrameWriter;

    std::shared_ptr<DetachedOutput> output_;
    BlockedHandler handle_blocked_;
    std::atomic<std::size_t> backlog_size_ = 0;
    // FrameWriter::mutex_ guards these two.
    FrameList frames_;
    // The channel is in FrameWriter::channels_, is being written, or is blocked.
    bool is_scheduled_ = false;
  };

  // The references must outlive this object, which must outlive the handlers of its channels.
  FrameWriter(EventLoop& loop, TrafficMeter& traffic, WriterMode mode);
  ~FrameWriter() { stop_thread(); }

  // Returns whether a connection without a backlog should use its channel now.
  [[nodiscard]] bool is_active();
  // `frame` is a ByteView or a DeferredFrame. The thread wakes at the end of the iteration.
  template <class Frame>
  void queue_frame(const std::shared_ptr<Channel>& channel, Frame frame) {
    wakeup_task_.schedule();
    const std::lock_guard lock(mutex_);
    const std::size_t previous_size = channel->frames_.get_size();
    channel->frames_.append_frame(std::move(frame));
    channel->backlog_size_ += channel->frames_.get_size() - previous_size;
    if (!std::exchange(channel->is_scheduled_, true)) {
      channels_.push_back(channel);
    }
  }
  // Returns once the thread has offered the queued frames to their sockets.
  void stop_thread();

 private:
  void update_activity(const CpuSample& sample);
  void start_thread();
  void wake_thread();
  void record_sent_sizes();
  void run_thread();
  // Called with `lock` held, which it releases meanwhile.
  void write_channel(const std::shared_ptr<Channel>& channel, std::unique_lock<std::mutex>& lock);
  void return_backlog(Channel& channel, ByteView ciphertext);

  EventLoop& loop_;
  TrafficMeter& traffic_;
  WriterMode mode_;
  bool is_active_ = false;
  CpuUsageReader cpu_usage_;
  CpuSampler sampler_;
  DeferredTask wakeup_task_{loop_, [this] { wake_thread(); }, Phase::kWrite};

  // Guards the members up to is_stopping_.
  std::mutex mutex_;
  std::deque<std::shared_ptr<Channel>> channels_;
  // Of the frames that traffic_ has counted without their sizes.
  std::vector<std::size_t> sent_sizes_;
  // Set from a wakeup until the thread runs, and the sum of those times since the last sample.
  TimePoint wakeup_time_ = kNever;
  Duration wakeup_delay_{};
  bool is_sleeping_ = false;
  bool is_stopping_ = false;
  std::condition_variable condition_;

  // Temporary storage of the thread.
  FrameList frames_;
  Bytes encoded_frame_;
  Bytes packed_frame_;
  Bytes plaintext_;
  Bytes ciphertext_;
  std::vector<std::size_t> frame_sizes_;
  std::thread thread_;
};

}  // namespace tallytree::net
