#include "sql/executor/writes/entry_queue.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/key_batch.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/writes/violations.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t max_waiting_bytes = 768 * KiB;

}  // namespace

void EntryQueue::submit(const Entry& entry) {
  is_cold_ |= ++submitted_ > lookahead || expected_ == Expected::many;
  if (!is_cold_ && entry.can_conflict && expected_ == Expected::several) {
    is_cold_ = execution_.transaction().prefetch(entry.index->tree, entry.key);
  }
  if (!is_cold_ || (waiting_.empty() && !entry.can_conflict)) return write(entry);
  auto own = std::ranges::find(waiting_, entry.index, &IndexEntries::index);
  if (own == waiting_.end()) own = waiting_.insert(own, {entry.index});
  own->entries.push_back(copies_.make(Waiting{copy(entry), position_, submitted_}));
  if (copies_.reserved_bytes() > max_waiting_bytes) flush();
}

void EntryQueue::add_fresh(const Index& index, Bytes key, Bytes value, const ValueLayout* layout) {
  ++submitted_;
  or_fail(execution_.transaction().add_fresh(index.tree, key, value, layout));
}

void EntryQueue::fill(absl::FunctionRef<void()> make_entries) {
  std::unique_ptr<SqlError> failure;
  try {
    return make_entries();
  } catch (SqlError& error) {
    if (waiting_.empty()) throw;
    failure = std::make_unique<SqlError>(std::move(error));
  }
  flush();
  throw SqlError(std::move(*failure));
}

void EntryQueue::flush() {
  if (waiting_.empty()) return;
  const std::vector<Waiting*> sorted = take_sorted();
  const uint64_t current = position_;
  const Waiting* collided = nullptr;
  is_cold_ = false;
  LookupWindow& window = execution_.session().lookup_window;
  for (size_t next = 0, fetched = 0; next < sorted.size(); ++next) {
    check_for_interrupts();
    if (next == fetched) fetched += fetch_first(std::span(sorted).subspan(next), window.next());
    const Waiting& each = *sorted[next];
    position_ = each.position;
    if ((collided == nullptr || each.number < collided->number) && !try_write(each.entry)) collided = &each;
  }
  if (collided != nullptr) {
    has_collided_ = true;
    position_ = collided->position;
    fail_unique(execution_, *collided->entry.table, *collided->entry.index, collided->entry.row);
  }
  position_ = current;
  copies_.reset();
}

std::vector<EntryQueue::Waiting*> EntryQueue::take_sorted() {
  std::vector<IndexEntries> indexes = std::exchange(waiting_, {});
  std::ranges::sort(indexes, {}, [](const IndexEntries& each) {
    return std::pair(!each.index->is_primary(), each.index->tree);
  });
  const auto precedes = [](const Waiting* left, const Waiting* right) {
    const int order = left->entry.key.compare(right->entry.key);
    return order != 0 ? order < 0 : left->number < right->number;
  };
  std::vector<Waiting*> sorted;
  for (auto& [index, entries] : indexes) {
    if (!std::ranges::is_sorted(entries, precedes)) std::ranges::sort(entries, precedes);
    sorted.insert(sorted.end(), entries.begin(), entries.end());
  }
  return sorted;
}

// Returns how many of them that was for.
size_t EntryQueue::fetch_first(std::span<Waiting* const> entries, size_t most_lookups) {
  absl::InlinedVector<TreeKey, 8> keys;
  size_t count = 0;
  for (; count < entries.size() && keys.size() < most_lookups; ++count) {
    const Entry& entry = entries[count]->entry;
    if (entry.can_conflict) keys.push_back({entry.index->tree, entry.key});
  }
  is_cold_ |= keys.size() > 1 && execution_.transaction().fetch_to_change({keys.data(), keys.size()});
  return count;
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
  if (!try_write(entry)) fail_unique(execution_, *entry.table, *entry.index, entry.row);
}

// False if its key is taken.
bool EntryQueue::try_write(const Entry& entry) {
  Transaction& transaction = execution_.transaction();
  const auto& [table, index, key, value, row, can_conflict, layout] = entry;
  if (!can_conflict) {
    or_fail(row == nullptr ? transaction.erase_derived(index->tree, key, value)
                           : transaction.add_derived(index->tree, key, value));
    return true;
  }
  // Whoever has changed the other columns of the row in our way holds no lock on its entry, and may yet
  // delete it. Each further round needs another row to have taken the key during the wait.
  std::string row_key;
  std::string* const owner = index->is_primary() ? nullptr : &row_key;
  std::optional<std::string> awaited;
  while (or_fail(transaction.insert(index->tree, key, value, owner, layout)) != InsertOutcome::inserted) {
    if (owner == nullptr || row_key == awaited) return false;
    or_fail(transaction.await_writer(table->tree, row_key));
    awaited = row_key;
  }
  return true;
}

}  // namespace spillway::sql
