// The fields of a tour's documents, for the writers of document_writers.h.
#pragma once

#include <string_view>
#include <variant>
#include <vector>

#include "protocol/gateway/client_port.h"
#include "server/api/reading_fields.h"

namespace tallytree {

// Returns the number of sales in total and in each state, and the sums of their counts.
[[nodiscard]] CountFields sum_sale_counts(const std::vector<SaleReading>& sales);

template <class Writer>
void write_tour(const TourRecord& tour, const CountFields& counts, Writer writer) {
  writer.add_text("tour", tour.name);
  writer.add_number("tour_id", tour.id.get_value());
  writer.add_number("max_per_customer", tour.settings.max_per_customer);
  writer.add_number("max_claims_per_customer", tour.settings.max_claims_per_customer);
  writer.add_boolean("public_availability", tour.settings.has_public_availability);
  writer.add_number("shard_count", tour.shard_count);
  for (const CountField& field : counts) {
    writer.add_number(field.name, field.value);
  }
  writer.finish_document();
}

// Precondition: `result` has a TourRecord or a TourReading.
template <class Writer>
void write_tour_result(const OperationResult& result, Writer writer) {
  if (const auto* reading = std::get_if<TourReading>(&result.value)) {
    write_tour(reading->tour, sum_sale_counts(reading->sales), writer);
  } else {
    write_tour(std::get<TourRecord>(result.value), {}, writer);
  }
}

}  // namespace tallytree
