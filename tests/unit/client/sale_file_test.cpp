#include "admin/client/sale_file.h"

#include <gmock/gmock.h>

#include <boost/json/serialize.hpp>

#include "server/config/config_error.h"

namespace tallytree {
namespace {

using namespace std::string_literals;

std::string describe_file(const std::string& text) {
  try {
    std::string description;
    for (const SaleRow& row : parse_sale_file("f", text, {{"tour", "t"}, {"hold_seconds", 9}})) {
      description += row.sale + serialize(row.settings);
    }
    return description;
  } catch (const ConfigError& error) {
    return error.what();
  }
}

TEST(SaleFileTest, ReadsTheFormsThatSpreadsheetsSave) {
  for (const char* text :
       {"sale,capacity,hold_seconds\na,5,\nb,6,60\n",
        "\xEF\xBB\xBFSale;Capacity;Hold Seconds\r\na;5\r\n;;\r\nb;6;60",
        "\n\"sale\"\t\"capacity\"\thold_seconds\t\r\"a\"\t5\t\t\rb\t\"6\"\t60\t\r",
        "capacity , sale,,hold_seconds\n 5 , a \n6,b,,60\n,,,\n"}) {
    EXPECT_EQ(describe_file(text), R"(a{"tour":"t","hold_seconds":9,"capacity":5})"
                                   R"(b{"tour":"t","hold_seconds":60,"capacity":6})")
        << text;
  }
}

TEST(SaleFileTest, NamesTheLineAndTheCause) {
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "f: the file has no sale"},
           {"\xFF\xFEs\0a\0"s, "f:1: the file is not UTF-8"},
           {"My tour\nsale,capacity\n", "f:1: unknown column \"My tour\""},
           {"sale,capacity,Sale\n", "f:1: the column sale is repeated"},
           {"sale\na\n", "f:1: the column capacity is missing"},
           {"sale,capacity\n\na,1,000\n", "f:3: the value \"000\" is in column 3"},
           {"sale;capacity\na;1.000\n", "f:2: capacity is \"1.000\""},
           {"sale,capacity\na,0\n", "f:2: capacity must be"},
           {"sale,capacity\na,1\nTotal,1\n", "f:3: Total labels the sum"},
           {"sale,capacity\na,\n", "f:2: capacity is empty"},
           {"sale,capacity\na b,1\n", "f:2: sale is \"a b\""},
           {"sale,capacity\n\"a\nb\",1\n", "f:2: a quoted value does not end"},
           {"sale,capacity\na,1\na,2\n", "f:3: the sale a is also on line 2"},
           {"sale,capacity,opens_at\na,1,01/02/2030 09:00\n", "f:2: opens_at must be"}}) {
    EXPECT_THAT(describe_file(text), testing::StartsWith(message));
  }
}

}  // namespace
}  // namespace tallytree
