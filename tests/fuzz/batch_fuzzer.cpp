// A batch body that the parser accepts must have the same elements as its JSON document. The first
// input byte selects the action.
#include <boost/json/parse.hpp>

#include "base/invariant.h"
#include "fuzzer.h"
#include "server/api/batch_parser.h"
#include "server/api/http_requests.h"
#include "server/api/timestamp.h"

namespace tallytree::fuzz {

std::vector<Bytes> create_seeds() {
  return {R"(0{"keys":["a","b\"\u0041","a"],"quantities":[1,2.0,1e3]})",
          R"(1{"expires_at":["2030-05-01T09:00:00.25+01:00"],"keys":["a"]})", R"(2{"keys":["a"]})"};
}

void run_input(ByteView input) {
  if (input.empty()) {
    return;
  }
  std::span<const BatchElement> elements;
  try {
    elements = parse_batch_body(static_cast<KeyAction>(static_cast<std::uint8_t>(input[0]) % 4),
                                input.substr(1));
  } catch (const InvalidRequest&) {
    return;
  }
  const boost::json::object body = boost::json::parse(input.substr(1)).as_object();
  TALLYTREE_ASSERT(!elements.empty() && elements.size() <= kMaxBatchSize &&
                   elements.size() == body.at("keys").as_array().size());
  for (std::size_t index = 0; index < elements.size(); ++index) {
    const BatchElement& element = elements[index];
    TALLYTREE_ASSERT(is_valid_key(element.key) &&
                     body.at("keys").at(index).as_string() == element.key);
    if (const auto* quantities = body.if_contains("quantities")) {
      TALLYTREE_ASSERT(element.quantity == quantities->at(index).to_number<Quantity>());
    }
    if (const auto* times = body.if_contains("expires_at")) {
      TALLYTREE_ASSERT(parse_timestamp(times->at(index).as_string()) ==
                       parse_timestamp(format_timestamp(element.expires_at)));
    }
  }
}

}  // namespace tallytree::fuzz
