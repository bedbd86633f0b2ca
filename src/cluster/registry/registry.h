// One cluster's keys in etcd: who is there, and who should lead. Under /spillway/<cluster id>/:
//   roster/nodes/<name>     a NodeRecord, which that node keeps putting back
//   gateways/<name>         the same for a gateway. Those come and go, so it lapses unless it is renewed
//   removed/<name>          a notice to a node that was removed, which only logs a warning
//   leader                  a Claim
//   membership              the log's MembershipRecord, which only a primary writes
//   head                    the signed head of users and orders (cluster/witnesses/witness.h)
//   last_backup             the time of the newest backup (cluster/registry/last_backup.h)
// All of it comes back by itself if etcd loses it.
// Whoever controls etcd can hide a record or a claim, or put back an old one, but cannot make one up (R12):
//   REG1. A node's record counts only if a node of that kind has signed it, or a database node that
//         remembers it.
//   REG2. A claim counts only if a database node has signed it.
// The tasks of one worker may call it.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "cluster/registry/etcd.h"
#include "cluster/registry/roster.h"
#include "cluster/registry/signed_values.h"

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
  Status announce(NodeRecord node);
  // Writes only if etcd says nothing that counts, since the node's own word is newer.
  Status remember(const NodeRecord& node);
  // A database node puts the record back, unless it was told to let it lapse.
  Status withdraw(const NodeRecord& node);
  // The same, but only if etcd has a record of that name that does not count.
  Status withdraw_if_void(const std::string& name);
  // None if etcd has none that counts.
  Result<std::optional<NodeRecord>> read_record(const std::string& name);
  // It has no intents: those come from the orders alone (R12).
  Result<Roster> read_roster();
  // They are not in the roster, and no node depends on this list.
  Result<std::vector<NodeRecord>> read_gateways();

  Result<bool> is_full() { return etcd_.is_full(); }

  Status post_notice(const std::string& name, Intent intent);
  Result<bool> has_removal_notice(const std::string& name);

  Result<Claim> read_claim();
  // False if somebody else has made a claim since `previous` was read.
  Result<bool> replace_claim(const Claim& previous, const std::string& holder, Epoch epoch);

  // It has no voters if the value is forged.
  Result<log::MembershipRecord::Entry> read_membership();
  Status write_membership(const log::MembershipRecord::Entry& entry);

 private:
  std::string key_of(const NodeRecord& node) const;
  Status put_record(const NodeRecord& node, const std::string& value);
  std::optional<NodeRecord> record_in(const Etcd::Entry& entry);

  Etcd etcd_;
  SignedValues signed_values_;
  const std::string roster_prefix_;
  const std::string gateways_prefix_;
  const std::string leader_key_;
  const std::string notices_prefix_;
  const std::string membership_key_;
  uint64_t announced_at_ = 0;
  io::Instant next_renewal_;
};

}  // namespace spillway::cluster
