#pragma once

#include <string>

#include "admin/plan/plan_options.h"
#include "cli/command.h"

namespace tallytree {

// The options that `plan` and `up` share. A zero or empty value means that the option is absent.
struct ShapeOptions {
  std::uint32_t gateway_count = 0;
  double peak_rate = 0;
  std::uint32_t shard_count = 0;
  std::uint32_t root_replica_count = 0;
  std::uint32_t shard_replica_count = 0;
  std::vector<std::uint32_t> combiner_counts;
  std::string routing;
  std::uint32_t parent_count = 0;
  std::uint16_t base_port = 0;
  std::vector<std::string> hosts;
  bool plaintext_clients = false;

  friend bool operator==(const ShapeOptions&, const ShapeOptions&) = default;
};

void add_shape_options(Command& command, ShapeOptions& options);
// Returns `defaults` with the options that are present applied.
[[nodiscard]] PlanOptions apply_shape_options(const ShapeOptions& options, PlanOptions defaults);

}  // namespace tallytree
