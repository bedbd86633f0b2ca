// Runs an OperationList.
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operation_list.h"
#include "sql/executor/plan.h"
#include "sql/executor/writes/modify.h"

namespace spillway::sql {
namespace {

// One run of a list.
class ListInterpreter {
 public:
  enum class Outcome : uint8_t { goes_on, no_row, dropped };

  ListInterpreter(Execution& execution, RowSink& sink)
      : execution_(execution),
        sink_(sink),
        frame_(execution.frame()),
        buffers_(execution.buffers()),
        evaluation_(execution) {}

  Outcome operator()(const operation::MakeKey& make) {
    key().clear();
    return goes_on_if(append_key_parts(make.parts, evaluation_.context(), key()) &&
                      key().size() <= max_key_bytes);
  }

  // The version that is read is done with before a new one is encoded, so both can use one buffer.
  Outcome operator()(const operation::Read& read) {
    const Scan& scan = *read.scan;
    if (!get(scan.tree(), scan)) return Outcome::no_row;
    if (scan.fetches_rows()) return follow_entry(scan);
    scan.load_row(key(), buffers_.value, frame_);
    return Outcome::goes_on;
  }

  Outcome operator()(const operation::Filter& filter) {
    return goes_on_if(evaluation_.holds(filter.condition));
  }

  Outcome operator()(const operation::Lock& lock) {
    if (execution_.is_bound_to_view()) return Outcome::dropped;
    try {
      return goes_on_if(lock.lock->acquire_same(execution_, key(), buffers_.locked_value));
    } catch (const SqlError& failure) {
      if (failure.state != sqlstate::data_corrupted) throw;
      return Outcome::dropped;  // The command can delete some damaged rows.
    }
  }

  Outcome operator()(const operation::LockRead& lock) {
    ScannedVersions read;
    read.keep(frame_, lock.lock->slots());
    const RowLock::Outcome outcome = lock.lock->acquire_scanned(execution_, buffers_.locked_value);
    if (outcome != RowLock::Outcome::changed) return goes_on_if(outcome == RowLock::Outcome::unchanged);
    read.note_changed(lock.lock->slots());
    if (!lock.recheck->passes(evaluation_, read)) return Outcome::no_row;
    evaluation_.assign(lock.outputs);
    return Outcome::goes_on;
  }

  Outcome operator()(const operation::Compute& compute) {
    evaluation_.assign(compute.assignments);
    return Outcome::goes_on;
  }

  Outcome operator()(const operation::Insert& insert) {
    return write(*insert.writer, EntryQueue::Expected::fetched, [&](EntryQueue& entries) {
      if (!admits_new_row(*insert.writer, insert.row)) return false;
      insert.writer->insert(entries, frame_ + insert.row);
      return true;
    });
  }

  Outcome operator()(const operation::InsertUnlessTaken& insert) {
    return write(*insert.writer, EntryQueue::Expected::fetched, [&](EntryQueue& entries) {
      return admits_new_row(*insert.writer, insert.row) &&
             insert.writer->try_insert(entries, frame_ + insert.row, insert.arbiters) == nullptr;
    });
  }

  Outcome operator()(const operation::Update& update) {
    return write(*update.writer, EntryQueue::Expected::several, [&](EntryQueue& entries) {
      return update.change->apply(entries, evaluation_, *update.writer, key());
    });
  }

  Outcome operator()(const operation::Patch& patch) {
    patch.change->make_new_row(execution_, evaluation_, patch.writer->table());
    patch.writer->patch(execution_, key(), buffers_.locked_value, patch.patch, frame_ + patch.change->old_row,
                        frame_ + patch.change->new_row);
    return Outcome::goes_on;
  }

  Outcome operator()(const operation::Erase& erase) {
    return write(*erase.writer, EntryQueue::Expected::several, [&](EntryQueue& entries) {
      erase.writer->erase(entries, key(), frame_ + erase.row);
      return true;
    });
  }

  Outcome operator()(const operation::Excuse& excuse) {
    excuse.update->excuse(execution_);
    return Outcome::goes_on;
  }

  Outcome operator()(const operation::Emit& emit) {
    sink_.row({frame_ + emit.first, emit.columns});
    return Outcome::goes_on;
  }

 private:
  static Outcome goes_on_if(bool has_row) { return has_row ? Outcome::goes_on : Outcome::no_row; }

  std::string& key() { return buffers_.locked_key; }

  bool get(TreeId tree, const Scan& scan) {
    return or_fail(
        execution_.view().get(tree, key(), buffers_.value, scan.unwanted_parts,
                              tree == scan.slots.table->tree ? columns_shown(scan, execution_) : nullptr));
  }

  // A stray entry is for the command to report.
  Outcome follow_entry(const Scan& scan) {
    const Table& table = *scan.slots.table;
    const std::string& entry = buffers_.index_key.assign(key());
    key().assign(row_key_in(table, *scan.index, entry, buffers_.value));
    if (!get(table.tree, scan)) return Outcome::dropped;
    scan.load_row(key(), buffers_.value, frame_);
    execution_.plan()
        .format_of(table, *scan.index)
        .encode(frame_ + scan.slots.first, key(), buffers_.old_index_key);
    return buffers_.old_index_key == entry ? Outcome::goes_on : Outcome::dropped;
  }

  bool admits_new_row(const TableWriter& writer, Slot row) {
    return writer.admits(execution_, TriggerEvent::insert, nullptr, frame_ + row, evaluation_.arena());
  }

  template <typename Change>
  Outcome write(const TableWriter& writer, EntryQueue::Expected expected, Change change) {
    EntryQueue entries(execution_, writer.table(), expected);
    const bool has_written = change(entries);
    entries.flush();
    return goes_on_if(has_written);
  }

  Execution& execution_;
  RowSink& sink_;
  Value* const frame_;
  RowBuffers& buffers_;
  Evaluation evaluation_;
};

}  // namespace

std::optional<Completion> OperationList::run(Execution& execution, RowSink& sink) const {
  using enum ListInterpreter::Outcome;
  ListInterpreter interpreter(execution, sink);
  for (const Operation& operation : operations_) {
    const ListInterpreter::Outcome outcome = std::visit(interpreter, operation);
    if (outcome == no_row) return Completion{verb_, 0};
    if (outcome == dropped) return std::nullopt;
  }
  return Completion{verb_, 1};
}

}  // namespace spillway::sql
