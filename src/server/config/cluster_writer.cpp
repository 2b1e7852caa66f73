#include "server/config/cluster_writer.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <sstream>

namespace tallytree {
namespace {

std::string format_literal(std::string_view text) {
  const toml::value<std::string> value(text);
  std::ostringstream output;
  output << toml::toml_formatter(value, toml::format_flags::none);
  return output.str();
}

// Writes keys in call order, unlike toml::table, which sorts them. Omits empty and zero values.
class KeyWriter {
 public:
  explicit KeyWriter(std::ostream& output) : output_(output) {}

  void write_string(std::string_view key, std::string_view text) {
    if (!text.empty()) {
      output_ << key << " = " << format_literal(text) << '\n';
    }
  }

  void write_number(std::string_view key, std::uint32_t number) {
    if (number != 0) {
      output_ << key << " = " << number << '\n';
    }
  }

  template <class Ids>
  void write_ids(std::string_view key, const Ids& ids) {
    std::vector<std::string> names(ids.size());
    std::transform(ids.begin(), ids.end(), names.begin(), format_node_id);
    write_strings(key, names);
  }

  void write_strings(std::string_view key, const std::vector<std::string>& texts) {
    std::vector<std::string> literals(texts.size());
    std::ranges::transform(texts, literals.begin(), format_literal);
    if (!literals.empty()) {
      output_ << fmt::format("{} = [{}]\n", key, fmt::join(literals, ", "));
    }
  }

 private:
  std::ostream& output_;
};

std::string format_path(const std::filesystem::path& path, const std::filesystem::path& directory) {
  const std::filesystem::path relative_path =
      path.lexically_relative(std::filesystem::absolute(directory));
  const bool is_below = !relative_path.empty() && *relative_path.begin() != "..";
  return is_below ? relative_path.string() : path.string();
}

void write_node(std::ostream& output, const NodeConfig& node) {
  KeyWriter writer(output);
  output << "\n[[node]]\n";
  writer.write_string("id", format_node_id(node.id));
  writer.write_string("role", format_role(node.id.role));
  if (node.id.role == Role::kShard) {
    output << "shard = " << unsigned{node.id.shard} << '\n';
  }
  writer.write_string("host", node.host);
  writer.write_string("listen", node.listen == node.host ? "" : node.listen);
  writer.write_string("zone", node.zone);
  writer.write_number("http_port", node.http_port);
  writer.write_number("peer_port", node.peer_port);
  writer.write_number("resp_port", node.resp_port);
  writer.write_ids("parents", node.parents);
  writer.write_number("generation", node.generation);
  output << (node.is_retiring ? "retiring = true\n" : "");
}

}  // namespace

std::string format_cluster_config(const ClusterConfig& cluster,
                                  const std::filesystem::path& directory) {
  std::ostringstream output;
  KeyWriter writer(output);
  output << "# Written by `tallytree plan`. Every node must use the same contents.\n";
  writer.write_string("cluster_id", cluster.cluster_id);
  writer.write_string("secrets_directory", format_path(cluster.secrets_directory, directory));
  output << fmt::format("plaintext_clients = {}\n", cluster.plaintext_clients);
  output << (cluster.tls_on_loopback ? "tls_on_loopback = true\n" : "");
  writer.write_number("client_port", cluster.client_port);
  writer.write_strings("allowed_origins", cluster.allowed_origins);
  writer.write_string("routing", format_routing(cluster.routing));
  if (cluster.tuning.commit_interval != TreeTuning().commit_interval) {
    output << fmt::format("commit_interval_us = {}\n", cluster.tuning.commit_interval / 1us);
  }
  if (cluster.tuning.hedge_delay != TreeTuning().hedge_delay) {
    output << fmt::format("hedge_delay_ms = {}\n", cluster.tuning.hedge_delay / 1ms);
  }
  if (cluster.memory_budget != 0) {
    output << fmt::format("memory_budget_mib = {}\n", cluster.memory_budget >> 20U);
  }
  if (cluster.drain_period != kDefaultDrainPeriod) {
    output << fmt::format("drain_period_ms = {}\n", cluster.drain_period / 1ms);
  }
  writer.write_string("client_certificate_file",
                      format_path(cluster.client_certificate_file, directory));
  writer.write_string("client_key_file", format_path(cluster.client_key_file, directory));
  writer.write_string("client_tls_name", cluster.client_tls_name);
  writer.write_string("client_ca_file", format_path(cluster.client_ca_file, directory));
  writer.write_strings("leader_zones", cluster.leader_zones);
  writer.write_ids("removed_gateways", list_removed_nodes(cluster, Role::kGateway));
  writer.write_ids("removed_combiners", list_removed_nodes(cluster, Role::kCombiner));
  writer.write_number("shard_generation", cluster.shard_generation);
  for (const NodeConfig& node : cluster.nodes) {
    write_node(output, node);
  }
  return output.str();
}

}  // namespace tallytree
