#include "backup/verify.h"

#include <algorithm>
#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "backup/common/duties.h"
#include "backup/common/log_end.h"
#include "backup/common/store_survey.h"
#include "backup/compare_logs.h"
#include "storage/repair/peers.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration time_to_catch_up = 5s;
constexpr io::Duration time_to_free_released_pages = 5s;
constexpr size_t digests_at_once_per_store = 2;
// The digests of an extent wait in memory for its slowest holder, so no store runs further ahead than this.
constexpr size_t most_extents_open = 2048;
constexpr size_t most_problems_per_store = 20;
constexpr size_t most_differences = 1'000'000;
// Each round has only the extents that moved during the one before.
constexpr size_t most_rounds = 16;

struct Difference {
  std::string problem;
  bool is_certain = false;  // Two copies have one version with other contents, which no change explains.
};

// By the page, and the newest version that any of its copies had.
using Differences = std::map<std::pair<PageId, Lsn>, Difference>;

struct Findings {
  ReplicaReport report;
  Differences differences;
  std::map<PageId, io::Address> quarantined;
  std::set<io::Address> asked_stores;
  std::set<io::Address> silent_stores;  // They have been named.
};

// One round, over the extents that the survey lists.
class CopyComparer {
 public:
  CopyComparer(io::Environment& environment, ClusterId cluster, const storage::Layout& layout, Lsn position,
               Duties duties, Findings& findings)
      : environment_(environment),
        cluster_(cluster),
        layout_(layout),
        position_(position),
        duties_(std::move(duties)),
        findings_(findings),
        report_(findings.report),
        differences_(findings.differences) {}

  // Returns the extents that have moved. They are not counted.
  std::set<storage::ExtentId> run(const StoreSurvey& survey, const ShowProgress& show) {
    plan_work(survey);
    ProgressMeter meter(show, "comparing copies", extents_.size());
    io::TaskGroup readers(environment_);
    for (Queue& queue : queues_) {
      for (size_t reader = 0; reader < digests_at_once_per_store; ++reader)
        readers.spawn([&] { read_copies(queue, meter); });
    }
    readers.join();
    return std::move(moved_);
  }

 private:
  struct Copy {
    io::Address store;
    std::vector<storage::PageDigest> pages;  // By slot.
  };

  struct OpenExtent {
    size_t rank = 0;
    size_t awaited_copies = 0;
    std::vector<Copy> copies;
  };

  struct Queue {
    io::Address store;
    std::deque<storage::ExtentId> extents;
    size_t failures = 0;
    bool is_given_up = false;
  };

  void plan_work(const StoreSurvey& survey) {
    for (const StoreSurvey::Store& store : survey.stores) {
      for (const storage::ExtentId extent : store.list.extents) extents_.try_emplace(extent);
    }
    for (size_t rank = 0; auto& [id, extent] : extents_) extent.rank = rank++;
    // A holder is asked also for an extent that only the others list, which it should then have.
    for (const StoreSurvey::Store& store : survey.stores) {
      if (!store.failure.ok()) {
        note_silence(store);
        continue;
      }
      findings_.asked_stores.insert(store.address);
      Queue& queue = queues_.emplace_back(Queue{store.address});
      for (auto& [id, extent] : extents_) {
        if (!store.assigned.contains(storage::shard_of(id))) continue;
        queue.extents.push_back(id);
        ++extent.awaited_copies;
      }
    }
    std::erase_if(extents_, [](const auto& entry) { return entry.second.awaited_copies == 0; });
  }

  void note_silence(const StoreSurvey::Store& store) {
    if (findings_.silent_stores.contains(store.address)) return;
    if (duties_.node_has_left(store.address, store.failure)) {
      for (const auto& [id, extent] : extents_) {
        if (store.assigned.contains(storage::shard_of(id))) moved_.insert(id);
      }
      return;
    }
    findings_.silent_stores.insert(store.address);
    report_.problems.push_back(fmt::format("could not check {}", store.failure.message()));
  }

  void read_copies(Queue& queue, ProgressMeter& meter) {
    storage::Peers link(environment_, cluster_);
    while (!queue.extents.empty()) {
      const storage::ExtentId id = queue.extents.front();
      queue.extents.pop_front();
      OpenExtent& extent = extents_.at(id);
      while (extent.rank > extents_.begin()->second.rank + most_extents_open && io::sleep_for(100ms).ok()) {
      }
      read_copy(queue, link, id, extent);
      if (--extent.awaited_copies > 0) continue;
      compare(id, extent.copies);
      extents_.erase(id);
      meter.add(1);
    }
  }

  void read_copy(Queue& queue, storage::Peers& peer, storage::ExtentId id, OpenExtent& extent) {
    if (queue.is_given_up) return;
    if (duties_.is_relieved_of(queue.store, storage::shard_of(id))) {
      moved_.insert(id);
      return;
    }
    const Status status = peer.ask(queue.store, [&](storage::PeerLink& link) -> Status {
      ASSIGN_OR_RETURN(const std::vector<storage::PageDigest> digests,
                       link.digest_extent(id, position_, layout_));
      Copy& copy = extent.copies.emplace_back(
          Copy{queue.store, std::vector<storage::PageDigest>(layout_.extent_pages)});
      for (const storage::PageDigest& digest : digests) {
        copy.pages[digest.slot] = digest;
        if (digest.is_quarantined != 0 && findings_.quarantined.size() < most_differences)
          findings_.quarantined.emplace(layout_.first_page(id) + digest.slot, queue.store);
      }
      return {};
    });
    if (status.ok()) return;
    if (queue.failures < most_problems_per_store &&
        duties_.shard_has_moved(queue.store, storage::shard_of(id), status)) {
      moved_.insert(id);
      return;
    }
    // A store that hangs would cost a timeout for each of its extents. One that refuses has found damage,
    // and is asked for the rest so that it finds all of it.
    queue.is_given_up |= status.is(Code::timed_out) || status.is(Code::cancelled);
    if (++queue.failures <= most_problems_per_store) {
      report_.problems.push_back(fmt::format("extent {} on {}", id, status.message()));
    }
  }

  // Copies may differ only by changes that were made after the check began.
  bool agree(const storage::PageDigest& one, const storage::PageDigest& other) const {
    return one.version == other.version ? one.checksum == other.checksum
                                        : std::max(one.version, other.version) > position_;
  }

  void compare(storage::ExtentId extent, const std::vector<Copy>& copies) {
    for (storage::Slot slot = 0; slot < layout_.extent_pages; ++slot) {
      if (!moved_.contains(extent)) count(slot, copies);
      for (auto one = copies.begin(); one != copies.end(); ++one) {
        for (auto other = one + 1; other != copies.end(); ++other) compare(extent, slot, *one, *other);
      }
    }
  }

  void compare(storage::ExtentId extent, storage::Slot slot, const Copy& one, const Copy& other) {
    if (agree(one.pages[slot], other.pages[slot]) || differences_.size() == most_differences) return;
    const PageId id = layout_.first_page(extent) + slot;
    const auto [older, newer] = std::minmax(one.pages[slot].version, other.pages[slot].version);
    Difference& difference = differences_[{id, newer}];
    if (difference.is_certain) return;
    difference = {fmt::format("page {} differs between {} and {}", id, one.store, other.store),
                  older == newer};
  }

  void count(storage::Slot slot, const std::vector<Copy>& copies) {
    uint64_t compared = 0;
    for (const Copy& copy : copies) {
      const Lsn version = copy.pages[slot].version;
      if (version == no_lsn) continue;
      const auto is_alike = [&](const Copy& other) { return other.pages[slot].version == version; };
      ++(copies.size() == 1 || std::ranges::count_if(copies, is_alike) > 1 ? compared
                                                                           : report_.uncompared_copies);
    }
    report_.copies += compared;
    report_.pages += compared > 0;
  }

  io::Environment& environment_;
  const ClusterId cluster_;
  const storage::Layout layout_;
  const Lsn position_;
  Duties duties_;
  Findings& findings_;
  ReplicaReport& report_;
  Differences& differences_;
  std::map<storage::ExtentId, OpenExtent> extents_;  // Those that have not been compared yet.
  std::deque<Queue> queues_;
  std::set<storage::ExtentId> moved_;
};

// The membership has only a keeper's word, so it must not keep the others from being asked.
std::vector<io::Address> both(std::vector<io::Address> known, const std::vector<io::Address>& members) {
  for (const io::Address& member : members) {
    if (std::ranges::count(known, member) == 0) known.push_back(member);
  }
  return known;
}

// Of all extents, if none are named.
Result<Findings> compare_copies(io::Environment& environment, ClusterId cluster,
                                std::vector<io::Address> keepers, const storage::Layout& layout,
                                std::set<storage::ExtentId> extents, const ShowProgress& show) {
  Findings findings;
  for (size_t round = 0; round < most_rounds; ++round) {
    ASSIGN_OR_RETURN(const LogEnd end, find_end_of_log(environment, cluster, keepers));
    keepers = round == 0 ? both(keepers, end.members) : end.members;
    ASSIGN_OR_RETURN(StoreSurvey survey,
                     survey_stores(environment, cluster, keepers, end.durable, io::after(time_to_catch_up),
                                   storage::Peers::only_of(end.lineage)));
    for (StoreSurvey::Store& store : survey.stores) {
      if (!extents.empty()) store.list.extents.assign(extents.begin(), extents.end());
    }
    extents = CopyComparer(environment, cluster, layout, end.durable, Duties(environment, cluster, keepers),
                           findings)
                  .run(survey, show);
    if (extents.empty()) return findings;
  }
  findings.report.problems.push_back(
      fmt::format("could not check {} extents, which keep moving", extents.size()));
  return findings;
}

// A page that is freed between the reading of two copies is missing from one, and nothing there says since
// when. So the extents that differ are read once more, and such a difference counts only if it has lasted.
Status confirm_differences(io::Environment& environment, ClusterId cluster,
                           const std::vector<io::Address>& keepers, const storage::Layout& layout,
                           const Differences& suspected, ReplicaReport& report) {
  std::set<storage::ExtentId> extents;
  for (const auto& [page, difference] : suspected) extents.insert(layout.extent_of(page.first));
  ASSIGN_OR_RETURN(const Findings again,
                   compare_copies(environment, cluster, keepers, layout, extents, [](const std::string&) {}));
  for (const std::string& problem : again.report.problems) {
    if (std::ranges::count(report.problems, problem) == 0) report.problems.push_back(problem);
  }
  for (const auto& [page, difference] : suspected) {
    // A busy page has another version by now, so the second reading says nothing against the first.
    const bool counts = difference.is_certain || again.differences.contains(page);
    // One line for each extent is enough.
    if (counts && extents.erase(layout.extent_of(page.first)) != 0)
      report.problems.push_back(difference.problem);
  }
  return {};
}

// Copies that are all quarantined agree, and the walk of the trees may find a sound one in a cache. A page
// that has just been released stays quarantined until it is freed, so that is waited for.
Status confirm_quarantines(io::Environment& environment, ClusterId cluster,
                           const std::vector<io::Address>& keepers, const storage::Layout& layout,
                           std::map<PageId, io::Address> pages, ReplicaReport& report) {
  for (const io::Deadline deadline = io::after(time_to_free_released_pages);
       !pages.empty() && io::now() < deadline;) {
    RETURN_IF_ERROR(io::sleep_for(250ms));
    std::set<storage::ExtentId> extents;
    for (const auto& [page, store] : pages) extents.insert(layout.extent_of(page));
    ASSIGN_OR_RETURN(Findings again, compare_copies(environment, cluster, keepers, layout, extents,
                                                    [](const std::string&) {}));
    if (again.report.problems.empty()) pages = std::move(again.quarantined);
  }
  for (const auto& [page, store] : pages | std::views::take(most_problems_per_store))
    report.problems.push_back(
        fmt::format("page {} is quarantined on {}; see `spillway release-page`", page, store));
  return {};
}

// A keeper's node has such files even if it holds no shard.
void check_files(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& keepers,
                 Findings& findings) {
  std::set<io::Address> nodes = findings.asked_stores;
  nodes.insert(keepers.begin(), keepers.end());
  for (const io::Address& store : findings.silent_stores) nodes.erase(store);
  Duties duties(environment, cluster, keepers);
  io::TaskGroup checks(environment);
  for (const io::Address& node : nodes) {
    checks.spawn([&] {
      const Status status = storage::Peers(environment, cluster).ask(node, [](storage::PeerLink& link) {
        return link.check_files();
      });
      if (!status.ok() && !duties.node_has_left(node, status))
        findings.report.problems.push_back(fmt::format("the files of {}", status.message()));
    });
  }
  checks.join();
}

}  // namespace

Result<ReplicaReport> verify_replicas(io::Environment& environment, ClusterId cluster,
                                      const std::vector<io::Address>& keepers, const storage::Layout& layout,
                                      const ShowProgress& show) {
  ASSIGN_OR_RETURN(Findings findings, compare_copies(environment, cluster, keepers, layout, {}, show));
  ReplicaReport& report = findings.report;
  // That may have taken hours.
  const Result<LogEnd> end = find_end_of_log(environment, cluster, keepers);
  const std::vector<io::Address> all_keepers = end.ok() ? both(keepers, end->members) : keepers;
  if (!findings.differences.empty()) {
    RETURN_IF_ERROR(
        confirm_differences(environment, cluster, all_keepers, layout, findings.differences, report));
  }
  RETURN_IF_ERROR(
      confirm_quarantines(environment, cluster, all_keepers, layout, findings.quarantined, report));
  check_files(environment, cluster, all_keepers, findings);
  report.log_bytes = compare_logs(environment, cluster, all_keepers, report.problems, show);
  return report;
}

}  // namespace spillway::backup
