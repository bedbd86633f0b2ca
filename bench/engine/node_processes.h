// Storage and memory nodes as child processes. Make it before any thread, since it forks.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/units.h"
#include "processes.h"
#include "spillway/database.h"

namespace spillway::bench {

struct ClusterShape {
  std::string directory = "/var/tmp/spillway-engine-bench";
  uint16_t first_port = 8000;
  size_t memory_nodes = 16;
  uint64_t remote_bytes = 16 * GiB;
  uint64_t log_limit_bytes = 2 * GiB;
  bool slow_storage = true;
};

class NodeProcesses {
 public:
  // The directory must not exist. It is removed at the end.
  explicit NodeProcesses(const ClusterShape& shape);
  ~NodeProcesses();

  const DatabaseOptions& options() const { return options_; }
  const std::vector<pid_t>& storage() const { return storage_.ids(); }
  const std::vector<pid_t>& memory() const { return memory_.ids(); }

 private:
  const std::string directory_;
  DatabaseOptions options_;
  ChildNodes storage_;
  ChildNodes memory_;
};

}  // namespace spillway::bench
