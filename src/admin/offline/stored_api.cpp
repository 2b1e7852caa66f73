#include "admin/offline/stored_api.h"

#include <boost/json/object.hpp>
#include <boost/json/serialize.hpp>
#include <deque>
#include <utility>

#include "protocol/gateway/page_collector.h"
#include "server/api/http_replies.h"
#include "server/api/http_requests.h"

namespace tallytree {
namespace {

constexpr std::string_view kSalePrefix = "/v1/sales/";

HttpResponse convert_response(http::Response response) {
  return {.status = static_cast<unsigned>(response.status), .body = std::move(response.body)};
}

// Answers a page's requests from the stored state.
class StoredPageTask final : public PageTask {
 public:
  StoredPageTask(const StoredSales::Sale& sale, const ListSeats& operation)
      : sale_(sale),
        format_page_(operation.is_waitlist      ? format_waitlist_page
                     : operation.is_unsold_only ? format_unsold_page
                                                : format_seat_page) {}

  [[nodiscard]] http::Response run_steps() {
    for (; !steps_.empty(); steps_.pop_front()) {
      steps_.front()();
    }
    return std::move(response_);
  }

  void send_request(GroupIndex group, const Request& request,
                    TaskRunner::AnswerStep step) override {
    Status status = Status::kOk;
    Bytes body;
    if (const auto* page = std::get_if<PageRequest>(&request)) {
      const std::scoped_lock lock(sale_.mutex);
      const Ledger* ledger = sale_.ledgers.at(group - get_shard_group(0));
      body = ledger != nullptr ? ledger->encode_page(*page) : encode(PagePart{.end = {page->last}});
      status = ledger == nullptr || ledger->accepts_filter(*page) ? Status::kOk : Status::kNoHolds;
    } else if (sale_.reading) {
      body = encode(*sale_.reading);
    } else {
      status = Status::kDataLoss;
    }
    steps_.emplace_back([status, body = std::move(body), step = std::move(step)] {
      step({.status = status, .body = body});
    });
  }
  void reserve_page_size(std::uint32_t /*size*/, TaskRunner::Step step) override {
    steps_.push_back(std::move(step));
  }
  // The keys of the result are valid only during the call.
  void finish_task(const OperationResult& result) override {
    const auto* page = std::get_if<SeatPage>(&result.value);
    response_ = page != nullptr ? http::Response{.body = format_page_(*page)}
                                : create_error_response(result.status);
  }
  [[nodiscard]] std::uint32_t get_page_size() const override { return SizeLimits().page_step_size; }
  [[nodiscard]] Duration get_age() const override { return {}; }
  [[nodiscard]] SizeLimits get_size_limits() const override { return {}; }

 private:
  const StoredSales::Sale& sale_;
  Bytes (*format_page_)(const SeatPage&);
  std::deque<TaskRunner::Step> steps_;
  http::Response response_;
};

Bytes format_sales(const StoredSales& sales) {
  std::vector<SaleRecord> records;
  for (const auto& [name, sale] : sales.get_sales()) {
    records.push_back(*sale.record);
  }
  return format_sale_list(records);
}

// An export needs only the names.
Bytes format_tours(const StoredSales& sales) {
  boost::json::array tours;
  for (const auto& [version, tour] : sales.get_directory().get_tours().get_records()) {
    if (tour->state != TourState::kDeleted) {
      tours.push_back(boost::json::object{{"tour", tour->name}});
    }
  }
  return serialize(boost::json::object{{"tours", std::move(tours)}});
}

// `path` is SALE, SALE/seats or SALE/waitlist.
http::Response answer_sale_request(const StoredSales& sales, std::string_view path,
                                   std::string_view query) {
  const std::string_view name = path.substr(0, path.find('/'));
  const auto entry = sales.get_sales().find(name);
  if (entry == sales.get_sales().end()) {
    return create_error_response(Status::kUnknownSale);
  }
  const StoredSales::Sale& sale = entry->second;
  if (name == path) {
    return sale.reading ? http::Response{.body = format_reading(name, *sale.reading)}
                        : create_error_response(Status::kDataLoss);
  }
  const ListSeats operation =
      parse_seats_request({.query = query, .path_parameters = {name}}, path.ends_with("/waitlist"));
  const auto task = std::make_shared<StoredPageTask>(sale, operation);
  collect_seat_page(task, *sale.record, operation);
  return task->run_steps();
}

}  // namespace

HttpResponse answer_export_request(const StoredSales& sales, std::string_view target) {
  const std::string_view path = target.substr(0, target.find('?'));
  if (!path.starts_with(kSalePrefix)) {
    return convert_response(
        {.body = path == "/v1/tours" ? format_tours(sales) : format_sales(sales)});
  }
  return convert_response(
      answer_sale_request(sales, path.substr(kSalePrefix.size()),
                          target.substr(std::min(path.size() + 1, target.size()))));
}

}  // namespace tallytree
