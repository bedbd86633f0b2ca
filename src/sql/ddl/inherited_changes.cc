#include "sql/ddl/inherited_changes.h"

#include <algorithm>

#include "sql/catalog/partitions.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

template <typename Part>
bool has_inherited(const std::vector<Part>& parts, std::string_view name) {
  return std::ranges::any_of(
      parts, [&](const Part& part) { return part.name == name && part.inherited_from != ObjectId{}; });
}

[[noreturn]] void fail_for_only() {
  SqlError error(sqlstate::invalid_table_definition, "this change must be made in the partitions too");
  error.hint = "Do not specify the ONLY keyword.";
  throw error;
}

}  // namespace

InheritedChanges::InheritedChanges(Execution& execution, TableDraft& draft, bool is_only)
    : execution_(execution),
      draft_(draft),
      before_(execution.schema().table(draft.table().id)),
      is_only_(is_only) {
  for (const Table* partition : partitions_of(execution.schema(), *before_))
    partitions_.push_back(partition->id);
  if (is_only && !partitions_.empty()) draft.leave_new_indexes_invalid();
}

void InheritedChanges::check(const ast::AlterAction& action) const {
  reject((before_->is_partition() || before_->is_partitioned()) &&
             (action.is<ast::SetDeferrable>() || action.is<ast::DropExpression>()),
         "ALTER CONSTRAINT or DROP EXPRESSION with partitions");
  if (before_->is_partition()) return check_for_partition(action);
  const auto* added = action.as<ast::AddConstraint>();
  if (before_->is_partitioned() && added != nullptr && added->constraint.reference != nullptr &&
      (is_only_ || added->constraint.not_valid)) {
    fail(sqlstate::wrong_object_type,
         R"(cannot use ONLY or NOT VALID for a foreign key on partitioned table "{}")", before_->name);
  }
  if (partitions_.empty()) return;
  if (is_only_) check_for_only(action);
  if (const auto* column = action.as<ast::AddColumn>();
      column != nullptr && column->column.identity != nullptr)
    fail(sqlstate::invalid_table_definition,
         "cannot recursively add identity column to table that has child tables");
}

void InheritedChanges::check_for_only(const ast::AlterAction& action) const {
  const auto* added = action.as<ast::AddConstraint>();
  const auto* nullability = action.as<ast::SetColumnNotNull>();
  const bool is_allowed = action.is<ast::SetColumnDefault>() || action.is<ast::AddIdentity>() ||
                          action.is<ast::SetIdentity>() || action.is<ast::DropIdentity>() ||
                          (nullability != nullptr && nullability->not_null) ||
                          (added != nullptr && added->constraint.kind != ast::ConstraintDef::Kind::check);
  if (!is_allowed) fail_for_only();
}

void InheritedChanges::check_for_partition(const ast::AlterAction& action) const {
  const Table& table = *before_;
  const auto refuse_column = [&](std::string_view verb, std::string_view name) {
    if (table.find_column(name))
      fail(sqlstate::invalid_table_definition, R"(cannot {} inherited column "{}")", verb, name);
  };
  if (action.is<ast::AddColumn>()) fail(sqlstate::wrong_object_type, "cannot add column to a partition");
  if (const auto* drop = action.as<ast::DropColumn>()) refuse_column("drop", drop->column);
  if (const auto* change = action.as<ast::SetColumnType>()) refuse_column("alter", change->column);
  if (const auto* rename = action.as<ast::Rename>()) {
    if (rename->kind == ast::Rename::Kind::column) return refuse_column("rename", rename->old_name);
    if (has_inherited(table.checks, rename->old_name))
      fail(sqlstate::invalid_table_definition, R"(cannot rename inherited constraint "{}")",
           rename->old_name);
  }
  if (const auto* change = action.as<ast::SetColumnNotNull>(); change != nullptr && !change->not_null) {
    const std::optional<size_t> position = table.find_column(change->column);
    if (position && partitioned_table_of(execution_.schema(), table).columns[*position].not_null)
      fail(sqlstate::invalid_table_definition, R"(column "{}" is marked NOT NULL in parent table)",
           change->column);
  }
  if (const auto* drop = action.as<ast::DropConstraint>();
      drop != nullptr && draft_.has_constraint(drop->constraint)) {
    const std::string_view name = drop->constraint;
    if (has_inherited(table.checks, name) || has_inherited(table.indexes, name) ||
        has_inherited(table.foreign_keys, name))
      fail(sqlstate::invalid_table_definition, R"(cannot drop inherited constraint "{}" of relation "{}")",
           name, table.name);
  }
}

void InheritedChanges::note(const ast::AlterAction& action) {
  if (partitions_.empty()) return;
  // IF EXISTS and IF NOT EXISTS may have skipped the first two.
  if (const auto* add = action.as<ast::AddColumn>()) {
    const Table& table = draft_.table();
    steps_.emplace_back(
        [column = table.columns[table.find_column(add->column.name).value()]](TableDraft& partition) {
          if (!partition.table().find_column(column.name)) partition.inherit_column(column);
        });
  } else if (const auto* drop = action.as<ast::DropColumn>()) {
    cascades_ |= drop->cascade;
    steps_.emplace_back([drop](TableDraft& partition) {
      if (partition.table().find_column(drop->column)) partition.drop_column(*drop);
    });
  } else if (const auto* type = action.as<ast::SetColumnType>()) {
    steps_.emplace_back([type](TableDraft& partition) { partition.set_type(*type); });
  } else if (const auto* new_default = action.as<ast::SetColumnDefault>()) {
    steps_.emplace_back([new_default](TableDraft& partition) { partition.set_default(*new_default); });
  } else if (const auto* nullability = action.as<ast::SetColumnNotNull>()) {
    steps_.emplace_back([nullability](TableDraft& partition) { partition.set_not_null(*nullability); });
  } else if (const auto* rename = action.as<ast::Rename>();
             rename && rename->kind == ast::Rename::Kind::column) {
    steps_.emplace_back(
        [rename](TableDraft& partition) { partition.rename_column(rename->old_name, rename->new_name); });
  } else if (const auto* constraint = action.as<ast::DropConstraint>()) {
    cascades_ |= constraint->cascade;
  }
}

void InheritedChanges::note_rebuild(std::string_view index) {
  const Index* const rebuilt = before_->find_index(index);
  steps_.emplace_back([rebuilt](TableDraft& partition) {
    if (rebuilt == nullptr) return partition.rebuild_indexes({});
    if (const Index* copy = inherited_copy(partition.table().indexes, rebuilt->id))
      partition.rebuild_indexes(copy->name);
  });
}

void InheritedChanges::alter(std::string_view command, LockMode final_mode) {
  draft_.alter(command, final_mode, [&] { alter_partitions(command, final_mode); });
}

void InheritedChanges::alter_partitions(std::string_view command, LockMode final_mode) {
  const std::shared_ptr<const Table> whole = execution_.schema().table(before_->id);
  for (const ObjectId id : partitions_) {
    check_for_interrupts();
    const std::shared_ptr<const Table> old = execution_.schema().table(id);
    if (is_only_) {
      const auto allows = [](const Column& column, const Column& own) {
        return own.not_null || !column.not_null;
      };
      if (!std::ranges::equal(whole->columns, old->columns, allows)) fail_for_only();
      continue;
    }
    execution_.session().rights.require_owner(*old);
    require_no_pending_checks(execution_.session(), *old);
    TableDraft partition(execution_, old);
    partition.drop_copies_missing_in(*whole, cascades_);
    for (const auto& step : steps_) step(partition);
    partition.inherit_parts(*whole, *before_);
    partition.alter(command, final_mode);
  }
}

}  // namespace spillway::sql
