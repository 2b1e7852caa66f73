// The JSON documents of the HTTP API. Sale names are valid, so they need no escaping.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/gateway/client_port.h"
#include "server/http/message.h"

namespace tallytree {

[[nodiscard]] http::Response create_error_response(Status status);
// Also describes the result's SaleConflict, if it has one.
[[nodiscard]] http::Response create_error_response(const OperationResult& result);

[[nodiscard]] Bytes format_voided_key(std::string_view sale, std::string_view key,
                                      const OperationResult& result);
[[nodiscard]] Bytes format_reading(std::string_view sale, const SaleReading& reading);
[[nodiscard]] Bytes format_deleted_sale(std::string_view sale);
[[nodiscard]] Bytes format_sale(const SaleRecord& record);
[[nodiscard]] Bytes format_sale_list(const std::vector<SaleRecord>& records);
[[nodiscard]] Bytes format_seat_page(const SeatPage& page);
[[nodiscard]] Bytes format_unsold_page(const SeatPage& page);
[[nodiscard]] Bytes format_waitlist_page(const SeatPage& page);
[[nodiscard]] Bytes format_pause_event(std::string_view sale, SaleId sale_id, SaleState state,
                                       bool is_paused);
[[nodiscard]] Bytes format_offered_event(std::string_view sale, SaleId sale_id,
                                         SeatCount offered_position);
// Returns one server-sent event, named after `state`.
[[nodiscard]] Bytes format_state_event(const SaleRecord& record, SaleState state);

}  // namespace tallytree
