#include "server/node/run_node.h"

#include <csignal>
#include <optional>

#include "base/block_pool.h"
#include "io/net/background_worker.h"
#include "io/net/signal_watcher.h"
#include "server/node/background_log.h"
#include "server/node/heap_reserve.h"
#include "server/node/listen_check.h"
#include "server/node/node_server.h"

namespace tallytree {
namespace {

// Holds the keys of about 0.4 s at a shard's planned peak. It is part of the documented base
// memory.
constexpr std::size_t kShardMemoryReserve = std::size_t{24} << 20U;
// The reserve counts as used memory, so it is at most the budget divided by this.
constexpr std::uint64_t kReserveDivisor = 8;

// Returns how much the heap of `role` grows between idle and its share of the planned peak.
std::size_t get_heap_reserve_size(Role role) {
  switch (role) {
    case Role::kGateway:
      return std::size_t{1} << 20U;
    case Role::kCombiner:
      return std::size_t{6} << 20U;
    case Role::kShard:
      return std::size_t{28} << 20U;
    case Role::kRoot:
      break;
  }
  return std::size_t{8} << 20U;
}

}  // namespace

void run_node(const NodeOptions& options) {
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  // A write beyond RLIMIT_FSIZE then fails with a StorageError that names the file.
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  net::raise_descriptor_limit();
  limit_malloc_arenas();

  HeapReserve heap;
  net::EventLoop loop;
  NodeServer* server = nullptr;
  const net::SignalWatcher signals(loop, {SIGTERM, SIGINT, SIGHUP}, [&](int signal_number) {
    if (signal_number == SIGHUP) {
      heap.run_and_release([server] { server->reload_configuration(); });
    } else if (signal_number == SIGTERM) {
      server->begin_drain_period();
    } else {
      server->begin_drain();
    }
  });
  const BackgroundLog log(options.log_path);
  std::optional<ClusterConfig> cluster;
  heap.run_and_release([&] { cluster = load_cluster_config(options.config_path); });
  check_listen_address(*cluster, get_node_config(*cluster, options.id));
  std::optional<BlockPoolRebalancer> pool_rebalancer;
  if (options.id.role == Role::kShard) {
    pool_rebalancer.emplace(std::min<std::uint64_t>(
        kShardMemoryReserve, read_memory_budget(cluster->memory_budget) / kReserveDivisor));
  }
  // A replay uses up the reserve as the same entries did in the previous process. Populating the
  // heap afterwards would add a second reserve to it.
  if (is_replica(options.id)) {
    heap.populate_heap(get_heap_reserve_size(options.id.role));
  }
  NodeServer node_server(loop, options, *cluster, [&loop] { loop.stop(); });
  cluster.reset();
  server = &node_server;
  if (!is_replica(options.id)) {
    heap.populate_heap(get_heap_reserve_size(options.id.role));
  }
  // With many sales most of a replica's state is in small blocks. A TLB miss costs more than a
  // cache miss, and in a virtual machine the first write to a huge page can take milliseconds.
  net::BackgroundWorker heap_worker(loop);
  std::optional<net::BatchHook> heap_hook;
  if (is_replica(options.id)) {
    heap_hook.emplace(loop, [&] {
      heap.populate_growth([&](net::Callback task) { heap_worker.submit_task(std::move(task)); });
    });
  }
  loop.run();
}

}  // namespace tallytree
