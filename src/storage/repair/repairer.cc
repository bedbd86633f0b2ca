#include "storage/repair/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/log_throttle.h"
#include "storage/repair/holders.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration rest_after_failure = 100ms;
constexpr io::Duration complaint_interval = 10s;

bool needs_repair(const Extent& extent) {
  return extent.state() == Extent::State::present && !(extent.damaged().empty() && extent.suspects().empty());
}

}  // namespace

Repairer::Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table,
                   PageReader& reader, RedoSource& source)
    : options_(options),
      table_(table),
      reader_(reader),
      source_(source),
      peers_(environment, options.cluster,
             std::bind_front(&Provenance::accept_pages_of, &source.provenance())) {}

void Repairer::run() {
  io::LogThrottle complaints(complaint_interval);
  while (!io::is_cancelled()) {
    if (!has_work()) {
      peers_.hang_up();
      // Hanging up suspends, and a signal that came meanwhile is not remembered.
      if (!has_work()) table_.repair_needed.wait(io::no_deadline).ignore();  // Unbounded: it waits for work.
    } else if (const Status status = repair_all(); !status.ok() && !io::is_cancelled()) {
      if (complaints.allows()) spdlog::warn("cannot get pages from another storage node yet: {}", status);
      io::sleep_for(rest_after_failure).ignore();
    }
  }
  peers_.hang_up();
}

bool Repairer::has_work() const {
  return !table_.placement() || table_.listed() != table_.held() ||
         std::ranges::any_of(table_.extents(), [](const auto& entry) { return needs_repair(*entry.second); });
}

// What cannot be had does not hold up the rest: a peer may be waiting for that.
Status Repairer::repair_all() {
  if (!table_.placement()) RETURN_IF_ERROR(learn_placement());
  Status failure = table_.listed() == table_.held() ? Status() : learn_extents();

  std::vector<ExtentId> ids;
  for (const auto& [id, extent] : table_.extents()) {
    if (needs_repair(*extent)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const ExtentId id : ids) {
    if (!table_.extents().contains(id) || io::is_cancelled()) continue;
    const std::shared_ptr<Extent> extent = table_.extents().at(id);
    if (!needs_repair(*extent)) continue;
    if (const Status status = repair_pages(*extent); !status.ok()) failure = status;
  }
  return failure;
}

Status Repairer::learn_placement() {
  return peers_.ask_any(source_.keepers(), [&](PeerLink& link) -> Status {
    const uint64_t tenure = table_.tenure();
    ASSIGN_OR_RETURN(Placement placement, link.read_placement(table_.applied()));
    if (table_.tenure() == tenure) table_.learn_placement(std::move(placement));
    return {};
  });
}

Status Repairer::learn_extents() {
  return peers_.ask_any(holders_of(table_.held() - table_.listed()), [&](PeerLink& link) -> Status {
    const uint64_t tenure = table_.tenure();
    ASSIGN_OR_RETURN(const ExtentList list, link.list_extents(table_.applied()));
    if (table_.tenure() == tenure) table_.learn_extents(list);
    return table_.listed() == table_.held() ? Status()
                                            : error(Code::unavailable, "it does not know all the shards");
  });
}

Status Repairer::repair_pages(Extent& extent) {
  Status failure;
  for (const Slot slot : std::vector(extent.damaged().begin(), extent.damaged().end())) {
    if (const Status status = repair_page(extent, slot); !status.ok()) failure = status;
  }
  for (const Slot slot : std::vector(extent.suspects().begin(), extent.suspects().end())) {
    if (const Status status = examine_suspect(extent, slot); !status.ok()) failure = status;
  }
  return failure;
}

// If the log is at fault, every holder has quarantined the page. If one has not, the fault was here.
Status Repairer::examine_suspect(Extent& extent, Slot slot) {
  const PageId id = options_.layout.first_page(extent.id()) + slot;
  auto page = std::make_unique<page::Page>();
  RETURN_IF_ERROR(reader_.copy_latest(id, no_lsn, *page, io::now()));
  const bool was_quarantined = page->is_quarantined();  // Or it has been formatted since.
  const std::vector<io::Address> holders =
      was_quarantined ? holders_of(only_shard_of(extent.id())) : std::vector<io::Address>();
  const auto ours = std::make_unique<page::Page>(*page);
  Status outcome;
  bool has_answer = holders.empty();
  for (size_t next = 0; next < holders.size() && page->is_quarantined(); ++next) {
    auto theirs = std::make_unique<page::Page>();
    outcome = peers_.ask(holders[next],
                         [&](PeerLink& link) { return link.read_latest_page(id, page->lsn(), *theirs); });
    has_answer |= outcome.ok();
    if (outcome.ok()) page = std::move(theirs);
  }
  if (!has_answer) return outcome;

  const bool is_mended = was_quarantined && !page->is_quarantined();
  const bool is_doubtful = !is_mended || page->kind() == page::Kind::free;  // A freed page proves nothing.
  RETURN_IF_ERROR(extent.adopt(slot, std::move(page), table_.applied()));
  if (is_doubtful) table_.doubts.add(*ours);
  extent.confirm_quarantine(slot);
  if (is_mended) {
    spdlog::error("page {} is sound on another storage node, and has been copied; check this machine", id);
    extent.mark_repaired(slot);
    repaired_pages_.add();
  }
  return {};
}

Status Repairer::repair_page(Extent& extent, Slot slot) {
  const PageId id = options_.layout.first_page(extent.id()) + slot;
  auto page = std::make_unique<page::Page>();
  // The error may have passed, or the page may have been formatted anew.
  if (!reader_.copy_latest(id, no_lsn, *page, io::now()).ok()) {
    RETURN_IF_ERROR(peers_.ask_any(holders_of(only_shard_of(extent.id())), [&](PeerLink& link) {
      return link.read_latest_page(id, extent.version(slot), *page);
    }));
  }
  RETURN_IF_ERROR(extent.adopt(slot, std::move(page), table_.applied()));
  extent.mark_repaired(slot);
  repaired_pages_.add();
  return {};
}

std::vector<io::Address> Repairer::holders_of(const ShardSet& shards) const {
  return other_holders(table_.placement(), source_, options_.self.address, shards);
}

void Repairer::report(MetricsVisitor& visitor) const {
  visitor.counter("store_repaired_pages_total", "Damaged pages that were replaced.", repaired_pages_.value());
}

}  // namespace spillway::storage
