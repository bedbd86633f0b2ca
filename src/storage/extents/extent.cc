#include "storage/extents/extent.h"

#include <algorithm>
#include <utility>

namespace spillway::storage {

Extent::Extent(ExtentId id, State state, const Layout& layout, uint64_t& buffered_bytes)
    : id_(id),
      layout_(layout),
      buffered_bytes_(buffered_bytes),
      state_(state),
      versions_(layout.extent_pages) {}

ExtentView Extent::view() const {
  ExtentView view{layout_.first_page(id_), runs_, frozen_};
  if (active_) view.buffers.push_back(active_);
  return view;
}

ExtentView Extent::indexed_view() {
  if (active_) active_->build_index();
  return view();
}

void Extent::add(Slot slot, const page::Record& record, Lsn applied) {
  if (state_ == State::missing || record.lsn <= versions_[slot]) return;
  active_buffer(applied).add(slot, record, versions_[slot]);
  set_version(slot, record.lsn);
  if (page::replaces_page(record.kind)) lift_quarantine(slot);
}

bool Extent::has_long_chain(Slot slot) const {
  return active_ && active_->chain_bytes(slot) > layout_.chain_bytes && state_ == State::present;
}

Status Extent::adopt(Slot slot, std::unique_ptr<page::Page> page, Lsn applied) {
  CHECK(state_ == State::present);
  if (page->lsn() < versions_[slot] && active_) {
    PageHistory history;
    history.start(page->id());
    active_->collect(slot, history);
    RETURN_IF_ERROR(history.roll_forward(*page));
  }
  if (page->lsn() < versions_[slot]) return error(Code::unavailable, "page {} has changed again", page->id());
  set_version(slot, page->lsn());
  if (page->is_quarantined()) {
    quarantined_.insert(slot);
  } else {
    lift_quarantine(slot);
  }
  active_buffer(applied).set_image(slot, *page);
  return {};
}

Extent::Frozen Extent::begin_flush() {
  CHECK(can_flush());
  is_flushing_ = true;
  // A flush that failed is tried again as it was, unless it needs the repairs that came after it.
  if (frozen_.empty() || active_holds_repairs_) {
    if (active_) {
      active_->build_index();
      frozen_.push_back(std::exchange(active_, nullptr));
    }
    frozen_holds_repairs_ |= std::exchange(active_holds_repairs_, false);
    frozen_versions_ = versions_;
  }
  return {{layout_.first_page(id_), runs_, frozen_}, frozen_versions_};
}

void Extent::finish_flush(size_t first_merged_run, std::shared_ptr<const Run> run) {
  runs_.resize(first_merged_run);
  runs_.push_back(std::move(run));
  CHECK(runs_.size() <= max_runs_per_extent);
  frozen_.clear();
  frozen_versions_ = Versions();
  frozen_holds_repairs_ = false;
  if (first_merged_run == 0) needs_fold_ = false;
  scattered_reads_ = 0;
  is_flushing_ = false;
}

void Extent::begin_copy() {
  CHECK(state_ == State::missing);
  state_ = State::copying;
}

void Extent::abandon_copy() {
  CHECK(state_ == State::copying);
  state_ = State::missing;
  active_.reset();
  std::ranges::fill(versions_, no_lsn);
  page_count_ = 0;
}

void Extent::install(Run::WithVersions stored) {
  for (Slot slot = 0; slot < layout_.extent_pages; ++slot) {
    if (stored.versions[slot] <= versions_[slot]) continue;
    set_version(slot, stored.versions[slot]);
    if (active_) active_->forget(slot);  // A format record there would hide the newer image.
  }
  runs_.push_back(std::move(stored.run));
  state_ = State::present;
}

void Extent::mark_repaired(Slot slot) {
  CHECK(active_ && active_->has_image(slot));
  damaged_.erase(slot);
  active_holds_repairs_ = true;
}

void Extent::mark_quarantined(Slot slot) {
  if (quarantined_.insert(slot).second) suspects_.insert(slot);
}

void Extent::lift_quarantine(Slot slot) {
  if (quarantined_.erase(slot) > 0) suspects_.erase(slot);
}

bool Extent::is_sound() const {
  return state_ == State::present && damaged_.empty() && suspects_.empty() && !needs_fold_ &&
         !active_holds_repairs_ && !frozen_holds_repairs_;
}

uint64_t Extent::memory_bytes() const {
  uint64_t bytes = active_ ? active_->memory_bytes() : 0;
  for (const auto& buffer : frozen_) bytes += buffer->memory_bytes();
  return bytes;
}

uint64_t Extent::disk_bytes() const {
  uint64_t bytes = 0;
  for (const auto& run : runs_) bytes += run->disk_bytes();
  return bytes;
}

RedoBuffer& Extent::active_buffer(Lsn applied) {
  if (!active_) active_ = std::make_shared<RedoBuffer>(layout_, applied, buffered_bytes_);
  return *active_;
}

void Extent::set_version(Slot slot, Lsn version) {
  if (versions_[slot] == no_lsn) ++page_count_;
  versions_[slot] = version;
}

}  // namespace spillway::storage
