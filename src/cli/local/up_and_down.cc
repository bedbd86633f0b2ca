#include "cli/local/up_and_down.h"

#include "cli/local/create.h"
#include "cli/local/launcher.h"
#include "cli/local/process.h"
#include "cli/node/bucket_check.h"
#include "cli/node/unfinished_restore.h"
#include "cluster/node/control.h"
#include "io/real/directory_lock.h"
#include "io/real/environment.h"
#include "storage/common/location.h"
#include "storage/node.h"

namespace spillway::cli {
namespace {

using namespace std::chrono_literals;
using cluster::NodeKind;
using cluster::NodeRecord;

// For another command that is changing the same cluster.
constexpr io::Duration lock_time_limit = 180s;
constexpr io::Duration first_election_time_limit = 30s;

std::vector<NodeRecord> all_but_databases(const Manifest& manifest) {
  std::vector<NodeRecord> nodes = manifest.nodes();
  std::erase_if(nodes, [](const NodeRecord& node) { return node.kind == NodeKind::database; });
  return nodes;
}

// The databases go before their storage, so that they can give the log back.
Status stop_cluster(const Manifest& manifest) {
  RETURN_IF_ERROR(stop_nodes(manifest, manifest.nodes(NodeKind::gateway)));
  RETURN_IF_ERROR(stop_nodes(manifest, manifest.nodes(NodeKind::database)));
  std::vector<NodeRecord> others = all_but_databases(manifest);
  std::erase_if(others, [](const NodeRecord& node) { return node.kind == NodeKind::etcd; });
  RETURN_IF_ERROR(stop_nodes(manifest, others));
  // One by one, or etcd's leader spends 6 s handing over to a member that is stopping too.
  for (const NodeRecord& member : manifest.nodes(NodeKind::etcd)) {
    RETURN_IF_ERROR(stop_nodes(manifest, {member}));
  }
  return {};
}

Result<Manifest> create(const std::string& directory, const LocalSettings& settings,
                        const io::Credentials& with_given_key) {
  io::RealEnvironment environment({.credentials = with_given_key});
  return environment.run([&]() -> Result<Manifest> {
    ASSIGN_OR_RETURN(Manifest manifest, Manifest::plan(directory, settings, ClusterId{environment.random()}));
    RETURN_IF_ERROR(check_no_unfinished_restore(environment.disk(), directory));
    RETURN_IF_ERROR(check_room_for_cluster(environment, manifest));
    RETURN_IF_ERROR(create_cluster(environment, manifest));
    return manifest;
  });
}

// Unlike its other settings, a cluster's master key can come later, or move. It is checked before any node starts.
Status settle_master_key(Manifest& manifest, const MasterKeyFlags& given, io::Credentials credentials) {
  std::vector<NodeRecord> stopped = manifest.nodes(NodeKind::storage);
  if (!given.is_given()) {
    std::erase_if(stopped,
                  [&](const auto& node) { return Process(manifest.directory(), node.name).is_running(); });
    if (stopped.empty()) return {};
    ASSIGN_OR_RETURN(credentials.master_key, load_master_key(manifest.settings().master_key));
  }
  io::RealEnvironment environment({.credentials = credentials});
  return environment.run([&]() -> Status {
    for (const NodeRecord& node : stopped) {
      // Anything else is that node's own trouble, and the others may do without it.
      const Status checked = storage::Node::check_master_key(environment, manifest.path(node.name));
      if (checked.is(Code::not_permitted)) return checked;
    }
    if (!given.is_given() || given == manifest.settings().master_key) return {};
    manifest.set_master_key(given);
    fmt::print(stderr, "spillway: each node takes the master key from there at its next start\n");
    return manifest.save(environment.disk());
  });
}

// Gateways keep nothing, so a cluster can get more of them later.
Status add_gateways(Manifest& manifest, const LocalSettings& wanted) {
  if (wanted.gateways <= manifest.nodes(NodeKind::gateway).size()) return {};
  RETURN_IF_ERROR(manifest.add_gateways(wanted));
  io::RealEnvironment environment;
  return environment.run([&] { return manifest.save(environment.disk()); });
}

// The first database is appointed, so that a new cluster's primary is the one at --port.
Status start_new(io::Environment& environment, const Manifest& manifest, Launcher& launcher) {
  const NodeRecord first = manifest.nodes(NodeKind::database).front();
  RETURN_IF_ERROR(launcher.start(all_but_databases(manifest)));
  RETURN_IF_ERROR(launcher.start({first}));
  ASSIGN_OR_RETURN(const auto channel,
                   cluster::open_control(environment, manifest.access().cluster, first.address));
  RETURN_IF_ERROR(send_request(*channel, cluster::ControlRequest{.kind = cluster::ControlKind::take_over},
                               io::after(first_election_time_limit))
                      .status());
  return launcher.start(manifest.nodes());
}

Status start(io::Environment& environment, const Manifest& manifest, bool is_new, io::Duration time_limit,
             bool trusts_disks) {
  RETURN_IF_ERROR(check_no_other_cluster_answers(environment, manifest));
  RETURN_IF_ERROR(
      write_role_files(environment.disk(), manifest.access().secret_file, manifest.path("credentials")));
  Launcher launcher(environment, manifest, trusts_disks);
  if (is_new) {
    if (Status status = start_new(environment, manifest, launcher); !status.ok()) {
      stop_cluster(manifest).ignore();
      return status;
    }
  } else if (const Status status = launcher.start(manifest.nodes()); !status.ok()) {
    fmt::print(stderr, "spillway: going on although {}\n", status.message());
  }
  if (trusts_disks) {
    fmt::print(stderr, "spillway: to confirm --trust-disk, remove {} now\n",
               manifest.path("storage-*/remove-to-trust-disk"));
  }
  RETURN_IF_ERROR(launcher.wait_for_service(time_limit));
  launcher.let_settle();
  return {};
}

Status introduce(const Manifest& manifest) {
  ASSIGN_OR_RETURN(const std::string connection_string, manifest.nodes(NodeKind::gateway).empty()
                                                            ? manifest.connection_string()
                                                            : manifest.gateway_connection_string());
  uint64_t remote_bytes = 0;
  for (const NodeRecord& node : manifest.nodes()) remote_bytes += node.capacity_bytes;
  fmt::print("Spillway is up in {}: {} of local cache, {} on {} memory nodes, {} storage nodes.\n",
             manifest.directory(), format_size(manifest.local_cache_bytes()), format_size(remote_bytes),
             manifest.nodes(NodeKind::memory).size(), manifest.nodes(NodeKind::storage).size());
  fmt::print("Watch it at http://{}/ and connect with:\n",
             manifest.nodes(NodeKind::database).front().monitor);
  fmt::print("{}\n", connection_string);
  return {};
}

}  // namespace

Status up(const std::string& directory, const LocalSettings& settings, io::Duration time_limit,
          bool trusts_disks) {
  RETURN_IF_ERROR(Manifest::plan(directory, settings, ClusterId{}).status());
  io::Credentials with_given_key;
  ASSIGN_OR_RETURN(with_given_key.master_key, load_master_key(settings.master_key));
  {
    io::RealEnvironment environment;
    const auto make = [&](const std::string& path) {
      return environment.run([&] { return environment.disk().create_directories(path); });
    };
    // A cluster that exists must start beside a failed archive, or nothing could move that.
    if (!settings.archive.empty() && !storage::Location::is_remote(settings.archive) &&
        !Manifest::load(directory).ok())
      RETURN_IF_ERROR(make(settings.archive).with_context("--archive"));
    if (!Manifest::load(directory).ok())
      RETURN_IF_ERROR(check_bucket_answers(settings.archive).with_context("--archive"));
    RETURN_IF_ERROR(make(directory));
  }
  ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                   io::DirectoryLock::take(directory, io::after(lock_time_limit)));
  Result<Manifest> manifest = Manifest::load(directory);
  const bool is_new = manifest.status().is(Code::not_found);
  if (is_new) manifest = create(directory, settings, with_given_key);
  RETURN_IF_ERROR(manifest.status());
  if (!is_new) RETURN_IF_ERROR(settle_master_key(*manifest, settings.master_key, with_given_key));
  RETURN_IF_ERROR(add_gateways(*manifest, settings));
  LocalSettings applied{.master_key = settings.master_key};
  if (settings.gateways == manifest->settings().gateways) applied.gateways = settings.gateways;
  if (settings.gateway_workers == manifest->settings().gateway_workers)
    applied.gateway_workers = settings.gateway_workers;
  if (settings != manifest->settings() && settings != applied) {
    fmt::print(stderr, "spillway: {} exists, so it keeps the settings that it had\n", directory);
  }

  ASSIGN_OR_RETURN(const io::Credentials credentials, load_credentials(manifest->access()));
  io::RealEnvironment environment({.credentials = credentials});
  RETURN_IF_ERROR(
      environment.run([&] { return start(environment, *manifest, is_new, time_limit, trusts_disks); }));
  return introduce(*manifest);
}

Status down(const std::string& directory) {
  ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                   io::DirectoryLock::take(directory, io::after(lock_time_limit)));
  ASSIGN_OR_RETURN(const Manifest manifest, Manifest::load(directory));
  RETURN_IF_ERROR(stop_cluster(manifest));
  RETURN_IF_ERROR(check_nothing_runs(manifest));
  fmt::print("Spillway is down. Its data stays in {}.\n", manifest.directory());
  return {};
}

}  // namespace spillway::cli
