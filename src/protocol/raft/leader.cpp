#include "protocol/raft/leader.h"

#include <algorithm>
#include <utility>

namespace tallytree::raft {
namespace {

// For a follower that lags or restarts, the leader retains this multiple of retained_log_size, plus
// the size of a snapshot.
constexpr std::uint64_t kTailFactor = 4;
// After a snapshot it retains this multiple of the snapshot's size. The follower catches up if it
// receives and stores snapshots at more than half the rate at which the log grows.
constexpr std::uint64_t kSnapshotFactor = 2;

}  // namespace

Leader::Leader(const Context& context, ReadNumber last_read, TimePoint now)
    : context_(context),
      barrier_index_(append_command({})),
      last_round_time_(now),
      load_start_(now),
      started_read_(last_read),
      confirmed_read_(last_read),
      quorum_timer_(now, kMaxElectionTimeout + context.config.round_trip),
      reply_times_(get_peer_count(context.config), now),
      quorum_time_(now),
      sync_timer_(now, kMaxElectionTimeout),
      stall_start_(now),
      term_start_time_(now),
      sync_comparison_(context.config, now) {
  while (followers_.size() < get_peer_count(context.config)) {
    followers_.emplace_back(context);
  }
}

bool Leader::is_established() const { return context_.log.get_applied_index() >= barrier_index_; }

bool Leader::has_concurrent_restarts() const {
  return std::ranges::count_if(followers_, &FollowerProgress::is_restarting) > 1;
}

const FollowerProgress& Leader::get_follower(PeerIndex peer) const { return followers_.at(peer); }

std::optional<PeerIndex> Leader::find_successor(std::optional<PeerIndex> required_peer,
                                                TimePoint now) const {
  // The next replica index comes first, so that repeated transfers reach every replica.
  for (std::size_t offset = 0; offset < followers_.size(); ++offset) {
    const PeerIndex peer = (context_.config.id.index + offset) % followers_.size();
    if (peer == required_peer.value_or(peer) && followers_[peer].is_healthy(now) &&
        followers_[peer].get_match_index() == context_.log.get_last_index()) {
      return peer;
    }
  }
  return std::nullopt;
}

LogIndex Leader::append_command(Bytes command) {
  const LogIndex index = context_.log.get_last_index() + 1;
  if (!command.empty()) {
    last_command_index_ = index;
  }
  context_.writer.append_entry(
      {index, context_.writer.get_term(), share_bytes(std::move(command))});
  return index;
}

ReadNumber Leader::request_read() {
  // A read never joins a round that has started.
  const ReadNumber number = started_read_ + 1;
  if (pending_reads_.empty() || pending_reads_.back().number != number) {
    pending_reads_.push_back({.number = number});
  }
  pending_reads_.back().commit_index = context_.log.get_commit_index();
  return number;
}

void Leader::handle_reply(PeerIndex peer, const AppendReply& reply, TimePoint now) {
  followers_.at(peer).handle_reply(reply, now);
  reply_times_.at(peer) = now;
  const TimePoint time = select_reached_value(reply_times_, get_quorum_peer_count(context_.config));
  if (time > quorum_time_) {
    quorum_margin_.record_delay(time - std::exchange(quorum_time_, time) - kHeartbeatInterval, now);
    quorum_timer_.restart_timer(time, kMaxElectionTimeout + quorum_margin_.get_timeout(now));
  }
}

template <class Value>
Value Leader::get_quorum_value(Value (FollowerProgress::*get_value)() const) const {
  PeerVector<Value> values;
  for (const FollowerProgress& follower : followers_) {
    values.push_back((follower.*get_value)());
  }
  return select_reached_value(values, get_quorum_peer_count(context_.config));
}

LogIndex Leader::get_quorum_match_index() const {
  return get_quorum_value(&FollowerProgress::get_match_index);
}

void Leader::update_commit_index() {
  // The quorum always includes this replica's own disk.
  const LogIndex index = std::min(get_quorum_match_index(), context_.writer.get_durable_index());
  // Replica counts commit only entries of this term (Raft paper, section 5.4.2).
  if (index >= barrier_index_) {
    context_.log.raise_commit_index(index);
  }
}

void Leader::confirm_reads() {
  const ReadNumber acknowledged_read = get_quorum_value(&FollowerProgress::get_acknowledged_read);
  while (!pending_reads_.empty() && pending_reads_.front().number <= acknowledged_read &&
         pending_reads_.front().commit_index <= context_.log.get_applied_index()) {
    confirmed_read_ = pending_reads_.front().number;
    pending_reads_.pop_front();
  }
}

void Leader::discard_entries(std::uint64_t snapshot_size_estimate, TimePoint now) {
  Log& log = context_.log;
  LogIndex required_index = log.get_last_index();
  // More entries than this cost more to send than a snapshot.
  std::uint64_t catch_up_size = snapshot_size_estimate;
  for (const FollowerProgress& follower : followers_) {
    if (const std::optional<LogIndex> index = follower.get_required_index(now)) {
      required_index = std::min(required_index, *index);
      catch_up_size = std::max(catch_up_size, kSnapshotFactor * follower.get_snapshot_size());
    }
  }
  const std::uint64_t tail_size = context_.config.retained_log_size;
  log.discard_entries(required_index, tail_size);
  std::uint64_t max_size = kTailFactor * tail_size + catch_up_size;
  if (const MemoryAccount* memory = context_.config.memory_account) {
    max_size = std::min(max_size, tail_size + memory->get_max_backlog_size());
  }
  log.discard_entries(log.get_last_index(), max_size);
}

const char* Leader::poll_failure(TimePoint now) {
  SyncComparison::SyncedIndexes synced_indexes;
  for (FollowerProgress& follower : followers_) {
    follower.advance_state(now);
    // A follower replies within a heartbeat however slow its disk is.
    if (follower.get_reply_time() < now - kMaxElectionTimeout) {
      sync_comparison_.record_absence(synced_indexes.size());
    }
    synced_indexes.push_back(follower.get_match_index());
  }
  synced_indexes.push_back(context_.writer.get_durable_index());
  sync_comparison_.record_progress(synced_indexes, now);
  // A stall counts only while it alone delays a commit. When all disks stall, as they do if they
  // are one device, another leader would commit nothing either.
  const LogIndex durable_index = context_.writer.get_durable_index();
  shortest_write_duration_ =
      std::min(shortest_write_duration_, context_.writer.get_last_write_duration());
  if (std::exchange(polled_durable_index_, durable_index) != durable_index ||
      get_quorum_match_index() <= durable_index) {
    sync_timer_.restart_timer(now, kMaxElectionTimeout);
    stall_start_ = now;
  }
  probe_follower_disks(now);
  if (sync_timer_.poll_expiry(now)) {
    if (now - stall_start_ >= get_tolerated_stall()) {
      return "its sync outlasted the election timeout";
    }
    sync_timer_.restart_timer(now, kHeartbeatInterval);
  }
  return quorum_timer_.poll_expiry(now) ? "too few followers answered within the election timeout"
                                        : nullptr;
}

void Leader::probe_follower_disks(TimePoint now) {
  if (now - stall_start_ < 2 * kHeartbeatInterval ||
      context_.writer.get_durable_index() >= last_command_index_) {
    return;
  }
  std::size_t present_count = 0;
  std::size_t idle_count = 0;
  bool needs_sample = false;
  for (PeerIndex peer = 0; peer < followers_.size(); ++peer) {
    const bool is_present = followers_[peer].get_reply_time().has_value();
    present_count += is_present ? 1 : 0;
    if (is_present && followers_[peer].get_match_index() == context_.log.get_last_index()) {
      ++idle_count;
      // Only writes replace the delay of an earlier stall among a follower's last syncs.
      needs_sample = needs_sample || !sync_comparison_.is_sampled_since(peer, stall_start_) ||
                     sync_comparison_.get_tolerated_delay(peer) > kMaxElectionTimeout;
    }
  }
  if (needs_sample && idle_count >= std::min(present_count, get_majority_size(context_.config))) {
    append_command({});
  }
}

// The next leader would need the disks of a majority of followers to avoid this one.
Duration Leader::get_tolerated_stall() const {
  PeerVector<Duration> stalls;
  for (PeerIndex peer = 0; peer < followers_.size(); ++peer) {
    if (followers_[peer].get_reply_time()) {
      const bool is_sampled = sync_comparison_.is_sampled_since(peer, stall_start_);
      stalls.push_back(std::max(sync_comparison_.get_tolerated_delay(peer),
                                is_sampled ? Duration() : kMinOutageDelay));
    }
  }
  const std::size_t count = std::min(stalls.size(), get_majority_size(context_.config));
  const Duration stall =
      count > 0 ? select_reached_value(stalls, count, std::greater()) : Duration();
  // The others elected nobody while they waited for this replica's vote. If too few of them are
  // present, another election would need this disk too, and delay the work that the term inherits.
  // Later it is worth its cost: an absent replica may have returned and reach only the followers.
  const bool is_disk_needed = count < get_majority_size(context_.config) &&
                              stall_start_ < term_start_time_ + kRequestTimeout;
  return is_disk_needed ? std::max(stall, 2 * shortest_write_duration_) : stall;
}

TimePoint Leader::get_poll_time() const {
  return std::min({quorum_timer_.get_poll_time(), sync_timer_.get_poll_time(), get_round_time()});
}

TimePoint Leader::get_round_time() const {
  const bool has_new_read = !pending_reads_.empty() && pending_reads_.back().number > started_read_;
  return has_new_read || context_.writer.has_unsubmitted_changes() ? round_pacer_.get_send_time()
                                                                   : kNever;
}

void Leader::start_round(TimePoint now) {
  const LogIndex commit_index = context_.log.get_commit_index();
  if (std::exchange(observed_commit_index_, commit_index) != commit_index) {
    commit_time_ = now;
  }
  if (now < get_round_time()) {
    return;
  }
  round_pacer_.record_send(now, context_.config.frame_interval);
  if (now - std::exchange(last_round_time_, now) >= kHeartbeatInterval) {
    load_start_ = now;
  }
  if (context_.writer.has_unsubmitted_changes()) {
    context_.writer.submit_changes(now);
    sync_comparison_.record_write(context_.writer.get_submitted_index(), now);
  }
  if (!pending_reads_.empty()) {
    started_read_ = pending_reads_.back().number;
  }
}

TimePoint Leader::get_send_time(PeerIndex peer) const {
  return followers_.at(peer).get_send_time(started_read_, !is_in_quorum(peer));
}

bool Leader::is_in_quorum(PeerIndex peer) const {
  std::size_t ahead_count = 0;
  for (PeerIndex other = 0; other < followers_.size(); ++other) {
    // Of two equal followers the second trails; otherwise both would stay equal.
    const bool is_ahead = std::pair(followers_[other].get_match_index(), peer) >
                          std::pair(followers_.at(peer).get_match_index(), other);
    ahead_count += is_ahead && followers_[other].get_reply_time() ? 1 : 0;
  }
  return ahead_count < get_quorum_peer_count(context_.config);
}

Append Leader::take_append(PeerIndex peer, TimePoint now) {
  const bool is_loaded = last_round_time_ - load_start_ >= kLoadOnsetDelay &&
                         now - last_round_time_ < kHeartbeatInterval;
  // A shortage of CPU time delays commits too, and an unpaced catch-up would prolong it.
  const Duration max_commit_age =
      followers_.at(peer).is_throttled() ? kMaxElectionTimeout : kHeartbeatInterval;
  const bool is_spare = !is_in_quorum(peer) && now - max_commit_age < commit_time_;
  return followers_.at(peer).take_append(started_read_, is_loaded, is_spare, now);
}

}  // namespace tallytree::raft
