// A batch body that the parser accepts must have the same elements as its JSON document. The first
// input byte selects the action, and whether the path names the sale.
#include <boost/json/parse.hpp>

#include "base/invariant.h"
#include "fuzzer.h"
#include "protocol/gateway/sale_list.h"
#include "server/api/batch_parser.h"
#include "server/api/http_requests.h"
#include "server/api/timestamp.h"

namespace tallytree::fuzz {

std::vector<Bytes> create_seeds() {
  return {R"(0{"keys":["a","b\"\u0041","a"],"quantities":[1,2.0,1e3]})",
          R"(1{"expires_at":["2030-05-01T09:00:00.25+01:00"],"keys":["a"]})",
          R"(2{"keys":["a"]})",
          R"(4{"sales":["s","\u0074"],"keys":["a","b"],"quantities":[1,2]})",
          R"(4{"sales":["t/a,b","s"],"keys":["{c}1","b"],"waitlist":[null,true]})",
          R"(0{"keys":["a","b"],"quantities":[2,2],"min_quantities":[1,2]})",
          R"(7{"keys":["a"],"sales":["s"]})"};
}

void run_input(ByteView input) {
  if (input.empty()) {
    return;
  }
  const auto selector = static_cast<std::uint8_t>(input[0]);
  const std::string_view path_sale = selector / 4 % 2 == 0 ? "show" : "";
  std::span<const BatchElement> elements;
  try {
    elements = parse_batch_body(static_cast<KeyAction>(selector % 4), path_sale, input.substr(1));
  } catch (const InvalidRequest&) {
    return;
  }
  const boost::json::object body = boost::json::parse(input.substr(1)).as_object();
  TALLYTREE_ASSERT(!elements.empty() && elements.size() <= kMaxBatchSize &&
                   elements.size() == body.at("keys").as_array().size());
  const auto* sales = body.if_contains("sales");
  TALLYTREE_ASSERT(path_sale.empty()
                       ? sales != nullptr && sales->as_array().size() == elements.size()
                       : sales == nullptr);
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const BatchElement& element = elements[index];
    TALLYTREE_ASSERT(is_valid_key(element.key) &&
                     body.at("keys").at(index).as_string() == element.key);
    TALLYTREE_ASSERT(
        (element.has_sale_list
             ? selector % 4 == 0 && is_valid_sale_list(split_sale_list(element.sale).value())
             : is_valid_sale_name(element.sale)) &&
        element.sale == (sales != nullptr ? sales->at(index).as_string() : path_sale));
    if (const auto* quantities = body.if_contains("quantities")) {
      TALLYTREE_ASSERT(element.quantity == quantities->at(index).to_number<Quantity>());
    }
    if (const auto* minimums = body.if_contains("min_quantities")) {
      TALLYTREE_ASSERT(element.min_quantity == minimums->at(index).to_number<Quantity>() &&
                       element.min_quantity <= element.quantity);
    }
    if (const auto* waitlist = body.if_contains("waitlist")) {
      TALLYTREE_ASSERT(
          waitlist->at(index) ==
          (element.waitlist ? boost::json::value(*element.waitlist) : boost::json::value()));
    }
    if (const auto* times = body.if_contains("expires_at")) {
      TALLYTREE_ASSERT(parse_timestamp(times->at(index).as_string()) ==
                       parse_timestamp(format_timestamp(element.expires_at)));
    }
  }
}

}  // namespace tallytree::fuzz
