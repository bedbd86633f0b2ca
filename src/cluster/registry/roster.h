// The nodes of a cluster, as far as somebody knows them.
//   O1. A node is dropped only by the operator's word, never by its absence from etcd. So an etcd
//       that was wiped takes no memory node away from the primary.
//   O2. An intent never goes back. So whoever refills etcd with old news revives no node that has left.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/registry/node_record.h"
#include "memory/member.h"

namespace spillway::cluster {

struct Roster {
  std::map<std::string, NodeRecord> records;
  std::map<std::string, Intent> intents;

  void merge(const Roster& news);

  // None of these lists a node that was removed.
  std::vector<NodeRecord> nodes() const;
  std::vector<NodeRecord> nodes(NodeKind kind) const;
  std::vector<memory::Member> memory_members() const;

  Intent intent_for(const std::string& name) const;
  bool operator==(const Roster&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Roster, records, intents)

}  // namespace spillway::cluster
