#include "server/api/live_feed.h"

#include <fmt/format.h>

#include "api_fixture.h"

namespace tallytree {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

constexpr ByteView kSynchronized = "event: synchronized\ndata: {}\nid: 1\n\n";
// Under a sanitizer, the updates that a slow client leaves unread can outlast stall_timeout.
constexpr ClientLimits kSlowClientLimits{.stall_timeout = 1h};

class LiveFeedTest : public ApiTest {
 protected:
  LiveFeedTest() { port.grants.set_subscribed(true); }

  void store_sale(const std::string& name, SaleState state, SeatCount capacity = 100,
                  SeatCount offered_position = 0) {
    const SaleRecord* previous = directory.find_by_name(name);
    const std::uint64_t version = directory.get_version() + 1;
    server->service.handle_sale_change(*directory.store_record(
        {.id = previous == nullptr ? SaleId(version) : previous->id,
         .version = version,
         .name = name,
         .settings = {.capacity = capacity},
         .state = state,
         .has_alarm_fired = state == SaleState::kSoldOut || state == SaleState::kDeleted,
         .offered_position = offered_position}));
    directory.advance_version(version);
  }
  void store_sales(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      store_sale(fmt::format("{:064}", index), SaleState::kOpen);
    }
  }
  void set_granted(SeatCount granted) {
    Bytes counts;
    for (const auto& [version, record] : directory.get_records()) {
      append_encoded(counts, GrantCount{record->id, granted});
    }
    port.grants.merge_update({true, counts}, directory, {});
    server->service.handle_grant_update();
  }
  // HTTP/1.0 has no chunks.
  TestClient request_feed(std::string_view prefix, std::string_view headers = "") {
    TestClient client = connect_http();
    client.send_bytes(
        fmt::format("GET /v1/events?prefix={} HTTP/1.0\r\nAuthorization: Bearer {}\r\n{}\r\n",
                    prefix, kClientToken, headers));
    wait_until([&] {
      return !port.operations.empty() &&
             std::holds_alternative<ResolveSale>(port.operations.back().operation);
    });
    return client;
  }
  TestClient open_feed(std::string_view prefix, std::string_view headers = "") {
    port.operations.clear();
    TestClient client = request_feed(prefix, headers);
    for (const auto& [version, record] : directory.get_records()) {
      port.sales[record->name] = *record;
    }
    complete_operation(port.operations.size() - 1, {Status::kUnknownSale});
    return client;
  }

  SaleDirectory directory;
};

Bytes format_event(std::string_view event, std::string_view sale, SaleId id, std::string_view state,
                   SeatCount remaining, SeatCount capacity = 100) {
  return fmt::format(
      "event: {}\ndata: {{\"sale\":\"{}\",\"sale_id\":{},\"state\":\"{}\",\"capacity\":{},"
      "\"remaining\":{}}}\n\n",
      event, sale, id, state, capacity, remaining);
}

Bytes format_offer(std::string_view sale, SaleId id, SeatCount position) {
  return fmt::format(
      "event: offered\ndata: {{\"sale\":\"{}\",\"sale_id\":{},\"through_position\":{}}}\n\n", sale,
      id, position);
}

TEST_F(LiveFeedTest, SendsASnapshotAndThenTheChangesOfItsPrefix) {
  for (const char* name : {"tou", "tour:a", "tous"}) {
    store_sale(name, SaleState::kOpen);
  }
  TestClient client = open_feed("tour%3A");
  EXPECT_THAT(client.receive_until("\r\n\r\n"), HasSubstr("text/event-stream"));
  run_loop();
  EXPECT_EQ(client.receive_available(), "");
  set_granted(10);
  EXPECT_EQ(client.receive_until(kSynchronized),
            format_event("open", "tour:a", 2, "open", 90).append(kSynchronized));
  set_granted(30);
  EXPECT_EQ(client.receive_until("\n\n"), format_event("remaining", "tour:a", 2, "open", 70));
  store_sale("tour:a", SaleState::kOpen, 200);
  EXPECT_EQ(client.receive_until("\n\n"), format_event("remaining", "tour:a", 2, "open", 170, 200));
  store_sale("tous", SaleState::kPaused);
  store_sale("tour:b", SaleState::kScheduled);
  EXPECT_EQ(client.receive_until("\n\n"), format_event("scheduled", "tour:b", 6, "scheduled", 100));
  store_sale("tour:b", SaleState::kSoldOut);
  EXPECT_EQ(client.receive_until("\n\n"), format_event("sold_out", "tour:b", 6, "sold_out", 0));
}

TEST_F(LiveFeedTest, SendsTheCurrentOfferedPositionAndEachIncrease) {
  store_sale("show", SaleState::kSoldOut, 100, 3);
  set_granted(100);
  TestClient client = open_feed("");
  client.receive_until("\r\n\r\n");
  EXPECT_EQ(client.receive_until(kSynchronized), format_event("sold_out", "show", 1, "sold_out", 0)
                                                     .append(format_offer("show", 1, 3))
                                                     .append(kSynchronized));
  store_sale("show", SaleState::kSoldOut, 100, 3);
  run_loop();
  store_sale("show", SaleState::kSoldOut, 100, 8);
  EXPECT_EQ(client.receive_until("\n\n"), format_offer("show", 1, 8));
}

TEST_F(LiveFeedTest, SendsTheAlarmOfASaleThatIsAlreadyDeleted) {
  set_granted(0);
  TestClient client = open_feed("");
  client.receive_until(kSynchronized);
  store_sale("brief", SaleState::kDeleted);
  EXPECT_THAT(client.receive_until("event: deleted\n"), HasSubstr("event: sold_out\n"));
}

TEST_F(LiveFeedTest, AlarmThatArrivesWithTheDeletionHasItsCounts) {
  set_granted(0);
  TestClient client = open_feed("");
  client.receive_until(kSynchronized);
  store_sale("brief", SaleState::kDeleted);
  EXPECT_THAT(client.receive_until("event: deleted\n"),
              HasSubstr(format_event("sold_out", "brief", 1, "sold_out", 0)));
}

TEST_F(LiveFeedTest, ReconnectionGetsTheAlarmsOfTheSalesDeletedSinceItsLastId) {
  set_granted(0);
  store_sale("tour:seen", SaleState::kDeleted);
  store_sale("tour:missed", SaleState::kDeleted);
  store_sale("other", SaleState::kDeleted);
  const auto read_snapshot = [this](std::string_view headers) {
    TestClient client = open_feed("tour", headers);
    client.receive_until("\r\n\r\n");
    return client.receive_until("event: synchronized\ndata: {}\nid: 4\n\n");
  };
  EXPECT_THAT(read_snapshot("Last-Event-ID: 2\r\n"),
              testing::StartsWith(format_event("sold_out", "tour:missed", 2, "sold_out", 0) +
                                  "event: deleted\ndata: {\"sale\":\"tour:missed\",\"sale_id\":2,"
                                  "\"state\":\"deleted\"}\n\nevent: synchronized\n"));
  for (const char* headers :
       {"Last-Event-ID: 4\r\n", "Last-Event-ID: 0\r\n", "Last-Event-ID: x\r\n", ""}) {
    EXPECT_THAT(read_snapshot(headers), testing::StartsWith("event: synchronized\n")) << headers;
  }
}

TEST_F(LiveFeedTest, DeletionAdvancesTheIdAndIsRetainedForAReconnection) {
  set_granted(0);
  TestClient client = open_feed("");
  client.receive_until(kSynchronized);
  store_sale("brief", SaleState::kDeleted);
  EXPECT_THAT(client.receive_until("id: 2\n\n"), HasSubstr("event: deleted\n"));
  EXPECT_THAT(open_feed("", "Last-Event-ID: 1\r\n").receive_until("id: 2\n\n"),
              HasSubstr(format_event("sold_out", "brief", 1, "sold_out", 0)));
}

TEST_F(LiveFeedTest, SubscribersShareOneListOfTheSales) {
  store_sales(3);
  set_granted(0);
  std::vector<TestClient> clients;
  for (int index = 0; index < 5; ++index) {
    clients.push_back(open_feed(""));
    EXPECT_THAT(clients.back().receive_until(kSynchronized), HasSubstr("event: open\n"));
  }
  EXPECT_EQ(port.visit_count, 1);
}

TEST_F(LiveFeedTest, NeedsGrantsOnlyWhileARequestOrStreamExists) {
  EXPECT_FALSE(server->service.needs_grants());
  TestClient refused_client = request_feed("");
  EXPECT_TRUE(server->service.needs_grants());
  complete_operation(0, {Status::kUnavailable});
  EXPECT_THAT(refused_client.receive_until_closed(), HasSubstr(" 503 "));
  EXPECT_FALSE(server->service.needs_grants());
  TestClient client = open_feed("");
  client.receive_until("\r\n\r\n");
  EXPECT_TRUE(server->service.needs_grants());
  client.reset();
  wait_until([&] { return !server->service.needs_grants(); });
}

TEST_F(LiveFeedTest, ASlowClientSkipsCountsAndStillGetsTheLastOne) {
  start_server(kSlowClientLimits);
  store_sales(kMaxLiveSaleCount);
  set_granted(1);
  TestClient client = open_feed("");
  for (SeatCount granted = 2; granted <= 50; ++granted) {
    run_loop(1ms);
    set_granted(granted);
  }
  const Bytes text =
      client.receive_until(format_event("remaining", fmt::format("{:064}", kMaxLiveSaleCount - 1),
                                        SaleId(kMaxLiveSaleCount), "open", 50));
  EXPECT_THAT(text.substr(text.size() - 20), EndsWith("\"remaining\":50}\n\n"));
  EXPECT_EQ(text.find("\"remaining\":60}"), Bytes::npos);
}

TEST_F(LiveFeedTest, ASlowClientSkipsOfferedPositionsAndStillGetsTheLastOne) {
  start_server(kSlowClientLimits);
  store_sales(kMaxLiveSaleCount);
  set_granted(1);
  TestClient client = open_feed("");
  const std::string sale = fmt::format("{:064}", 0);
  for (SeatCount position = 2; position <= 50; ++position) {
    run_loop(1ms);
    set_granted(position);
    store_sale(sale, SaleState::kOpen, 100, position);
  }
  const Bytes last_offer = format_offer(sale, 1, 50);
  const Bytes text = client.receive_until(last_offer);
  EXPECT_TRUE(text.ends_with(last_offer));
  EXPECT_EQ(text.find(format_offer(sale, 1, 40)), Bytes::npos);
}

TEST_F(LiveFeedTest, BoundsTheSalesOfAllFeeds) {
  constexpr std::size_t kSaleCount = 5000;
  store_sales(kSaleCount);
  std::list<TestClient> clients;
  for (std::size_t weight = 0; weight < LiveFeed::kMaxTotalWeight; weight += kSaleCount) {
    EXPECT_THAT(clients.emplace_back(open_feed("")).receive_until("\r\n\r\n"), HasSubstr(" 200 "));
  }
  EXPECT_THAT(open_feed("other").receive_until_closed(), HasSubstr(" 429 "));
  store_sale("one-more", SaleState::kOpen);
  EXPECT_EQ(clients.back().receive_until_closed(), "");
  set_granted(0);
  EXPECT_THAT(clients.front().receive_until("one-more"), Not(testing::IsEmpty()));
  EXPECT_THAT(open_feed("other").receive_until(kSynchronized), EndsWith(Bytes(kSynchronized)));
}

}  // namespace
}  // namespace tallytree
