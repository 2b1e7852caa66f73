#include "io/net/frame_writer.h"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "io/net/frame_packing.h"

namespace tallytree::net {
namespace {

constexpr Duration kSampleInterval = 20ms;
// A longer delay of a wakeup means that the thread has waited for a core.
constexpr Duration kNormalWakeupDelay = 200us;
// The lists circulate among the channels, so each would otherwise reach the largest frame's size.
constexpr std::size_t kMaxRetainedSize = std::size_t{512} << 10U;

void clear_buffer(Bytes& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedSize) {
    buffer.shrink_to_fit();
  }
}

}  // namespace

bool should_use_writer(const CpuSample& sample, bool is_active) {
  // The writer takes up to a third of the loop's work, so it ends at a lower load than it starts.
  return sample.running_time >= sample.elapsed / (is_active ? 4 : 2) &&
         sample.waiting_time <= sample.running_time / 4;
}

FrameWriter::FrameWriter(EventLoop& loop, TrafficMeter& traffic, WriterMode mode)
    : loop_(loop),
      traffic_(traffic),
      mode_(mode),
      sampler_([this] { return cpu_usage_.read_usage(); }, kSampleInterval) {}

bool FrameWriter::is_active() {
  if (mode_ != WriterMode::kNever) {
    if (const auto sample = sampler_.take_sample(loop_.get_now())) {
      update_activity(*sample);
    }
  }
  return is_active_;
}

void FrameWriter::update_activity(const CpuSample& sample) {
  CpuSample total = sample;
  {
    const std::lock_guard lock(mutex_);
    total.waiting_time += std::exchange(wakeup_delay_, {});
    record_sent_sizes();
  }
  is_active_ = mode_ == WriterMode::kAlways || should_use_writer(total, is_active_);
  if (is_active_ && !thread_.joinable()) {
    start_thread();
  }
}

void FrameWriter::start_thread() {
  try {
    thread_ = std::thread([this] { run_thread(); });
  } catch (const std::system_error&) {
    is_active_ = false;
  }
}

void FrameWriter::stop_thread() {
  mode_ = WriterMode::kNever;
  is_active_ = false;
  if (thread_.joinable()) {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    condition_.notify_one();
    thread_.join();
  }
}

void FrameWriter::wake_thread() {
  {
    const std::lock_guard lock(mutex_);
    record_sent_sizes();
    if (channels_.empty() || !std::exchange(is_sleeping_, false)) {
      return;
    }
    wakeup_time_ = std::chrono::steady_clock::now();
  }
  condition_.notify_one();
}

void FrameWriter::record_sent_sizes() {
  for (const std::size_t size : sent_sizes_) {
    traffic_.record_sent_size(size);
  }
  sent_sizes_.clear();
}

void FrameWriter::run_thread() {
  pthread_setname_np(pthread_self(), "frame-writer");
  std::unique_lock lock(mutex_);
  while (!channels_.empty() || !is_stopping_) {
    if (channels_.empty()) {
      is_sleeping_ = true;
      condition_.wait(lock);
      if (const TimePoint time = std::exchange(wakeup_time_, kNever); time != kNever) {
        wakeup_delay_ +=
            std::max(std::chrono::steady_clock::now() - time - kNormalWakeupDelay, 0ns);
      }
      continue;
    }
    const std::shared_ptr<Channel> channel = std::move(channels_.front());
    channels_.pop_front();
    write_channel(channel, lock);
  }
}

void FrameWriter::write_channel(const std::shared_ptr<Channel>& channel,
                                std::unique_lock<std::mutex>& lock) {
  std::swap(frames_, channel->frames_);
  lock.unlock();
  const std::size_t size = frames_.get_size();
  frames_.visit_frames(encoded_frame_, [this](ByteView frame) {
    frame_sizes_.push_back(append_frame(plaintext_, frame, &packed_frame_));
  });
  channel->output_->write_plaintext(plaintext_, ciphertext_);
  frames_.remove_frames(kMaxRetainedSize);
  clear_buffer(plaintext_);
  const bool is_blocked = !ciphertext_.empty();
  if (is_blocked) {
    loop_.post([this, channel, ciphertext = ciphertext_] {
      // Without its connection, this object may be destroyed too.
      if (channel->handle_blocked_) {
        return_backlog(*channel, ciphertext);
      }
    });
  }
  clear_buffer(ciphertext_);

  lock.lock();
  sent_sizes_.insert(sent_sizes_.end(), frame_sizes_.begin(), frame_sizes_.end());
  frame_sizes_.clear();
  if (is_blocked) {
    return;
  }
  if (channel->backlog_size_.fetch_sub(size) > kWritableBacklogSize) {
    loop_.post({});
  }
  channel->is_scheduled_ = !channel->frames_.is_empty();
  if (channel->is_scheduled_) {
    channels_.push_back(channel);
  }
}

void FrameWriter::return_backlog(Channel& channel, ByteView ciphertext) {
  FrameList frames;
  {
    const std::lock_guard lock(mutex_);
    std::swap(frames, channel.frames_);
    channel.backlog_size_ = 0;
    channel.is_scheduled_ = false;
  }
  channel.handle_blocked_(ciphertext, frames);
}

}  // namespace tallytree::net
