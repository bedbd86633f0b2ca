#include "txn/online/log_follower.h"

#include <algorithm>
#include <mutex>

#include "io/tasks/preemption.h"
#include "log/groups.h"

namespace spillway::txn {
namespace {

constexpr size_t log_bytes_per_read = 256 * KiB;
constexpr size_t most_edit_bytes_per_step = 4 * MiB;
constexpr size_t edits_for_a_part = 128;
constexpr size_t most_rows_of_a_payment = 64;
// If the fold has emptied the overlay meanwhile, each part rewinds megabytes of rows in each of its three
// readers.
constexpr size_t most_parts_of_an_overlay = 4;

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
      number_(context.open_feed(tree.id())),
      slot_(engine_.snapshots().new_slot()) {
  CHECK(TreeLocks::held(context.locker(), tree.lock()) >= TreeMode::alter);  // LF1.
  slot_->pin(engine_.tail());
  position_ = engine_.tail().end();
}

LogFollower::~LogFollower() {
  context_.close_feed(number_);
  back_pressure().lift();
  slot_->unpin();
  context_.gate().depend_on(std::max(position(), step_.after.position));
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

void LogFollower::end_step() {
  const std::lock_guard guard(latch_);
  position_ = step_.after.position;
  update_slot();
}

// LF3. Like any slot it stays at or before the durable end, so that it never names a place that the history
// has not reached.
void LogFollower::update_slot() {
  slot_->advance(std::min(pins_.empty() ? position() : *pins_.begin(), engine_.tail().durable()));
}

Result<Stack> LogFollower::stack_at(Lsn position, std::optional<Bytes> key) const {
  Stack stack(engine_.forest(), context_.writes().draft_of(tree_), latest_step);
  if (!stack.needs_committed()) return stack;
  ASSIGN_OR_RETURN(const Layout layout, engine_.catalog().layout_at(tree_, position, context_.deadline()));
  stack.add_committed(patches_ && key ? patches_->layout_for(*key, layout) : layout, position);
  return stack;
}

// The steps check GP2 for the time of the copying, and reach a position at which the patches are full.
Status LogFollower::read_through(std::unique_ptr<GapPatches> patches) {
  patches_ = std::move(patches);
  RETURN_IF_ERROR(patches_->fill());
  for (ChangeFeed::Step step{}; !step.reaches_present; end_step()) {
    ASSIGN_OR_RETURN(step, begin_step(1));
  }
  return {};
}

Result<std::vector<std::string>> LogFollower::split_keys(size_t ranges) {
  const Stack own(engine_.forest(), context_.writes().draft_of(tree_), latest_step);
  if (base_ == no_root && own.parts().empty()) return std::vector<std::string>();
  const RootId root = base_ != no_root ? base_ : own.parts().back().root;
  Result<std::vector<std::string>> keys =
      engine_.forest().split_keys(root, {row_prefix, chunk_prefix}, ranges, context_.deadline());
  if (patches_ && keys.status().is(Code::corrupt)) return std::vector<std::string>();
  RETURN_IF_ERROR(keys.status());
  for (std::string& key : *keys) key.erase(0, row_prefix.size());
  return keys;
}

Result<ChangeFeed::Step> LogFollower::begin_step(size_t wanted_parts) {
  RETURN_IF_ERROR(context_.interrupt().check());
  copies_.reset();
  step_.edits.clear();
  own_log_bytes_ = 0;
  bulk_edits_ = 0;
  has_edited_chunks_ = false;
  step_.new_overlays.clear();
  const Lsn end = engine_.tail().end();
  if (position() >= lap_end_) lap_end_ = end;
  step_.before.position = position();
  step_.after.position = end;
  bool is_mostly_bulk = false;
  if (base_ != no_root) {
    RETURN_IF_ERROR(collect_edits(end));
    is_mostly_bulk = 2 * bulk_edits_ > step_.edits.size();
    std::ranges::sort(step_.edits, {}, [](const Edit& edit) {
      io::preemption_point().ignore();  // The next step notices an interrupt.
      return std::pair(edit.key, edit.number);
    });
    RETURN_IF_ERROR(compare_layouts());
    drop_ignored_rows();
  }
  RETURN_IF_ERROR(cut_into_parts(wanted_parts));
  const uint64_t log_bytes = std::max<uint64_t>(step_.after.position - step_.before.position, 1);
  return ChangeFeed::Step{
      .parts = step_.bounds.size() - 1,
      .reaches_present = step_.after.position >= lap_end_,
      .bytes_behind = end - step_.before.position,
      .share_of_others = 1 - static_cast<double>(own_log_bytes_) / static_cast<double>(log_bytes),
      .is_bulk_work = is_mostly_bulk || !step_.new_overlays.empty()};
}

Status LogFollower::compare_layouts() {
  for (End* end : {&step_.before, &step_.after}) {
    ASSIGN_OR_RETURN(end->layout, engine_.catalog().layout_at(tree_, end->position, context_.deadline()));
    // By LF1, only a forged page of the catalog can say so.
    if (end->layout.base != base_)
      return error(Code::corrupt, "the catalog gives tree {} another root", raw(tree_.id()));
  }
  for (const RootId overlay : step_.after.layout.overlays) {
    if (std::ranges::count(step_.before.layout.overlays, overlay) == 0) step_.new_overlays.push_back(overlay);
  }
  return {};
}

// An offset in the base says nothing about a long value, or about a row that an overlay hides.
void LogFollower::drop_ignored_rows() {
  if (has_edited_chunks_ || tree_.has_parted_values() || !step_.before.layout.overlays.empty() ||
      !step_.after.layout.overlays.empty())
    return;
  const auto is_ignored = [this](const Edit& edit) {
    return page::shape_of(edit.kind).is_patch() && edit.before.size() == edit.after.size() &&
           std::ranges::any_of(ignored_, [&](ChangeFeed::ByteSpan span) {
             return edit.offset >= span.begin && edit.offset + edit.after.size() <= span.end;
           });
  };
  std::vector<Edit>& edits = step_.edits;
  auto kept_end = edits.begin();
  for (auto row = edits.begin(); row != edits.end();) {
    const auto end = std::find_if(row, edits.end(), [&](const Edit& edit) { return edit.key != row->key; });
    if (!std::all_of(row, end, is_ignored)) kept_end = kept_end == row ? end : std::copy(row, end, kept_end);
    row = end;
  }
  edits.erase(kept_end, edits.end());
}

Status LogFollower::cut_into_parts(size_t wanted_parts) {
  std::vector<std::string>& bounds = step_.bounds;
  bounds.clear();
  if (!step_.new_overlays.empty()) {
    ASSIGN_OR_RETURN(bounds, engine_.forest().split_keys(
                                 step_.new_overlays.front(), {row_prefix, chunk_prefix},
                                 std::min(wanted_parts, most_parts_of_an_overlay), context_.deadline()));
  } else {
    const size_t parts = std::min(wanted_parts, step_.edits.size() / edits_for_a_part);
    for (size_t part = 1; part < parts; ++part)
      bounds.emplace_back(step_.edits[step_.edits.size() * part / parts].key);
  }
  bounds.emplace(bounds.begin(), row_prefix);
  bounds.emplace_back(chunk_prefix);
  return {};
}

Status LogFollower::collect_edits(Lsn until) {
  const auto read = [this](Lsn at, std::span<char> out) { return engine_.history().read(at, out); };
  Lsn at = step_.before.position;
  for (; at < until && copies_.used_bytes() + step_.edits.size() * sizeof(Edit) < most_edit_bytes_per_step;
       at += groups_.size()) {
    RETURN_IF_ERROR(log::read_whole_groups(read, at, until, log_bytes_per_read, groups_));
    for (size_t offset = 0; offset < groups_.size();) {
      const size_t size = load<page::GroupHeader>(groups_.data() + offset).size;
      RETURN_IF_ERROR(collect_edits_of(Bytes(groups_).substr(offset, size), at + offset));
      offset += size;
    }
  }
  step_.after.position = at;
  return {};
}

Status LogFollower::collect_edits_of(Bytes group, Lsn at) {
  const size_t first_edit = step_.edits.size();
  BackPressure::Commit commit;  // No more than its writer has counted, so one that is bulk here can be held.
  page::RecordReader reader(group, at);
  while (const std::optional<page::Record> record = reader.next()) {
    RETURN_IF_ERROR(io::preemption_point());
    if (record->root != base_ || !page::holds_edits(record->kind)) continue;
    own_log_bytes_ += record->payload.size();
    Decoder payload(record->payload);
    while (const std::optional<page::Edit> edit = page::read_edit(payload)) {
      if (patches_) RETURN_IF_ERROR(patches_->refuse_change(base_, edit->key));
      has_edited_chunks_ |= edit->key.starts_with(chunk_prefix);
      if (!edit->key.starts_with(row_prefix)) continue;  // Chunks change only with their row.
      if (commit.rows == 0 || step_.edits.back().key != edit->key) {
        ++commit.rows;
        commit.bytes += edit->key.size() + edit->after.size();
      }
      step_.edits.push_back({{edit->kind, copies_.copy(edit->key), edit->offset, copies_.copy(edit->before),
                              copies_.copy(edit->after)},
                             step_.edits.size()});
    }
  }
  // The layout is still that at the end of the previous step.
  const bool is_fold = !step_.after.layout.overlays.empty() && commit.rows > most_rows_of_a_payment;
  if (is_fold || commit.is_bulk()) bulk_edits_ += step_.edits.size() - first_edit;
  return reader.status();
}

}  // namespace spillway::txn
