#include "txn/online/log_follower.h"

#include <algorithm>
#include <mutex>

#include "btree/access/prefetcher.h"
#include "io/tasks/preemption.h"
#include "log/groups.h"

namespace spillway::txn {
namespace {

constexpr size_t log_bytes_per_read = 256 * KiB;
constexpr size_t most_edit_bytes_per_step = 8 * MiB;
constexpr size_t overlay_rows_per_read = 64;
constexpr int32_t steps_for_a_row = 8;

RootId followed_base(Context& context, const Tree& tree) {
  const Draft* draft = context.writes().draft_of(tree);
  return draft == nullptr || draft->kind == Draft::Kind::changes ? tree.base() : no_root;
}

}  // namespace

LogFollower::LogFollower(Context& context, Tree& tree)
    : context_(context),
      engine_(context.engine()),
      tree_(tree),
      base_(followed_base(context, tree)),
      slot_(engine_.snapshots().new_slot()),
      overlay_reader_(engine_.forest().range_reader()),
      past_(engine_.forest(), engine_.memory(), engine_.cache_space()) {
  CHECK(TreeLocks::held(context.locker(), tree.lock()) >= TreeMode::alter);  // LF1.
  slot_->pin(engine_.tail());
  position_ = engine_.tail().end();
}

LogFollower::~LogFollower() {
  slot_->unpin();
  context_.gate().depend_on(std::max(position(), after_.position));
}

Lsn LogFollower::pin() {
  const std::lock_guard guard(latch_);
  return *pins_.insert(position());
}

void LogFollower::unpin(Lsn position) {
  const std::lock_guard guard(latch_);
  pins_.erase(pins_.find(position));
  update_slot();
}

void LogFollower::complete_step() {
  const std::lock_guard guard(latch_);
  position_ = after_.position;
  update_slot();
}

// LF3. Like any slot it stays at or before the durable end, so that it never names a place that the history
// has not reached.
void LogFollower::update_slot() {
  slot_->advance(std::min(pins_.empty() ? position() : *pins_.begin(), engine_.tail().durable()));
}

Result<Stack> LogFollower::stack_at(Lsn position) const {
  Stack stack(engine_.forest(), context_.writes().draft_of(tree_), latest_step);
  if (!stack.needs_committed()) return stack;
  ASSIGN_OR_RETURN(const Layout layout, engine_.catalog().layout_at(tree_, position, context_.deadline()));
  stack.add_committed(layout, position);
  return stack;
}

Result<std::vector<std::string>> LogFollower::split_keys(size_t ranges) {
  const Stack own(engine_.forest(), context_.writes().draft_of(tree_), latest_step);
  if (base_ == no_root && own.parts().empty()) return std::vector<std::string>();
  const RootId root = base_ != no_root ? base_ : own.parts().back().root;
  ASSIGN_OR_RETURN(
      std::vector<std::string> keys,
      engine_.forest().split_keys(root, {row_prefix, chunk_prefix}, ranges, context_.deadline()));
  for (std::string& key : keys) key.erase(0, row_prefix.size());
  return keys;
}

Result<bool> LogFollower::begin_step() {
  RETURN_IF_ERROR(context_.interrupt().check());
  copies_.reset();
  edits_.clear();
  next_edit_ = prefetched_edits_ = 0;
  const Lsn end = engine_.tail().end();
  before_.position = position();
  after_.position = end;
  if (base_ == no_root) return true;

  RETURN_IF_ERROR(collect_edits(end));
  std::ranges::sort(edits_, {}, [](const Edit& edit) { return std::pair(edit.key, edit.number); });
  for (End* side : {&before_, &after_}) {
    ASSIGN_OR_RETURN(side->layout, engine_.catalog().layout_at(tree_, side->position, context_.deadline()));
    CHECK(side->layout.base == base_);  // LF1.
  }
  for (const RootId overlay : after_.layout.overlays) {
    if (std::ranges::count(before_.layout.overlays, overlay) == 0) new_overlays_.push_back(overlay);  // LF2.
  }
  return after_.position == end;
}

Status LogFollower::collect_edits(Lsn until) {
  const auto read = [this](Lsn at, std::span<char> out) { return engine_.history().read(at, out); };
  Lsn at = before_.position;
  for (; at < until && copies_.used_bytes() + edits_.size() * sizeof(Edit) < most_edit_bytes_per_step;
       at += groups_.size()) {
    RETURN_IF_ERROR(log::read_whole_groups(read, at, until, log_bytes_per_read, groups_));
    page::RecordReader reader(groups_, at);
    while (const std::optional<page::Record> record = reader.next()) {
      RETURN_IF_ERROR(io::preemption_point());
      if (record->root != base_ || !page::holds_edits(record->kind)) continue;
      Decoder payload(record->payload);
      while (const std::optional<page::Edit> edit = page::read_edit(payload)) {
        if (!edit->key.starts_with(row_prefix)) continue;  // Chunks change only with their row.
        edits_.push_back({{edit->kind, copies_.copy(edit->key), edit->offset, copies_.copy(edit->before),
                           copies_.copy(edit->after)},
                          edits_.size()});
      }
    }
    RETURN_IF_ERROR(reader.status());
  }
  after_.position = at;
  return {};
}

Result<const ChangeFeed::Change*> LogFollower::next_change() {
  while (true) {
    RETURN_IF_ERROR(io::preemption_point(steps_for_a_row));
    ASSIGN_OR_RETURN(const std::optional<Bytes> stored_key,
                     next_edit_ < edits_.size() ? read_next_edited_row() : read_next_row_of_overlay());
    if (!stored_key) break;
    ASSIGN_OR_RETURN(const bool has_changed, make_change(*stored_key));
    if (has_changed) return &change_;
  }
  complete_step();
  return nullptr;
}

Result<std::optional<Bytes>> LogFollower::read_next_edited_row() {
  prefetch_edited_rows();
  const size_t first = next_edit_;
  const Bytes key = edits_[first].key;
  while (next_edit_ < edits_.size() && edits_[next_edit_].key == key) ++next_edit_;

  const page::Edit& last = edits_[next_edit_ - 1];
  const page::EditShape shape = page::shape_of(last.kind);
  after_.exists = shape.key_remains;
  if (shape.is_patch()) {
    ASSIGN_OR_RETURN(const btree::Lookup lookup,
                     past_.get(base_, key, after_.position, after_.value, context_.deadline()));
    after_.exists = lookup.found;
  } else {
    after_.value = last.after;
  }
  before_.exists = after_.exists;
  before_.value = after_.value;
  for (size_t index = next_edit_; index-- > first;) btree::undo(edits_[index], before_.exists, before_.value);

  RETURN_IF_ERROR(look_into_overlays(before_, key));
  RETURN_IF_ERROR(look_into_overlays(after_, key));
  return std::optional(key);
}

void LogFollower::prefetch_edited_rows() {
  btree::Prefetcher& prefetcher = engine_.forest().prefetcher();
  const size_t end = std::min(next_edit_ + prefetcher.window(), edits_.size());
  for (prefetched_edits_ = std::max(prefetched_edits_, next_edit_); prefetched_edits_ < end;) {
    const page::Edit& edit = edits_[prefetched_edits_++];
    if (page::shape_of(edit.kind).is_patch()) prefetcher.fetch_key(base_, edit.key);
  }
}

Status LogFollower::look_into_overlays(End& end, Bytes stored_key) {
  for (const RootId overlay : end.layout.overlays) {
    ASSIGN_OR_RETURN(const btree::Lookup lookup,
                     engine_.forest().get(overlay, stored_key, end.position, scratch_, context_.deadline()));
    if (!lookup.found) continue;
    end.exists = tag_of(scratch_) != Tag::erased;
    end.value = scratch_;
    break;
  }
  return {};
}

Result<std::optional<Bytes>> LogFollower::read_next_row_of_overlay() {
  while (true) {
    if (!overlay_rows_.empty()) {
      const auto [key, value] = overlay_rows_.front();
      overlay_rows_ = overlay_rows_.subspan(1);
      if (std::ranges::binary_search(edits_, key, {}, &page::Edit::key)) continue;  // It has had its turn.
      ASSIGN_OR_RETURN(const Found found,
                       committed_stack(before_).find(key, before_.value, context_.deadline(), &past_));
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
      overlay_reader_.start(new_overlays_.back(), {row_prefix, chunk_prefix}, btree::Order::ascending,
                            after_.position);
      new_overlays_.pop_back();
    }
  }
}

// False if the row is the same at both ends.
Result<bool> LogFollower::make_change(Bytes stored_key) {
  // The transaction's own version hides both. Its lock keeps writers away, but not a fold.
  if (const Draft* draft = context_.writes().draft_of(tree_)) {
    ASSIGN_OR_RETURN(
        const Found own,
        Stack(engine_.forest(), draft, latest_step).find(stored_key, scratch_, context_.deadline()));
    if (own.is_own) return false;
  }
  const Bytes key = key_of_row(stored_key);
  for (End* end : {&before_, &after_}) {
    if (end->exists) RETURN_IF_ERROR(committed_stack(*end).unpack(key, end->value, context_.deadline()));
  }
  const auto row_at = [](const End& end) {
    return end.exists ? std::optional<Bytes>(end.value) : std::nullopt;
  };
  change_ = {key, row_at(before_), row_at(after_)};
  return change_.before != change_.after;
}

Stack LogFollower::committed_stack(const End& end) const {
  Stack stack(engine_.forest(), nullptr, latest_step);
  stack.add_committed(end.layout, end.position);
  return stack;
}

}  // namespace spillway::txn
