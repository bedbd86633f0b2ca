// The running cluster that an operator's command is about: one made by `spillway up`, known by its
// directory, or one on separate machines, found through etcd.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "cli/local/manifest.h"
#include "cluster/monitor/survey.h"
#include "cluster/node/control.h"
#include "cluster/registry/registry.h"

namespace spillway::cli {

struct TargetOptions {
  std::string directory;
  Access access;  // If there is no directory.
};

class Target {
 public:
  // With etcd. A nightly backup should not fail because that was slow for a moment.
  static constexpr io::Duration usual_patience = std::chrono::seconds(10);

  // Runs `command` as a task.
  static Status run(const TargetOptions& options, const std::function<Status(Target&)>& command);
  // The same in the calling task, for a cluster on separate machines, which may be simulated ones.
  static Status run_on(io::Environment& environment, const Access& access,
                       const std::function<Status(Target&)>& command);

  io::Environment& environment() { return environment_; }
  ClusterId cluster_id() const { return cluster_; }
  const std::vector<io::Address>& etcd_endpoints() const { return etcd_endpoints_; }
  // Null for a cluster on separate machines.
  const Manifest* local() const { return manifest_ ? &*manifest_ : nullptr; }

  // With no patience, each etcd is tried once, and it takes about 2 s at most.
  Result<cluster::Survey> survey(io::Duration patience = usual_patience);
  Result<cluster::NodeRecord> find(const std::string& name, cluster::NodeKind kind);
  Result<std::vector<io::Address>> keepers();
  // What the database nodes have put into etcd. Nothing if that does not answer.
  log::KnownKeepers known_keepers(size_t registered_keepers);
  Result<std::string> ask_primary(const cluster::ControlRequest& request, io::Deadline deadline);

  // For a local cluster. The first puts a node into its manifest, and the last stops it and takes it out.
  Result<cluster::NodeRecord> plan_local_node(const cluster::NodeRecord& wanted);
  Status start_local_node(const cluster::NodeRecord& node);
  Status drop_local_node(const std::string& name);
  // For a node that is no member: tells each database node that answers, and drops it if it is local.
  Status dismiss_node(const std::string& name);
  // For a record that no node stands behind any more. A node of that name is listed again if it starts.
  Status strike_off(const cluster::NodeRecord& node);

 private:
  Target(io::Environment& environment, const Access& access, std::optional<Manifest> manifest)
      : environment_(environment),
        cluster_(access.cluster),
        registry_(environment, access.etcd, access.cluster),
        manifest_(std::move(manifest)),
        etcd_endpoints_(access.etcd) {}

  Result<std::vector<cluster::NodeRecord>> nodes(io::Duration patience = usual_patience);
  Result<std::vector<cluster::NodeRecord>> databases();
  Status tell(const cluster::NodeRecord& database, const cluster::ControlRequest& request);
  Status change_manifest(const std::function<Status(Manifest&)>& change);

  io::Environment& environment_;
  const ClusterId cluster_;
  cluster::Registry registry_;
  std::optional<Manifest> manifest_;
  const std::vector<io::Address> etcd_endpoints_;
  std::vector<cluster::NodeRecord> databases_;  // As last listed, so that an order is followed without etcd.
};

}  // namespace spillway::cli
