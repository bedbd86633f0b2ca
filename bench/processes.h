// The nodes of a benchmark as child processes, and what the kernel says about processes.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <string_view>
#include <vector>

#include "memory/node.h"
#include "storage/node.h"

namespace spillway::bench {

// They end with this object, or with the benchmark. Add them before any thread is started, since that forks.
class ChildNodes {
 public:
  ChildNodes() = default;
  ChildNodes(const ChildNodes&) = delete;
  ChildNodes& operator=(const ChildNodes&) = delete;
  ~ChildNodes() { stop(); }

  void add_memory_node(const memory::NodeOptions& options);
  // Of a new cluster. `at_end` runs in the child, when it is told to stop.
  void add_storage_node(const storage::NodeOptions& options, const std::vector<io::Address>& members,
                        const std::function<void(const storage::Node&)>& at_end = {});
  void stop();

  const std::vector<pid_t>& ids() const { return ids_; }

 private:
  std::vector<pid_t> ids_;
};

// Of all of them together.
double cpu_seconds(const std::vector<pid_t>& processes);
// The most that any of them has had resident.
uint64_t peak_resident_bytes(const std::vector<pid_t>& processes);
// The number after `label` in one of the process's files under /proc.
uint64_t proc_field(pid_t process, std::string_view file, std::string_view label);

}  // namespace spillway::bench
