#include "sql/executor/writes/entry_queue.h"

#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/key_batch.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/writes/violations.h"

namespace spillway::sql {
namespace {

constexpr size_t max_waiting_bytes = 128 * KiB;

}  // namespace

void EntryQueue::submit(const Entry& entry) {
  is_cold_ |= ++submitted_ > lookahead;
  if (!is_cold_ && entry.can_conflict && expected_ == Expected::several) {
    is_cold_ = execution_.transaction().prefetch(entry.index->tree, entry.key);
  }
  if (!is_cold_ || (waiting_.empty() && !entry.can_conflict)) return write(entry);
  waiting_.push_back({copy(entry), position_});
  lookups_ += entry.can_conflict ? 1 : 0;
  if (lookups_ == lookahead || copies_.reserved_bytes() > max_waiting_bytes) flush();
}

void EntryQueue::add_fresh(const Index& index, Bytes key, Bytes value, const ValueLayout* layout) {
  ++submitted_;
  or_fail(execution_.transaction().add_fresh(index.tree, key, value, layout));
}

void EntryQueue::flush() {
  if (waiting_.empty()) return;
  KeyBatch keys(execution_.transaction());
  for (const Waiting& each : waiting_) {
    if (each.entry.can_conflict) keys.add(each.entry.index->tree, each.entry.key);
  }
  is_cold_ = std::exchange(lookups_, 0) > 1 && keys.fetch();

  const uint64_t current = position_;
  for (const Waiting& each : waiting_) {
    position_ = each.position;
    write(each.entry);
  }
  position_ = current;
  waiting_.clear();
  copies_.reset();
}

// Of the row, only the index's columns stay readable. They are what an error shows.
EntryQueue::Entry EntryQueue::copy(const Entry& entry) {
  Entry kept = entry;
  kept.key = copies_.copy(entry.key);
  kept.value = copies_.copy(entry.value);
  if (!entry.can_conflict) return kept;
  const std::span<Value> row = copies_.copy(std::span(entry.row, entry.table->columns.size()));
  const auto keep = [&](uint16_t column) { row[column] = row[column].copy_to(copies_); };
  if (entry.index->is_simple()) {
    std::ranges::for_each(entry.index->columns, keep, &IndexColumn::column);
  } else {
    std::ranges::for_each(execution_.plan().format_of(*entry.table, *entry.index).columns(), keep);
  }
  kept.row = row.data();
  return kept;
}

void EntryQueue::write(const Entry& entry) {
  Transaction& transaction = execution_.transaction();
  const auto& [table, index, key, value, row, can_conflict, layout] = entry;
  if (row == nullptr) return or_fail(transaction.erase_derived(index->tree, key, value));
  if (!can_conflict) return or_fail(transaction.add_derived(index->tree, key, value));
  // Whoever has changed the other columns of the row in our way holds no lock on its entry, and may yet
  // delete it. Each further round needs another row to have taken the key during the wait.
  std::string row_key;
  std::string* const owner = index->is_primary() ? nullptr : &row_key;
  std::optional<std::string> awaited;
  while (or_fail(transaction.insert(index->tree, key, value, owner, layout)) != InsertOutcome::inserted) {
    if (owner == nullptr || row_key == awaited) fail_unique(execution_, *table, *index, row);
    or_fail(transaction.await_writer(table->tree, row_key));
    awaited = row_key;
  }
}

}  // namespace spillway::sql
