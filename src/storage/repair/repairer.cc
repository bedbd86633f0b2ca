#include "storage/repair/repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/log_throttle.h"
#include "storage/files/run_writer.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr double copied_bytes_per_second = 256 * MiB;
constexpr io::Duration rest_after_failure = 100ms;
constexpr io::Duration complaint_interval = 10s;

}  // namespace

Repairer::Repairer(io::Environment& environment, const StoreOptions& options, ExtentTable& table,
                   BlockFile& file, PageReader& reader, const RedoSource& source)
    : environment_(environment),
      options_(options),
      table_(table),
      file_(file),
      reader_(reader),
      source_(source),
      pacer_(copied_bytes_per_second),
      peers_(environment, options.cluster) {}

void Repairer::run() {
  io::LogThrottle complaints(complaint_interval);
  while (!io::is_cancelled()) {
    if (!has_work()) {
      peers_.hang_up();
      table_.repair_needed.wait(io::no_deadline).ignore();
    } else if (const Status status = repair_all(); !status.ok() && !io::is_cancelled()) {
      if (complaints.allows()) spdlog::warn("cannot get pages from another storage node yet: {}", status);
      io::sleep_for(rest_after_failure).ignore();
    }
  }
  peers_.hang_up();
}

bool Repairer::has_work() const {
  const auto needs_repair = [](const auto& entry) {
    return entry.second->state() == Extent::State::missing || !entry.second->damaged().empty() ||
           !entry.second->suspects().empty();
  };
  return !table_.placement() || table_.listed() != table_.held() ||
         std::ranges::any_of(table_.extents(), needs_repair);
}

// What cannot be had does not hold up the rest: a peer may be waiting for that.
Status Repairer::repair_all() {
  if (!table_.placement()) RETURN_IF_ERROR(learn_placement());
  Status failure = table_.listed() == table_.held() ? Status() : learn_extents();

  // Shard by shard, since only a whole one counts.
  std::vector<ExtentId> ids;
  for (const auto& [id, extent] : table_.extents()) ids.push_back(id);
  std::ranges::sort(ids, {}, [](ExtentId id) { return std::pair(shard_of(id), id); });
  for (const ExtentId id : ids) {
    if (!table_.extents().contains(id) || io::is_cancelled()) continue;
    const std::shared_ptr<Extent> extent = table_.extents().at(id);
    const Status status =
        extent->state() == Extent::State::missing ? copy_extent(*extent) : repair_pages(*extent);
    if (!status.ok()) failure = status;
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

Status Repairer::copy_extent(Extent& extent) {
  return peers_.ask_any(holders_of(extent), [&](PeerLink& link) -> Status {
    extent.begin_copy();
    Result<Run::WithVersions> copy = write_copy(link, extent.id(), table_.applied());
    if (!copy.ok()) {
      extent.abandon_copy();
      return copy.status();
    }
    extent.install(*std::move(copy));
    table_.note_change();
    copied_extents_.add();
    return {};
  });
}

Result<Run::WithVersions> Repairer::write_copy(PeerLink& link, ExtentId id, Lsn position) {
  const Layout& layout = options_.layout;
  RunWriter writer(file_, pacer_, environment_.random());
  RETURN_IF_ERROR(
      link.copy_extent(id, position, haste_for(id), layout, [&](const page::Page& page, Bytes image) {
        copy_pace_.on_page(page.lsn());
        RETURN_IF_ERROR(writer.add(layout.slot_of(page.id()), {FragmentKind::image, image}));
        return rest_after(writer.take_write_time());
      }));
  return writer.finish({.until = position});
}

Status Repairer::rest_after(io::Duration write) {
  const io::Duration rest =
      copy_pace_.rest_after(write, table_.applied(), io::now() - table_.last_applied_at());
  return rest > io::Duration::zero() ? io::sleep_for(rest) : Status();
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
  const std::vector<io::Address> holders = was_quarantined ? holders_of(extent) : std::vector<io::Address>();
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
  RETURN_IF_ERROR(extent.adopt(slot, std::move(page), table_.applied()));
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
    RETURN_IF_ERROR(peers_.ask_any(holders_of(extent), [&](PeerLink& link) {
      return link.read_latest_page(id, extent.version(slot), *page);
    }));
  }
  RETURN_IF_ERROR(extent.adopt(slot, std::move(page), table_.applied()));
  extent.mark_repaired(slot);
  repaired_pages_.add();
  return {};
}

Haste Repairer::haste_for(ExtentId extent) const {
  const SharedPlacement& placement = table_.placement();
  if (options_.self.role == StoreRole::backup) return Haste::none;
  if (!placement || !placement->is_spread()) return Haste::urgent;
  const std::optional<size_t> self = placement->index_of(options_.self.address);
  return self && placement->shards[shard_of(extent)].current.contains(*self) ? Haste::urgent : Haste::none;
}

std::vector<io::Address> Repairer::holders_of(const ShardSet& shards) const {
  const SharedPlacement& placement = table_.placement();
  if (!placement || !placement->is_spread()) return source_.keepers();
  StoreSet stores;
  shards.for_each([&](Shard shard) {
    stores = stores | placement->shards[shard].current | placement->shards[shard].next;
  });
  std::vector<io::Address> addresses = placement->addresses(stores);
  std::erase(addresses, options_.self.address);
  return addresses;
}

std::vector<io::Address> Repairer::holders_of(const Extent& extent) const {
  ShardSet shards;
  shards.insert(shard_of(extent.id()));
  return holders_of(shards);
}

void Repairer::report(MetricsVisitor& visitor) const {
  visitor.counter("store_copied_extents_total", "Extents copied from other nodes.", copied_extents_.value());
  visitor.counter("store_repaired_pages_total", "Damaged pages that were replaced.", repaired_pages_.value());
}

}  // namespace spillway::storage
