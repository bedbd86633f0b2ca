// `spillway up` and `spillway down`.
#pragma once

#include <string>

#include "cli/local/manifest.h"

namespace spillway::cli {

// `settings` count only if the directory holds no cluster yet. With `trusts_disks`, the keepers that it
// starts get --trust-disk.
Status up(const std::string& directory, const LocalSettings& settings, io::Duration time_limit,
          bool trusts_disks = false);
Status down(const std::string& directory);

}  // namespace spillway::cli
