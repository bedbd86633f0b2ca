// Presence shows a node to the world. It keeps the node's record in etcd, and serves over HTTP:
//   /metrics   for Prometheus
//   /health    200 if the node is up, 503 while it catches up
//   /status    a NodeStatus
//   /cluster   a survey of all nodes, and / the status page, on database nodes
// All of it is read-only, and shows neither rows nor secrets. Any stranger can keep that port busy, or answer
// in its place, so the status is also told over a channel.
#pragma once

#include <memory>

#include "cluster/http/http.h"
#include "cluster/node/role.h"
#include "cluster/node/upgrader.h"
#include "cluster/registry/last_backup.h"
#include "cluster/registry/registry.h"
#include "io/tasks/sync.h"

namespace spillway::cluster {

class Presence {
 public:
  Presence(io::Environment& environment, const NodeSettings& settings, const Role& role,
           std::unique_ptr<io::Listener> listener, const Upgrader* upgrader = nullptr);

  // For a gateway that leaves for good. A successor of the same name puts its own record back.
  void withdraw();

 private:
  void offer_status();
  void stay_registered();
  void follow_backups();
  Status announce();
  void warn_if_removed();
  HttpResponse answer(std::string_view path);
  HttpResponse survey(std::vector<NodeRecord> nodes);
  NodeStatus status() const;
  std::string metrics() const;
  std::string_view release() const {
    return upgrader_ != nullptr ? std::string_view(upgrader_->running().release) : release_name;
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  NodeRecord self_;
  const Role& role_;
  const Upgrader* const upgrader_;  // Null for a gateway.
  const io::Instant started_ = io::now();
  Registry registry_;
  LastBackup last_backup_;
  bool registered_ = false;
  bool is_refused_by_etcd_ = false;
  bool is_etcd_full_ = false;
  bool has_warned_of_removal_ = false;
  bool leaves_name_to_another_ = false;
  io::Mutex surveying_;
  uint64_t surveys_begun_ = 0;
  io::Instant next_survey_at_;
  HttpResponse last_survey_;
  std::vector<NodeRecord> gateways_;  // As etcd last listed them.
  HttpServer server_;
  // The role's server lives longer than this, and so holds it weakly.
  const std::shared_ptr<const Presence*> handle_ = std::make_shared<const Presence*>(this);
  io::TaskGroup tasks_;
};

}  // namespace spillway::cluster
