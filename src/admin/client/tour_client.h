// The operator's procedures for a whole tour. They throw std::runtime_error on a failure.
#pragma once

#include <span>

#include "admin/client/ledger_export.h"
#include "admin/client/sale_file.h"

namespace tallytree {

// Creates the tour unless it exists. With empty `settings`, an existing tour keeps its own.
void create_tour(const ClusterClient& client, const std::string& tour,
                 const boost::json::object& settings);
// Creates the sales that are missing, and replaces the settings of scheduled ones. A refused row
// does not stop the others, and the error names its line.
void create_tour_sales(const ClusterClient& client, std::span<const SaleRow> rows);
// Like export_ledger for each sale of `tour`, in the order of their names and with the column
// `sale`. `write_output` gets the numbers of sales in place of those of seats, from one thread at a
// time.
ExportResult export_tour(const ExportSource& source, const std::string& tour,
                         const ExportOptions& options, const ExportSink& write_output);

}  // namespace tallytree
