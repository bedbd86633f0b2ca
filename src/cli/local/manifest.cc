#include "cli/local/manifest.h"

#include <absl/strings/str_replace.h>

#include <filesystem>
#include <fstream>
#include <sstream>

#include "cli/node/run_node.h"

template <>
struct nlohmann::adl_serializer<spillway::io::Duration> {
  static void to_json(json& nanoseconds, spillway::io::Duration time) { nanoseconds = time.count(); }
  static void from_json(const json& nanoseconds, spillway::io::Duration& time) {
    time = spillway::io::Duration(nanoseconds.get<int64_t>());
  }
};

namespace spillway::cli {

using cluster::NodeKind;
using cluster::NodeRecord;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MasterKeyFlags, file, command)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalSettings, scale, port, memory_nodes, storage_nodes,
                                                standbys, local_cache_bytes, remote_memory_bytes,
                                                log_limit_bytes, slow_storage, tls, encrypts_on_loopback,
                                                database_workers, etcd, archive, slow_storage_rate, zones,
                                                gateways, gateway_workers, zone_round_trip, keeps_memory,
                                                master_key, max_connections)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest::Contents, format, cluster, settings, nodes, names_given,
                                   ports_given)

namespace {

constexpr std::string_view file_name = "cluster.json";
constexpr const char* loopback = "127.0.0.1";
// No zone has it, so any node's port is free there.
constexpr const char* spare_loopback = "127.0.0.100";

// Of the reference ledger, which --scale divides.
constexpr uint64_t full_local_cache_bytes = 64 * GiB;
constexpr uint64_t full_remote_memory_bytes = 2 * TiB;
constexpr uint64_t min_cache_bytes = 256 * KiB;

// As libpq reads it.
std::string quote_value(const std::string& value) {
  return "'" + absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"'", "\\'"}}) + "'";
}

// Two members would be no better than one: neither could go on without the other.
size_t etcd_members(const LocalSettings& settings) {
  if (!settings.etcd.empty()) return 0;
  return settings.zones <= 1 ? 1 : std::max<size_t>(settings.zones, 3);
}

}  // namespace

Manifest::Manifest(const std::string& directory, Contents contents)
    : directory_((std::filesystem::absolute(directory) / "").lexically_normal().parent_path()),
      contents_(std::move(contents)) {}

Result<Manifest> Manifest::plan(const std::string& directory, const LocalSettings& settings,
                                ClusterId cluster) {
  // The first ports are the clients', so that --port is the one to connect to.
  const size_t databases = settings.standbys + 1;
  Manifest manifest(directory, {.cluster = cluster, .settings = settings, .ports_given = databases});
  if (manifest.local_cache_bytes() < min_cache_bytes) {
    return error(Code::invalid_argument,
                 "the local cache would be {}; expected a --local-cache of at least {}",
                 format_size(manifest.local_cache_bytes()), format_size(min_cache_bytes));
  }
  if (manifest.memory_node_bytes() < min_cache_bytes) {
    return error(Code::invalid_argument,
                 "each memory node would get {}; expected --remote-memory to give it at least {}",
                 format_size(manifest.memory_node_bytes()), format_size(min_cache_bytes));
  }
  RETURN_IF_ERROR(check_fits_in_memory("--local-cache", manifest.local_cache_bytes()));
  if (settings.memory_nodes != 0) {
    RETURN_IF_ERROR(
        check_fits_in_memory("each node's share of --remote-memory", manifest.memory_node_bytes()));
  }
  for (size_t i = 0; i < databases; ++i) {
    RETURN_IF_ERROR(manifest.add_node({.kind = NodeKind::database}).status());
    manifest.contents_.nodes.back().clients = {loopback, static_cast<uint16_t>(settings.port + i)};
  }
  for (size_t i = 0; i < etcd_members(settings); ++i) {
    RETURN_IF_ERROR(manifest.add_node({.kind = NodeKind::etcd}).status());
  }
  const size_t keepers = manifest.keeper_count();
  for (size_t i = 0; i < settings.storage_nodes; ++i) {
    RETURN_IF_ERROR(manifest.add_node({.kind = NodeKind::storage, .keeps_log = i < keepers}).status());
  }
  for (const std::string& zone : manifest.zones_for(NodeKind::memory)) {
    const NodeRecord node{
        .kind = NodeKind::memory, .capacity_bytes = manifest.memory_node_bytes(), .zone = zone};
    for (size_t i = 0; i < settings.memory_nodes; ++i) RETURN_IF_ERROR(manifest.add_node(node).status());
  }
  RETURN_IF_ERROR(manifest.give_read_ports());
  RETURN_IF_ERROR(manifest.add_gateways(settings));
  return manifest;
}

Status Manifest::add_gateways(const LocalSettings& wanted) {
  while (nodes(NodeKind::gateway).size() < wanted.gateways) {
    RETURN_IF_ERROR(add_node({.kind = NodeKind::gateway}).status());
    ASSIGN_OR_RETURN(contents_.nodes.back().clients, next_address(loopback));
  }
  contents_.settings.gateways = wanted.gateways;
  if (wanted.gateway_workers != 0) contents_.settings.gateway_workers = wanted.gateway_workers;
  return {};
}

Result<Manifest> Manifest::load(const std::string& directory) {
  const std::string path = fmt::format("{}/{}", directory, file_name);
  const std::ifstream file(path);
  if (!file && errno == EACCES) {
    return error(Code::not_permitted, "the cluster in {} belongs to another user", directory);
  }
  if (!file) return error(Code::not_found, "there is no cluster in {}: cannot read {}", directory, path);
  std::ostringstream text;
  text << file.rdbuf();
  ASSIGN_OR_RETURN(Contents contents, cluster::parse_json<Contents>(text.view(), path));
  if (contents.format != Contents().format) {
    return error(Code::invalid_argument, "{} has format {}; this version reads {}", path, contents.format,
                 Contents().format);
  }
  Manifest manifest(directory, std::move(contents));
  manifest.give_read_ports().ignore();  // One that has used up its ports goes without.
  return manifest;
}

Status Manifest::save(io::Disk& disk) const {
  return disk.replace_file(path(file_name), cluster::to_text(contents_, 2) + "\n");
}

std::vector<NodeRecord> Manifest::nodes(NodeKind kind) const {
  std::vector<NodeRecord> found = nodes();
  std::erase_if(found, [&](const NodeRecord& node) { return node.kind != kind; });
  return found;
}

std::vector<NodeRecord> Manifest::keepers() const {
  std::vector<NodeRecord> found = nodes();
  std::erase_if(found, [](const NodeRecord& node) { return !node.is_keeper(); });
  return found;
}

std::vector<io::Address> Manifest::keeper_addresses() const {
  std::vector<io::Address> addresses;
  for (const NodeRecord& node : keepers()) addresses.push_back(node.address);
  return addresses;
}

size_t Manifest::keeper_count() const {
  return settings().storage_nodes == 5 ? 5 : std::min<size_t>(settings().storage_nodes, 3);
}

Status Manifest::set_local_cache(uint64_t bytes) {
  LocalSettings changed = settings();
  changed.local_cache_bytes = bytes;
  RETURN_IF_ERROR(plan(directory_, changed, contents_.cluster).status());
  contents_.settings = std::move(changed);
  return {};
}

uint64_t Manifest::local_cache_bytes() const {
  return settings().local_cache_bytes != 0 ? settings().local_cache_bytes
                                           : full_local_cache_bytes / settings().scale;
}

uint64_t Manifest::memory_node_bytes() const {
  const uint64_t total = settings().remote_memory_bytes != 0 ? settings().remote_memory_bytes
                                                             : full_remote_memory_bytes / settings().scale;
  return total / std::max<size_t>(settings().memory_nodes, 1);
}

Access Manifest::access() const {
  Access access{.cluster = contents_.cluster,
                .etcd = settings().etcd,
                .secret_file = path("secret"),
                .encrypts_on_loopback = settings().encrypts_on_loopback,
                .master_key = settings().master_key};
  for (const NodeRecord& node : nodes(NodeKind::etcd)) access.etcd.push_back(node.monitor);
  if (settings().tls) access.tls = {path("tls/node.pem"), path("tls/node.key"), path("tls/authority.pem")};
  return access;
}

Result<std::string> Manifest::connection_string() const {
  return with_credentials(cluster::connection_string(nodes(NodeKind::database)));
}

Result<std::string> Manifest::read_connection_string() const {
  return with_credentials(cluster::read_connection_string(nodes(NodeKind::database)));
}

Result<std::string> Manifest::gateway_connection_string() const {
  const std::string text = cluster::gateway_connection_string(nodes(NodeKind::gateway));
  if (text.empty()) return text;
  return with_credentials(text);
}

// They come after all others, so a cluster that was made without them gets them in the same way.
Status Manifest::give_read_ports() {
  for (NodeRecord& node : contents_.nodes) {
    if (node.kind != NodeKind::database || node.readers.port != 0 || settings().standbys == 0) continue;
    ASSIGN_OR_RETURN(node.readers, next_address(loopback));
  }
  return {};
}

Result<std::string> Manifest::with_credentials(std::string text) const {
  ASSIGN_OR_RETURN(const std::string password, read_password(path("password")));
  text += " password=" + password;
  if (settings().tls) text += " sslmode=verify-full sslrootcert=" + quote_value(access().tls.authority);
  return text;
}

Result<NodeRecord> Manifest::add_node(NodeRecord node) {
  const std::string stem = to_string(node.kind);
  node.name = fmt::format("{}-{}", stem, contents_.names_given[stem]++);
  if (node.zone.empty() && settings().zones != 0) node.zone = emptiest_zone(node.kind);
  const std::string host = host_of(node.zone);
  ASSIGN_OR_RETURN(node.address, next_address(host));
  if (node.kind == NodeKind::memory && is_short_of_ports()) {
    node.monitor = {spare_loopback, node.address.port};
    return contents_.nodes.emplace_back(std::move(node));
  }
  // Clients and monitoring are in no zone. But etcd's second port is the one that the nodes call.
  ASSIGN_OR_RETURN(node.monitor, next_address(node.kind == NodeKind::etcd ? host : loopback));
  return contents_.nodes.emplace_back(std::move(node));
}

void Manifest::remove_node(const std::string& name) {
  std::erase_if(contents_.nodes, [&](const NodeRecord& node) { return node.name == name; });
}

std::vector<std::string> Manifest::zones() const {
  std::vector<std::string> names;
  for (char letter = 'a'; names.size() < settings().zones; ++letter)
    names.push_back(fmt::format("zone-{}", letter));
  return names;
}

std::vector<std::string> Manifest::hosts() const {
  std::vector<std::string> addresses;
  for (size_t zone = 0; zone <= settings().zones; ++zone)
    addresses.push_back(fmt::format("127.0.0.{}", zone + 1));
  return addresses;
}

// Memory nodes are of use only beside a database node (R16).
std::vector<std::string> Manifest::zones_for(NodeKind kind) const {
  if (settings().zones == 0) return {""};
  std::vector<std::string> names = zones();
  if (kind == NodeKind::memory) names.resize(std::min(names.size(), settings().standbys + 1));
  return names;
}

// If each node took two, a database node two more for clients and readers, and a gateway one more.
bool Manifest::is_short_of_ports() const {
  const size_t databases = settings().standbys + 1;
  const size_t memory_nodes = settings().memory_nodes * zones_for(NodeKind::memory).size();
  const size_t others = etcd_members(settings()) + settings().storage_nodes + memory_nodes;
  return 4 * databases + 3 * settings().gateways + 2 * others > max_ports;
}

std::string Manifest::emptiest_zone(NodeKind kind) const {
  const std::vector<NodeRecord> peers = nodes(kind);
  return std::ranges::min(zones_for(kind), {}, [&](const std::string& zone) {
    return std::ranges::count(peers, zone, &NodeRecord::zone);
  });
}

std::string Manifest::host_of(const std::string& zone) const {
  const std::vector<std::string> names = zones();
  return hosts()[std::ranges::find(names, zone) - names.begin()];
}

Result<io::Address> Manifest::next_address(const std::string& host) {
  const size_t port = settings().port + contents_.ports_given;
  if (contents_.ports_given >= max_ports || port > UINT16_MAX) {
    return error(Code::invalid_argument,
                 "too many nodes: each takes one or two of the {} ports from --port {} up", max_ports,
                 settings().port);
  }
  ++contents_.ports_given;
  return io::Address{host, static_cast<uint16_t>(port)};
}

}  // namespace spillway::cli
