#include "admin/client/tour_client.h"

#include <fmt/format.h>

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <condition_variable>
#include <mutex>

#include "admin/client/changes.h"
#include "admin/client/concurrent_tasks.h"

namespace tallytree {
namespace {

constexpr unsigned kPreconditionFailed = 412;
constexpr std::size_t kMaxConcurrentSaleCount = 16;
constexpr std::size_t kMaxListedErrorCount = 10;
// Of a sale's export whose predecessors are not written yet.
constexpr std::size_t kMaxBufferSize = std::size_t{4} << 20U;

// Also for a tour that has stopped with data_loss, which has no reading.
std::vector<std::string> list_sale_names(const ExportSource& source, const std::string& tour) {
  const auto is_in_tour = [&tour](const boost::json::value& document) {
    const boost::json::value* name = document.as_object().if_contains("tour");
    return name != nullptr && name->as_string() == tour;
  };
  if (const boost::json::value list = boost::json::parse(fetch_document(source, "/v1/tours"));
      std::ranges::none_of(list.at("tours").as_array(), is_in_tour)) {
    throw std::runtime_error(fmt::format("unknown_tour: no tour has the name {:?}", tour));
  }
  std::vector<std::string> names;
  const boost::json::value list = boost::json::parse(fetch_document(source, "/v1/sales"));
  for (const boost::json::value& sale : list.at("sales").as_array()) {
    if (is_in_tour(sale)) {
      names.emplace_back(sale.at("sale").as_string());
    }
  }
  std::ranges::sort(names);
  return names;
}

// Lets concurrent tasks write in the order of their indexes.
class WriteOrder {
 public:
  // Returns false once a task has failed.
  [[nodiscard]] bool wait_for_turn(std::size_t index) {
    std::unique_lock lock(mutex_);
    condition_.wait(lock, [&] { return has_failed_ || next_index_ == index; });
    return !has_failed_;
  }
  void finish_task(bool is_success) {
    const std::lock_guard lock(mutex_);
    has_failed_ = has_failed_ || !is_success;
    ++next_index_;
    condition_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::size_t next_index_ = 0;
  bool has_failed_ = false;
};

// Ends the export of one sale after that of another has failed.
struct ExportCancellation {};

}  // namespace

void create_tour(const ClusterClient& client, const std::string& tour,
                 const boost::json::object& settings) {
  const std::string path = format_resource_path("tour", tour);
  if (!settings.empty() || !is_success(client.send_to_gateway({.target = path + "/version"}))) {
    // A late copy of a creation changes nothing.
    client.call_api({.method = "PUT", .target = path, .body = serialize(settings)});
  }
}

void create_tour_sales(const ClusterClient& client, std::span<const SaleRow> rows) {
  std::vector<HttpRequest> requests;
  requests.reserve(rows.size());
  for (const SaleRow& row : rows) {
    // With version 0, no late copy replaces the settings of an existing sale.
    requests.push_back({.method = "PUT",
                        .target = format_sale_path(row.sale),
                        .body = serialize(row.settings),
                        .sale_version = 0});
  }
  const std::vector<HttpResponse> responses = client.send_all(requests);
  std::vector<std::string> errors(rows.size());
  run_concurrently(rows.size(), kMaxConcurrentSaleCount, [&](std::size_t index) {
    try {
      if (responses[index].status == kPreconditionFailed) {
        change_resource(client, "sale", rows[index].sale, requests[index]);
      } else {
        check_success(requests[index], responses[index]);
      }
    } catch (const std::runtime_error& error) {
      errors[index] = fmt::format("{}: {}", rows[index].location, error.what());
    }
  });
  std::erase(errors, "");
  if (const std::size_t error_count = errors.size(); error_count > 0) {
    errors.resize(std::min(error_count, kMaxListedErrorCount));
    throw std::runtime_error(fmt::format("{} of {} sales failed, and the others exist:\n{}",
                                         error_count, rows.size(), fmt::join(errors, "\n")));
  }
}

ExportResult export_tour(const ExportSource& source, const std::string& tour,
                         const ExportOptions& options, const ExportSink& write_output) {
  const std::vector<std::string> sales = list_sale_names(source, tour);
  write_output(get_tour_header(options), 0, sales.size());
  ExportResult total;
  WriteOrder order;
  const auto export_sale = [&](std::size_t index) {
    ExportOptions selection = options;
    selection.sale = sales[index];
    selection.is_tour_part = true;
    std::string buffer;
    const auto flush_buffer = [&] {
      if (!order.wait_for_turn(index)) {
        throw ExportCancellation();
      }
      write_output(std::exchange(buffer, {}), index + 1, sales.size());
    };
    const ExportResult result =
        export_ledger(source, selection, [&](std::string_view text, auto, auto) {
          if (buffer.append(text).size() >= kMaxBufferSize) {
            flush_buffer();
          }
        });
    flush_buffer();
    total.row_count += result.row_count;
    total.has_data_loss = total.has_data_loss || result.has_data_loss;
  };
  std::atomic<bool> has_failed = false;
  run_concurrently(sales.size(), kMaxConcurrentSaleCount, [&](std::size_t index) {
    try {
      if (!has_failed) {
        export_sale(index);
        order.finish_task(true);
      }
    } catch (const ExportCancellation&) {
      // The task that has failed reports the cause.
    } catch (...) {
      has_failed = true;
      order.finish_task(false);
      throw;
    }
  });
  return total;
}

}  // namespace tallytree
