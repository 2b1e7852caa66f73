#pragma once

#include "admin/client/http_client.h"
#include "admin/offline/stored_sales.h"

namespace tallytree {

// Returns what a gateway would answer to an export's GET of `target`: the lists of the selected
// sales and of the tours, or a sale's reading, seats or waitlist. Thread-safe.
[[nodiscard]] HttpResponse answer_export_request(const StoredSales& sales, std::string_view target);

}  // namespace tallytree
