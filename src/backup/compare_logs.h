#pragma once

#include <string>
#include <vector>

#include "backup/common/progress_meter.h"
#include "base/ids.h"
#include "io/environment.h"

namespace spillway::backup {

// Has each keeper read all the durable log that it holds, and so find any damage to it, and compares the
// copies. Returns how much log that was. A keeper that is away is left to the check of the pages to report,
// and one that has been replaced meanwhile is not missed.
uint64_t compare_logs(io::Environment& environment, ClusterId cluster,
                      const std::vector<io::Address>& keepers, std::vector<std::string>& problems,
                      const ShowProgress& show);

}  // namespace spillway::backup
