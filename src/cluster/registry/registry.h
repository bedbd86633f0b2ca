// One cluster's keys in etcd: who is there, and who should lead. Under /spillway/<cluster id>/:
//   roster/nodes/<name>     a NodeRecord, which that node keeps putting back
//   roster/intents/<name>   an Intent
//   leader                  a Claim
// Nothing here bears on safety, and all of it comes back by itself if etcd loses it.
// The tasks of one worker may call it.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/registry/etcd.h"
#include "cluster/registry/roster.h"

namespace spillway::cluster {

struct Claim {
  std::string holder;  // Empty if there is no claim.
  Epoch epoch{};       // Zero while the holder is still taking over.
  Revision revision{};
};

class Registry {
 public:
  Registry(io::Environment& environment, std::vector<io::Address> endpoints, ClusterId cluster);

  // Writes only if etcd says something else.
  Status announce(const NodeRecord& node);
  // Writes only if etcd says nothing, since the node's own word is newer.
  Status remember(const NodeRecord& node);
  Status set_intent(const std::string& name, Intent intent);
  Result<Roster> read_roster();

  Result<Claim> read_claim();
  // False if somebody else has made a claim since `previous` was read.
  Result<bool> replace_claim(const Claim& previous, const std::string& holder, Epoch epoch);

 private:
  std::string key_of(const NodeRecord& node) const;

  Etcd etcd_;
  const std::string roster_prefix_;
  const std::string leader_key_;
};

}  // namespace spillway::cluster
