#include "admin/dashboard/deleted_sales.h"

#include <boost/json/serialize.hpp>
#include <boost/json/value.hpp>
#include <set>

#include "admin/client/cluster_client.h"
#include "protocol/wire/sale.h"

namespace tallytree {
namespace {

std::string_view get_name(const boost::json::object& sale) { return sale.at("sale").as_string(); }

std::uint64_t get_id(const boost::json::object& sale) {
  return sale.at("sale_id").to_number<std::uint64_t>();
}

bool has_alarm(const boost::json::object& sale) {
  return sale.at("state") == "sold_out" || sale.at("state") == "failed";
}

}  // namespace

void DeletedSales::replace_list(boost::json::array sales) {
  std::set<std::string_view> names;
  std::set<std::uint64_t> ids;
  for (const boost::json::value& sale : sales) {
    ids.insert(get_id(sale.as_object()));
    names.insert(get_name(sale.as_object()));
  }
  for (const boost::json::value& sale : listed_sales_) {
    if (!names.contains(get_name(sale.as_object()))) {
      deleted_names_.emplace_back(get_name(sale.as_object()));
      deleted_sales_[deleted_names_.back()] = sale.as_object();
    }
  }
  // A cluster that is initialized again reuses names and ids, by which a page identifies an alarm.
  std::erase_if(deleted_sales_, [&](const auto& entry) {
    return names.contains(entry.first) || ids.contains(get_id(entry.second));
  });
  for (; deleted_names_.size() > kMaxLiveSaleCount; deleted_names_.pop_front()) {
    deleted_sales_.erase(deleted_names_.front());
  }
  listed_sales_ = std::move(sales);
}

std::vector<std::string> DeletedSales::list_unread_names() const {
  std::vector<std::string> names;
  for (const auto& [name, sale] : deleted_sales_) {
    if (!has_alarm(sale)) {
      names.push_back(name);
    }
  }
  return names;
}

bool DeletedSales::record_events(const std::string& name, const HttpResponse& response) {
  // A gateway keeps only the records of the last deletions.
  if (!is_success(response) && get_problem_field(response, "code") != "unknown_sale") {
    return false;
  }
  if (response.body.find("event: sold_out\n") != std::string::npos) {
    deleted_sales_.at(name).at("state") = "sold_out";
  } else {
    deleted_sales_.erase(name);
  }
  return true;
}

std::string DeletedSales::format_list() const {
  boost::json::array sales;
  for (const auto& [name, sale] : deleted_sales_) {
    sales.push_back(sale);
  }
  return serialize(boost::json::object{{"sales", std::move(sales)}});
}

}  // namespace tallytree
