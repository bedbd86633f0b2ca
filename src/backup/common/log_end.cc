#include "backup/common/log_end.h"

#include <algorithm>
#include <map>

#include "backup/common/within_reason.h"
#include "log/vacancy.h"

namespace spillway::backup {
namespace {

constexpr io::Duration longest_call = std::chrono::seconds(2);
// One that lies could go on naming further addresses of its own.
constexpr size_t most_keepers_asked = 256;

// The last tick may be long ago. Our clock counts only beside a lone keeper's, as it may be one of theirs.
io::WallTime latest_time_by(std::vector<io::WallTime> clocks) {
  if (clocks.size() < 2) clocks.push_back(io::wall_time());
  std::ranges::sort(clocks, std::greater());
  return clocks[clocks.size() > 2 ? 1 : 0];
}

}  // namespace

Result<LogEnd> find_end_of_log(io::Environment& environment, ClusterId cluster,
                               const std::vector<io::Address>& keepers) {
  std::map<io::Address, log::Report> reports;
  log::LogTip latest;  // As a new writer would choose: not by the epoch that a keeper has adopted.
  log::Lineage lineage;
  log::Membership membership;
  page::ClusterTime time;
  Status refusal;
  log::Members to_ask = keepers;
  for (size_t asked = 0; asked < std::min(to_ask.size(), most_keepers_asked); ++asked) {
    const io::Address keeper = to_ask[asked];
    const Result<log::Ballot> ballot = log::survey(environment, cluster, keeper, io::after(longest_call));
    if (ballot.status().is(Code::not_permitted) || ballot.status().is(Code::invalid_argument))
      refusal = ballot.status();
    if (!ballot.ok() || ballot->report.standing != log::Standing::admitted) continue;
    reports[keeper] = ballot->report;
    time = std::max(time, ballot->time);
    if (const log::LogTip tip = ballot->history.tip_at(ballot->report.synced); tip >= latest) {
      latest = tip;
      lineage = ballot->lineage;
    }
    if (ballot->membership.is_newer_than(membership)) membership = ballot->membership;
    for (const io::Address& member : membership.voting_members()) {
      if (!log::includes(to_ask, member)) to_ask.push_back(member);
    }
  }
  if (reports.empty() ||
      !membership.majority([&](const io::Address& keeper) { return reports.contains(keeper); })) {
    RETURN_IF_ERROR(refusal);
    return error(Code::unavailable, "no majority of the storage nodes is up");
  }
  LogEnd end{.synced = latest.end, .lineage = lineage, .members = membership.voting_members()};
  for (const auto& [keeper, report] : reports) {
    end.durable = std::max(end.durable, report.durable);
    // One whose address has two spellings has answered twice, and its clock must not count as two.
    if (log::includes(end.members, keeper)) end.keepers.push_back(keeper);
  }
  std::vector<io::WallTime> clocks;
  for (const io::Address& keeper : end.keepers) clocks.push_back(within_reason(reports[keeper].clock));
  end.cluster_time = time;
  end.latest_time = std::max(latest_time_by(clocks), time.wall());
  return end;
}

}  // namespace spillway::backup
