#include "storage/extents/extent_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace spillway::storage {
namespace {

constexpr size_t records_applied_together = 32;

constexpr int attempts_to_load = 20;
constexpr io::Duration rest_after_failed_load = std::chrono::milliseconds(500);

}  // namespace

ExtentTable::ExtentTable(const Manifest& manifest, std::vector<Manifest::Extent> extents, StoreIdentity self,
                         BlockFile& file)
    : layout_(manifest.layout), self_(std::move(self)), file_(file) {
  applied_ = manifest.replay_from;
  placement_ = manifest.placement;
  ShardSet named_shards = manifest.listed;
  for (Manifest::Extent& named : extents) {
    named_shards.insert(shard_of(named.id));
    claim(std::move(named));
  }
  held_ = shards_to_hold(named_shards);
  listed_ = manifest.listed & held_;
  for (const auto& [id, extent] : extents_) {
    extent->set_in_doubt(extent->state() == Extent::State::present &&
                         !manifest.sound.contains(shard_of(id)));  // T4.
  }
}

ShardSet ExtentTable::shards_to_hold(const ShardSet& held_before) const {
  if (!placement_) return held_before;
  return placement_->shards_of(self_) | (placement_->awaits(self_) ? held_before : ShardSet());  // L4.
}

void ExtentTable::claim(Manifest::Extent named) {
  Runs runs;
  for (RunDescriptor& descriptor : named.runs) {
    Result<std::shared_ptr<Run>> run = Run::claim(file_, std::move(descriptor));
    if (!run.ok()) return replace_by_copy(named.id, run.status());
    runs.push_back(*std::move(run));
  }
  const bool is_present = named.state == Manifest::Extent::State::present;
  put(named.id, is_present ? Extent::State::present : Extent::State::missing, std::move(runs));
  totals_.changed.erase(named.id);
}

void ExtentTable::replace_by_copy(ExtentId id, const Status& reason) {
  spdlog::error("extent {} will be copied from another storage node; check this disk: {}", id, reason);
  put(id, Extent::State::missing);
  repair_needed.notify();
  note_change();
}

Status ExtentTable::apply(const RedoBatch& batch) {
  CHECK(batch.start == applied_);
  std::array<Filing, records_applied_together> filings;
  size_t count = 0;
  const auto file_gathered = [&] { file_all(std::span(filings).first(std::exchange(count, 0))); };
  bool has_records = false;
  taken_bytes_ = 0;
  RETURN_IF_ERROR(batch.for_each_record([&](const page::Record& record) {
    has_records = true;
    if (record.page == Placement::page_id) [[unlikely]] {
      file_gathered();
      apply_placement(record);
    } else if (const ExtentId id = layout_.extent_of(record.page); held_.contains(shard_of(id))) {
      filings[count++] = {record, id, layout_.slot_of(record.page)};
      if (count == filings.size()) file_gathered();
    }
    return Status();
  }));
  file_gathered();
  applied_ = batch.end;
  if (held_ != ShardSet::all())
    skipped_bytes_ += std::max(batch.end - batch.start, taken_bytes_) - taken_bytes_;
  if (has_records) last_applied_at_ = io::now();  // Ticks go on when all else is quiet.
  log_applied.notify();
  if (!hot_pages_.empty()) page_got_hot.notify();
  return {};
}

// In a large store a record misses the processor's cache five times, each on the way to the next. Taking one
// step for many records at a time lets those misses overlap.
void ExtentTable::file_all(std::span<Filing> filings) {
  for (Filing& filing : filings) {
    filing.extent = &find_or_add(filing.id);
    filing.extent->prefetch();
  }
  for (const Filing& filing : filings) filing.extent->prefetch_version(filing.slot);
  for (const Filing& filing : filings) filing.extent->prefetch_end_of_buffer(filing.slot);
  for (const auto& [record, id, slot, extent] : filings) {
    if (page::replaces_page(record.kind)) [[unlikely]] {
      doubts.set_aside(*extent, slot, record.lsn);
    }
    extent->add(slot, record, applied_);
    taken_bytes_ += record.encoded_size();
    if (extent->has_long_chain(slot)) hot_pages_.insert(record.page);
  }
}

// If it is none, every store and every primary keeps the placement that it has, so the log can go on.
void ExtentTable::apply_placement(const page::Record& record) {
  Result<Placement> placement = Placement::from_record(record);
  if (placement.ok()) {
    learn_placement(*std::move(placement));
  } else {
    spdlog::error("skipping the record at {}, which is no placement: {}", record.lsn, placement.status());
  }
}

void ExtentTable::restart_at(Lsn position) {
  for (auto& [id, extent] : extents_) {
    // The record of damage, and the repairs that are still in a buffer, would be lost with the old Extent.
    const bool is_damaged = extent->state() == Extent::State::present && !extent->is_sound();
    put(id, Extent::State::missing, is_damaged ? Runs() : extent->runs());
  }
  applied_ = position;
  if (target_) raise_target(position);
  placement_.reset();
  listed_ = {};
  ++tenure_;
  repair_needed.notify();
  note_change();
}

void ExtentTable::raise_target(Lsn position) {
  target_ = std::max(target_.value_or(position), position);
  changed.notify();
}

void ExtentTable::learn_placement(Placement placement) {
  if (placement_ && placement.version <= placement_->version) return;
  if (on_placement) on_placement(placement);
  placement_ = std::make_shared<const Placement>(std::move(placement));
  const ShardSet held_before = std::exchange(held_, shards_to_hold(held_));
  listed_ = listed_ & held_;
  std::erase_if(extents_, [this](const auto& entry) {
    if (held_.contains(shard_of(entry.first))) return false;
    totals_.changed.insert(entry.first);
    return true;
  });
  if (!(held_ - held_before).empty()) ++tenure_;
  repair_needed.notify();
  note_change();
}

void ExtentTable::learn_extents(const ExtentList& list) {
  const ShardSet learnt = list.shards & (held_ - listed_);
  for (const ExtentId id : list.extents) {
    if (learnt.contains(shard_of(id))) find_or_add(id);
  }
  listed_ = listed_ | learnt;
  repair_needed.notify();
  note_change();
}

Result<std::shared_ptr<Extent>> ExtentTable::prepare_for_copy(ExtentId id) {
  return wait_until_loaded(id, [&]() -> Result<std::shared_ptr<Extent>> {
    const auto found = extents_.find(id);
    if (found == extents_.end() || found->second->state() != Extent::State::missing) {
      return std::shared_ptr<Extent>();
    }
    // Without its newest run it is only a little more out of date.
    if (const Runs& runs = found->second->runs(); runs.size() == max_runs_per_extent) {
      put(id, Extent::State::missing, Runs(runs.begin(), runs.end() - 1));
    }
    return found->second;
  });
}

void ExtentTable::discard_old_pages(const Extent& extent) {
  CHECK(extent.state() == Extent::State::missing);
  const auto found = extents_.find(extent.id());
  if (found == extents_.end() || found->second.get() != &extent) return;
  totals_.replaced_bytes += extent.disk_bytes();
  put(extent.id(), Extent::State::missing);
  note_change();
}

void ExtentTable::report_damage(Extent& extent, Slot slot, const Status& reason) {
  if (reason.is(Code::cancelled)) return;
  if (extent.damaged().empty()) {
    spdlog::error("page {} is damaged, and will be fetched from another storage node; check this disk: {}",
                  layout_.first_page(extent.id()) + slot, reason);
  }
  extent.mark_damaged(slot);
  note_damage();
}

void ExtentTable::report_damaged_index(Extent& extent, const Status& reason) {
  spdlog::error("extent {} will be written again; check this disk: {}", extent.id(), reason);
  extent.mark_index_damaged();
  note_damage();
}

void ExtentTable::report_quarantined(Extent& extent, Slot slot) {
  extent.mark_quarantined(slot);
  if (!extent.suspects().empty()) note_damage();
}

void ExtentTable::note_damage() {
  repair_needed.notify();
  changed.notify();
}

void ExtentTable::note_change() {
  ++revision_;
  changed.notify();
}

Result<std::shared_ptr<Extent>> ExtentTable::find(ExtentId id) const {
  const auto found = extents_.find(id);
  if (found == extents_.end() && listed_.contains(shard_of(id))) return std::shared_ptr<Extent>();
  if (found != extents_.end() && found->second->state() == Extent::State::present) return found->second;
  if (placement_ && !held_.contains(shard_of(id))) {
    return error(Code::unavailable, "extent {} is on other nodes", id);
  }
  return error(Code::unavailable, "extent {} is still to be copied from another storage node", id);
}

Result<std::shared_ptr<Extent>> ExtentTable::find_loaded(ExtentId id) {
  return wait_until_loaded(id, [&] { return find(id); });
}

Result<std::shared_ptr<Extent>> ExtentTable::wait_until_loaded(ExtentId id, Lookup look_up) {
  // A read that fails may pass. Giving the extent up at once could lose all copies on a disk that is shared.
  for (int failures = 0;;) {
    ASSIGN_OR_RETURN(std::shared_ptr<Extent> extent, look_up());
    if (!extent || extent->is_loaded()) return extent;
    if (!being_loaded_.insert(id).second) {
      // Unbounded: the other load waits only for this node's disk. If that hangs, callers turn to another
      // store.
      RETURN_IF_ERROR(load_ended_.wait(io::no_deadline));
      continue;
    }
    const Status status = load(*extent);
    being_loaded_.erase(id);
    load_ended_.notify();
    if (status.ok()) continue;
    if (status.is(Code::cancelled)) return status;
    if (!status.is(Code::corrupt) && ++failures < attempts_to_load) {
      RETURN_IF_ERROR(io::sleep_for(rest_after_failed_load));
    } else if (const auto found = extents_.find(id); found != extents_.end() && found->second == extent) {
      replace_by_copy(id, status);
    }
  }
}

Status ExtentTable::load(Extent& extent) {
  const Runs& runs = extent.runs();
  std::vector<Sectors> sectors;
  std::vector<io::ReadRequest> requests;
  for (const auto& run : runs) requests.push_back(sectors.emplace_back(run->index_sectors()).request());
  RETURN_IF_ERROR(file_.read(requests));
  std::vector<std::vector<PageVersion>> indexes(runs.size());
  for (size_t run = 0; run < runs.size(); ++run) {
    ASSIGN_OR_RETURN(indexes[run], runs[run]->load_index(sectors[run], layout_));
  }
  extent.finish_loading(indexes);
  if (!extent.suspects().empty()) repair_needed.notify();
  return {};
}

std::set<ExtentId> ExtentTable::take_changed_extents() {
  totals_.replaced_bytes = 0;
  return std::exchange(totals_.changed, {});
}

Lsn ExtentTable::flushed() const {
  Lsn position = applied_;
  for (const auto& [id, extent] : extents_) {
    if (const RedoBuffer* buffer = extent->oldest_buffer()) position = std::min(position, buffer->since());
  }
  return position;
}

ShardSet ExtentTable::sound() const {
  ShardSet shards = listed_;
  for (const auto& [id, extent] : extents_) {
    if (!extent->is_sound()) shards.erase(shard_of(id));
  }
  return shards;
}

ShardSet ExtentTable::kept() const {
  ShardSet shards = sound();
  for (const auto& [id, extent] : extents_) {
    if (!extent->runs().empty()) shards.insert(shard_of(id));
  }
  return shards;
}

std::optional<PageId> ExtentTable::take_hot_page() {
  if (hot_pages_.empty()) return std::nullopt;
  return hot_pages_.extract(hot_pages_.begin()).value();
}

Extent& ExtentTable::find_or_add(ExtentId id) {
  if (const auto found = extents_.find(id); found != extents_.end()) return *found->second;
  if (listed_.contains(shard_of(id))) return put(id, Extent::State::present);
  return put(id, Extent::State::missing);
}

Extent& ExtentTable::put(ExtentId id, Extent::State state, Runs runs) {
  return *(extents_[id] = std::make_shared<Extent>(id, state, layout_, totals_, std::move(runs)));
}

}  // namespace spillway::storage
