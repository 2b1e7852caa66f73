// A shard leader's refusals, with the test as a gateway that ignores its quota.
#include "protocol/shard/shard_node.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "protocol/root/root_node.h"
#include "support/memory_log_store.h"
#include "unit/tree/cpu_environment.h"

namespace tallytree {
namespace {

constexpr NodeId kGateway{Role::kGateway, 0, 0};

struct ReplicaHost : CpuEnvironment {
  ReplicaHost(NodeId id, TimePoint now) : random_state(id.index) {
    if (id.role == Role::kRoot) {
      node = std::make_unique<RootNode>(TreeConfig{.id = id}, raft::ReplicaConfig{.id = id}, *this,
                                        store, now);
    } else {
      node = std::make_unique<ShardNode>(TreeConfig{.id = id}, raft::ReplicaConfig{.id = id}, *this,
                                         store, now);
    }
  }

  void send_frame(NodeId peer, ByteView frame) override { sent_frames.emplace_back(peer, frame); }
  [[nodiscard]] std::uint64_t generate_random() override {
    return random_state = random_state * 6364136223846793005U + 1442695040888963407U;
  }

  std::uint64_t random_state;
  std::vector<std::pair<NodeId, Bytes>> sent_frames;
  raft::MemoryLogStore store;
  std::unique_ptr<ReplicaNode> node;
};

class ShardNodeTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const Role role : {Role::kRoot, Role::kShard}) {
      for (std::uint16_t index = 0; index < 3; ++index) {
        const NodeId id{role, 0, index};
        ReplicaNode& node = *hosts.try_emplace(id, id, now).first->second.node;
        for (auto& [peer, host] : hosts) {
          if (peer != id) {
            host.node->handle_connect(id, now);
            node.handle_connect(peer, now);
          }
        }
      }
    }
    run_for(100ms);
    hosts.at({Role::kRoot, 0, 0}).node->request_bootstrap(now);
    hosts.at({Role::kShard, 0, 0}).node->request_bootstrap(now);
    run_for(2s);
    const auto entry = std::ranges::find_if(hosts, [](const auto& candidate) {
      return candidate.first.role == Role::kShard && candidate.second.node->is_leader();
    });
    ASSERT_NE(entry, hosts.end());
    leader = entry->second.node.get();
    leader->handle_connect(kGateway, now);
    send_claims(0, kRequestTimeout);
    ASSERT_GT(quota.window, 0);
  }

  void run_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      for (auto& [id, host] : hosts) {
        if (!are_root_disks_stalled || id.role != Role::kRoot) {
          host.store.complete_all_writes();
        }
        (void)host.node->flush(now);
        for (const auto& [peer, frame] : std::exchange(host.sent_frames, {})) {
          if (peer != kGateway) {
            hosts.at(peer).node->handle_frame(id, frame, now);
          } else if (id.role == Role::kShard) {
            receive_answers(frame);
          } else if (const auto update = Decoder(frame).read<DownHeader>().directory_update;
                     update && !update->records.empty()) {
            sale = update->records.front();
          }
        }
      }
    }
  }

  void receive_answers(ByteView frame) {
    Decoder decoder(frame);
    if (const ByteView quotas = decoder.read<DownHeader>().quotas; !quotas.empty()) {
      quota = Decoder(quotas).read<QuotaAssignment>().quota;
    }
    while (!decoder.is_empty()) {
      const auto run = decoder.read<AnswerRun>();
      refused_count += run.answer.status == Status::kOverloaded ? run.count : 0;
    }
  }

  void create_sale() {
    const Bytes request = encode(encode(Request(CreateRequest{"sale", {.capacity = 100'000'000}})));
    for (auto& [id, host] : hosts) {
      if (id.role == Role::kRoot && host.node->is_leader()) {
        host.node->handle_connect(kGateway, now);
        host.node->handle_frame(
            kGateway,
            encode(UpHeader{.frame_number = 1, .is_active = true, .shard_count = 1}) +
                encode(RequestRun{get_request_lane(kRootGroup), 0, 1000, request}),
            now);
      }
    }
    run_for(100ms);
  }

  // Sends `run_count` full runs of new keys in one frame, and waits for the immediate answers.
  void send_claims(std::size_t run_count, Duration remaining_time) {
    Bytes frame = encode(UpHeader{.frame_number = ++frame_number, .is_active = true});
    for (std::size_t index = 0; index < run_count; ++index, sequence += kMaxRequestRunCount) {
      Bytes requests;
      for (std::size_t offset = 0; offset < kMaxRequestRunCount; ++offset) {
        const std::string key = std::to_string(sequence + offset);
        requests += encode(encode(Request(ClaimRequest{sale.id, 1, key, sale.opening_count})));
      }
      frame += encode(RequestRun{get_request_lane(get_shard_group(0)), sequence,
                                 static_cast<std::uint16_t>(remaining_time / 1ms), requests});
    }
    leader->handle_frame(kGateway, frame, now);
    run_for(20ms);
  }

  TimePoint now = TimePoint() + 1h;
  std::map<NodeId, ReplicaHost> hosts;
  ReplicaNode* leader = nullptr;
  std::uint64_t frame_number = 0;
  SequenceNumber sequence = 0;
  SaleRecord sale{.id = 1};
  LaneQuota quota;
  std::size_t refused_count = 0;
  bool are_root_disks_stalled = false;
};

TEST_F(ShardNodeTest, RefusesClaimsWithoutTimeForTheirAnswer) {
  send_claims(1, kMaxEchoDelay + 10ms);
  EXPECT_EQ(refused_count, 0);
  send_claims(1, kMaxEchoDelay - 10ms);
  EXPECT_EQ(refused_count, kMaxRequestRunCount);
  EXPECT_EQ(leader->get_status().claims_received, kMaxRequestRunCount);
}

TEST_F(ShardNodeTest, KeepsABacklogUpToItsLimit) {
  send_claims(get_max_backlog_count(quota) / kMaxRequestRunCount, kRequestTimeout);
  EXPECT_EQ(refused_count, 0);
}

TEST_F(ShardNodeTest, RefusesTheBacklogBeyondItsLimit) {
  // The leader starts less than half of the excess before it trims.
  const std::size_t excess_count = quota.window;
  send_claims((get_max_backlog_count(quota) + excess_count) / kMaxRequestRunCount, kRequestTimeout);
  EXPECT_GT(refused_count, excess_count / 2);
  EXPECT_LE(refused_count, excess_count);
}

TEST_F(ShardNodeTest, LogsLittleMoreThanItsWindowWhileTheRootCannotCommit) {
  create_sale();
  are_root_disks_stalled = true;
  // The window grows once, when the leader has measured its rate.
  for (int round = 0; round < 2; ++round) {
    send_claims(3 * quota.window / 2 / kMaxRequestRunCount, kRequestTimeout);
    run_for(250ms);
  }
  EXPECT_GE(leader->get_status().stored_key_count, quota.window);
  EXPECT_LE(leader->get_status().stored_key_count, quota.window * 3 / 2);
}

}  // namespace
}  // namespace tallytree
