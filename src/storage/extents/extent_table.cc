#include "storage/extents/extent_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {

Status ExtentTable::load(const Manifest& manifest, BlockFile& file) {
  applied_ = manifest.replay_from;
  placement_ = manifest.placement;
  held_ = placement_ ? placement_->shards_of(self_) : ShardSet();
  listed_ = manifest.listed & held_;
  for (const Manifest::Extent& named : manifest.extents) {
    Extent& extent = put(named.id, named.is_missing ? Extent::State::missing : Extent::State::present);
    for (const RunDescriptor& descriptor : named.runs) {
      Result<Run::WithVersions> stored = Run::load(file, descriptor, layout_);
      if (stored.status().is(Code::corrupt)) {
        spdlog::error("extent {} will be copied from another storage node: {}", named.id, stored.status());
        put(named.id, Extent::State::missing);
        break;
      }
      RETURN_IF_ERROR(stored.status());
      extent.install(*std::move(stored));
    }
  }
  return {};
}

Status ExtentTable::apply(const RedoBatch& batch) {
  CHECK(batch.start == applied_);
  RETURN_IF_ERROR(batch.for_each_record([this](const page::Record& record) { return apply(record); }));
  applied_ = batch.end;
  last_applied_at_ = io::now();
  log_applied.notify();
  if (!hot_pages_.empty()) page_got_hot.notify();
  return {};
}

Status ExtentTable::apply(const page::Record& record) {
  if (record.page == Placement::page_id) [[unlikely]] {
    // Every store and every primary then keeps the placement that it has, so the log can go on.
    Result<Placement> placement = Placement::from_record(record);
    if (placement.ok()) {
      learn_placement(*std::move(placement));
    } else {
      spdlog::error("skipping the record at {}, which is no placement: {}", record.lsn, placement.status());
    }
    return {};
  }
  const ExtentId id = layout_.extent_of(record.page);
  if (!held_.contains(shard_of(id))) return {};
  Extent& extent = find_or_add(id);
  const Slot slot = layout_.slot_of(record.page);
  extent.add(slot, record, applied_);
  if (extent.has_long_chain(slot)) hot_pages_.insert(record.page);
  return {};
}

void ExtentTable::restart_at(Lsn position) {
  extents_.clear();
  applied_ = position;
  placement_.reset();
  held_ = listed_ = {};
  ++tenure_;
  repair_needed.notify();
  note_change();
}

void ExtentTable::learn_placement(Placement placement) {
  if (placement_ && placement.version <= placement_->version) return;
  placement_ = std::make_shared<const Placement>(std::move(placement));
  const ShardSet held_before = std::exchange(held_, placement_->shards_of(self_));
  listed_ = listed_ & held_;
  std::erase_if(extents_, [this](const auto& entry) { return !held_.contains(shard_of(entry.first)); });
  if (!(held_ - held_before).empty()) {
    ++tenure_;
    repair_needed.notify();
  }
  note_change();
}

void ExtentTable::learn_extents(const ExtentList& list) {
  const ShardSet learnt = list.shards & (held_ - listed_);
  for (const ExtentId id : list.extents) {
    if (learnt.contains(shard_of(id))) find_or_add(id);
  }
  listed_ = listed_ | learnt;
  note_change();
}

void ExtentTable::report_damage(Extent& extent, Slot slot, const Status& reason) {
  if (reason.is(Code::cancelled)) return;
  if (extent.damaged().empty()) {
    spdlog::error("page {} is damaged, and will be fetched from another storage node; check this disk: {}",
                  layout_.first_page(extent.id()) + slot, reason);
  }
  extent.mark_damaged(slot);
  repair_needed.notify();
}

void ExtentTable::report_quarantined(Extent& extent, Slot slot) {
  extent.mark_quarantined(slot);
  if (!extent.suspects().empty()) repair_needed.notify();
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

bool ExtentTable::is_consistent() const {
  return sound() == ShardSet::all() && std::ranges::all_of(extents_, [this](const auto& entry) {
           return entry.second->latest_version() < applied_;
         });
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

Extent& ExtentTable::put(ExtentId id, Extent::State state) {
  return *(extents_[id] = std::make_shared<Extent>(id, state, layout_, buffered_bytes_));
}

}  // namespace spillway::storage
