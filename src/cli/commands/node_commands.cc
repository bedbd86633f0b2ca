#include <algorithm>
#include <bit>
#include <utility>

#include "base/memory_account.h"
#include "cli/admin/restore.h"
#include "cli/commands/commands.h"
#include "cli/node/allocator.h"
#include "cli/node/run_node.h"
#include "cli/node/time_zones.h"
#include "cli/node/unfinished_restore.h"
#include "cli/node/wrong_setting.h"
#include "cluster/node/database_role.h"
#include "cluster/node/gateway_role.h"
#include "cluster/node/simple_roles.h"
#include "io/real/disk.h"
#include "io/real/environment.h"
#include "io/real/machine_limits.h"

namespace spillway::cli {
namespace {

using cluster::NodeKind;
using cluster::NodeSettings;

constexpr const char* node_group = "One node, as on separate machines";
constexpr size_t longest_zone = 32;

void add_client_certificate(CLI::App& command, std::string& certificate_file, std::string& key_file) {
  CLI::Option* certificate = command
                                 .add_option("--client-tls-certificate", certificate_file,
                                             "Replaces the generated one, so that clients can verify it")
                                 ->type_name("FILE");
  CLI::Option* key =
      command.add_option("--client-tls-key", key_file, "That certificate's key")->type_name("FILE");
  certificate->needs(key);
  key->needs(certificate);
}

void add_process_flags(CLI::App& command, NodeProcess& process, NodeKind kind, size_t workers) {
  process.self = {.kind = kind};
  process.workers = workers;
  command
      .add_option(
          "--name", process.self.name,
          "Unique in the cluster, and the same after a restart; by default the role and the host of --listen")
      ->type_name("NAME");
  add_address(command, "--listen", process.self.address, "Where other nodes call this one")->required();
  add_address(command, "--monitor", process.self.monitor,
              "For HTTP: metrics and health; by default the next port");
  command
      .add_option("--monitor-token-file", process.monitor_token_file,
                  "That port then demands this token, except at /health, /primary and /replica")
      ->type_name("FILE");
  add_count(command, "--workers", process.workers, 1, 256, "Threads")->capture_default_str();
  add_cores(command, "--cores", process.cores,
            "Run only on these. Given as many as there are workers, each keeps to one, which is faster if "
            "nothing else needs them. A database node gives one more to its log writer");
  const auto is_short = [](const std::string& name) {
    return name.size() <= longest_zone ? "" : fmt::format("expected at most {} characters", longest_zone);
  };
  command
      .add_option("--zone", process.self.zone,
                  "Nodes of one zone may fail together. The stored copies of a page go to different zones")
      ->check(is_short)
      ->type_name("NAME");
  add_zone_round_trip(
      command, process.zone_round_trip,
      "For benchmarks: add this to the round trip when it calls any host but that of --listen");
  add_access_flags(command, process.access);
  command.get_option("--cluster")->required();
  command.parse_complete_callback([&self = process.self] {
    // Not the machine's own name: clones of one image share that, and would hide each other.
    if (self.name.empty()) self.name = fmt::format("{}-{}", to_string(self.kind), self.address.host);
    if (self.monitor.port == 0) {
      self.monitor = {self.address.host, static_cast<uint16_t>(self.address.port + 1)};
    }
  });
}

Status run_memory(const NodeProcess& process) {
  or_wrong_setting(check_fits_in_memory("--capacity", process.self.capacity_bytes));
  return_freed_memory_promptly();
  if (process.keeps_memory) return run_node(process, cluster::start_memory_role_with_kept_pages);
  free_kept_memory(process.access.cluster, process.self.name).ignore();  // It would need that room.
  return run_node(process, cluster::start_memory_role);
}

void add_memory(Commands& commands) {
  const auto only_frees = std::make_shared<bool>(false);
  const auto process = std::make_shared<NodeProcess>();
  CLI::App& command = commands.add(
      {node_group,
       "memory",
       "Run a memory node, which holds the pages that the primary has evicted",
       {"spillway memory --config /etc/spillway/spillway.toml --listen 10.0.1.7:7200 --capacity 128GiB"}},
      [process, only_frees] {
        return *only_frees ? free_kept_memory(process->access.cluster, process->self.name)
                           : run_memory(*process);
      });
  add_process_flags(command, *process, NodeKind::memory, 1);
  add_size(command, "--capacity", process->self.capacity_bytes, "The memory that it gives to pages")
      ->required();
  command.add_flag("--keep-memory", process->keeps_memory,
                   "Keep the pages in shared memory, which outlives the process. SIGQUIT frees it");
  command.add_flag("--free-memory", *only_frees, "Only free what this node has kept, and exit");
  command.get_option("--etcd")->required();
}

struct StorageFlags {
  NodeProcess process;
  storage::NodeOptions options;
  std::vector<io::Address> founders;
  backup::RestoreSource restore;
  RestoredFleet restored_fleet;
};

Status run_storage(const StorageFlags& flags) {
  or_wrong_setting(io::check_sectors(flags.process.directory));
  storage::NodeOptions options = flags.options;
  options.cluster = flags.process.access.cluster;
  options.listen = flags.process.self.address;
  options.directory = flags.process.directory;
  options.zone = flags.process.self.zone;
  if (!flags.restore.backup.empty()) {
    RestoredFleet fleet = flags.restored_fleet;
    fleet.keepers = flags.founders.empty() ? options.keepers : flags.founders;
    if (fleet.keepers.empty())
      return error(Code::invalid_argument, "--restore requires --create or --keepers");
    return restore_node(flags.process.access, flags.restore, options, fleet);
  }
  reuse_buffers_of_storage();
  if (flags.founders.empty()) {
    NodeProcess process = flags.process;
    process.self.keeps_log = options.keepers.empty();
    return run_node(process,
                    [&](io::Environment& environment,
                        const NodeSettings& settings) -> Result<std::unique_ptr<cluster::Role>> {
                      RETURN_IF_ERROR(check_no_unfinished_restore(environment.disk(), options.directory));
                      return cluster::start_storage_role(environment, settings, options);
                    });
  }
  io::RealEnvironment environment;
  RETURN_IF_ERROR(
      environment.run([&] { return check_no_unfinished_restore(environment.disk(), options.directory); }));
  RETURN_IF_ERROR(
      environment.run([&] { return storage::Node::create(environment, options, flags.founders); }));
  fmt::print("Created an empty database in {}. Now start the node without --create.\n", options.directory);
  return {};
}

void add_storage(Commands& commands) {
  const auto flags = std::make_shared<StorageFlags>();
  CLI::App& command = commands.add({node_group,
                                    "storage",
                                    "Run a storage node, which keeps the log and builds pages from it",
                                    {"spillway storage --config /etc/spillway/spillway.toml --create "
                                     "10.0.0.1:7100,10.0.0.2:7100,10.0.0.3:7100",
                                     "spillway storage --config /etc/spillway/spillway.toml --listen "
                                     "10.0.0.1:7100 --dir /var/lib/spillway/storage"}},
                                   [flags] { return run_storage(*flags); });
  add_process_flags(command, flags->process, NodeKind::storage, storage::Node::recommended_workers);
  command
      .add_option("--dir", flags->process.directory,
                  "Its data. If that is empty, it copies everything from its peers")
      ->required()
      ->type_name("DIR");
  add_addresses(command, "--create", flags->founders,
                "Only make the directory of a NEW database with these storage nodes, and exit");
  CLI::Option* restore = add_restore_flags(command, "--restore", flags->restore);
  add_addresses(command, "--stores", flags->restored_fleet.stores,
                "The nodes of the restored cluster that keep no log. Each node then gets only its share")
      ->needs(restore);
  command
      .add_option("--zones", flags->restored_fleet.zones,
                  "The zone of each keeper, and then of each of --stores")
      ->delimiter(',')
      ->multi_option_policy(CLI::MultiOptionPolicy::TakeAll)
      ->type_name("NAME,...")
      ->needs(restore);
  add_addresses(command, "--keepers", flags->options.keepers,
                "Keep no log, only a share of the pages, and get the redo from these storage nodes")
      ->excludes("--create");
  command
      .add_option("--archive", flags->options.archive, "Archive the log here, for restoring to a chosen time")
      ->check(find_mistake_in_place)
      ->type_name("PLACE");
  add_size(command, "--buffer", flags->options.store_buffer_bytes,
           "Memory for redo that is not flushed yet; at most 3GiB")
      ->default_str("576MiB");
  flags->options.proposes_log_limit = false;
  add_size(command, "--log-limit", flags->options.log_limit_bytes,
           "The most log that a keeper keeps. It counts once most keepers have it")
      ->each([flags](const std::string&) { flags->options.proposes_log_limit = true; })
      ->default_str("4GiB");
  add_count(command, "--slow-pages-per-second", flags->options.slow_pages_per_second, 1, 1 << 30,
            "For benchmarks: all storage nodes together send no more pages than this, each 3 ms late");
  command.add_flag(
      "--trust-disk", flags->options.trust_disk,
      "For one start: vouch for the directory. It counts once you remove remove-to-trust-disk there");
}

struct DatabaseFlags {
  NodeProcess process;
  cluster::DatabaseSettings settings;
  std::string password_file;
  // Gains logins without a password, and no speed. It is off because whoever can connect, or is passed on by a
  // proxy on this machine, is then the administrator. Turn it on for tests, on a machine that is yours alone
  // (journal/bugs/security-node-without-a-password.md).
  bool has_no_password = false;
};

// A large primary can write 200 MB of log a second. The usual tail would then last 0.6 s, and any longer
// stall would cost the memory nodes their copies, and send old snapshots to disk. What it adds comes out of
// the cache.
void give_the_tail_its_share(cluster::DatabaseSettings& settings) {
  const uint64_t bytes =
      std::clamp(std::bit_floor(settings.local_cache_bytes / 64), settings.log_tail_bytes, 1 * GiB);
  settings.local_cache_bytes -= bytes - std::exchange(settings.log_tail_bytes, bytes);
}

// The program's part of the bound on memory does for 16 workers. Further ones take theirs from the cache, or from the
// tail if the cache is too small to spare it.
void give_the_workers_their_share(cluster::DatabaseSettings& settings, size_t workers) {
  MemoryAccount::tolerate_holes_of(workers);
  const uint64_t bytes = (workers - std::min<size_t>(workers, 16)) * 2 * MiB;
  if (bytes <= settings.local_cache_bytes / 8) {
    settings.local_cache_bytes -= bytes;
  } else {
    settings.log_tail_bytes /= 2;
  }
}

Status run_database(DatabaseFlags& flags, StartDatabase start_database) {
  flags.settings.directory = flags.process.directory;
  flags.settings.clients.listen = flags.process.self.clients;
  if (!flags.password_file.empty()) {
    flags.settings.clients.password = or_wrong_setting(read_password(flags.password_file));
  } else if (!flags.has_no_password) {
    or_wrong_setting(error(Code::invalid_argument,
                           "expected --password-file. To let anybody on this machine log in as any user "
                           "instead, give --no-password"));
  }
  or_wrong_setting(
      io::TlsContext::load({flags.settings.clients.certificate_file, flags.settings.clients.key_file}));
  or_wrong_setting(find_time_zones());
  or_wrong_setting(check_fits_in_memory("--local-cache", flags.settings.local_cache_bytes));
  give_the_tail_its_share(flags.settings);
  give_the_workers_their_share(flags.settings, flags.process.workers);
  return_freed_memory_promptly();
  reuse_buffers_of_database();
  return run_node(flags.process, [&](io::Environment& environment, const NodeSettings& node) {
    return start_database(environment, node, flags.settings);
  });
}

void add_database(Commands& commands, StartDatabase start_database) {
  const auto flags = std::make_shared<DatabaseFlags>();
  CLI::App& command = commands.add({node_group,
                                    "database",
                                    "Run a database node: the primary if it is elected, else a standby",
                                    {"spillway database --config /etc/spillway/spillway.toml --listen "
                                     "10.0.2.1:7000 --clients 0.0.0.0:5433"}},
                                   [=] { return run_database(*flags, start_database); });
  cluster::DatabaseSettings& settings = flags->settings;
  add_process_flags(command, flags->process, NodeKind::database, io::MachineLimits::read().cores);
  add_cores(command, "--standby-cores", flags->process.standby_cores,
            "Its workers run on these while it stands by, as does a log writer without a core of its own. "
            "For a standby on the same machine as the primary");
  add_address(command, "--clients", flags->process.self.clients, "Where PostgreSQL clients connect")
      ->required();
  // Gains reads on a standby, at nearly the primary's rate. It is off because it opens a port that only the
  // operator can choose. Give it to take reports and audits off the primary (journal/standby-reads.md).
  add_address(command, "--readers", flags->process.self.readers,
              "Where it serves reads while it is a standby");
  command
      .add_option("--dir", flags->process.directory,
                  "For temporary files and what it knows of the cluster; it holds no data")
      ->required()
      ->type_name("DIR");
  add_size(command, "--local-cache", settings.local_cache_bytes, "The memory that it gives to pages")
      ->required();
  add_size(command, "--history-limit", settings.limits.history_bytes,
           "How much log a snapshot lasts for. That is kept in --dir, and leaves a quarter of the free disk")
      ->default_str("256GiB");
  add_size(command, "--temporary-file-limit", settings.temporary_file_bytes,
           "For all sorts together; by default half of the free disk");
  add_addresses(command, "--storage-nodes", settings.storage_nodes,
                "Lets it find them even if etcd is down when it first starts");
  add_count(command, "--keeper-count", settings.keeper_count, 1, log::max_voters,
            "How many storage nodes keep the log. Until it knows them, it believes no shorter list")
      ->capture_default_str();
  command.add_option("--password-file", flags->password_file, "Of the user \"spillway\"")->type_name("FILE");
  command.add_flag("--no-password", flags->has_no_password,
                   "Without --password-file, let anybody log in as any user. Only on loopback");
  command.add_flag(
      "--adopt-users", settings.adopts_users,
      "For one start: trust all stored users and orders, once you remove remove-to-adopt-users in --dir");
  add_count(command, "--max-connections", settings.clients.max_connections, 1, 1 << 20, "Of clients")
      ->capture_default_str();
  add_client_certificate(command, settings.clients.certificate_file, settings.clients.key_file);
  command.add_flag("--allow-clients-without-tls", settings.clients.allows_plain_text, "Even beyond loopback");
  command.get_option("--etcd")->required();
}

struct GatewayFlags {
  NodeProcess process;
  cluster::GatewaySettings settings;
};

Status run_gateway(GatewayFlags& flags) {
  const gateway::Options& options = flags.settings.options;
  if (flags.process.access.etcd.empty() && flags.settings.databases.empty())
    or_wrong_setting(error(Code::invalid_argument, "expected --etcd or --databases, to find the primary"));
  or_wrong_setting(io::TlsContext::load({options.certificate_file, options.key_file}));
  flags.process.drain_time = options.drain_timeout;
  return run_node(flags.process, [&](io::Environment& environment, const NodeSettings& node) {
    return cluster::start_gateway_role(environment, node, flags.settings);
  });
}

void add_seconds(CLI::App& command, const std::string& flag, io::Duration& time, const std::string& help) {
  constexpr int a_day = 86'400;
  command
      .add_option_function<int>(
          flag, [&time](int seconds) { time = std::chrono::seconds(seconds); }, help)
      ->transform(as_decimal())
      ->check(CLI::Range(1, a_day).description(""))
      ->default_str(fmt::format("{:.0f}", io::to_seconds(time)))
      ->type_name("SECONDS");
}

void add_gateway(Commands& commands) {
  constexpr size_t usual_workers = 4;
  const auto flags = std::make_shared<GatewayFlags>();
  CLI::App& command = commands.add({node_group,
                                    "gateway",
                                    "Run a gateway, which holds clients' connections through a failover",
                                    {"spillway gateway --config /etc/spillway/spillway.toml --listen "
                                     "10.0.3.1:7400 --clients 127.0.0.1:5432 --socket-dir /run/spillway"}},
                                   [flags] { return run_gateway(*flags); });
  gateway::Options& options = flags->settings.options;
  add_process_flags(command, flags->process, NodeKind::gateway,
                    std::min(usual_workers, io::MachineLimits::read().cores));
  add_address(command, "--clients", flags->process.self.clients, "Where PostgreSQL clients connect")
      ->required();
  command.add_option("--socket-dir", options.socket_directory, "Also take them on a Unix socket there")
      ->type_name("DIR");
  add_addresses(
      command, "--databases", flags->settings.databases,
      "The --listen addresses of the database nodes. Lets it find them even if etcd is down when it starts");
  add_count(command, "--max-connections", options.max_connections, 1, 1 << 20, "Of clients")
      ->capture_default_str();
  add_count(
      command, "--links-per-worker", options.links_per_worker, 1, 64,
      "To the primary; by default enough to reach all its workers. Fewer are cheaper if gateways are many");
  add_seconds(command, "--hold-timeout", options.hold_timeout,
              "How long a client waits for a primary before it is closed");
  add_seconds(command, "--drain-timeout", options.drain_timeout, "How long clients may stay after SIGTERM");
  add_client_certificate(command, options.certificate_file, options.key_file);
}

}  // namespace

void add_node_commands(Commands& commands, StartDatabase start_database) {
  add_database(commands, start_database);
  add_gateway(commands);
  add_memory(commands);
  add_storage(commands);
}

}  // namespace spillway::cli
