#include "protocol/raft/recovery.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace tallytree::raft {
namespace {

// The first entry of every log. No leader has its term, because campaigning needs a non-empty log
// and raises the term. Replicas that create it independently therefore create the same log.
constexpr LogPosition kFirstPosition = {.term = 1, .index = 1};
// Exceeds the number of elections that a group can hold: ten a second take 13 years.
constexpr std::uint64_t kTermStep = std::uint64_t{1} << 32U;

}  // namespace

bool Recovery::permits_vote(LogPosition last) const {
  if (is_ready_) {
    return true;
  }
  const bool is_behind_all_answers = context_.log.get_last() < lowest_answer_;
  return floor_ && last >= *floor_ && !is_behind_all_answers;
}

void Recovery::request_bootstrap() {
  if (is_bootstrap_requested_ || context_.log.get_last_index() > 0) {
    return;
  }
  // Answers that predate the request do not count.
  is_bootstrap_requested_ = true;
  nonce_.reset();
  query_time_ = kImmediately;
}

void Recovery::handle_connect(PeerIndex peer) { peers_[peer].is_query_due = !peers_[peer].answer; }

void Recovery::handle_query(PeerIndex peer, const RecoveryQuery& query, Incarnation sender) {
  peers_[peer].nonce_to_echo = query.nonce;
  peers_[peer].has_querier_incarnation = sender.is_set();
  context_.writer.raise_reserved_term(query.reserved_term);
}

bool Recovery::handle_answer(PeerIndex peer, Term term, const GroupIncarnations& incarnations,
                             const RecoveryAnswer& answer) {
  if (answer.nonce != nonce_) {
    return false;
  }
  peers_[peer].answer_incarnations = incarnations;
  peers_[peer].answer = answer.last;
  peers_[peer].is_recovering = answer.is_recovering;
  peers_[peer].is_log_incomplete = answer.is_log_incomplete;
  highest_answer_term_ = std::max(highest_answer_term_, term);
  context_.writer.raise_reserved_term(answer.reserved_term);
  PeerVector<LogPosition> answers;
  for (const Peer& other : peers_) {
    if (other.answer) {
      answers.push_back(*other.answer);
    }
  }
  if (!has_enough_answers(answers.size())) {
    return false;
  }
  nonce_.reset();
  if (!incarnations_.get_own().is_set()) {
    incarnations_.choose_own();
    query_time_ = kNever;
    return false;
  }
  if (!are_answers_current()) {
    // The next query carries the merged incarnations to all peers, so their answers agree.
    query_time_ = kImmediately;
    return false;
  }
  if (needs_reservation()) {
    reserve_term();
    return false;
  }
  // In term 0 no replica has a log, so only a bootstrap can create a leader.
  if (count_complete_logs() < get_majority_size(context_.config) && choose_term() > 0) {
    if (query_term_ == 0) {
      // Some answers may precede the bootstrap, when every log is incomplete at first.
      query_time_ = kImmediately;
      return false;
    }
    record_majority_loss();
  }
  const auto [lowest_answer, highest_answer] = std::ranges::minmax(answers);
  set_floor(lowest_answer, highest_answer);
  return finish_bootstrap(highest_answer);
}

std::size_t Recovery::count_complete_logs() const {
  const auto is_complete = [](const Peer& peer) { return peer.answer && !peer.is_log_incomplete; };
  return std::ranges::count_if(peers_, is_complete) +
         (context_.writer.get_hard_state().is_log_incomplete ? 0 : 1);
}

// A majority without this replica has a member of every quorum that its earlier process was in. If
// too many of these logs are incomplete, a silent peer can have the only copy of a commit.
bool Recovery::has_enough_answers(std::size_t answer_count) const {
  const std::size_t majority_size = get_majority_size(context_.config);
  return answer_count == peers_.size() ||
         (answer_count >= majority_size && !is_bootstrap_requested_ &&
          (count_complete_logs() >= majority_size || !incarnations_.get_own().is_set()));
}

// The count is stored no later than the end of is_log_incomplete, and precedes every vote and
// acknowledgement of this process. See model/majority_loss.pml.
void Recovery::record_majority_loss() {
  if (loss_incarnations_ == incarnations_.get_advertised()) {
    return;
  }
  loss_incarnations_ = incarnations_.get_advertised();
  context_.writer.merge_majority_losses(
      {context_.writer.get_hard_state().majority_losses.detected_count + 1});
  spdlog::critical("{}: only {} of {} replicas have kept their logs, so commits may be lost",
                   format_node_id(context_.config.id), count_complete_logs(),
                   context_.config.replica_count);
}

// Each answer's peer must have stored this incarnation, and so refuse this id's older processes. No
// answer may come from a process that another peer, or this replica, knows to be superseded.
bool Recovery::are_answers_current() const {
  const GroupIncarnations expected = incarnations_.get_advertised();
  return std::all_of(peers_.begin(), peers_.end(), [&expected](const Peer& peer) {
    return !peer.answer || peer.answer_incarnations == expected;
  });
}

Term Recovery::choose_term() const {
  return std::max({highest_answer_term_, context_.writer.get_term(), own_reservation_});
}

// In a group of five, two lost disks can leave the silent peer as the only one that knows a term. A
// second leader of that term would write other entries at the same positions, and log matching
// would accept both.
bool Recovery::needs_reservation() const {
  const auto is_silent = [](const Peer& peer) { return !peer.answer; };
  const auto is_recovering = [](const Peer& peer) { return peer.answer && peer.is_recovering; };
  // In term 0 all these logs are empty, so none of their replicas can campaign.
  return !floor_ && own_reservation_ == 0 && choose_term() > 0 &&
         std::ranges::any_of(peers_, is_silent) && std::ranges::any_of(peers_, is_recovering);
}

// The forgotten term can follow an earlier step. Four replicas have stored that step before its
// first use, so one of the answers has reported it. See model/term_reservation.pml.
void Recovery::reserve_term() {
  own_reservation_ =
      std::max(choose_term(), context_.writer.get_hard_state().reserved_term) + kTermStep;
  context_.writer.raise_reserved_term(own_reservation_);
  query_time_ = kImmediately;
}

void Recovery::set_floor(LogPosition lowest_answer, LogPosition highest_answer) {
  const LogPosition floor = std::max(highest_answer, context_.log.get_last());
  if (!floor_) {
    // A vote for itself, which it never collects, spends the vote.
    const Term term = choose_term();
    context_.writer.set_hard_state({term, get_own_replica_index(context_.config)});
    lowest_floor_ = floor;
    spdlog::info("{}: recovered term {}; last index {}, vote floor index {}",
                 format_node_id(context_.config.id), term, context_.log.get_last_index(),
                 floor.index);
  }
  floor_ = floor;
  lowest_floor_ = std::min(lowest_floor_, floor);
  lowest_answer_ = lowest_answer;
}

bool Recovery::finish_bootstrap(LogPosition best_answer) {
  const bool is_group_empty = best_answer.index == 0 && context_.log.get_last_index() == 0;
  is_bootstrap_requested_ = is_bootstrap_requested_ && is_group_empty;
  // Replicas that have not yet recovered from their first start would look like lost disks.
  if (!is_bootstrap_requested_ || !is_ready_ ||
      count_complete_logs() < context_.config.replica_count) {
    return false;
  }
  is_bootstrap_requested_ = false;
  if (context_.writer.get_term() < kFirstPosition.term) {
    context_.writer.set_hard_state({.term = kFirstPosition.term});
  }
  context_.writer.append_entry({.index = kFirstPosition.index, .term = kFirstPosition.term});
  spdlog::info("{}: created the group", format_node_id(context_.config.id));
  return true;
}

void Recovery::advance_state(TimePoint now) {
  if (incarnations_.poll_own_durability()) {
    // Answers that predate the incarnation do not count.
    nonce_.reset();
    query_time_ = kImmediately;
  }
  if (!is_ready_ && floor_ && context_.writer.get_durable_position() >= lowest_floor_) {
    context_.writer.set_log_incomplete(false);
    // Readiness means that the group survives the loss of another disk, which needs the term too.
    if (context_.writer.is_hard_state_durable()) {
      is_ready_ = true;
      query_time_ = kImmediately;
      spdlog::info("{}: ready at index {}", format_node_id(context_.config.id),
                   context_.writer.get_durable_index());
    }
  }
  if (now < get_poll_time()) {
    return;
  }
  query_time_ = now + kMinElectionTimeout;
  // An incomplete query keeps its nonce, so it completes at any round-trip time.
  if (!nonce_) {
    nonce_ = context_.environment.generate_random();
    query_term_ = choose_term();
    for (Peer& peer : peers_) {
      peer.answer.reset();
    }
  }
  for (Peer& peer : peers_) {
    peer.is_query_due = !peer.answer || peer.is_log_incomplete;
  }
}

TimePoint Recovery::get_poll_time() const { return needs_answers() ? query_time_ : kNever; }

// A querier without an incarnation only reads the incarnations, so it need not wait.
bool Recovery::can_answer(PeerIndex peer) const {
  return peers_[peer].nonce_to_echo &&
         (!peers_[peer].has_querier_incarnation ||
          (incarnations_.get_own().is_set() && context_.writer.is_hard_state_durable()));
}

// The querier is the fourth replica that stores its reservation.
bool Recovery::can_query(PeerIndex peer) const {
  return peers_[peer].is_query_due && nonce_ &&
         (own_reservation_ == 0 || floor_ || context_.writer.is_hard_state_durable());
}

bool Recovery::has_message(PeerIndex peer) const { return can_answer(peer) || can_query(peer); }

void Recovery::fill_frame(PeerIndex peer, Frame& frame) {
  if (nonce_ && can_query(peer)) {
    peers_[peer].is_query_due = false;
    frame.recovery_query = {*nonce_, own_reservation_};
  }
  if (const auto nonce =
          can_answer(peer) ? std::exchange(peers_[peer].nonce_to_echo, {}) : std::nullopt) {
    // Includes unsynced entries: a leader may yet commit them with an acknowledgement that the
    // peer sent before it lost its disk.
    const HardState& state = context_.writer.get_hard_state();
    frame.recovery_answer = {*nonce, context_.log.get_last(), !has_floor(), state.reserved_term,
                             state.is_log_incomplete};
  }
}

}  // namespace tallytree::raft
