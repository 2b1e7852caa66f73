// TOUR.CREATE, TOUR.EDIT, TOUR.GET and TOUR.AVAILABILITY.
#include "server/api/document_writers.h"
#include "server/api/errors.h"
#include "server/api/resp_connection.h"
#include "server/api/tour_documents.h"
#include "server/pipeline/text.h"

namespace tallytree {
namespace {

// Returns an error message, or an empty string.
std::string_view apply_tour_option(std::string_view name, std::string_view value, TourEdit& edit) {
  const auto limit = parse_unsigned(value, 0, kMaxCustomerLimit);
  if (equals_ignoring_case(name, "maxpercustomer")) {
    edit.max_per_customer = limit;
    return limit ? "" : kInvalidCustomerSeatLimit;
  }
  if (equals_ignoring_case(name, "maxclaimspercustomer")) {
    edit.max_claims_per_customer = limit;
    return limit ? "" : kInvalidCustomerClaimLimit;
  }
  if (equals_ignoring_case(name, "publicavailability")) {
    edit.has_public_availability = value == "1";
    return value == "0" || value == "1" ? "" : "PUBLICAVAILABILITY must be 0 or 1";
  }
  return "the options are MAXPERCUSTOMER, MAXCLAIMSPERCUSTOMER and PUBLICAVAILABILITY";
}

Bytes encode_error(Status status) { return encode_resp_error(describe_error(status)); }

Bytes encode_tour_change(const OperationResult& result) {
  return result.status == Status::kOk || result.status == Status::kCreated
             ? "+OK\r\n"
             : encode_error(result.status);
}

}  // namespace

bool RespConnection::parse_tour_command(TourEdit& edit) {
  std::string_view error = is_valid_sale_name(get_argument(1)) ? "" : kInvalidTourName;
  for (std::size_t index = 2; index < get_argument_count() && error.empty(); index += 2) {
    error = apply_tour_option(
        get_argument(index), index + 1 < get_argument_count() ? get_argument(index + 1) : "", edit);
  }
  if (!error.empty()) {
    add_error("ERR", error);
  }
  return error.empty();
}

void RespConnection::create_tour() {
  if (TourEdit edit; parse_tour_command(edit)) {
    submit_exclusive_operation(CreateTour{std::string(get_argument(1)), merge_tour_edit({}, edit),
                                          get_credential()->get_name()},
                               encode_tour_change);
  }
}

void RespConnection::edit_tour() {
  if (TourEdit edit; parse_tour_command(edit)) {
    submit_exclusive_operation(
        EditTour{std::string(get_argument(1)), edit, get_credential()->get_name()},
        encode_tour_change);
  }
}

void RespConnection::read_tour() {
  if (TourEdit edit; parse_tour_command(edit)) {
    submit_exclusive_operation(ReadTour{std::string(get_argument(1))},
                               [version = version_](const OperationResult& result) {
                                 if (result.status != Status::kOk) {
                                   return encode_error(result.status);
                                 }
                                 Bytes output;
                                 write_tour_result(result, RespDocumentWriter(output, version));
                                 return output;
                               });
  }
}

void RespConnection::read_availability() {
  if (TourEdit edit; parse_tour_command(edit)) {
    events_.serve_availability(
        get_argument(1), *this,
        [](const TourRecord& /*tour*/, AvailabilityCache::Document& document) {
          return document.get_resp();
        },
        encode_error);
  }
}

}  // namespace tallytree
