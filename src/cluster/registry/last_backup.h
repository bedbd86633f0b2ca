// LastBackup is the time of the cluster's newest backup, for monitoring alone. The `backup` command writes it
// to /spillway/<cluster id>/last_backup in etcd, and the database nodes read it and put it back.
//   LB1. It counts only if a role that can take backups, or a database node, has signed it. So whoever
//        controls etcd can make the newest backup look older, but never newer.
// The tasks of one worker may call it.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/registry/etcd.h"
#include "cluster/registry/signed_values.h"

namespace spillway::cluster {

class LastBackup {
 public:
  LastBackup(io::Environment& environment, std::vector<io::Address> endpoints, ClusterId cluster);

  // For a backup that has ended. It tries each member of etcd once.
  Status record(io::WallTime as_of);
  // Reads the time, and puts back the one that it knows if etcd has lost that.
  Status refresh();
  // Zero until refresh() has found one.
  std::chrono::sys_seconds time() const { return time_; }

 private:
  std::string value_for(std::chrono::sys_seconds time) const;
  std::chrono::sys_seconds time_in(const Etcd::Entry& entry);

  const size_t members_;
  Etcd etcd_;
  SignedValues signed_values_;
  const std::string key_;
  std::chrono::sys_seconds time_;
};

}  // namespace spillway::cluster
