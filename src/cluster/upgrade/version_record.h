// Which program a node runs, and what it knows of the last order to switch. It does no I/O. All of this is JSON that
// other releases read (R20), so a field may be added but never changed.
//   VR1. Of two pieces of news, that of the later order counts, and for one order the later verdict. So all nodes
//        come to the same end, in whatever order they hear, and whoever is killed.
//   VR2. An order counts only with the administrator's signature. It names a release, and never a file.
//   VR3. A process that starts afresh during a trial takes the trial for failed.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/release.h"
#include "cluster/registry/node_record.h"
#include "io/keyring.h"

namespace spillway::cluster {

struct Program {
  std::string id;  // Of the build. Empty if there is no such program.
  std::string release;
  ClusterVersion version{};

  explicit operator bool() const { return !id.empty(); }
  bool operator==(const Program&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Program, id, release, version)

enum class Switch : uint8_t { unknown, forward, back, finalize };

NLOHMANN_JSON_SERIALIZE_ENUM(Switch, {{Switch::unknown, "unknown"},
                                      {Switch::forward, "forward"},
                                      {Switch::back, "back"},
                                      {Switch::finalize, "finalize"}})

struct Participant {
  std::string name;
  NodeKind kind = NodeKind::unknown;
  io::Address address;

  static Participant backup_server_at(const io::Address& address) {
    return {address.to_string(), NodeKind::backup, address};
  }
  bool operator==(const Participant&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Participant, name, kind, address)

struct UpgradeOrder {
  ClusterId cluster{};
  uint64_t number = 0;
  uint64_t follows = 0;  // The last order that its giver knew of.
  Switch kind = Switch::unknown;
  std::string from;  // Releases.
  std::string to;
  ClusterVersion final = first_cluster_version;  // Before the order,
  ClusterVersion made_final{};                   // and after it, if it finalizes.
  uint32_t time_limit_s = 0;
  std::vector<Participant> participants;    // Any other node follows once there is a verdict.
  std::vector<io::Address> backup_servers;  // So do these, which no roster lists.

  bool includes(const std::string& name) const;
  bool operator==(const UpgradeOrder&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UpgradeOrder, cluster, number, follows, kind, from, to, final,
                                                made_final, time_limit_s, participants, backup_servers)

// Ascending (VR1). A confirmation shows that all nodes have served, so no node that was killed before it heard of
// that can take the cluster back days later.
enum class Verdict : uint8_t { pending, undone, confirmed };

NLOHMANN_JSON_SERIALIZE_ENUM(Verdict, {{Verdict::pending, "pending"},
                                       {Verdict::undone, "undone"},
                                       {Verdict::confirmed, "confirmed"}})

struct UpgradeNews {
  std::string order_text;  // As it was signed.
  std::string signature;
  Verdict verdict = Verdict::confirmed;
  std::string reason;  // For which it was undone.

  static UpgradeNews of(const UpgradeOrder& order, const std::optional<io::Keyring>& administrator);
  // It is numbered zero if there has been none, or the text is malformed.
  UpgradeOrder order() const;
  // VR2. A backup server has no cluster of its own.
  Status check(std::optional<ClusterId> cluster, const std::optional<io::Keyring>& keyring) const;
  bool is_later_than(const UpgradeNews& other) const;
  bool operator==(const UpgradeNews&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UpgradeNews, order_text, signature, verdict, reason)

struct VersionRecord {
  ClusterId cluster{};
  Program current;
  Program previous;   // The way back.
  Program candidate;  // Of the last order, unless that has been confirmed.
  Program left;       // It may still lie at the node's path, but the node has gone back from it.
  UpgradeNews news;

  bool is_on_trial() const { return candidate && news.verdict == Verdict::pending; }
  const Program& wanted() const { return is_on_trial() ? candidate : current; }

  // For a process that has inherited nothing. Another build of the same release is as good as that on record.
  void start_afresh(const std::string& node, const Program& started);
  // False if it was no news.
  bool hear(const UpgradeNews& heard);
  void settle(Verdict verdict, std::string reason = "");
  // For a node that has missed a switch.
  void catch_up(const Program& program);

  bool operator==(const VersionRecord&) const = default;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VersionRecord, cluster, current, previous, candidate, left,
                                                news)

// Whether a program can run where that version is final. It writes the formats of one version before its own.
Status check_can_run(const Program& program, ClusterVersion final);

}  // namespace spillway::cluster
