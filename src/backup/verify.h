// Checks a running cluster's page stores against their checksums and against each other. Each store
// builds every page that it holds and reads its indexes and manifests, and so also finds, and begins to
// repair, any damage to its disk. All stores do so at once, and send only a checksum of each page. The same
// then goes for the log. An extent that moves away before it has been read is checked again where it is then.
#pragma once

#include <string>
#include <vector>

#include "backup/common/progress_meter.h"
#include "io/environment.h"
#include "storage/placement/layout.h"

namespace spillway::backup {

struct ReplicaReport {
  // The copies that were found to agree, and their pages.
  uint64_t pages = 0;
  uint64_t copies = 0;
  // These passed their checksums, but the page changed meanwhile, and no other copy was read at that version.
  uint64_t uncompared_copies = 0;
  uint64_t log_bytes = 0;
  std::vector<std::string> problems;  // For people.
};

// Fails only if it cannot begin. Only tasks may call it.
Result<ReplicaReport> verify_replicas(io::Environment& environment, ClusterId cluster,
                                      const std::vector<io::Address>& keepers, const storage::Layout& layout,
                                      const ShowProgress& show);

}  // namespace spillway::backup
