// The operator's end of an upgrade (cluster/node/upgrader.h). Once the primary has the order the nodes go on by
// themselves, so the command may be interrupted at any moment.
#pragma once

#include "cli/admin/target.h"
#include "cluster/upgrade/version_record.h"

namespace spillway::cli {

struct UpgradeOptions {
  cluster::Switch kind = cluster::Switch::forward;
  std::vector<std::string> excused;
  std::vector<io::Address> backup_servers;  // Beside those of the archive.
  uint32_t time_limit_s = 15;
  uint64_t local_cache_bytes = 0;  // For a local cluster. Zero leaves it as it is.
};

// Returns a sentence about the outcome. It fails if nothing has changed, or if all nodes have gone back.
Result<std::string> switch_version(Target& target, const UpgradeOptions& options);

}  // namespace spillway::cli
