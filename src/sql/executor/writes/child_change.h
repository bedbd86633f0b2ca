// ChildChange is the action of a foreign key: it deletes a child, or sets the columns by which it refers.
#pragma once

#include <memory>

#include "sql/executor/operators/row_lock.h"
#include "sql/executor/writes/table_writer.h"

namespace spillway::sql {

struct ChildChange final : ReferentialAction {
  ChildChange(const Reference& its_reference, RowLock its_lock, std::shared_ptr<TableWriter> its_writer)
      : reference(its_reference), lock(std::move(its_lock)), writer(std::move(its_writer)) {}

  TriggerEvent event() const { return values.empty() ? TriggerEvent::erase : TriggerEvent::update; }
  void begin(Execution& execution) const override { writer->begin_statement(execution, event()); }
  Outcome apply(Execution& execution, Bytes key, Bytes parent_key,
                std::span<const Value> new_values) const override;

  const Reference& reference;
  RowLock lock;
  // That of the partitioned table if the key is inherited, since a child may move to another partition.
  std::shared_ptr<TableWriter> writer;
  // One for each of the key's columns, over a frame that is just the parent's new values. Empty to delete.
  std::vector<const Expression*> values;
};

}  // namespace spillway::sql
