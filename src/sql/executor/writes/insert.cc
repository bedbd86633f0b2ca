#include "sql/executor/writes/insert.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/rows/index_format.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t tries_before_suspicion = 100;
constexpr size_t rows_of_a_batch = 16;

// Where a row may conflict with another: in the statement's table, or in the row's partition of it.
struct ConflictSite {
  ConflictSite(const Insertion::Parts& parts, EntryQueue& entries, const Value* row)
      : writer(parts.writer.is_partitioned() ? parts.writer.partition_for(entries, row) : parts.writer),
        arbiters(parts.on_conflict->arbiters),
        lock(parts.on_conflict->update ? &parts.on_conflict->update->lock : nullptr) {
    if (!parts.writer.is_partitioned()) return;
    const size_t place = parts.writer.place_of(writer);
    arbiters = parts.on_conflict->arbiters_of_partitions[place];
    if (lock != nullptr) lock = &lock->of_partition(place);
  }

  const TableWriter& writer;
  std::span<const Index* const> arbiters;
  const RowLock* lock;  // Null for DO NOTHING.
};

// One row's ON CONFLICT DO UPDATE.
class Upserter {
 public:
  Upserter(const Insertion::Parts& parts, const ConflictSite& site, EntryQueue& entries,
           Evaluation& evaluation)
      : site_(site),
        update_(*parts.on_conflict->update),
        table_(site.writer.table()),
        entries_(entries),
        execution_(entries.execution()),
        evaluation_(evaluation),
        buffers_(execution_.buffers()),
        proposed_(execution_.frame() + parts.row),
        xmax_(parts.xmax) {}

  // False if it changed nothing.
  bool upsert() {
    size_t tries = 0;
    while (const Index* taken = site_.writer.try_insert(entries_, proposed_, site_.arbiters)) {
      entries_.flush();
      // The row in the way may be deleted or changed before we have locked it.
      if (lock_conflicting_row(*taken)) return update_locked_row();
      if (++tries % tries_before_suspicion == 0 && !taken->is_primary()) check_entry(*taken);
      check_for_interrupts();
    }
    return true;
  }

 private:
  bool lock_conflicting_row(const Index& index) {
    std::string& key = buffers_.locked_key;
    if (index.is_primary()) {
      key = buffers_.key;
      return site_.lock->acquire(execution_, key, buffers_.locked_value);
    }
    if (lock_row_of_entry(index, key)) return true;
    // Trying again would not help: the index has a row that the snapshot will never show.
    if (execution_.plan().schema->hides(index)) {
      fail(Status(Code::conflict, "the index is newer than the transaction's snapshot"));
    }
    return false;
  }

  bool lock_row_of_entry(const Index& index, std::string& key) {
    if (!or_fail(execution_.transaction().get(index.tree, buffers_.index_key, key))) return false;
    if (!site_.lock->acquire(execution_, key, buffers_.locked_value)) return false;
    site_.writer.format_of(index).encode(execution_.frame() + update_.change.old_row, key,
                                         buffers_.old_index_key);
    return buffers_.old_index_key == buffers_.index_key;
  }

  // A stray entry would be in the way for ever. Within one view, no race can make a sound one look so.
  void check_entry(const Index& index) {
    const View view = or_fail(execution_.transaction().view());
    std::string key;
    if (!or_fail(view.get(index.tree, buffers_.index_key, key))) return;
    std::string value;
    if (!or_fail(view.get(table_.tree, key, value))) fail_stray_entry(table_, index);
    std::vector<Value> row(table_.columns.size());
    RowReader(table_).read(key, value, row.data());
    site_.writer.format_of(index).encode(row.data(), key, buffers_.old_index_key);
    if (buffers_.old_index_key != buffers_.index_key) fail_stray_entry(table_, index);
  }

  bool update_locked_row() {
    // Only a statement that writes a single row goes without a view.
    if (execution_.has_view() &&
        or_fail(execution_.view().was_written_since(table_.tree, buffers_.locked_key))) {
      fail(sqlstate::cardinality_violation, "ON CONFLICT DO UPDATE command cannot affect row a second time");
    }
    if (!evaluation_.holds(update_.condition)) return false;
    update_.change.make_new_row(execution_, evaluation_, table_);
    const Value* const old_row = execution_.frame() + update_.change.old_row;
    Value* const new_row = execution_.frame() + update_.change.new_row;
    if (!site_.writer.admits(execution_, TriggerEvent::update, old_row, new_row, evaluation_.arena()))
      return false;
    reject(site_.writer.is_out_of_bounds(new_row),
           "an ON CONFLICT DO UPDATE that moves a row to another partition");
    site_.writer.update(entries_, buffers_.locked_key, old_row, new_row);
    entries_.flush();
    std::copy_n(new_row, table_.columns.size(), proposed_);
    if (xmax_) execution_.frame()[*xmax_] = Value::of_integer(1);
    return true;
  }

  const ConflictSite& site_;
  const ConflictUpdate& update_;
  const Table& table_;
  EntryQueue& entries_;
  Execution& execution_;
  Evaluation& evaluation_;
  RowBuffers& buffers_;
  Value* proposed_;
  std::optional<Slot> xmax_;
};

}  // namespace

Completion Insertion::run(Execution& execution, RowSink& sink) const {
  Evaluation evaluation(execution);
  EntryQueue entries(execution, parts_.writer.table(), expected_entries());

  parts_.writer.begin_statement(execution, TriggerEvent::insert);
  if (parts_.on_conflict && parts_.on_conflict->update)
    parts_.writer.begin_statement(execution, TriggerEvent::update);
  const auto store = [&](const Value* row) {
    if (parts_.on_conflict) {
      const ConflictSite site(parts_, entries, row);
      if (parts_.on_conflict->update) return Upserter(parts_, site, entries, evaluation).upsert();
      return site.writer.try_insert(entries, row, site.arbiters) == nullptr;
    }
    parts_.writer.insert(entries, row);
    return true;
  };
  uint64_t count = 0;
  const auto insert = [&](std::span<const Assignment> row) {
    check_for_interrupts();
    evaluation.reset();
    evaluation.assign(row);
    if (parts_.xmax) execution.frame()[*parts_.xmax] = Value::of_integer(0);
    Value* const made = execution.frame() + parts_.row;
    if (!parts_.writer.admits(execution, TriggerEvent::insert, nullptr, made, evaluation.arena()) ||
        !store(made))
      return;
    parts_.returning.emit(execution, evaluation, sink);
    ++count;
  };

  entries.fill([&] {
    if (parts_.query) {
      const std::unique_ptr<Rows> results = parts_.query->open(execution);
      for (results->start(); results->next();) insert(parts_.rows.front());
    } else {
      for (size_t row = 0; row < parts_.rows.size(); ++row) {
        if (parts_.on_conflict) prefetch_arbiter(execution, evaluation, row);
        insert(parts_.rows[row]);
      }
    }
  });
  entries.flush();
  return {"INSERT 0", count};
}

EntryQueue::Expected Insertion::expected_entries() const {
  if (!parts_.on_conflict && (parts_.query || parts_.rows.size() >= rows_of_a_batch))
    return EntryQueue::Expected::many;
  if (parts_.is_hinted) return EntryQueue::Expected::fetched;
  const bool is_one = !parts_.query && parts_.rows.size() == 1 && parts_.writer.table().indexes.size() == 1;
  return is_one ? EntryQueue::Expected::one : EntryQueue::Expected::several;
}

void Insertion::prefetch_arbiter(Execution& execution, Evaluation& evaluation, size_t row) const {
  if (row % lookahead != 0) return;
  for (const std::vector<KeyHint>& hints : parts_.on_conflict->hints) {
    KeyBatch keys(execution.transaction());
    for (const KeyHint& hint : std::span(hints).subspan(row, std::min(lookahead, hints.size() - row))) {
      hint.add_to(keys, evaluation.context(), execution.plan());
    }
    keys.fetch();
  }
}

void Insertion::explain(Explanation& explanation) const {
  explanation.step(fmt::format("Insert on {}", parts_.writer.table().name));
  if (parts_.on_conflict) {
    explanation.detail("Conflict Resolution", parts_.on_conflict->update ? "UPDATE" : "NOTHING");
  }
  if (parts_.query) explanation.input(*parts_.query);
}

}  // namespace spillway::sql
