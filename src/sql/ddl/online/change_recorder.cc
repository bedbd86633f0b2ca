#include "sql/ddl/online/change_recorder.h"

#include "sql/catalog/engine_errors.h"

namespace spillway::sql {
namespace {

constexpr size_t most_changes_ahead = 256;
constexpr size_t most_bytes_ahead = 512 * KiB;

}  // namespace

ChangeRecorder::ChangeRecorder(Derivation& derivation)
    : mapper_(derivation.new_mapper()), before_(derivation.targets().size()), after_(before_.size()) {}

void ChangeRecorder::record(ChangeFeed::Changes changes, EntryBatch::Step step, EntryBatch& batch) {
  EntryBatch::Inlet inlet(batch);
  for (bool has_more = true; has_more;) {
    has_more = read_ahead(changes);
    for (const ChangeFeed::Change& change : ahead_) record(change, step, inlet);
  }
  inlet.flush();
}

// Returns whether there may be more.
bool ChangeRecorder::read_ahead(ChangeFeed::Changes& changes) {
  ahead_.clear();
  copies_.reset();
  const auto copy = [this](std::optional<Bytes> row) {
    return row ? std::optional(copies_.copy(*row)) : row;
  };
  while (ahead_.size() < most_changes_ahead && copies_.used_bytes() < most_bytes_ahead) {
    const ChangeFeed::Change* const change = or_fail(changes.next());
    if (change == nullptr) return false;
    mapper_->prefetch(change->key);
    ahead_.push_back({copies_.copy(change->key), copy(change->before), copy(change->after)});
  }
  return true;
}

void ChangeRecorder::record(const ChangeFeed::Change& change, EntryBatch::Step step,
                            EntryBatch::Inlet& inlet) {
  // A row's old version matters only for the entries that it had.
  if (change.before && !before_.empty()) mapper_->map(change.key, *change.before, before_);
  if (change.after) mapper_->map(change.key, *change.after, after_);
  for (size_t target = 0; target < before_.size(); ++target) {
    const bool had_entry = change.before && before_[target].exists;
    const bool has_entry = change.after && after_[target].exists;
    if (had_entry && has_entry && before_[target] == after_[target]) continue;
    if (had_entry) inlet.remove(step, target, change.key, before_[target].key);
    if (has_entry) inlet.add(step, target, change.key, after_[target]);
  }
}

}  // namespace spillway::sql
