// Setup is the shape of one run: how many nodes there are, and every size and option. It is drawn from the
// seed. The sizes are tiny, so that a few hundred transactions meet every limit.
#pragma once

#include <functional>
#include <string>

#include "io/random.h"
#include "txn/common/limits.h"

namespace spillway::simulation {

// What fails, alone and for long, once the random faults have ended. The cluster must serve meanwhile.
enum class Outage : uint8_t { none, all_flushers, all_memory_nodes, etcd, one_storage_node };

struct Setup {
  static Setup draw(io::Random& random);
  Setup with_zones(io::Random& random) const;
  // Half of the runs get a directory that forgets all the time.
  Setup with_small_directory(io::Random& random) const;
  Setup with_gateways(io::Random& random) const;
  // Only then may a snapshot become too old while nothing is wrong with the primary's disk.
  bool has_short_history() const { return limits.history_bytes < GiB; }

  size_t keepers = 0;
  size_t page_stores = 0;  // Without a log, at first.
  bool may_spread_pages = false;
  size_t memory_nodes = 0;
  size_t database_nodes = 0;
  size_t zones = 0;                 // Of the database and memory nodes, which are dealt out to them in turn.
  bool has_backup_servers = false;  // Then the log is archived, too.
  bool has_gateways = false;
  bool keeps_memory = false;  // Then a memory node's pages outlast most of its restarts.
  bool has_secret = false;  // Then each role has only its own rights, and links are encrypted. That is slow.

  io::Duration longest_network_delay{};
  io::Duration longest_disk_delay{};

  uint64_t log_limit_bytes = 0;
  uint64_t log_cache_bytes = 0;
  uint64_t store_buffer_bytes = 0;
  uint32_t extent_pages = 0;
  uint64_t memory_node_bytes = 0;
  uint64_t local_cache_bytes = 0;
  uint64_t log_tail_bytes = 0;
  txn::Limits limits;

  size_t tellers = 0;
  uint32_t accounts = 0;
  uint32_t archives = 0;
  uint32_t rows_per_archive = 0;
  uint32_t wallets = 0;    // The rows of the SQL clients. Zero if there are none.
  size_t key_bytes = 0;    // Long keys make tall trees.
  size_t value_bytes = 0;  // The most, but for a few values that are cut into chunks.

  size_t faults = 0;
  Outage outage{};
  bool has_lasting_faults = false;  // Only in a run without an outage.

  // Never drawn. A story can make a primary's sessions slow to end with it.
  std::function<void()> when_sessions_end = [] {};
};

std::string to_string(const Setup& setup);

}  // namespace spillway::simulation
