// The nodes of a cluster, as far as somebody knows them.
//   O1. A node is dropped only by the operator's word, never by its absence from etcd. So an etcd
//       that was wiped takes no memory node away from the primary.
//   O2. News changes no intent. Only the operator's orders do, so no write to etcd removes a node or revives
//       one that has left. The orders are the truth, and the intents here a copy for while nobody leads.
//   O3. A name never passes to a kind of node that has fewer rights. So a memory node cannot hide a keeper by
//       registering under its name.
//   O4. It takes in no more memory nodes than a primary can use, and those that it knows keep their places.
//       Whoever has a memory node's keys can sign any number of records, and by O1 each would stay.
//   O5. It is about one cluster. The directory that it is saved in may go on to serve a restored one.
//   O6. A name that the operator has had forgotten is taken in again only once a node has announced it
//       since, or answers to it. Its old record is still validly signed, and anybody can put that back.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/formats.h"
#include "cluster/registry/membership_json.h"
#include "cluster/registry/node_record.h"
#include "log/protocol/known_keepers.h"
#include "memory/member.h"

namespace spillway::cluster {

struct Roster {
  std::map<std::string, NodeRecord> records;
  std::map<std::string, Intent> intents;
  ClusterId cluster{};                        // O5.
  log::Membership keepers;                    // The last under which this node has seen a writer at work.
  log::TimelinePoint durable;                 // How far it has seen the log durable.
  std::vector<log::TimelineId> overrides;     // Of that log (LI6).
  std::vector<io::Address> seeds;             // Where keepers may be, until that is known.
  std::map<std::string, uint64_t> forgotten;  // O6. When, in the terms of NodeRecord::announced_at.

  // Empties it if it was another cluster's.
  void move_to(ClusterId own);
  void merge(const Roster& news);
  // Takes the primary's word (OrderBook::intents) on all but those keepers that no order names.
  void follow_orders(const std::map<std::string, Intent>& ordered);

  // None of these lists a node that was removed.
  std::vector<NodeRecord> nodes() const;
  std::vector<NodeRecord> nodes(NodeKind kind) const;
  // The pool of a database node in that zone (R16): the memory nodes there, or all if there are none.
  std::vector<memory::Member> memory_members(const std::string& zone = "") const;
  bool has_pool_in(const std::string& zone) const;

  // With the stores that count as removed, since a new one may have the name of one of those.
  std::vector<NodeRecord> storage_nodes_for_orders() const;
  // The storage nodes that this leaves out.
  std::vector<NodeRecord> removed_keepers() const;
  std::vector<std::string> removed_names() const;
  // The keepers that count as removed here, and yet vote at an address that no other node has.
  std::map<std::string, Intent> returns_among(const std::vector<io::Address>& voters) const;
  log::KnownKeepers known_keepers() const;
  Intent intent_for(const std::string& name) const;
  bool operator==(const Roster&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Roster, records, intents, cluster, keepers, durable, seeds,
                                                forgotten, overrides)

// A roster in a file has this number as "version". Those of 0.1.0 and 0.2.0 have none.
inline constexpr int roster_version = formats::roster.version;
Roster upgrade_roster(const Json& saved);

}  // namespace spillway::cluster
