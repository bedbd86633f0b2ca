// Node is one storage node: a page store and usually a log keeper, behind one port and in one directory.
//   N1. Only create() makes a new database. A node that starts on an empty directory takes itself
//       for a member that has lost its disk, and copies everything from its peers before it votes.
//   N2. It refuses the directory of another cluster, address, format version or master key, and leaves it as it is.
//   N3. The keeper serves the log while the page store is still being opened.
// It is made and destroyed in a task. The keeper runs on worker 0 and the page store on the others,
// so that flushing never stands between a commit and its sync.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/metrics.h"
#include "base/units.h"
#include "io/channel/channel_server.h"
#include "io/environment.h"
#include "log/keeper/options.h"
#include "log/protocol/lineage.h"
#include "storage/common/backup_hooks.h"
#include "storage/common/store_options.h"
#include "storage/files/data_keys.h"
#include "storage/store/store_figures.h"

namespace spillway::storage {

inline constexpr std::string_view trust_flag = "trust-disk";

struct NodeOptions {
  ClusterId cluster{};
  io::Address listen;
  std::string directory;
  // This and `archive` are what the node proposes for the cluster. See storage/settings/settings_replica.h.
  uint64_t log_limit_bytes = 4 * GiB;
  bool proposes_log_limit = true;  // Otherwise that is only a default, for a cluster that has no limit yet.

  // If not empty, this node keeps no log. It holds a share of the pages, and gets their redo from these.
  std::vector<io::Address> keepers;
  std::string name;  // Of such a node. One that was removed stays out under it, also with a new directory.
  // The copies of a page go to different zones, once there are nodes without a log.
  std::string zone;
  // If not empty, the log is also copied to this Location, which gains restoring to a chosen time. It is off
  // because it needs a place, where each keeper puts a copy, and a place that is full stops writes in the
  // end. Turn it on, before the first backup, if losing what followed a backup is too much. What it costs
  // payments was not measured by itself (journal/backups.md).
  std::string archive;
  const BackupHooks* backup_hooks = &BackupHooks::refusing();
  // `verify` and the scrub call it, for what a higher layer keeps in the directory.
  std::function<Status()> check_other_files;

  // If not zero, the nodes stand in for slow shared storage: together they send no more pages a second than
  // this, and each of them 3 ms late. That gains benchmarks in which a local disk cannot hide what the memory
  // nodes are for. It gains no speed, so it is off. Turn it on only to measure, as journal/direct-refill.md
  // did with 30,000 a second.
  uint64_t slow_pages_per_second = 0;

  // The operator's word that this directory is the very one with which the node last ran, not an older copy.
  // The node then votes, which gains service where the cluster would wait for ever; there is no
  // figure to measure. It is off because a wrong word loses commits. Turn it on for one start, when a node
  // that the others wait for is gone for good (journal/log-protocol.md). One start uses it up, and it
  // counts only once it is confirmed (OF3).
  bool trust_disk = false;

  std::optional<log::KeeperBequest> bequest;

  // Tests make these small, to reach in milliseconds what otherwise takes gigabytes.
  log::Timing timing;
  size_t log_cache_bytes = log::KeeperOptions().cache_bytes;
  uint64_t store_buffer_bytes = StoreOptions().buffer_bytes;
  Layout layout;
};

class Node {
 public:
  static constexpr size_t recommended_workers = 5;

  // Makes the directory of one member of a new cluster. Do so for each of `nodes`, with the same list,
  // before starting them. Fails as already_exists if the directory holds a node. With a `start`,
  // pages_directory() holds the pages of a backup, up to there.
  static Status create(io::Environment& environment, const NodeOptions& options,
                       const std::vector<io::Address>& nodes, Lsn start = {});
  static std::string pages_directory(const std::string& directory) { return directory + "/pages"; }
  // It may be another disk, or a link to a directory there, and is then in place before the node is created.
  static std::string log_directory(const std::string& directory) { return directory + "/log"; }
  static bool has_unused_log_directory(io::Disk& disk, const std::string& directory);

  // Whether the process has the master key that the directory needs. It changes nothing.
  static Status check_master_key(io::Environment& environment, const std::string& directory);

  // N2. It changes nothing, so another process may be running there.
  static Status check_directory(io::Environment& environment, const NodeOptions& options);
  static Result<std::unique_ptr<Node>> start(io::Environment& environment, const NodeOptions& options);
  ~Node();
  // For a program that is to replace this one. It destroys the node.
  static std::optional<log::KeeperBequest> bequeath(std::unique_ptr<Node> node);
  // Before that: flushes until a start would have little log to replay, and keeps it so for a while.
  void shorten_replay(io::Deadline deadline);

  // Any thread may call these. A node is admitted ("up") once a primary has seen it catch up; one
  // without a log, once it has shown that it has all its pages.
  bool is_admitted() const;
  io::Address address() const;
  NodeId id() const;
  io::ChannelServer& server() const;
  StoreFigures store_figures() const;
  // What is wrong with its log, archive or settings, as the rest of a sentence that begins with its name.
  std::string settings_trouble() const;
  // Why the log cannot be archived. Empty if it can, or need not be.
  std::string archive_trouble() const;
  void report(MetricsVisitor& visitor) const;
  Encryption encryption() const;
  // Suspends. Afterwards its directory needs no master key but the current one.
  Status wrap_data_keys();
  // For a node without a log. None of the keepers that it knows has lately had a primary.
  bool lacks_a_led_keeper() const;
  // Suspends. It takes up those that turn out to be keepers of its log, so nobody need vouch for them.
  void try_keepers(const std::vector<io::Address>& candidates);
  // For drills: what a stalled disk does to the flusher.
  void set_flusher_paused(bool paused);

 private:
  struct Parts;
  Node(io::Environment& environment, std::unique_ptr<Parts> parts);

  io::Environment& environment_;
  std::unique_ptr<Parts> parts_;
};

}  // namespace spillway::storage
