#include <filesystem>

#include "cli/commands/bucket_flags.h"
#include "cli/commands/commands.h"
#include "cli/local/up_and_down.h"
#include "storage/common/location.h"

namespace spillway::cli {
namespace {

constexpr const char* local_group = "A cluster on this machine";

void add_up(Commands& commands) {
  struct Flags {
    std::string directory;
    LocalSettings settings;
    int timeout_s = 120;
    bool trusts_disks = false;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      commands.add({local_group,
                    "up",
                    "Create a cluster, or start whatever of it is not running; print how to connect",
                    {"spillway up --dir /var/tmp/ledger",
                     "spillway up --dir /var/tmp/rig --scale 256 --remote-memory 16GiB --slow-storage",
                     "spillway up --dir /var/tmp/zones --zones 3 --zone-round-trip 2ms",
                     "psql \"$(spillway up --dir /var/tmp/ledger | tail -n 1)\""}},
                   [flags] {
                     return up(flags->directory, flags->settings, std::chrono::seconds(flags->timeout_s),
                               flags->trusts_disks);
                   });

  command.add_option("--dir", flags->directory, "Where all its data and logs live")
      ->required()
      ->type_name("DIR");
  add_cluster_settings(command, flags->settings);
  add_master_key_flags(command, flags->settings.master_key);
  add_bucket_flags(command);
  add_count(command, "--timeout", flags->timeout_s, 1, 86400,
            "Seconds to wait for the database to take transactions")
      ->capture_default_str();
  command.add_flag("--trust-disk", flags->trusts_disks,
                   "Give that flag to the keepers that it starts, if `status` asks for it");
}

void add_down(Commands& commands) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command = commands.add({local_group,
                                    "down",
                                    "Stop all nodes of a cluster, and keep its data",
                                    {"spillway down --dir /var/tmp/ledger"}},
                                   [directory] { return down(*directory); });
  command.add_option("--dir", *directory, "As it was given to `spillway up`")->required()->type_name("DIR");
}

}  // namespace

void add_cluster_settings(CLI::App& command, LocalSettings& settings) {
  add_count(command, "--scale", settings.scale, 1, 1 << 20,
            "64 GiB / N of local cache, 2 TiB / N on the memory nodes")
      ->capture_default_str();
  add_count(command, "--port", settings.port, 1, UINT16_MAX, "The first of its ports, on loopback")
      ->capture_default_str();
  add_count(command, "--memory-nodes", settings.memory_nodes, 0, 256, "How many memory nodes")
      ->capture_default_str();
  add_count(command, "--storage-nodes", settings.storage_nodes, 1, 64,
            "How many storage nodes; 3 of them keep the log, or all of 5")
      ->capture_default_str();
  add_count(command, "--standbys", settings.standbys, 0, 8, "How many database nodes beside the primary")
      ->capture_default_str();
  CLI::Option* gateways = add_count(command, "--gateways", settings.gateways, 0, 16,
                                    "How many gateways. The connection string then names those")
                              ->capture_default_str();
  add_count(command, "--gateway-workers", settings.gateway_workers, 1, 256,
            "Threads of a gateway; by default all together have a sixth of the cores")
      ->needs(gateways);
  add_count(command, "--max-connections", settings.max_connections, 1, 1 << 20,
            "Of clients, for the primary and for each gateway; 10,000 by default");
  add_size(command, "--local-cache", settings.local_cache_bytes, "The primary's cache, whatever the scale");
  add_size(command, "--remote-memory", settings.remote_memory_bytes,
           "Of all memory nodes together, whatever the scale");
  command.add_flag("--keep-memory", settings.keeps_memory,
                   "Memory nodes keep their pages when their processes restart, until `spillway down`");
  add_size(command, "--log-limit", settings.log_limit_bytes, "The most log that a storage node keeps")
      ->default_str("4GiB");
  CLI::Option* slow_storage = command.add_flag("--slow-storage", settings.slow_storage,
                                               "Make pages from storage 3 ms late, and limit their rate");
  add_count(command, "--slow-storage-rate", settings.slow_storage_rate, 1, 1 << 30,
            "The pages a second that all storage nodes then send together")
      ->capture_default_str()
      ->needs(slow_storage);
  CLI::Option* zones = add_count(command, "--zones", settings.zones, 1, Manifest::max_zones,
                                 "Spread the nodes and etcd's members over this many zones");
  add_zone_round_trip(command, settings.zone_round_trip,
                      "Make messages between zones take half of this each way")
      ->needs(zones);
  command.add_flag("--tls", settings.tls, "Use TLS between nodes, to etcd and to clients");
  command.add_flag("--encrypt-loopback", settings.encrypts_on_loopback,
                   "Encrypt between nodes, as on separate machines");
  add_count(
      command, "--database-workers", settings.database_workers, 1, 256,
      "Threads of a database node; by default 7/16 of the cores, and then the nodes keep to their own cores");
  add_addresses(command, "--etcd", settings.etcd, "Use this etcd instead of starting one");
  const auto set_archive = [&settings](const std::string& path) {
    settings.archive = storage::Location::is_remote(path) ? path : std::filesystem::absolute(path).string();
  };
  command
      .add_option_function<std::string>("--archive", set_archive,
                                        "Archive the log here, for restoring to a chosen time")
      ->check(find_mistake_in_place)
      ->type_name("PLACE");
}

void add_local_commands(Commands& commands) {
  add_up(commands);
  add_down(commands);
}

}  // namespace spillway::cli
