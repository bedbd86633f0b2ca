// A database node: a standby that turns clients away, until the election lets it lead; then the
// primary, until it is deposed or told to hand over; then a standby again, in the same process.
// It keeps nothing on disk that matters: its directory holds temporary files and the roster.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cluster/node/role.h"
#include "pgwire/wire/options.h"

namespace spillway::cluster {

struct DatabaseSettings {
  std::string directory;
  uint64_t local_cache_bytes = 0;
  std::vector<io::Address> storage_nodes;
  pgwire::ServerOptions clients;
};

Result<std::unique_ptr<Role>> start_database_role(io::Environment& environment, const NodeSettings& node,
                                                  const DatabaseSettings& settings);

}  // namespace spillway::cluster
