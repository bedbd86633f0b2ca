#include "cluster/node/briefer.h"

#include <algorithm>

#include "txn/api/briefing.h"
#include "txn/api/database_parts.h"

namespace spillway::cluster {
namespace {

constexpr io::Duration memory_of_a_standby = std::chrono::seconds(3);

}  // namespace

void Briefer::set_roster(const Roster& roster, const std::string& own_zone) {
  std::erase_if(standbys_,
                [](const auto& each) { return io::now() - each.second.heard_at > memory_of_a_standby; });
  std::erase_if(owners_, [this](const auto& owner) { return !standbys_.contains(owner.second); });
  zones_of_keepers_.clear();
  other_pools_.clear();
  const bool uses_all_nodes = !roster.has_pool_in(own_zone);
  for (const NodeRecord& node : roster.nodes()) {
    if (node.is_keeper()) zones_of_keepers_[node.address] = node.zone;
    if (node.kind == NodeKind::memory && !uses_all_nodes && node.zone != own_zone)
      other_pools_[node.zone].push_back({node.name, node.address, node.capacity_bytes});
  }
  std::vector<PoolReport> reports;
  for (const auto& [zone, nodes] : other_pools_) reports.push_back(report_on(zone));
  orders_.set_other_pools(std::move(reports));

  std::vector<memory::Member> warm_pool;
  for (const auto& [zone, owner] : owners_) {
    if (is_warm(owner) && other_pools_.contains(zone)) warm_pool = orders_.as_ordered(other_pools_.at(zone));
  }
  txn::DatabaseParts::set_other_pool(database_, warm_pool);
}

PoolReport Briefer::report_on(const std::string& zone) const {
  PoolReport report;
  if (const auto owner = owners_.find(zone); owner != owners_.end()) {
    const StandbyReport& standby = standbys_.at(owner->second).report;
    for (const MemoryLink& link : standby.memory_links) {
      report.nodes.push_back({{.name = link.name, .draining = link.draining},
                              link.answers ? memory::Health::up : memory::Health::down});
    }
    report.statistics = standby.pool;
    if (!report.nodes.empty()) return report;
  }
  // Nobody would move their pages, so no order waits for that.
  for (const memory::Member& node : orders_.as_ordered(other_pools_.at(zone)))
    report.nodes.push_back({node, memory::Health::up});
  report.statistics.is_balanced = true;
  return report;
}

std::string Briefer::brief(const StandbyReport& standby) {
  txn::Briefing briefing =
      txn::DatabaseParts::brief(database_, environment_, standby.wants_opening,
                                standby.wants_heat ? std::optional(standby.heat_from) : std::nullopt);
  standbys_[standby.name] = {standby, io::now()};
  const auto is_near = [&](const io::Address& keeper) { return zones_of_keepers_[keeper] == standby.zone; };
  std::ranges::rotate(briefing.keepers, std::ranges::find_if(briefing.keepers, is_near));
  const auto pool = other_pools_.find(standby.zone);
  if (pool != other_pools_.end() && !standby.zone.empty() &&
      owners_.try_emplace(standby.zone, standby.name).first->second == standby.name) {
    briefing.memory_nodes = orders_.as_ordered(pool->second);
  }
  briefing.has_warm_rival = std::ranges::any_of(standbys_, [&](const auto& other) {
    return other.first != standby.name && other.second.report.is_warm;
  });
  return briefing.encode();
}

bool Briefer::has_standby_with_callers() const {
  return std::ranges::any_of(standbys_,
                             [](const auto& each) { return each.second.report.turns_callers_away; });
}

bool Briefer::is_warm(const std::string& standby) const {
  const auto found = standbys_.find(standby);
  return found != standbys_.end() && found->second.report.is_warm;
}

}  // namespace spillway::cluster
