#include "scripted_replica.h"

#include <algorithm>
#include <string>
#include <utility>

namespace tallytree::raft {

MemoryLogStore::Disk make_disk(Term term, std::initializer_list<Term> entry_terms) {
  MemoryLogStore::Disk disk = {.hard_state = {.term = term}};
  for (const Term entry_term : entry_terms) {
    const LogIndex index(disk.entries.size() + 1);
    disk.entries.push_back({index, entry_term, share_bytes(std::to_string(index.get_value()))});
  }
  return disk;
}

ScriptedReplica::ScriptedReplica(MemoryLogStore::Disk disk, const ReplicaConfig& config,
                                 Start start)
    : frame_interval_(config.frame_interval) {
  environment.frame_handler = [this](ReplicaIndex peer, ByteView frame) {
    sent_frames.at(peer).push_back(decode_frame(frame_storage_.emplace_back(frame)));
  };
  std::fill_n(incarnations.begin() + 1, config.replica_count - 1, Incarnation{1, 0});
  store.restore_disk(std::move(disk));
  replica = std::make_unique<Replica>(config, environment, store, state_machine, now);
  for (const ReplicaIndex peer : list_peers(0, config.replica_count)) {
    replica->handle_connect(make_replica_id(peer), now);
  }
  run_step();
  if (start == Start::kWithIncarnation) {
    for (ReplicaIndex peer = 1; peer <= get_majority_size(config); ++peer) {
      answer_query(peer, 0, {});
    }
    complete_writes();
    incarnations[0] = replica->get_incarnation(make_replica_id(0));
  }
}

void ScriptedReplica::run_step() {
  now += frame_interval_;
  replica->advance_state(now);
  std::ignore = replica->flush(now);
}

void ScriptedReplica::run_for(Duration duration) {
  for (const TimePoint end = now + duration; now < end;) {
    run_step();
  }
}

void ScriptedReplica::receive_frame(ReplicaIndex peer, Frame frame) {
  if (frame.incarnations == GroupIncarnations{}) {
    frame.incarnations = incarnations;
  }
  frame.replica_count = static_cast<std::uint8_t>(get_status().replica_count);
  replica->handle_frame(make_replica_id(peer), encode(frame), now);
  run_step();
}

void ScriptedReplica::complete_writes() {
  store.complete_all_writes();
  run_step();
}

void ScriptedReplica::answer_query(ReplicaIndex peer, Term term, LogPosition last) {
  const std::uint64_t nonce = take_message(peer, &Frame::recovery_query).value().nonce;
  receive_frame(peer, {.term = term, .recovery_answer = RecoveryAnswer{nonce, last}});
}

void ScriptedReplica::recover_with(Term term, LogPosition first_answer, LogPosition second_answer) {
  answer_query(1, term, first_answer);
  answer_query(2, term, second_answer);
  complete_writes();
}

void ScriptedReplica::recover_unchanged() {
  const MemoryLogStore::Disk& disk = store.get_disk();
  const LogPosition last = {disk.entries.empty() ? 0 : disk.entries.back().term,
                            LogIndex(disk.entries.size())};
  recover_with(disk.hard_state.term, last, last);
}

VoteRequest ScriptedReplica::start_candidacy() {
  run_for(kMaxElectionTimeout + 10ms);
  const std::uint64_t id = take_message(1, &Frame::vote_request).value().election_id;
  receive_frame(1, {.term = get_status().term, .vote_grant = VoteGrant{id, true}});
  return take_message(1, &Frame::vote_request).value();
}

void ScriptedReplica::elect_replica() {
  const std::uint64_t id = start_candidacy().election_id;
  complete_writes();
  receive_frame(1, {.term = get_status().term, .vote_grant = VoteGrant{id, false}});
}

void ScriptedReplica::establish_leader() {
  elect_replica();
  complete_writes();
  receive_reply(1, {.match_index = store.get_disk().get_last_index()});
  sent_frames = {};
}

bool ScriptedReplica::request_vote(ReplicaIndex peer, Term term, LogPosition last) {
  receive_frame(peer, {.term = term, .vote_request = VoteRequest{7, false, last}});
  complete_writes();
  return take_message(peer, &Frame::vote_grant).has_value();
}

void ScriptedReplica::receive_reply(ReplicaIndex peer, const AppendReply& reply) {
  receive_frame(peer, {.term = get_status().term, .append_reply = reply});
}

}  // namespace tallytree::raft
