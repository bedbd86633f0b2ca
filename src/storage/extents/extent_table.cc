#include "storage/extents/extent_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::storage {

Status ExtentTable::load(const Manifest& manifest, BlockFile& file) {
  applied_ = manifest.replay_from;
  knows_all_extents_ = manifest.knows_all_extents;
  for (const Manifest::Extent& listed : manifest.extents) {
    Extent& extent = put(listed.id, listed.is_missing ? Extent::State::missing : Extent::State::present);
    for (const RunDescriptor& descriptor : listed.runs) {
      Result<Run::WithVersions> stored = Run::load(file, descriptor, layout_);
      if (stored.status().is(Code::corrupt)) {
        spdlog::error("extent {} will be copied from another storage node: {}", listed.id, stored.status());
        put(listed.id, Extent::State::missing);
        break;
      }
      RETURN_IF_ERROR(stored.status());
      extent.install(*std::move(stored));
    }
  }
  return {};
}

Status ExtentTable::apply(Bytes groups) {
  page::RecordReader records(groups, applied_);
  while (const std::optional<page::Record> record = records.next()) {
    Extent& extent = find_or_add(layout_.extent_of(record->page));
    const Slot slot = layout_.slot_of(record->page);
    extent.add(slot, *record, applied_);
    if (extent.has_long_chain(slot)) hot_pages_.insert(record->page);
  }
  RETURN_IF_ERROR(records.status());
  applied_ += groups.size();
  last_applied_at_ = io::now();
  log_applied.notify();
  if (!hot_pages_.empty()) page_got_hot.notify();
  return {};
}

void ExtentTable::restart_at(Lsn position) {
  extents_.clear();
  hot_pages_.clear();
  applied_ = position;
  knows_all_extents_ = false;
  ++restarts_;
  repair_needed.notify();
  note_new_runs();
}

void ExtentTable::learn_extents(const std::vector<ExtentId>& ids) {
  for (const ExtentId id : ids) find_or_add(id);
  knows_all_extents_ = true;
  note_new_runs();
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

void ExtentTable::note_new_runs() {
  ++revision_;
  runs_changed.notify();
}

Result<std::shared_ptr<Extent>> ExtentTable::find(ExtentId id) const {
  const auto found = extents_.find(id);
  if (found == extents_.end() && knows_all_extents_) return std::shared_ptr<Extent>();
  if (found != extents_.end() && found->second->state() == Extent::State::present) return found->second;
  return error(Code::unavailable, "extent {} is still to be copied from another storage node", id);
}

Lsn ExtentTable::flushed() const {
  Lsn position = applied_;
  for (const auto& [id, extent] : extents_) {
    if (const RedoBuffer* buffer = extent->oldest_buffer()) position = std::min(position, buffer->since());
  }
  return position;
}

bool ExtentTable::is_sound() const {
  return knows_all_extents_ &&
         std::ranges::all_of(extents_, [](const auto& entry) { return entry.second->is_sound(); });
}

std::optional<PageId> ExtentTable::take_hot_page() {
  if (hot_pages_.empty()) return std::nullopt;
  return hot_pages_.extract(hot_pages_.begin()).value();
}

Extent& ExtentTable::find_or_add(ExtentId id) {
  if (const auto found = extents_.find(id); found != extents_.end()) return *found->second;
  return put(id, knows_all_extents_ ? Extent::State::present : Extent::State::missing);
}

Extent& ExtentTable::put(ExtentId id, Extent::State state) {
  return *(extents_[id] = std::make_shared<Extent>(id, state, layout_, buffered_bytes_));
}

}  // namespace spillway::storage
