#include "io/real/machine_limits.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

#include "io/real/cores.h"

namespace spillway::io {
namespace {

// Where there is no limit, the files are missing, or hold "max" or -1. The second names are of version 1.
void obey_group(const std::filesystem::path& group, MachineLimits& limits) {
  for (const char* name : {"memory.max", "memory.limit_in_bytes"}) {
    if (uint64_t bytes = 0; std::ifstream(group / name) >> bytes)
      limits.memory_bytes = std::min(limits.memory_bytes, bytes);
  }
  int64_t quota_us = 0;
  int64_t period_us = 0;
  std::ifstream(group / "cpu.max") >> quota_us >> period_us;
  std::ifstream(group / "cpu.cfs_quota_us") >> quota_us;
  std::ifstream(group / "cpu.cfs_period_us") >> period_us;
  if (quota_us > 0 && period_us > 0)
    limits.cores = std::min<size_t>(limits.cores, (quota_us + period_us - 1) / period_us);
}

}  // namespace

MachineLimits MachineLimits::read(const std::string& root) {
  using std::filesystem::path;
  MachineLimits limits{
      .cores = available_cores().size(),
      .memory_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE))};
  std::ifstream groups(path(root) / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    // Such as "4:memory:/pods/one". In version 2 the middle is empty. Each group above ours limits it too.
    const std::vector<std::string> parts = absl::StrSplit(line, absl::MaxSplits(':', 2));
    path group = path(root) / "sys/fs/cgroup" / parts.at(1);
    obey_group(group, limits);
    for (const path& child : path(parts.at(2)).relative_path()) obey_group(group /= child, limits);
  }
  return limits;
}

}  // namespace spillway::io
