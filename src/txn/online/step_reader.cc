#include "txn/online/step_reader.h"

#include <algorithm>

#include "btree/access/prefetcher.h"
#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

constexpr size_t overlay_rows_per_read = 64;
constexpr int32_t steps_for_a_row = 8;

std::span<const LogFollower::Edit> edits_of(const LogFollower::Step& step, page::KeySpan keys) {
  return {std::ranges::lower_bound(step.edits, keys.lower, {}, &page::Edit::key),
          std::ranges::lower_bound(step.edits, keys.upper, {}, &page::Edit::key)};
}

}  // namespace

StepReader::StepReader(const LogFollower& follower, size_t part)
    : context_(follower.context()),
      engine_(context_.engine()),
      tree_(follower.tree()),
      base_(follower.step().after.layout.base),
      keys_{follower.step().bounds.at(part), follower.step().bounds.at(part + 1)},
      edits_(edits_of(follower.step(), keys_)),
      new_overlays_(follower.step().new_overlays),
      before_(follower.step().before, engine_),
      after_(follower.step().after, engine_),
      overlay_reader_(engine_.forest().range_reader()) {
  for (End* end : {&before_, &after_}) end->past.learn_no_further_than(keys_.upper);
}

Result<const ChangeFeed::Change*> StepReader::next() {
  while (true) {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_row));
    ASSIGN_OR_RETURN(const std::optional<Bytes> stored_key,
                     next_edit_ < edits_.size() ? read_next_edited_row() : read_next_row_of_overlay());
    if (!stored_key) break;
    ASSIGN_OR_RETURN(const bool has_changed, make_change(*stored_key));
    if (has_changed) return &change_;
  }
  return nullptr;
}

Result<std::optional<Bytes>> StepReader::read_next_edited_row() {
  prefetch_edited_rows();
  const size_t first = next_edit_;
  const Bytes key = edits_[first].key;
  while (next_edit_ < edits_.size() && edits_[next_edit_].key == key) ++next_edit_;

  const page::Edit& last = edits_[next_edit_ - 1];
  const page::EditShape shape = page::shape_of(last.kind);
  after_.exists = shape.key_remains;
  if (shape.is_patch()) {
    ASSIGN_OR_RETURN(const btree::Lookup lookup,
                     after_.past.get(base_, key, after_.position, after_.value, context_.deadline()));
    after_.exists = lookup.found;
  } else {
    after_.value = last.after;
  }
  before_.exists = after_.exists;
  before_.value = after_.value;
  for (size_t index = next_edit_; index-- > first;) {
    if (!btree::undo(edits_[index], before_.exists, before_.value)) return btree::contradicts_log(base_);
  }

  RETURN_IF_ERROR(look_into_overlays(before_, key));
  RETURN_IF_ERROR(look_into_overlays(after_, key));
  return std::optional(key);
}

void StepReader::prefetch_edited_rows() {
  btree::Prefetcher& prefetcher = engine_.forest().prefetcher();
  const size_t end = std::min(next_edit_ + prefetcher.window(), edits_.size());
  for (prefetched_edits_ = std::max(prefetched_edits_, next_edit_); prefetched_edits_ < end;) {
    const page::Edit& edit = edits_[prefetched_edits_++];
    if (page::shape_of(edit.kind).is_patch()) prefetcher.fetch_key(base_, edit.key);
  }
}

Status StepReader::look_into_overlays(End& end, Bytes stored_key) {
  for (const RootId overlay : end.layout.overlays) {
    ASSIGN_OR_RETURN(const btree::Lookup lookup,
                     end.past.get(overlay, stored_key, end.position, scratch_, context_.deadline()));
    if (!lookup.found) continue;
    end.exists = tag_of(scratch_) != Tag::erased;
    end.value = scratch_;
    break;
  }
  return {};
}

Result<std::optional<Bytes>> StepReader::read_next_row_of_overlay() {
  while (true) {
    if (!overlay_rows_.empty()) {
      const auto [key, value] = overlay_rows_.front();
      overlay_rows_ = overlay_rows_.subspan(1);
      if (std::ranges::binary_search(edits_, key, {}, &page::Edit::key)) continue;  // It has had its turn.
      ASSIGN_OR_RETURN(const Found found,
                       committed_stack(before_).find(key, before_.value, context_.deadline(), btree::no_hint,
                                                     &before_.past));
      before_.exists = found.exists;
      after_.exists = tag_of(value) != Tag::erased;
      after_.value = value;
      return std::optional(key);
    }
    if (!overlay_reader_.is_finished()) {
      RETURN_IF_ERROR(context_.interrupt().check());
      ASSIGN_OR_RETURN(overlay_rows_, overlay_reader_.next(overlay_rows_per_read, context_.deadline()));
      for (const page::Entry& row : overlay_rows_) engine_.forest().prefetcher().fetch_key(base_, row.key);
    } else if (new_overlays_.empty()) {
      return std::optional<Bytes>();
    } else {
      overlay_reader_.start(new_overlays_.front(), keys_, btree::Order::ascending, after_.position);
      new_overlays_ = new_overlays_.subspan(1);
    }
  }
}

// False if the row is the same at both ends.
Result<bool> StepReader::make_change(Bytes stored_key) {
  // The transaction's own version hides both. Its lock keeps writers away, but not a fold.
  if (const Draft* draft = context_.writes().draft_of(tree_)) {
    ASSIGN_OR_RETURN(
        const Found own,
        Stack(engine_.forest(), draft, latest_step).find(stored_key, scratch_, context_.deadline()));
    if (own.is_own) return false;
  }
  const Bytes key = key_of_row(stored_key);
  for (End* end : {&before_, &after_}) {
    if (!end->exists) continue;
    RETURN_IF_ERROR(committed_stack(*end).unpack(key, end->value, context_.deadline(), &end->past));
  }
  const auto row_at = [](const End& end) {
    return end.exists ? std::optional<Bytes>(end.value) : std::nullopt;
  };
  change_ = {key, row_at(before_), row_at(after_)};
  return change_.before != change_.after;
}

Stack StepReader::committed_stack(const End& end) const {
  Stack stack(engine_.forest(), nullptr, latest_step);
  stack.add_committed(end.layout, end.position);
  return stack;
}

}  // namespace spillway::txn
