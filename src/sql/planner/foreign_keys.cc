#include "sql/planner/foreign_keys.h"

#include <algorithm>
#include <map>
#include <memory>
#include <numeric>
#include <utility>

#include "sql/executor/writes/child_change.h"
#include "sql/expression/tree.h"
#include "sql/planner/indexes.h"
#include "sql/planner/partitions.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/triggers.h"

namespace spillway::sql {
namespace {

// Tables may refer to each other in a circle, or in a long chain, so it keeps a list and does not recurse.
class ForeignKeyPlanner {
 public:
  explicit ForeignKeyPlanner(Planner& planner) : planner_(planner) {}

  void plan(TableWriter& writer, const RowWrites& writes) {
    for (unplanned_.emplace_back(&writer, writes); !unplanned_.empty();) {
      check_for_interrupts();
      auto [next, its_writes] = std::move(unplanned_.back());
      unplanned_.pop_back();
      add_generated_columns(*next, its_writes.updated_columns);
      next->set_assigned_columns(its_writes.updated_columns);
      add_triggers(*next, its_writes);
      next->set_references(references_of(next->table(), its_writes));
      if (next->is_partitioned()) add_partitions_of(*next, its_writes);
    }
  }

 private:
  // A row that moves is deleted from one partition, and inserted into another.
  void add_partitions_of(TableWriter& writer, RowWrites writes) {
    for (const uint16_t column : partition_columns(writer.table())) {
      if (std::ranges::count(writes.updated_columns, column) > 0) writes.inserts = writes.deletes = true;
    }
    for (const TableWriter& partition : writer.partitions()) {
      if (!writes.updated_columns.empty() && may_change_updated_rows(planner_, partition.table()))
        writes.inserts = writes.deletes = true;
    }
    for (TableWriter& partition : writer.partitions()) unplanned_.emplace_back(&partition, writes);
  }

  static void add_generated_columns(const TableWriter& writer, std::vector<uint16_t>& updated) {
    for (const auto& [position, value] : writer.generated_columns()) {
      if (reads_column(*value, [&](uint32_t column) { return std::ranges::count(updated, column) > 0; }))
        updated.push_back(static_cast<uint16_t>(position));
    }
  }

  void add_triggers(TableWriter& writer, RowWrites& writes) {
    std::vector<TriggerEvent> events;
    if (writes.inserts) events.push_back(TriggerEvent::insert);
    if (writes.deletes) events.push_back(TriggerEvent::erase);
    if (!writes.updated_columns.empty()) events.push_back(TriggerEvent::update);
    writer.set_triggers(plan_triggers(writer.table(), events, writes.updated_columns, planner_));
    if (!writes.updated_columns.empty() && may_change_updated_rows(planner_, writer.table())) {
      writes.updated_columns.resize(writer.table().columns.size());
      std::iota(writes.updated_columns.begin(), writes.updated_columns.end(), 0);
    }
  }

  TableReferences references_of(const Table& table, const RowWrites& writes) {
    const auto is_updated = [&](uint16_t column) {
      return std::ranges::count(writes.updated_columns, column) > 0;
    };
    const auto updates_any = [&](std::span<const int16_t> numbers) {
      return std::ranges::any_of(writes.updated_columns, [&](uint16_t column) {
        return std::ranges::count(numbers, table.number_of_column(column)) > 0;
      });
    };
    const bool may_move = table.primary_key() != nullptr &&
                          std::ranges::any_of(table.primary_key()->columns, is_updated, &IndexColumn::column);
    TableReferences references;
    if (planner_.is_replica()) return references;
    for (const ForeignKey& key : table.foreign_keys) {
      if (!key.is_off_for_child && (writes.inserts || may_move || updates_any(key.columns)))
        references.to_parents.push_back(&use(table, key));
    }
    for (const auto& [child, key] : keys_to(table)) {
      const bool updates = updates_any(key->parent_columns);
      if (key->is_off_for_parent || (!writes.deletes && !may_move && !updates)) continue;
      Reference& reference = use(*child, *key);
      references.from_children.push_back(&reference);
      if (writes.deletes && reference.on_delete == nullptr)
        reference.on_delete = action_for(reference, key->on_delete, /*is_update=*/false);
      if (updates && reference.on_update == nullptr)
        reference.on_update = action_for(reference, key->on_update, /*is_update=*/true);
    }
    return references;
  }

  // The oldest key acts first. The copies of one key lie together. Its action may move a child to any
  // partition, where the next key's must find it.
  std::vector<std::pair<const Table*, const ForeignKey*>> keys_to(const Table& table) const {
    auto keys = planner_.schema().foreign_keys_to(table.id);
    std::ranges::sort(keys, {}, [](const auto& each) {
      const auto& [child, key] = each;
      return key->inherited_from == ObjectId{} ? std::pair(key->id, ObjectId{})
                                               : std::pair(key->inherited_from, child->id);
    });
    return keys;
  }

  Reference& use(const Table& child, const ForeignKey& key) {
    Reference& reference =
        planner_.plan()
            .references.try_emplace(key.id, child, key, planner_.schema().find<Table>(key.parent))
            .first->second;
    planner_.use_table(reference.child);
    planner_.use_table(reference.parent);
    return reference;
  }

  const ReferentialAction* action_for(const Reference& reference, ReferentialRule rule, bool is_update) {
    if (rule == ReferentialRule::no_action || rule == ReferentialRule::restrict) return nullptr;
    const Table& child = reference.child;
    const bool deletes = rule == ReferentialRule::cascade && !is_update;
    const TableSlots slots{&child, planner_.add_slots(TableSlots::count(child))};
    auto change = std::make_unique<ChildChange>(reference, lock_for_write(slots, deletes, planner_),
                                                writer_for(reference, is_update, deletes));
    const DomainGuard guard(change->writer->table(), TriggerEvent::update, planner_);
    const std::vector<uint16_t>& named = reference.key.set_on_delete;
    for (uint32_t place = 0; !deletes && place < reference.child_columns.size(); ++place)
      change->values.push_back(is_update || named.empty() || std::ranges::count(named, place) > 0
                                   ? guard.checked(reference.child_columns[place],
                                                   new_value(reference, change->writer->table(), rule, place))
                                   : nullptr);
    planner_.plan().calls_functions |= !child.rules.empty();  // Like a trigger, a rule may leave an orphan.
    return planner_.plan().referential_actions.emplace_back(std::move(change)).get();
  }

  // A partitioned table and its partitions share one for an inherited key.
  std::shared_ptr<TableWriter> writer_for(const Reference& reference, bool is_update, bool deletes) {
    const bool is_inherited =
        reference.key.inherited_from != ObjectId{} && !planner_.schema().omits(reference.child);
    std::shared_ptr<TableWriter>& writer =
        writers_[{is_inherited ? reference.key.inherited_from : reference.key.id, is_update}];
    if (writer) return writer;
    const Table& table =
        is_inherited ? partitioned_table_of(planner_.schema(), reference.child) : reference.child;
    writer = std::make_shared<TableWriter>(plan_writer(table, planner_));
    unplanned_.emplace_back(writer.get(), deletes ? RowWrites{.deletes = true}
                                                  : RowWrites{.updated_columns = reference.child_columns});
    return writer;
  }

  const Expression* new_value(const Reference& reference, const Table& written, ReferentialRule rule,
                              uint32_t place) {
    const Column& column = written.columns[reference.child_columns[place]];
    if (rule == ReferentialRule::set_default) return plan_default(column, planner_);
    if (rule == ReferentialRule::set_null) return make_constant(column.type, Value::null(), planner_.arena());
    const Type given = reference.parent.columns[reference.parent_columns[place]].type;
    return planner_.binder().assign(make_column(place, given, column.name, planner_.arena()), column.type,
                                    column.name);
  }

  Planner& planner_;
  std::vector<std::pair<TableWriter*, RowWrites>> unplanned_;
  std::map<std::pair<ObjectId, bool>, std::shared_ptr<TableWriter>> writers_;
};

}  // namespace

void plan_foreign_keys(TableWriter& writer, const RowWrites& writes, Planner& planner) {
  require_index_functions(writer.table(), writes, planner);
  ForeignKeyPlanner(planner).plan(writer, writes);
}

RowLock lock_for_write(const TableSlots& slots, bool deletes, Planner& planner) {
  if (!deletes) return with_partitions(RowLock(slots), planner);
  return with_partitions(RowLock(slots, WhenLocked::wait, RowLockMode::update,
                                 !planner.schema().foreign_keys_to(slots.table->id).empty()),
                         planner);
}

}  // namespace spillway::sql
