#include "admin/client/ledger_page.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

namespace tallytree {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<std::string> read_rows(std::string_view body, PageRange& range) {
  std::vector<std::string> rows;
  read_page(body, range, [&rows](const PageRow& row) {
    rows.push_back(
        fmt::format("{} {} {} {} {}", row.seat, row.position, row.key, row.status, row.is_voided));
  });
  return rows;
}

TEST(LedgerPageTest, ReadsRowsOfRangeAndIgnoresUnknownFields) {
  PageRange range{.after = 4, .last = 6};
  EXPECT_THAT(
      read_rows(
          R"({"seats":[{"seat":5,"key":"a\"b","voided":true,"new":{"seat":9},"status":"voided"},)"
          R"({"seat":5,"key":"c","position":2,"flag":true},{"seat":6,"position":null},{"seat":7}],)"
          R"("other":[{"seat":1}],"next_after":7})",
          range),
      ElementsAre("5 0 a\"b voided true", "5 2 c  false", "6 0   false"));
  EXPECT_EQ(range.after, 6);
}

TEST(LedgerPageTest, EndsAtNextAfterOrWithRange) {
  PageRange range{.is_waitlist = true, .last = 100, .is_sparse = true};
  EXPECT_THAT(read_rows(R"({"positions":[{"position":3,"seat":900}],"next_after":8})", range),
              ElementsAre("900 3   false"));
  EXPECT_THAT(create_page_request(range).target, HasSubstr("/waitlist?after=8&limit=92"));
  EXPECT_THAT(read_rows(R"({"positions":[],"next_after":null})", range), ElementsAre());
  EXPECT_EQ(range.after, 100);
}

TEST(LedgerPageTest, RejectsPageThatLacksRowOrField) {
  for (const char* body : {R"({"seats":[{"seat":1}],"next_after":null})",
                           R"({"seats":[{"seat":2},{"seat":2}],"next_after":2})",
                           R"({"seats":[],"next_after":0})", R"({"seats":[{"seat":1},{"seat":2}]})",
                           R"({"seats":[{"seat":1},{"seat":2}],"next_after":null)"}) {
    PageRange range{.last = 2};
    EXPECT_THAT([&] { read_rows(body, range); },
                ThrowsMessage<std::runtime_error>(HasSubstr("/seats?after=0&limit=2 returned")))
        << body;
  }
  PageRange range{.last = 2, .is_sparse = true};
  EXPECT_THROW(read_rows(R"({"next_after":null})", range), std::runtime_error);
}

TEST(LedgerPageTest, MutatedPageHasEverySeatOrIsRejected) {
  const std::string valid_body =
      R"({"seats":[{"seat":1,"key":"a"},{"seat":2,"voided":false}],"next_after":2})";
  for (std::size_t index = 0; index < valid_body.size(); ++index) {
    for (const char character : std::string_view(R"({}[]",:\ -039e)")) {
      std::string body = valid_body;
      body[index] = character;
      PageRange range{.last = 2};
      std::vector<std::uint64_t> seats;
      try {
        read_page(body, range, [&seats](const PageRow& row) { seats.push_back(row.seat); });
        EXPECT_THAT(seats, ElementsAre(1, 2)) << body;
      } catch (const std::runtime_error&) {
        EXPECT_EQ(range.after, 0) << body;
      }
    }
  }
}

}  // namespace
}  // namespace tallytree
