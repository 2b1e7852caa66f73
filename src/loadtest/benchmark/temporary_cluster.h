#pragma once

#include <filesystem>

#include "admin/supervisor/local_cluster.h"

namespace tallytree {

// A LocalCluster on free ports of a random loopback address, in a new directory under $TMPDIR. The
// destructor kills the nodes and deletes the directory.
class TemporaryCluster {
 public:
  // Unless `log_directory` is empty, the destructor first copies the nodes' logs into it.
  TemporaryCluster(const PlanOptions& plan, bool has_own_addresses,
                   std::filesystem::path log_directory, std::function<void(NodeId)> prepare_start);
  TemporaryCluster(const TemporaryCluster&) = delete;
  TemporaryCluster& operator=(const TemporaryCluster&) = delete;
  ~TemporaryCluster();

  [[nodiscard]] LocalCluster& get_cluster() { return cluster_; }

 private:
  struct Directory {
    explicit Directory(std::filesystem::path log_destination);
    Directory(const Directory&) = delete;
    Directory& operator=(const Directory&) = delete;
    ~Directory();

    std::filesystem::path path;
    std::filesystem::path log_directory;
  };

  Directory directory_;
  LocalCluster cluster_;
};

}  // namespace tallytree
