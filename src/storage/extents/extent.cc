#include "storage/extents/extent.h"

#include <algorithm>
#include <utility>

namespace spillway::storage {

Extent::Extent(ExtentId id, State state, const Layout& layout, ExtentTotals& totals, Runs runs)
    : id_(id),
      layout_(layout),
      totals_(totals),
      state_(state),
      is_loaded_(runs.empty()),
      versions_(layout.extent_pages),
      runs_(std::move(runs)) {
  note_new_runs();
}

void Extent::finish_loading(std::span<const std::vector<PageVersion>> indexes) {
  CHECK(!is_loaded_ && indexes.size() == runs_.size());
  for (const std::vector<PageVersion>& versions : indexes) take_versions(versions);
  for (const auto& run : runs_) run_index_bytes_ += run->memory_bytes();
  is_loaded_ = true;
}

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
  if (state_ == State::missing || record.lsn < stored_until_) return;
  const Lsn version = versions_.at(slot);
  if (record.lsn <= version) return;
  active_buffer(applied).add(slot, record, version);
  set_version(slot, record.lsn, page::frees_page(record.kind));
  if (page::replaces_page(record.kind)) lift_quarantine(slot);
}

bool Extent::has_long_chain(Slot slot) const {
  return active_ && active_->chain_bytes(slot) > layout_.chain_bytes && state_ == State::present;
}

Status Extent::adopt(Slot slot, std::unique_ptr<page::Page> page, Lsn applied) {
  CHECK(state_ == State::present);
  if (page->lsn() < version(slot) && active_) {
    PageHistory history;
    history.start(page->id());
    active_->collect(slot, history);
    RETURN_IF_ERROR(history.roll_forward(*page));
  }
  if (page->lsn() < version(slot)) return error(Code::unavailable, "page {} has changed again", page->id());
  set_version(slot, page->lsn(), page->kind() == page::Kind::free);
  if (page->is_quarantined()) {
    quarantined_.insert(slot);
  } else {
    lift_quarantine(slot);
  }
  active_buffer(applied).set_image(slot, *page);
  return {};
}

// Whoever reads a buffer meanwhile keeps the old one, which like a frozen one no longer changes.
bool Extent::compact_buffers() {
  bool has_compacted = false;
  const auto compact = [&](auto& buffer) {
    if (!buffer || !buffer->is_worth_compacting()) return;
    buffer = buffer->compacted();
    has_compacted = true;
  };
  compact(active_);
  if (!is_flushing_) std::ranges::for_each(frozen_, compact);
  return has_compacted;
}

Extent::Frozen Extent::begin_flush(Lsn applied) {
  CHECK(can_flush() && is_loaded_);
  is_flushing_ = true;
  // A flush that failed is tried again as it was, unless it needs the repairs that came after it.
  if (frozen_.empty() || active_holds_repairs_) {
    if (active_) {
      active_->build_index();
      frozen_.push_back(std::exchange(active_, nullptr));
    }
    frozen_holds_repairs_ |= std::exchange(active_holds_repairs_, false);
    frozen_until_ = std::max(applied, stored_until_);
    frozen_dead_pages_ = dead_pages_;
  }
  return {{layout_.first_page(id_), runs_, frozen_}, frozen_until_};
}

void Extent::finish_flush(size_t first_merged_run, Run::WithVersions written) {
  for (const auto& run : std::span(runs_).subspan(first_merged_run))
    totals_.replaced_bytes += run->disk_bytes();
  runs_.resize(first_merged_run);
  runs_.push_back(std::move(written.run));
  note_new_runs();
  for (const PageVersion& page : written.versions) {
    CHECK(page.version <= versions_.at(page.slot));  // X1.
    if (page.is_quarantined) mark_quarantined(page.slot);
    if (page.is_free && page.version == versions_.at(page.slot)) set_version(page.slot, page.version, true);
  }
  frozen_.clear();
  frozen_holds_repairs_ = false;
  if (first_merged_run == 0) {
    needs_fold_ = are_dead_pages_overdue_ = false;
    dead_pages_ -= std::exchange(frozen_dead_pages_, 0);
  }
  scattered_reads_ = 0;
  is_flushing_ = has_failed_flush_ = false;
}

void Extent::abandon_flush() {
  is_flushing_ = false;
  has_failed_flush_ = !frozen_.empty();
}

void Extent::begin_copy() {
  CHECK(state_ == State::missing && is_loaded_ && runs_.size() < max_runs_per_extent);
  state_ = State::copying;
  versions_before_copy_ = std::make_unique<VersionTable>(versions_);
}

// A quarantine that the dropped redo has lifted stays lifted, since the next copy brings that page.
void Extent::abandon_copy() {
  CHECK(state_ == State::copying);
  state_ = State::missing;
  active_.reset();
  versions_ = std::move(*std::exchange(versions_before_copy_, nullptr));
}

void Extent::install(std::optional<Run::WithVersions> copy) {
  CHECK(state_ == State::copying);
  if (copy) {
    take_versions(copy->versions);
    runs_.push_back(std::move(copy->run));
  }
  note_new_runs();
  versions_before_copy_.reset();
  state_ = State::present;
}

void Extent::take_versions(std::span<const PageVersion> versions) {
  for (const PageVersion& page : versions) {
    if (page.version <= versions_.at(page.slot)) {
      if (!page.is_free && versions_.is_free(page.slot) && dead_pages_ < layout_.extent_pages) ++dead_pages_;
      continue;
    }
    // The run is ahead of the buffer, where a format record would hide its newer image.
    if (active_ && versions_.at(page.slot) >= std::max(active_->since(), stored_until_)) {
      active_->forget(page.slot);
    }
    set_version(page.slot, page.version, page.is_free);
    // If a later run has lifted it, examining the suspect finds that out.
    if (page.is_quarantined) mark_quarantined(page.slot);
  }
}

void Extent::note_new_runs() {
  CHECK(runs_.size() <= max_runs_per_extent);
  stored_until_ = runs_.empty() ? no_lsn : runs_.back()->origin().until;
  disk_bytes_ = run_index_bytes_ = 0;
  for (const auto& run : runs_) {
    disk_bytes_ += run->disk_bytes();
    if (is_loaded_) run_index_bytes_ += run->memory_bytes();
  }
  totals_.changed.insert(id_);
}

void Extent::mark_repaired(Slot slot) {
  CHECK(active_ && active_->has_image(slot));
  damaged_.erase(slot);
  active_holds_repairs_ = true;
}

void Extent::mark_quarantined(Slot slot) {
  if (quarantined_.insert(slot).second) suspects_.insert(slot);
}

// The mark is flushed like a repair, or a restart would forget it.
void Extent::confirm_quarantine(Slot slot) {
  suspects_.erase(slot);
  active_holds_repairs_ = true;
}

void Extent::lift_quarantine(Slot slot) {
  if (quarantined_.erase(slot) > 0) suspects_.erase(slot);
}

bool Extent::is_sound() const {
  return state_ == State::present && damaged_.empty() && suspects_.empty() && !holds_repairs() &&
         !is_in_doubt_;
}

uint64_t Extent::memory_bytes() const {
  uint64_t bytes = active_ ? active_->memory_bytes() : 0;
  for (const auto& buffer : frozen_) bytes += buffer->memory_bytes();
  return bytes;
}

RedoBuffer& Extent::active_buffer(Lsn applied) {
  if (!active_) active_ = std::make_shared<RedoBuffer>(layout_, applied, totals_.buffered_bytes);
  return *active_;
}

void Extent::set_version(Slot slot, Lsn version, bool is_free) {
  if (is_free && versions_.is_live(slot)) ++dead_pages_;
  versions_.set(slot, version, is_free);
}

}  // namespace spillway::storage
