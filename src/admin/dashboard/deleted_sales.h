#pragma once

#include <boost/json/array.hpp>
#include <boost/json/object.hpp>
#include <deque>
#include <map>
#include <string>
#include <vector>

#include "admin/client/http_client.h"

namespace tallytree {

// Keeps the sales that have left the list and had an alarm or may have had one, so that a page
// raises it even if no list that it fetched has shown it. Not thread-safe.
class DeletedSales {
 public:
  // Records the sales of the previous call that `sales` lacks. `sales` is from GET /v1/sales.
  void replace_list(boost::json::array sales);
  // Returns the deleted sales that may have sold out since their last list.
  [[nodiscard]] std::vector<std::string> list_unread_names() const;
  // `response` answers a reconnection to the event stream of the sale `name`. Returns false and
  // leaves the sale unread if the request must be repeated.
  bool record_events(const std::string& name, const HttpResponse& response);
  // Returns {"sales": [...]}, with each sale's last entry in the list. Its `state` is `sold_out`
  // once its events have shown the alarm.
  [[nodiscard]] std::string format_list() const;

 private:
  boost::json::array listed_sales_;
  // The last kMaxLiveSaleCount deletions, in their order.
  std::deque<std::string> deleted_names_;
  // Those of `deleted_names_` that have an alarm or are unread.
  std::map<std::string, boost::json::object> deleted_sales_;
};

}  // namespace tallytree
