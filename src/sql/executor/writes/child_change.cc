#include "sql/executor/writes/child_change.h"

#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {

ReferentialAction::Outcome ChildChange::apply(Execution& execution, Bytes key, Bytes parent_key,
                                              std::span<const Value> new_values) const {
  if (!lock.acquire(execution, key, execution.buffers().locked_value)) {
    if (execution.session().block.options().isolation == Isolation::read_committed) return Outcome::gone;
    fail(Status(Code::conflict, "a row that refers to this one is newer than the transaction's snapshot"));
  }
  const Value* const old_row = execution.frame() + lock.slots().first;
  std::string referred;
  reference.encode_parent_key(old_row, referred);
  if (referred != parent_key) return Outcome::gone;

  EntryQueue entries(execution, reference.child, EntryQueue::Expected::several);
  Evaluation evaluate(execution);
  evaluate.context().row = new_values.data();
  std::vector<Value> new_row(old_row, old_row + reference.child.columns.size());
  for (size_t i = 0; i < values.size(); ++i) {
    if (values[i] != nullptr) new_row[reference.child_columns[i]] = evaluate(*values[i]);
  }
  if (reference.child.ignores(event()) ||
      !writer->admits(execution, event(), old_row, values.empty() ? nullptr : new_row.data(),
                      evaluate.arena()))
    return Outcome::done;
  if (values.empty()) {
    writer->erase(entries, key, old_row);
  } else if (writer->is_partitioned()) {
    // The action runs as the owner of the child's partition, whose rights another owner's code must not get.
    SessionRights& rights = execution.session().rights;
    const Table& target = writer->partition_for(entries, new_row.data()).table();
    reject(rights.owner_of(target) != rights.owner_of(reference.child),
           "a cascade that moves a row to a partition of another owner");
    writer->update_partitioned(entries, key, old_row, new_row.data(), evaluate.arena());
  } else {
    writer->update(entries, key, old_row, new_row.data());
  }
  entries.flush();
  return Outcome::done;
}

}  // namespace spillway::sql
