// A group of five decides with exactly three replicas, and one of them then gets an old disk.
// Random faults rarely leave the other two uninformed for so long. The SafetyChecker sees every
// step.
#include <gtest/gtest.h>

#include <algorithm>

#include "group_fixture.h"

namespace tallytree::raft {
namespace {

// A converged group whose network loses the frames that `is_delivered` refuses.
class FilteredGroup : public TestGroup {
 public:
  using Filter = std::function<bool(ReplicaIndex from, ReplicaIndex to, const Frame& frame)>;

  FilteredGroup() : TestGroup(1, {.replica_count = kMaxReplicaCount}) {
    first_leader = initialize_group(*this);
    first_term = get_status(first_leader).term;
    frame_router = [this](ReplicaIndex from, ReplicaIndex to, const Bytes& bytes) {
      const Frame frame = decode_frame(bytes);
      if (frame.vote_request && !frame.vote_request->is_pre_vote) {
        vote_requests_[{from, to}] = bytes;
      }
      if (frame.vote_grant && !frame.vote_grant->is_pre_vote) {
        vote_grants_[{from, to}] = bytes;
      }
      if (!is_delivered || is_delivered(from, to, frame)) {
        deliver_frame(from, to, bytes, network_delay);
      }
    };
  }

  // Makes the first `count` replicas candidates of the next term, which no other replica learns.
  void start_candidates(ReplicaIndex count) {
    is_delivered = [this, count](ReplicaIndex from, ReplicaIndex /*to*/, const Frame& frame) {
      if (frame.vote_request) {
        return frame.term == first_term && from < count;
      }
      if (frame.vote_grant) {
        return frame.term == first_term;
      }
      return frame.recovery_query || (frame.recovery_answer && !frame.append);
    };
    run_for(3s);
    for (ReplicaIndex index = 0; index < get_size(); ++index) {
      EXPECT_EQ(get_status(index).term, index < count ? first_term + 1 : first_term);
    }
  }

  // Delivers the last vote request that `candidate` has sent to `voter`.
  void deliver_vote_request(ReplicaIndex candidate, ReplicaIndex voter) {
    deliver_frame(candidate, voter, vote_requests_.at({candidate, voter}), network_delay);
    run_for(20ms);
  }

  // Delivers the last vote that `voter` has sent to `candidate`, if any.
  void deliver_vote_grant(ReplicaIndex candidate, ReplicaIndex voter) {
    if (const auto grant = vote_grants_.find({voter, candidate}); grant != vote_grants_.end()) {
      deliver_frame(voter, candidate, grant->second, network_delay);
    }
    run_for(20ms);
  }

  void exchange_vote(ReplicaIndex candidate, ReplicaIndex voter) {
    deliver_vote_request(candidate, voter);
    deliver_vote_grant(candidate, voter);
  }

  void restart_with_disk(ReplicaIndex index, const MemoryLogStore::Disk& disk) {
    replace_disk(index, disk);
    start_replica(index);
    run_for(100ms);
    EXPECT_NE(get_status(index).state, RaftState::kRecovering);
  }

  void expect_convergence() {
    is_delivered = nullptr;
    EXPECT_TRUE(run_until([this] { return is_converged(); }, 10s));
  }

  Filter is_delivered;
  ReplicaIndex first_leader = 0;
  Term first_term = 0;

 private:
  // By sender and receiver.
  std::map<std::pair<ReplicaIndex, ReplicaIndex>, Bytes> vote_requests_;
  std::map<std::pair<ReplicaIndex, ReplicaIndex>, Bytes> vote_grants_;
};

TEST(RaftSimulation, GroupOfFiveKeepsATermThatAVoterForgets) {
  FilteredGroup group;
  const MemoryLogStore::Disk backup = group.get_node(2).store.get_disk();
  group.start_candidates(1);
  group.exchange_vote(0, 2);
  group.exchange_vote(0, 3);
  ASSERT_EQ(group.get_status(0).state, RaftState::kLeader);

  group.restart_with_disk(2, backup);
  EXPECT_TRUE(group.get_status(2).is_ready);
  group.expect_convergence();
}

TEST(RaftSimulation, GroupOfFiveElectsNoRivalWithAVoterThatForgetsItsVote) {
  FilteredGroup group;
  const MemoryLogStore::Disk backup = group.get_node(2).store.get_disk();
  group.start_candidates(2);
  group.exchange_vote(0, 2);
  group.exchange_vote(0, 3);
  group.exchange_vote(1, 4);
  ASSERT_EQ(group.get_status(0).state, RaftState::kLeader);

  group.restart_with_disk(2, backup);
  group.exchange_vote(1, 2);
  EXPECT_EQ(group.get_status(1).state, RaftState::kCandidate);
  group.expect_convergence();
}

TEST(RaftSimulation, GroupOfFiveCountsNoDelayedVoteThatItsVoterForgets) {
  FilteredGroup group;
  const MemoryLogStore::Disk backup = group.get_node(2).store.get_disk();
  group.set_disk_stalled(0, true);
  group.start_candidates(1);
  group.deliver_vote_request(0, 2);

  // The candidate loses its unsynced term, and the only other replica that knows it is silent.
  group.kill_replica(2);
  group.kill_replica(0);
  group.set_disk_stalled(0, false);
  group.start_replica(0);
  group.run_for(100ms);
  group.restart_with_disk(2, backup);

  group.start_candidates(1);
  group.deliver_vote_grant(0, 2);
  group.exchange_vote(0, 3);
  EXPECT_EQ(group.get_status(0).state, RaftState::kCandidate);
  group.expect_convergence();
}

TEST(RaftSimulation, GroupOfFiveKeepsACommitThatAFollowerForgets) {
  // Of equal logs, the lowest index campaigns: in turn the restored replica and another one.
  for (std::ptrdiff_t rotation = 0; rotation < std::ptrdiff_t{kMaxPeerCount}; ++rotation) {
    FilteredGroup group;
    const ReplicaIndex leader = group.first_leader;
    std::vector<ReplicaIndex> followers = group.list_peers(leader);
    std::rotate(followers.begin(), followers.begin() + rotation, followers.end());
    const MemoryLogStore::Disk backup = group.get_node(followers[0]).store.get_disk();
    const std::size_t commit_count = group.get_commit_count();
    group.is_delivered = [&](ReplicaIndex /*from*/, ReplicaIndex to, const Frame& /*frame*/) {
      return to != followers[2] && to != followers[3];
    };
    group.propose_command(leader, "x");
    group.run_for(30ms);
    ASSERT_EQ(group.get_commit_count(), commit_count + 1);

    group.pause_replica(leader);
    group.is_delivered = nullptr;
    group.restart_with_disk(followers[0], backup);
    group.pause_replica(followers[1]);
    group.run_for(3s);
    EXPECT_FALSE(group.find_leader());

    group.resume_replica(leader);
    group.resume_replica(followers[1]);
    group.expect_convergence();
  }
}

}  // namespace
}  // namespace tallytree::raft
