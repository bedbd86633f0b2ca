#include "cli/local/command_line.h"

#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>

#include "cli/local/core_plan.h"
#include "cli/node/inheritance.h"

namespace spillway::cli {
namespace {

using cluster::NodeKind;
using cluster::NodeRecord;

constexpr std::string_view settings_file = "run/settings.toml";

class CommandLine {
 public:
  explicit CommandLine(std::vector<std::string> start) : words_(std::move(start)) {}

  template <typename Value>
  CommandLine& add(std::string_view flag, const Value& value) {
    words_.push_back(fmt::format("--{}={}", flag, value));
    return *this;
  }

  const std::vector<std::string>& words() const { return words_; }

 private:
  std::vector<std::string> words_;
};

CommandLine etcd_command(const Manifest& manifest, const NodeRecord& node) {
  const io::TlsFiles tls = manifest.access().tls;
  const std::string client_url =
      fmt::format("{}://{}", manifest.settings().tls ? "https" : "http", node.monitor);
  const std::string peer_url = fmt::format("http://{}", node.address);
  // With the defaults it would start a thread for every core, and take a second to elect itself.
  CommandLine command({"env", "GOMAXPROCS=2", "etcd"});
  command.add("name", node.name).add("data-dir", manifest.path(node.name));
  command.add("listen-client-urls", client_url).add("advertise-client-urls", client_url);
  command.add("listen-peer-urls", peer_url).add("initial-advertise-peer-urls", peer_url);
  std::vector<std::string> members;
  for (const NodeRecord& member : manifest.nodes(NodeKind::etcd)) {
    members.push_back(fmt::format("{}=http://{}", member.name, member.address));
  }
  command.add("initial-cluster", fmt::to_string(fmt::join(members, ",")));
  // Several members on a busy machine need more patience, or they keep deposing each other.
  command.add("heartbeat-interval", 40).add("election-timeout", members.size() == 1 ? 200 : 500);
  command.add("auto-compaction-retention", "1h").add("logger", "zap").add("log-level", "warn");
  if (manifest.settings().tls) {
    command.add("cert-file", tls.certificate).add("key-file", tls.key);
    command.add("trusted-ca-file", tls.authority).add("client-cert-auth", true);
  }
  return command;
}

CommandLine node_command(const Manifest& manifest, const NodeRecord& node) {
  const Access access = manifest.access();
  CommandLine command({path_of_this_program(), to_string(node.kind)});
  command.add("name", node.name).add("listen", node.address).add("monitor", node.monitor);
  command.add("cluster", fmt::format("{:016x}", raw(access.cluster)))
      .add("etcd", fmt::to_string(fmt::join(access.etcd, ",")));
  command.add("secret-file", role_file(manifest.path("credentials"), principal_of(node.kind)));
  if (node.kind != NodeKind::gateway) {
    command.add("program-dir", manifest.path("programs"))
        .add("pid-file", manifest.path("run/" + node.name + ".pid"));
  }
  if (!node.zone.empty()) command.add("zone", node.zone);
  if (const io::Duration round_trip = manifest.settings().zone_round_trip;
      round_trip != io::Duration::zero()) {
    command.add("zone-round-trip", absl::FormatDuration(absl::FromChrono(round_trip)));
  }
  if (node.kind == NodeKind::storage || node.kind == NodeKind::database) {
    if (!access.master_key.file.empty()) command.add("master-key-file", access.master_key.file);
    if (!access.master_key.command.empty()) command.add("master-key-command", access.master_key.command);
  }
  if (access.encrypts_on_loopback) command.add("encrypt-loopback", true);
  if (const io::Cores cores = cores_for(manifest, node); !cores.empty()) {
    command.add("cores", fmt::to_string(fmt::join(cores, ",")));
  }
  if (manifest.settings().tls) {
    command.add("tls-certificate", access.tls.certificate)
        .add("tls-key", access.tls.key)
        .add("tls-authority", access.tls.authority);
  }
  return command;
}

CommandLine memory_command(const Manifest& manifest, const NodeRecord& node) {
  CommandLine command = node_command(manifest, node);
  if (manifest.settings().keeps_memory) command.add("keep-memory", true);
  return command.add("capacity", node.capacity_bytes);
}

CommandLine storage_command(const Manifest& manifest, const NodeRecord& node) {
  const LocalSettings& settings = manifest.settings();
  CommandLine command = node_command(manifest, node);
  command.add("dir", manifest.path(node.name)).add("log-limit", settings.log_limit_bytes);
  if (!node.keeps_log) command.add("keepers", fmt::to_string(fmt::join(manifest.keeper_addresses(), ",")));
  if (!settings.archive.empty()) command.add("archive", settings.archive);
  if (settings.slow_storage) command.add("slow-pages-per-second", settings.slow_storage_rate);
  return command;
}

void add_client_flags(const Manifest& manifest, CommandLine& command) {
  if (const size_t most = manifest.settings().max_connections; most != 0)
    command.add("max-connections", most);
  if (const io::TlsFiles tls = manifest.access().tls; manifest.settings().tls) {
    command.add("client-tls-certificate", tls.certificate).add("client-tls-key", tls.key);
  }
}

CommandLine database_command(const Manifest& manifest, const NodeRecord& node) {
  CommandLine command = node_command(manifest, node);
  command.add("dir", manifest.path(node.name))
      .add("clients", node.clients)
      .add("password-file", manifest.path("password"));
  if (node.readers.port != 0) command.add("readers", node.readers);
  command.add("storage-nodes", fmt::to_string(fmt::join(manifest.keeper_addresses(), ",")));
  command.add("keeper-count", manifest.keeper_count());
  command.add("config", manifest.path(settings_file)).add("workers", database_workers(manifest.settings()));
  if (const io::Cores cores = standby_cores(manifest); !cores.empty()) {
    command.add("standby-cores", fmt::to_string(fmt::join(cores, ",")));
  }
  add_client_flags(manifest, command);
  return command;
}

CommandLine gateway_command(const Manifest& manifest, const NodeRecord& node) {
  std::vector<io::Address> databases;
  for (const NodeRecord& database : manifest.nodes(NodeKind::database)) databases.push_back(database.address);
  CommandLine command = node_command(manifest, node);
  command.add("clients", node.clients).add("databases", fmt::to_string(fmt::join(databases, ",")));
  command.add("workers", gateway_workers(manifest.settings()));
  add_client_flags(manifest, command);
  return command;
}

}  // namespace

Status write_settings_file(io::Disk& disk, const Manifest& manifest) {
  const std::string path = manifest.path(settings_file);
  const std::string text = fmt::format("[database]\nlocal-cache = {}\n", manifest.local_cache_bytes());
  const Result<std::string> present = disk.read_file(path);
  return present.ok() && *present == text ? Status() : disk.replace_file(path, text);
}

std::vector<std::string> command_line_for(const Manifest& manifest, const NodeRecord& node) {
  if (node.kind == NodeKind::etcd) return etcd_command(manifest, node).words();
  if (node.kind == NodeKind::storage) return storage_command(manifest, node).words();
  if (node.kind == NodeKind::gateway) return gateway_command(manifest, node).words();
  if (node.kind == NodeKind::database) return database_command(manifest, node).words();
  return memory_command(manifest, node).words();
}

}  // namespace spillway::cli
