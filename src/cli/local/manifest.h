// A cluster on one machine, as DIR/cluster.json records it. The rest of DIR:
//   <node>/          a node's data, and nothing else, so that it can be wiped or rolled back
//   logs/<node>.log  run/<node>.pid  run/<node>.namespace  password  secret  credentials/<role>.key  tls/
//   programs/        the version that each node runs      run/settings.toml
#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/formats.h"
#include "base/units.h"
#include "cli/node/access.h"
#include "cluster/registry/node_record.h"
#include "io/disk.h"

namespace spillway::cli {

struct LocalSettings {
  uint64_t scale = 1024;
  uint16_t port = 5433;
  size_t memory_nodes = 16;
  size_t storage_nodes = 3;
  size_t standbys = 1;
  // They gain connections that outlive the primary. There are none by default because on one machine they take
  // CPU time from the other nodes. Ask for them to try a failover that no client notices (journal/gateway.md).
  size_t gateways = 0;
  uint64_t local_cache_bytes = 0;    // Zero: as the scale says.
  uint64_t remote_memory_bytes = 0;  // Likewise.
  uint64_t log_limit_bytes = 4 * GiB;
  // None: the log is not archived. See storage::NodeOptions::archive, and journal/backups.md.
  std::string archive;
  // For benchmarks only. See storage::NodeOptions::slow_pages_per_second, and journal/direct-refill.md.
  bool slow_storage = false;
  uint64_t slow_storage_rate = 30'000;  // Pages a second, of all storage nodes together.
  size_t zones = 0;                     // Zero: no node has a zone, so each counts as failing alone.
  io::Duration zone_round_trip{};       // For benchmarks only. See io::ZoneDistance.
  // Gains TLS between nodes, to etcd and to clients. It is off because it cost the main job 10 to 25%, and
  // this cluster never leaves loopback. Turn it on to try clients, or to measure, as they will run with TLS
  // (journal/cost-of-monitoring-and-tls.md).
  bool tls = false;
  // To measure as on separate machines. See io::Credentials, and journal/roles-and-encryption.md.
  bool encrypts_on_loopback = false;
  bool keeps_memory = false;      // See NodeProcess::keeps_memory.
  size_t database_workers = 0;    // Zero: as suits the machine.
  size_t gateway_workers = 0;     // Likewise.
  size_t max_connections = 0;     // Zero: the nodes' own default.
  std::vector<io::Address> etcd;  // None: it starts its own.
  MasterKeyFlags master_key;

  bool operator==(const LocalSettings&) const = default;
};

class Manifest {
 public:
  static constexpr size_t max_ports = 500;
  static constexpr size_t max_zones = 9;

  // Gives the nodes their names and ports. It touches no disk.
  static Result<Manifest> plan(const std::string& directory, const LocalSettings& settings,
                               ClusterId cluster);
  // not_found if there is no cluster in the directory.
  static Result<Manifest> load(const std::string& directory);
  Status save(io::Disk& disk) const;

  const std::string& directory() const { return directory_; }
  std::string path(std::string_view name) const { return fmt::format("{}/{}", directory_, name); }
  const LocalSettings& settings() const { return contents_.settings; }
  const std::vector<cluster::NodeRecord>& nodes() const { return contents_.nodes; }
  std::vector<cluster::NodeRecord> nodes(cluster::NodeKind kind) const;
  std::vector<cluster::NodeRecord> keepers() const;
  std::vector<io::Address> keeper_addresses() const;
  // How many vote. During a replacement keepers() has one more.
  size_t keeper_count() const;

  uint64_t local_cache_bytes() const;
  Status set_local_cache(uint64_t bytes);
  uint64_t memory_node_bytes() const;
  Access access() const;  // With the master secret.
  Result<std::string> connection_string() const;
  Result<std::string> read_connection_string() const;
  Result<std::string> gateway_connection_string() const;  // Empty if it has none.

  // The loopback addresses on which its nodes may listen: one for each zone, which is how a node tells that
  // another is far away, and a last one for all zones that are named later.
  std::vector<std::string> hosts() const;

  // Names and ports are never used twice. A node without a zone gets the one that has the fewest of its kind.
  Result<cluster::NodeRecord> add_node(cluster::NodeRecord node);
  void remove_node(const std::string& name);
  // Until it has as many as those settings name.
  Status add_gateways(const LocalSettings& wanted);
  void set_master_key(const MasterKeyFlags& flags) { contents_.settings.master_key = flags; }

  struct Contents {
    unsigned format = formats::local_cluster.version;
    ClusterId cluster{};
    LocalSettings settings;
    std::vector<cluster::NodeRecord> nodes;
    std::map<std::string, size_t> names_given;
    size_t ports_given = 0;
  };

 private:
  Manifest(const std::string& directory, Contents contents);
  Result<std::string> with_credentials(std::string text) const;
  Status give_read_ports();
  std::vector<std::string> zones() const;
  std::vector<std::string> zones_for(cluster::NodeKind kind) const;
  bool is_short_of_ports() const;
  std::string emptiest_zone(cluster::NodeKind kind) const;
  std::string host_of(const std::string& zone) const;
  Result<io::Address> next_address(const std::string& host);

  std::string directory_;
  Contents contents_;
};

}  // namespace spillway::cli
