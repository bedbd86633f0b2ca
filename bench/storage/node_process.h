// A storage node in a process of its own, which ends with the benchmark.
#pragma once

#include <string>

#include "processes.h"

namespace spillway::bench {

class NodeProcess {
 public:
  struct Usage {
    double cpu_seconds = 0;
    double peak_memory_bytes = 0;
    double read_bytes = 0;
    double written_bytes = 0;
  };

  // It forks, so make it before any thread is started.
  NodeProcess(const storage::NodeOptions& options, const std::vector<io::Address>& nodes);

  Usage usage() const;
  uint64_t disk_bytes() const;

 private:
  std::string directory_;
  ChildNodes child_;
};

}  // namespace spillway::bench
