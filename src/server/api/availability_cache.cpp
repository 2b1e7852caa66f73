#include "server/api/availability_cache.h"

#include <algorithm>
#include <utility>

#include "protocol/tree/grant_table.h"
#include "server/api/document_writers.h"
#include "server/http/gzip.h"

namespace tallytree {
namespace {

template <class Row, class Writer>
void write_row(const Row& row, Writer writer) {
  writer.add_text("sale", row.sale);
  writer.add_text("state", format_sale_state(row.state));
  writer.add_number("capacity", row.capacity);
  writer.add_number("remaining", row.remaining);
  writer.add_number("returned", row.returned);
  writer.add_number("waiting", row.waiting);
  writer.finish_document();
}

}  // namespace

const Bytes& AvailabilityCache::Document::get_gzip() {
  if (gzip_.empty()) {
    gzip_ = http::compress_gzip(json_);
  }
  return gzip_;
}

// Arrays without a null are the same in both versions of RESP, and a third of the maps' size.
const Bytes& AvailabilityCache::Document::get_resp() {
  if (resp_.empty()) {
    resp::ReplyWriter writer(resp_, resp::Version::kResp2);
    writer.add_array_header(rows_.size());
    for (const Row& row : rows_) {
      writer.add_array_header(6).add_string(row.sale).add_string(format_sale_state(row.state));
      writer.add_integer(row.capacity).add_integer(row.remaining);
      writer.add_integer(row.returned).add_integer(row.waiting);
    }
  }
  return resp_;
}

void AvailabilityCache::Document::set_rows(std::vector<Row> rows) {
  if (rows == rows_ && !json_.empty()) {
    return;
  }
  rows_ = std::move(rows);
  gzip_.clear();
  resp_.clear();
  json_ = R"({"sales":[)";
  for (const Row& row : rows_) {
    json_ += &row == rows_.data() ? "" : ",";
    write_row(row, JsonDocumentWriter(json_));
  }
  json_ += "]}\n";
  entity_tag_ = hash_claim_key({}, json_);
}

void AvailabilityCache::expire_documents(TimePoint now) {
  if (is_active() && now - request_time_ >= kIdleTimeout) {
    *this = AvailabilityCache();
  }
  // A document is compared at a request after a change. This also frees those of deleted tours.
  erase_if(documents_,
           [now](const auto& entry) { return entry.second.update_time_ + kIdleTimeout <= now; });
}

AvailabilityCache::Document* AvailabilityCache::find_document(const TourRecord& tour,
                                                              const ClientPort& port,
                                                              TimePoint now) {
  const GrantTable* grants = port.find_grants();
  if (!is_confirmed_ || grants == nullptr) {
    return nullptr;
  }
  Document& document = documents_[tour.id];
  if (document.change_count_ == change_count_ || now < document.update_time_ + kMinUpdateInterval) {
    return &document;
  }
  document.change_count_ = change_count_;
  document.update_time_ = now;
  std::vector<Document::Row> rows;
  port.visit_sales([&](const SaleRecord& sale) {
    if (sale.tour_id == tour.id && sale.state != SaleState::kDeleted) {
      const GrantCount count = grants->get_count(sale.id);
      const SeatCount capacity = sale.settings.capacity;
      const SeatCount granted = std::max(count.granted, get_min_granted_count(sale));
      rows.push_back({sale.name, get_seat_state(sale), capacity,
                      capacity - std::min(granted, capacity), count.returned, count.waiting});
    }
  });
  std::ranges::sort(rows, {}, &Document::Row::sale);
  document.set_rows(std::move(rows));
  return &document;
}

}  // namespace tallytree
