// A database node: a standby that follows the log and turns clients away, until the election lets it lead;
// then the primary, until it is deposed or told to hand over; then a standby again, in the same process. It
// keeps no data on disk: its directory holds temporary files, the roster, the signed head and a bookmark.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/node/role.h"
#include "pgwire/wire/options.h"
#include "spillway/database.h"
#include "sql/session/engine.h"
#include "txn/common/limits.h"

namespace spillway::cluster {

struct DatabaseSettings {
  std::string directory;
  uint64_t local_cache_bytes = 0;
  uint64_t temporary_file_bytes = sql::EngineOptions().temporary_file_bytes;
  std::vector<io::Address> storage_nodes;
  size_t keeper_count = 3;  // What it expects while it remembers no keepers (KK5).
  pgwire::ServerOptions clients;
  // If it takes over within ten minutes of its start, it trusts all users and orders that it finds. That
  // gains logins when true rows are being ignored; there is no figure to measure. It is off because it would
  // also adopt what a storage node has forged. Turn it on if `status` names ignored users that you know to be
  // true. It counts for one start (journal/signed-head.md).
  bool adopts_users = false;

  // The simulation makes these small, to reach in milliseconds what otherwise takes gigabytes.
  uint64_t log_tail_bytes = DatabaseOptions().log_tail_bytes;
  txn::Limits limits;
  // A client in the node's own process, such as the simulation's bank. It runs as a task in each term, and
  // is cancelled along with the other clients.
  std::function<void(Database&)> embedded_client;
  std::function<double()> simulated_processor_share;  // See ProcessorWatch.
};

// Whether this program can start there. It changes nothing.
Status check_database_directory(io::Disk& disk, const std::string& directory);

Result<std::unique_ptr<Role>> start_database_role(io::Environment& environment, const NodeSettings& node,
                                                  const DatabaseSettings& settings);

}  // namespace spillway::cluster
