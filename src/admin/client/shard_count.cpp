#include "admin/client/shard_count.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <utility>

namespace tallytree {
namespace {

constexpr Duration kElectionTimeout = 3s;
constexpr std::size_t kMaxListedUserCount = 10;
constexpr const char* kNoLeaderReason = "the group root has no reachable leader";

std::optional<NodeReport> find_root_leader(const ClusterClient& client) {
  std::vector<NodeReport> reports =
      poll_nodes(client, list_nodes(client.get_cluster(), Role::kRoot));
  if (const auto refused = std::ranges::find_if(reports, &NodeReport::is_token_refused);
      refused != reports.end()) {
    throw std::runtime_error(fmt::format("{}: {}", format_node_id(refused->id), refused->error));
  }
  // A deposed leader has a lower term than the replicas that elected its successor.
  NodeReport& report = *std::ranges::max_element(reports, {}, [](const NodeReport& candidate) {
    return std::pair(candidate.term, candidate.is_leader);
  });
  return report.is_leader ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace

NodeReport poll_root_leader(const ClusterClient& client) {
  std::optional<NodeReport> leader;
  wait_until_done([&] { return (leader = find_root_leader(client)) ? "" : kNoLeaderReason; },
                  std::chrono::steady_clock::now() + kElectionTimeout, {});
  return std::move(leader).value();
}

bool commit_shard_count(const ClusterClient& client, std::uint8_t shard_count, Duration timeout,
                        const WaitCallback& on_wait) {
  bool has_changed = false;
  // That of the leader that has accepted the request. It commits it unless its term ends.
  std::optional<std::uint64_t> proposal_term;
  const auto find_pending_reason = [&]() -> std::string {
    const std::optional<NodeReport> leader = find_root_leader(client);
    if (!leader) {
      return kNoLeaderReason;
    }
    // A release without the field takes the count from its configuration.
    if (leader->committed_shard_count == shard_count || leader->configured_shard_count == 0) {
      return {};
    }
    has_changed = has_changed || leader->new_sale_shard_count != shard_count;
    if (proposal_term != leader->term) {
      const HttpRequest request{.method = "POST",
                                .target = fmt::format("/v1/shard-count/{}", shard_count)};
      const HttpResponse response = client.send_to_nodes({&leader->id, 1}, request).front();
      if (response.status >= 400 && response.status < 500) {
        check_success(request, response);
      }
      if (!is_success(response)) {
        return describe_failure(response);
      }
      proposal_term = leader->term;
    }
    return "the root has not committed the shard count";
  };
  wait_until_done(find_pending_reason, std::chrono::steady_clock::now() + timeout, on_wait);
  return has_changed;
}

std::vector<std::string> list_shard_users(const ClusterClient& client, std::uint8_t shard_count) {
  std::vector<std::string> users;
  for (const std::string kind : {"tour", "sale"}) {
    const boost::json::value list = client.call_api({.target = "/v1/" + kind + "s"});
    for (const boost::json::value& element : list.at(kind + "s").as_array()) {
      if (element.at("shard_count").to_number<unsigned>() > shard_count &&
          (kind == "tour" || !element.as_object().contains("tour"))) {
        users.push_back(fmt::format("{} {}", kind, element.at(kind).as_string().c_str()));
      }
    }
  }
  return users;
}

void check_unused_shards(const ClusterClient& client, std::uint8_t shard_count) {
  const NodeReport leader = poll_root_leader(client);
  if (leader.committed_shard_count == 0 || leader.committed_shard_count > shard_count) {
    throw std::runtime_error(fmt::format(
        "cannot retire shard-{0}: new sales can use it; first run `tallytree shards --count {0}`",
        shard_count));
  }
  // Unlike the leader's report, these lists are linearizable.
  std::vector<std::string> users = list_shard_users(client, shard_count);
  if (const std::size_t count = users.size(); count > kMaxListedUserCount) {
    users.resize(kMaxListedUserCount);
    users.push_back(fmt::format("and {} more", count - kMaxListedUserCount));
  }
  if (!users.empty()) {
    throw std::runtime_error(
        fmt::format("cannot retire shard-{}: it is used by {}; export and delete those first",
                    shard_count, fmt::join(users, ", ")));
  }
}

}  // namespace tallytree
