#pragma once

#include <optional>
#include <string>

#include "admin/client/cluster_client.h"
#include "loadtest/load/load_generator.h"

namespace tallytree {

struct LoadSetupOptions {
  // An existing sale to use; by default the run creates its own.
  std::string sale;
  // Selects the gateways of one host; by default those whose index modulo generator_count is
  // generator_index.
  std::string host;
  // Each generator sends an equal part of every gateway's requests.
  bool uses_all_gateways = false;
  std::uint32_t generator_index = 0;
  std::uint32_t generator_count = 1;
  // Determines the run id. Required if generator_count > 1.
  std::optional<WallTime> start_time;
};

// Selects this generator's gateways and creates the sales. `token` is used for the claims and
// reads. `client` and `scenario` must outlive the result. Throws std::runtime_error.
[[nodiscard]] LoadPlan prepare_load(const ClusterClient& client, const std::string& token,
                                    const Scenario& scenario, const LoadSetupOptions& options);

}  // namespace tallytree
