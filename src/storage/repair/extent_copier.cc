#include "storage/repair/extent_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/log_throttle.h"
#include "storage/files/run_writer.h"
#include "storage/repair/copy_order.h"
#include "storage/repair/holders.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

// A peer reads an extent one block after another, so one alone keeps neither its disk nor ours busy.
constexpr size_t extents_at_once = 8;
// That is 750 GB in 37 minutes.
constexpr double most_copied_bytes_per_second = 320 * MiB;
constexpr io::Duration rest_after_failed_copy = 100ms;
constexpr io::Duration time_between_complaints = 10s;

// Whether the run has each page that is newer at the peer.
bool closes_the_gap(const VersionTable& ours, std::span<const Lsn> theirs, std::span<const PageVersion> run) {
  for (Slot slot = 0; slot < theirs.size(); ++slot) {
    if (theirs[slot] <= ours.at(slot)) continue;
    const auto written = std::ranges::lower_bound(run, slot, {}, &PageVersion::slot);
    if (written == run.end() || written->slot != slot || written->version < theirs[slot]) return false;
  }
  return true;
}

}  // namespace

ExtentCopier::ExtentCopier(io::Environment& environment, const StoreOptions& options, ExtentTable& table,
                           BlockFile& file, RedoSource& source)
    : environment_(environment),
      options_(options),
      table_(table),
      file_(file),
      source_(source),
      peers_(environment, options.cluster,
             std::bind_front(&Provenance::accept_pages_of, &source.provenance())),
      pacer_(most_copied_bytes_per_second),
      copy_pace_(options.layout) {}

void ExtentCopier::run() {
  io::LogThrottle complaints(time_between_complaints);
  while (!io::is_cancelled()) {
    if (std::deque<ExtentId> missing = missing_extents(); !missing.empty()) {
      if (!began_at_) began_at_ = io::now();
      copy_pace_.expect_extents(missing.size() + progress().copied_extents);
      const Status status = copy_all(std::move(missing));
      if (status.ok() || io::is_cancelled()) continue;
      if (complaints.allows()) spdlog::warn("cannot copy pages from another storage node yet: {}", status);
      io::sleep_for(std::max(rest_after_failed_copy, table_.rest_between_surveys())).ignore();
    } else if (std::exchange(began_at_, std::nullopt)) {
      copied_before_ = copied_extents_.value();
      peers_.hang_up();  // It suspends, so we look once more before we wait.
    } else {
      table_.repair_needed.wait(io::no_deadline).ignore();  // Unbounded: it waits for work.
    }
  }
  peers_.hang_up();
}

std::deque<ExtentId> ExtentCopier::missing_extents() const {
  if (!table_.placement()) return {};  // It may have to drop them, and does not know whom to ask.
  std::vector<ExtentId> ids;
  for (const auto& [id, extent] : table_.extents()) {
    if (extent->state() == Extent::State::missing) ids.push_back(id);
  }
  return in_copy_order(std::move(ids), extents_at_once);
}

// What cannot be had does not hold up the rest: a peer may be waiting for that.
Status ExtentCopier::copy_all(std::deque<ExtentId> waiting) {
  Status failure;
  io::TaskGroup copies(environment_);
  for (size_t lane = 0; lane < extents_at_once; ++lane) {
    copies.spawn([&] {
      while (!waiting.empty() && !io::is_cancelled()) {
        const ExtentId id = waiting.front();
        waiting.pop_front();
        if (!table_.extents().contains(id)) continue;  // Its move has been given up.
        const Status status = peers_.ask_any(
            other_holders(table_.placement(), source_, options_.self.address, only_shard_of(id)),
            [&](PeerLink& link) { return copy(link, id); });
        if (!status.ok()) failure = status;
      }
    });
  }
  copies.join();
  return failure;
}

Status ExtentCopier::copy(PeerLink& link, ExtentId id) {
  while (true) {
    ASSIGN_OR_RETURN(const std::shared_ptr<Extent> extent, table_.prepare_for_copy(id));
    if (!extent) return {};
    extent->begin_copy();
    const Status status = try_copy(link, *extent);
    if (extent->state() == Extent::State::present) {
      if (!extent->suspects().empty()) table_.repair_needed.notify();
      break;
    }
    extent->abandon_copy();
    RETURN_IF_ERROR(status);
    table_.discard_old_pages(*extent);
  }
  table_.note_change();
  copied_extents_.add();
  return {};
}

// If the old pages are of too little use, it succeeds without making the extent present.
Status ExtentCopier::try_copy(PeerLink& link, Extent& extent) {
  const Lsn position = table_.applied();  // XC1.
  ASSIGN_OR_RETURN(const std::vector<Lsn> theirs, link.list_versions(extent.id(), position, options_.layout));
  const VersionTable& ours = extent.versions_before_copy();
  const Difference difference = compare(ours, theirs, position);
  if (!difference.is_worth_patching && !extent.runs().empty()) return {};

  std::optional<Run::WithVersions> run;
  if (difference.pages > 0) {
    const ExtentRequest request{extent.id(), position, haste_for(extent.id()), difference.oldest_version};
    ASSIGN_OR_RETURN(run, write_run(link, extent, request));
    if (!closes_the_gap(ours, theirs, run->versions)) {  // XC3.
      return error(Code::corrupt, "its copy of extent {} lacks pages that it has listed", extent.id());
    }
  }
  for (Slot slot = 0; slot < theirs.size(); ++slot) {
    if (ours.is_live(slot) && theirs[slot] <= ours.at(slot)) kept_pages_.add();
  }
  extent.install(std::move(run));
  return {};
}

ExtentCopier::Difference ExtentCopier::compare(const VersionTable& ours, std::span<const Lsn> theirs,
                                               Lsn position) {
  Difference difference;
  size_t replaced = 0;
  for (Slot slot = 0; slot < theirs.size(); ++slot) {
    if (theirs[slot] > ours.at(slot)) {
      ++difference.pages;
      difference.oldest_version = std::min(difference.oldest_version, theirs[slot]);
      replaced += ours.is_live(slot) ? 1 : 0;
    } else if (theirs[slot] < ours.at(slot) && ours.at(slot) < position) {
      difference.is_worth_patching = false;  // A change that the log never had: trust none of our pages.
    }
  }
  // The flusher would soon fold an extent that is mostly dead weight, and so write the new pages twice.
  if (2 * replaced > ours.live_pages()) difference.is_worth_patching = false;
  return difference;
}

Result<Run::WithVersions> ExtentCopier::write_run(PeerLink& link, const Extent& extent,
                                                  const ExtentRequest& request) {
  RunWriter writer(file_, pacer_, environment_.random());
  RETURN_IF_ERROR(link.copy_extent(request, options_.layout, [&](const page::Page& page, Bytes image) {
    const Slot slot = options_.layout.slot_of(page.id());
    // Ours may be the newer one, if it once came from a peer that was ahead of the log.
    if (page.lsn() <= extent.versions_before_copy().at(slot)) return Status();
    copy_pace_.on_page(page.lsn());
    copied_bytes_.add(image.size());
    RETURN_IF_ERROR(writer.add(slot, {FragmentKind::image, image}));
    return rest_after(writer.take_write_time());
  }));
  return writer.finish({.until = std::max(request.position, extent.stored_until())});
}

// All lanes rest together, so that between them they take no more of the disk than one would.
Status ExtentCopier::rest_after(io::Duration write) {
  if (options_.self.role != StoreRole::beside_keeper) return {};  // No commit waits for this disk.
  const io::Instant now = io::now();
  const io::Duration rest = copy_pace_.rest_after(write, table_.applied(), now - table_.last_applied_at());
  if (rest <= io::Duration::zero()) return {};
  rests_.add();
  resting_until_ = std::max(resting_until_, now) + rest;
  return io::sleep_until(resting_until_);
}

Haste ExtentCopier::haste_for(ExtentId extent) const {
  const SharedPlacement& placement = table_.placement();
  if (!placement || !placement->is_spread()) return Haste::urgent;
  const std::optional<size_t> self = placement->index_of(options_.self.address);
  return self && placement->shards[shard_of(extent)].current.contains(*self) ? Haste::urgent : Haste::none;
}

ExtentCopier::Progress ExtentCopier::progress() const {
  return {copied_extents_.value() - copied_before_, began_at_ ? io::now() - *began_at_ : io::Duration()};
}

void ExtentCopier::report(MetricsVisitor& visitor) const {
  visitor.counter("store_copied_extents_total", "Extents copied from other nodes, in whole or in part.",
                  copied_extents_.value());
  visitor.counter("store_copied_bytes_total", "Pages copied from other nodes.", copied_bytes_.value());
  visitor.counter("store_kept_pages_total", "Old pages that a comparison has spared from being copied.",
                  kept_pages_.value());
  visitor.counter("store_copy_rests_total", "Times that a copy has left the disk to the log.",
                  rests_.value());
}

}  // namespace spillway::storage
