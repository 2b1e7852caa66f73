#include "io/net/peer_transport.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "certificate_authority.h"
#include "protocol/wire/codec.h"
#include "recording_stream.h"

namespace tallytree::net {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

NodeId parse_id(const std::string& text) { return parse_node_id(text).value(); }

// A transport with a node that records its events. The frame "invalid" raises DecodeError.
struct TestNode final : ProtocolNode {
  TestNode(EventLoop& loop, const TransportConfig& config, const TlsConfig& tls)
      : id(config.id), transport(loop, config, TlsContext(tls)) {
    transport.start(*this);
  }

  void handle_connect(NodeId peer, TimePoint /*now*/) override {
    events.push_back("connect " + format_node_id(peer));
  }
  void handle_disconnect(NodeId peer, TimePoint /*now*/) override {
    events.push_back("disconnect " + format_node_id(peer));
  }
  void handle_frame(NodeId /*peer*/, ByteView frame, TimePoint /*now*/) override {
    if (frame == "invalid") {
      throw DecodeError("the frame is invalid");
    }
    frames.emplace_back(frame);
  }
  TimePoint flush(TimePoint /*now*/) override { return kNever; }
  void begin_drain(TimePoint /*now*/) override {}
  [[nodiscard]] bool is_drained() const override { return true; }
  [[nodiscard]] NodeStatus get_status() const override { return {}; }
  [[nodiscard]] Incarnation get_incarnation(NodeId node) const override {
    return incarnations.contains(node) ? incarnations.at(node) : Incarnation();
  }
  void observe_own_incarnation(Incarnation incarnation, TimePoint /*now*/) override {
    if (incarnation > get_incarnation(id) && incarnations.contains(id)) {
      events.emplace_back("fenced");
      transport.close_connections();
    }
  }

  NodeId id;
  PeerTransport transport;
  std::vector<std::string> events;
  std::vector<Bytes> frames;
  std::map<NodeId, Incarnation> incarnations;
};

class PeerTransportTest : public testing::Test {
 protected:
  TlsConfig issue_certificate(const std::string& name) {
    return authority.issue_certificate(TlsRole::kPeer, name);
  }
  std::unique_ptr<TestNode> start_parent(const std::string& name, const TlsConfig& tls) {
    return std::make_unique<TestNode>(
        loop, TransportConfig{parse_id(name), "cluster", "127.0.0.1", 0, {}, {}}, tls);
  }
  std::unique_ptr<TestNode> start_child(const std::string& name, const TlsConfig& tls,
                                        const std::string& cluster_id = "cluster") {
    return std::make_unique<TestNode>(loop,
                                      TransportConfig{parse_id(name),
                                                      cluster_id,
                                                      "127.0.0.1",
                                                      {},
                                                      {parent->id},
                                                      get_parent_endpoints(),
                                                      {},
                                                      child_writer_mode},
                                      tls);
  }
  std::unique_ptr<TestNode> connect_child(const std::string& name) {
    auto child = start_child(name, issue_certificate(name));
    const std::size_t event_count = parent->events.size();
    EXPECT_TRUE(
        wait_until([&] { return !child->events.empty() && parent->events.size() > event_count; }));
    return child;
  }
  PeerEndpoints get_parent_endpoints() {
    return {{parent->id, {"127.0.0.1", parent->transport.get_port()}}};
  }
  void connect_raw_stream(const TlsConfig& tls) {
    const TlsContext context(tls);
    raw.stream.emplace(loop, ConnectOptions{get_parent_endpoints().at(parent->id)}, &context, raw);
  }
  void send_raw_hello(std::uint32_t wire_version, const std::string& name) {
    const Bytes hello = encode(PeerHello{wire_version, "cluster", name});
    raw.stream->get_output() += encode(static_cast<std::uint32_t>(hello.size())) + hello;
  }
  void expect_refusal() {
    EXPECT_TRUE(
        wait_until([&] { return parent->transport.get_connection_counts().refused_count > 0; }));
    EXPECT_THAT(parent->events, IsEmpty());
  }
  bool wait_until(const std::function<bool()>& condition) {
    return loop.run_until(condition, kTestTimeout);
  }

  EventLoop loop;
  TestAuthority authority;
  std::unique_ptr<TestNode> parent = start_parent("root-0", issue_certificate("root-0"));
  RecordingStream raw;
  WriterMode child_writer_mode = WriterMode::kNever;
};

class FrameWriterTest : public PeerTransportTest {
 protected:
  FrameWriterTest() { child_writer_mode = WriterMode::kAlways; }
};

// The large frames exceed the socket's buffer, so the output changes between both threads.
TEST_F(FrameWriterTest, KeepsTheOrderOfFramesWhileTheSocketBlocksAndRepliesArrive) {
  const auto child = connect_child("combiner-7");
  std::vector<Bytes> frames;
  for (std::size_t index = 0; index < 300; ++index) {
    frames.push_back(std::to_string(index) + " 3f2504e0-4f89-41d3-9a0c-0305e82c3301" +
                     create_pattern(index % 100 == 50 ? 8 << 20 : index * 50));
    if (index % 3 == 0) {
      child->transport.send_deferred_frame(
          parent->id, {frames.back().size(), [frame = frames.back()](char* output) {
                         frame.copy(output, frame.size());
                       }});
    } else {
      child->transport.send_frame(parent->id, frames.back());
    }
    parent->transport.send_frame(child->id, "reply");
    ASSERT_TRUE(wait_until([&] { return parent->frames.size() + 20 > index; }));
  }
  ASSERT_TRUE(wait_until([&] {
    return parent->frames.size() == frames.size() && child->frames.size() == frames.size();
  }));
  EXPECT_TRUE(parent->frames == frames);
  EXPECT_THAT(parent->events, ElementsAre("connect combiner-7"));
}

TEST_F(FrameWriterTest, WakesTheLoopWhenBacklogEnds) {
  const auto child = connect_child("combiner-0");
  // Each UUID takes under half of its size on the connection.
  Bytes frame;
  while (frame.size() <= kWritableBacklogSize) {
    frame += "3f2504e0-4f89-41d3-9a0c-0305e82c3301";
  }
  child->transport.send_frame(parent->id, frame);
  bool was_writable = false;
  const BatchHook hook(loop, [&] { was_writable = child->transport.is_writable(parent->id); });
  EXPECT_TRUE(wait_until([&] { return was_writable && parent->frames.size() == 1; }));
}

TEST_F(FrameWriterTest, SendsTheQueuedFramesBeforeTheTransportEnds) {
  auto child = connect_child("combiner-0");
  child->transport.send_frame(parent->id, "last");
  child.reset();
  ASSERT_TRUE(wait_until([&] { return parent->events.size() == 2; }));
  EXPECT_THAT(parent->frames, ElementsAre("last"));
}

TEST_F(FrameWriterTest, ReconnectsAfterAConnectionClosesWithABacklog) {
  const auto child = connect_child("combiner-0");
  child->transport.send_frame(parent->id, "invalid");
  child->transport.send_frame(parent->id, create_pattern(8 << 20));
  ASSERT_TRUE(wait_until([&] { return child->events.size() == 3; }));
  child->transport.send_frame(parent->id, "next");
  ASSERT_TRUE(wait_until([&] { return !parent->frames.empty(); }));
  EXPECT_THAT(parent->frames, ElementsAre("next"));
}

TEST(FrameWriterPolicyTest, NeedsABusyLoopAndFreeCores) {
  EXPECT_TRUE(should_use_writer({{60ms, 5ms}, 100ms}, false));
  EXPECT_FALSE(should_use_writer({{40ms, 0ms}, 100ms}, false));
  EXPECT_TRUE(should_use_writer({{40ms, 0ms}, 100ms}, true));
  EXPECT_FALSE(should_use_writer({{20ms, 0ms}, 100ms}, true));
  EXPECT_FALSE(should_use_writer({{60ms, 30ms}, 100ms}, true));
}

TEST_F(PeerTransportTest, DeliversFramesInOrderAndCountsThem) {
  const auto child = connect_child("combiner-7");
  const std::vector<Bytes> frames{"first", "", create_pattern(kMaxFrameSize), "last"};
  for (const Bytes& frame : frames) {
    child->transport.send_frame(parent->id, frame);
  }
  parent->transport.send_frame(child->id, "reply");
  parent->transport.send_frame(parse_id("combiner-8"), "discarded");
  ASSERT_TRUE(wait_until([&] { return parent->frames.size() == 4 && !child->frames.empty(); }));
  EXPECT_TRUE(parent->frames == frames);
  EXPECT_THAT(child->frames, ElementsAre("reply"));
  const TrafficMeter& traffic = parent->transport.get_traffic();
  EXPECT_EQ(traffic.get_received().frame_count, 5);
  EXPECT_EQ(traffic.get_sent().frame_count, 2);
  EXPECT_EQ(traffic.get_received().frame_sizes.get_sum(),
            child->transport.get_traffic().get_sent().frame_sizes.get_sum());
}

TEST_F(PeerTransportTest, SendsAUuidInSeventeenBytes) {
  const auto child = connect_child("combiner-7");
  const auto& sizes = child->transport.get_traffic().get_sent().frame_sizes;
  const auto hello_size = sizes.get_sum();
  Bytes frame;
  for (int index = 0; index < 1000; ++index) {
    frame += "header 3f2504e0-4f89-41d3-9a0c-0305e82c" + std::to_string(1000 + index);
  }
  child->transport.send_frame(parent->id, frame);
  child->transport.send_frame(parent->id, "last");
  ASSERT_TRUE(wait_until([&] { return parent->frames.size() == 2; }));
  EXPECT_THAT(parent->frames, ElementsAre(frame, "last"));
  EXPECT_LT(sizes.get_sum() - hello_size, 17'100);
}

TEST_F(PeerTransportTest, RunsBatchHooksWhenBacklogEnds) {
  const auto child = connect_child("combiner-0");
  child->transport.send_frame(parent->id, create_pattern(2 << 20));
  EXPECT_FALSE(child->transport.is_writable(parent->id));
  bool was_writable = false;
  const BatchHook hook(loop, [&] { was_writable = child->transport.is_writable(parent->id); });
  ASSERT_TRUE(wait_until([&] { return child->transport.is_writable(parent->id); }));
  EXPECT_TRUE(was_writable);
}

TEST_F(PeerTransportTest, ClosesConnectionInsteadOfSkippingFrameAboveBacklogLimit) {
  const auto child = connect_child("combiner-0");
  const Bytes frame(kMaxFrameSize, 'x');
  child->transport.send_frame(parent->id, frame);
  child->transport.send_frame(parent->id, frame);
  child->transport.send_frame(parent->id, "after the discarded frame");
  ASSERT_TRUE(wait_until([&] { return parent->events.size() == 3; }));
  EXPECT_THAT(parent->frames, IsEmpty());
}

TEST_F(PeerTransportTest, ReconnectsAfterInvalidFrame) {
  const auto child = connect_child("combiner-0");
  child->transport.send_frame(parent->id, "invalid");
  child->transport.send_frame(parent->id, "ignored");
  ASSERT_TRUE(wait_until([&] { return child->events.size() == 3; }));
  EXPECT_THAT(child->events, ElementsAre("connect root-0", "disconnect root-0", "connect root-0"));
  EXPECT_THAT(parent->frames, IsEmpty());
  EXPECT_EQ(parent->transport.get_connection_counts().protocol_error_count, 1);
}

TEST_F(PeerTransportTest, ReconnectsToUpdatedEndpoint) {
  const auto child = connect_child("combiner-0");
  parent = start_parent("root-0", issue_certificate("root-0"));
  child->transport.update_endpoints(get_parent_endpoints());
  ASSERT_TRUE(wait_until([&] { return !parent->events.empty(); }));
  EXPECT_THAT(parent->events, ElementsAre("connect combiner-0"));
}

TEST_F(PeerTransportTest, ReplacesOldConnectionOfSamePeer) {
  connect_raw_stream(issue_certificate("combiner-0"));
  send_raw_hello(kWireVersion, "combiner-0");
  ASSERT_TRUE(wait_until([&] { return !parent->events.empty(); }));
  const auto child = connect_child("combiner-0");
  EXPECT_THAT(parent->events,
              ElementsAre("connect combiner-0", "disconnect combiner-0", "connect combiner-0"));
  EXPECT_TRUE(wait_until([&] { return raw.has_input_ended; }));
}

TEST_F(PeerTransportTest, RefusesAndReportsTheOlderOfTwoProcessesUntilTheLaterOneEnds) {
  const auto older = connect_child("combiner-0");
  auto later = connect_child("combiner-0");
  ASSERT_TRUE(
      wait_until([&] { return parent->transport.get_connection_counts().refused_count >= 3; }));
  EXPECT_THAT(later->events, ElementsAre("connect root-0"));
  EXPECT_THAT(older->events, ElementsAre("connect root-0", "disconnect root-0"));
  ASSERT_EQ(parent->transport.list_duplicate_peers().size(), 1);
  EXPECT_EQ(parent->transport.list_duplicate_peers()[0].id, older->id);

  later.reset();
  EXPECT_TRUE(wait_until([&] { return older->events.size() == 3; }));
}

TEST_F(PeerTransportTest, LowerIncarnationIsFencedWithoutReplacingAConnection) {
  const auto current = connect_child("root-1");
  parent->incarnations[current->id] = {2, 0};
  const auto superseded = start_child("root-1", issue_certificate("root-1"));
  superseded->incarnations[current->id] = {1, 0};
  ASSERT_TRUE(
      wait_until([&] { return parent->transport.get_connection_counts().refused_count > 0; }));
  EXPECT_THAT(superseded->events, ElementsAre("fenced"));
  EXPECT_THAT(parent->events, ElementsAre("connect root-1"));
}

TEST_F(PeerTransportTest, FencedNodeClosesAndRefusesConnections) {
  const auto child = connect_child("combiner-0");
  parent->transport.close_connections();
  ASSERT_TRUE(wait_until(
      [&] { return child->transport.get_connection_counts().protocol_error_count > 0; }));
  EXPECT_THAT(parent->events, ElementsAre("connect combiner-0", "disconnect combiner-0"));
}

TEST_F(PeerTransportTest, ClosesConnectionOnOversizedFrame) {
  connect_raw_stream(issue_certificate("combiner-0"));
  send_raw_hello(kWireVersion, "combiner-0");
  raw.stream->get_output() += encode(static_cast<std::uint32_t>(kMaxFrameSize + 1));
  ASSERT_TRUE(wait_until([&] { return parent->events.size() == 2; }));
  EXPECT_EQ(parent->events.back(), "disconnect combiner-0");
}

TEST_F(PeerTransportTest, RefusesGatewayCertificateUsedAsReplica) {
  const auto child = start_child("root-1", issue_certificate("gateway-0"));
  expect_refusal();
  EXPECT_THAT(child->events, IsEmpty());
}

TEST_F(PeerTransportTest, RefusesHelloThatDoesNotMatchCertificate) {
  const auto child = start_child("root-1", issue_certificate("combiner-0"));
  expect_refusal();
}

TEST_F(PeerTransportTest, RefusesReplicaOfAnotherShard) {
  parent = start_parent("shard-0-0", issue_certificate("shard-0-0"));
  const auto child = start_child("shard-1-1", issue_certificate("shard-1-1"));
  expect_refusal();
}

TEST_F(PeerTransportTest, RefusesCertificateOfForeignAuthority) {
  const TestAuthority foreign_authority;
  TlsConfig tls = foreign_authority.issue_certificate(TlsRole::kPeer, "root-1");
  tls.ca_file = authority.get_ca_file();
  const auto child = start_child("root-1", tls);
  expect_refusal();
  EXPECT_THAT(child->events, IsEmpty());
}

TEST_F(PeerTransportTest, RefusesClientWithoutCertificate) {
  connect_raw_stream({TlsRole::kClient, authority.get_ca_file()});
  send_raw_hello(kWireVersion, "root-1");
  expect_refusal();
}

TEST_F(PeerTransportTest, RefusesAnotherClusterId) {
  const auto child = start_child("root-1", issue_certificate("root-1"), "another");
  expect_refusal();
  EXPECT_THAT(child->events, IsEmpty());
}

TEST_F(PeerTransportTest, RefusesAnotherWireVersion) {
  connect_raw_stream(issue_certificate("root-1"));
  send_raw_hello(kWireVersion + 1, "root-1");
  expect_refusal();
  // The peer receives a hello too, from which it can report both versions.
  Decoder decoder(raw.received);
  std::ignore = decoder.read<std::uint32_t>();
  const auto hello = decoder.read<PeerHello>();
  EXPECT_EQ(hello.wire_version, kWireVersion);
  EXPECT_THAT(hello.refusal, testing::HasSubstr("every node must run the same release"));
}

TEST_F(PeerTransportTest, RefusesParentWithCertificateOfAnotherNode) {
  parent = start_parent("root-0", issue_certificate("gateway-0"));
  const auto child = start_child("root-1", issue_certificate("root-1"));
  ASSERT_TRUE(wait_until(
      [&] { return child->transport.get_connection_counts().protocol_error_count > 0; }));
  EXPECT_THAT(child->events, IsEmpty());
}

class MovedPeerTest : public PeerTransportTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Roles, MovedPeerTest, testing::Values("root-1", "combiner-0"));

TEST_P(MovedPeerTest, RefusesPreviousHost) {
  const auto child = connect_child(GetParam());
  parent->transport.update_endpoints({{child->id, {"127.0.0.1", 1}}});
  EXPECT_EQ(parent->transport.get_peer_count(), 1);
  parent->transport.update_endpoints({{child->id, {"127.0.0.2", 1}}});
  EXPECT_THAT(parent->events, ElementsAre("connect " + GetParam(), "disconnect " + GetParam()));
  parent->events.clear();
  expect_refusal();
}

TEST_F(PeerTransportTest, KeepsConnectionUntilItsAuthorityIsRemoved) {
  const auto child = connect_child("root-1");
  const TestAuthority new_authority;
  TlsConfig tls = new_authority.issue_certificate(TlsRole::kPeer, "root-0");
  tls.ca_file.replace_filename("both.crt");
  std::ofstream(tls.ca_file) << std::ifstream(authority.get_ca_file()).rdbuf()
                             << std::ifstream(new_authority.get_ca_file()).rdbuf();
  parent->transport.update_tls(TlsContext(tls));
  child->transport.send_frame(parent->id, "frame");
  ASSERT_TRUE(wait_until([&] { return !parent->frames.empty(); }));
  EXPECT_THAT(parent->events, ElementsAre("connect root-1"));

  tls.ca_file = new_authority.get_ca_file();
  parent->transport.update_tls(TlsContext(tls));
  EXPECT_THAT(parent->events, ElementsAre("connect root-1", "disconnect root-1"));
  child->transport.update_tls(
      TlsContext(new_authority.issue_certificate(TlsRole::kPeer, "root-1")));
  EXPECT_TRUE(wait_until([&] { return parent->transport.get_peer_count() == 1; }));
}

}  // namespace
}  // namespace tallytree::net
