// The replies to claims, confirmations, releases and lookups. `is_list` is that of BatchEncoding.
#pragma once

#include "server/http/message.h"
#include "server/pipeline/reply_queue.h"
#include "server/resp/reply_writer.h"

namespace tallytree {

// The reply names the sale if the request's path does.
[[nodiscard]] BatchEncoding create_http_encoding(http::ResponseStyle style, bool is_list,
                                                 bool has_sale_name = true);

// What a success is in RESP: an integer, an array, an array that starts with the sale, or a map.
enum class RespShape : std::uint8_t { kSeat, kSeatRange, kNamedSeatRange, kDocument };
[[nodiscard]] BatchEncoding create_resp_encoding(RespShape shape, resp::Version version,
                                                 bool is_list);

}  // namespace tallytree
