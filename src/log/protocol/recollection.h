// What somebody other than the keepers, such as etcd or a database node, remembers of the log.
//   RL1. It may be an old copy itself. So it can forbid an election, and never permits one.
//   RL2. It calls keepers outdated only if they lack what a majority once stored. So it never does if their
//        answers are a proof (RC1) and only a minority of their disks are old.
//   RL3. A writer whose keepers have restarted takes an epoch above all that are remembered. So what is
//        remembered of a history that the operator has given up is of an earlier epoch, and forbids nothing.
//   RL4. A keeper that has lost its log still shows an epoch: its seat's, or that of a writer it has met.
//        That is one more recollection. It can forbid an election, and never answers another one.
//   RL5. So may one that lags, or an old copy, and neither knows of a loss. So a keeper stores, in the same
//        write as the epoch, how far the writer has called the log durable. That is a recollection too.
//   RL6. One that is heard too late to forbid an election counts all the same. Nobody leads on a log that it
//        shows to be a fork, and nobody overwrites it with that log's membership. No epoch excuses a fork,
//        since former keepers count their own. Only an override that the recollection lacks does (LI6).
//   RL7. A witness does not wait to be asked, since a candidate on an old disk may never have heard of it. It
//        tells the keepers that it knows, and those pass on in their ballots whatever they lack themselves.
#pragma once

#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "log/protocol/lineage.h"
#include "log/protocol/membership.h"

namespace spillway::log {

struct Ballot;

// RL4.
Membership newest_with_a_log(std::span<const Ballot* const> ballots);

struct Recollection {
  Membership keepers;     // A writer made it, but may not have got to send it.
  TimelinePoint durable;  // The log was durable up to here.
  // The marker of that epoch was durable. A standby cannot know: it only sees that keepers adopt an epoch.
  bool has_committed = false;
  std::vector<TimelineId> overrides;  // Of the lineage that `durable` is in.

  // For people: what shows that all these voters are behind. Empty if nothing does. `shown` is the newest
  // membership among them.
  std::string find_what_they_lack(const Membership& shown, std::span<const Ballot* const> ballots) const;
  // RL6. For people: what shows that the log of these keepers went on from an old copy. Empty if nothing does.
  std::string find_fork(const Membership& members, const Lineage& lineage) const;
  // False if that log has given this up on purpose, has replaced its keepers since, or is another database's.
  bool concerns(const Membership& members, const Lineage& lineage) const;
  // Whether that log has an override that this lacks.
  bool is_overridden_by(std::span<const TimelineId> its_overrides) const;
  // False if that log was created or restored anew.
  bool is_of_history(const Membership& members, TimelineId history) const;

  static auto fields(auto& r) { return std::tie(r.keepers, r.durable, r.has_committed, r.overrides); }
  bool operator==(const Recollection&) const = default;
};

}  // namespace spillway::log
