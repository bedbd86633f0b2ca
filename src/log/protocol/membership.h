// Membership says which keepers hold the log. Each has a seat, which goes by the address to dial.
//   MB1. While `incoming` is set the configuration is joint: every decision needs a majority of
//       `voters` and a majority of `incoming`. So the quorums of consecutive versions overlap.
//   MB2. Only an elected writer makes a new version, and only when the last one is committed. Of two
//       memberships, the one with the greater (epoch, version) counts.
//   MB3. A node that is only in `proposed` is a learner. It gets the log and copies the pages, but no
//       majority, proof or election counts it or waits for it.
//   MB4. The member is the directory whose id is recorded for the seat. Another directory that answers there,
//       such as an empty one, takes the seat only on a proof that its writer is the latest (RC1).
//   MB5. The id of a voter that has been replaced is retired, and never gets a seat again.
//   MB6. A writer signs what it sends, so one keeper is enough to prove a membership (KK1).
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/ids.h"
#include "base/node_id.h"
#include "io/network.h"

namespace spillway::log {

using Members = std::vector<io::Address>;

inline constexpr size_t max_voters = 7;

inline bool includes(const Members& members, const io::Address& node) {
  return std::ranges::find(members, node) != members.end();
}

// One keeper in the place of another.
struct KeeperChange {
  io::Address leaving;
  io::Address joining;

  bool operator==(const KeeperChange&) const = default;
};

struct Membership {
  Epoch epoch{};
  uint64_t version = 0;
  Members voters;  // Empty on a keeper that has lost its disk.
  // The voters to be. A change first has them in `proposed` and then in `incoming`, never in both.
  Members proposed;
  Members incoming;
  std::map<io::Address, NodeId> ids;  // A seat has none until a writer has heard its keeper.
  std::vector<NodeId> retired;
  std::string signature;  // Empty without a secret, and until a writer has sent it.

  bool is_valid() const;
  bool is_joint() const { return !incoming.empty(); }
  bool is_changing() const { return is_joint() || !proposed.empty(); }
  std::optional<KeeperChange> change() const;
  bool is_newer_than(const Membership& other) const;

  NodeId id_at(const io::Address& seat) const { return ids.contains(seat) ? ids.at(seat) : no_node; }
  bool is_retired(NodeId id) const { return std::ranges::count(retired, id) > 0; }

  bool has_vote(const io::Address& node) const { return includes(voters, node) || includes(incoming, node); }
  Members voting_members() const;
  // These two include the learners.
  bool contains(const io::Address& node) const { return has_vote(node) || includes(proposed, node); }
  Members everyone() const;

  // The greatest value that a majority has reached. With booleans: whether a majority says yes.
  template <typename ValueOf>
  auto majority(ValueOf value_of) const {
    const auto among_voters = majority_among(voters, value_of);
    return is_joint() ? std::min(among_voters, majority_among(incoming, value_of)) : among_voters;
  }

  bool operator==(const Membership&) const = default;

 private:
  template <typename ValueOf>
  static auto majority_among(const Members& members, ValueOf value_of) {
    CHECK(!members.empty());
    absl::InlinedVector<std::invoke_result_t<ValueOf, const io::Address&>, max_voters> values;
    for (const io::Address& member : members) values.push_back(value_of(member));
    std::ranges::sort(values, std::greater());
    return values[members.size() / 2];
  }
};

}  // namespace spillway::log
