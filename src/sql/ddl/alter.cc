// ALTER TABLE.

#include <algorithm>

#include "sql/ddl/inherited_changes.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"

namespace spillway::sql {
namespace {

// As in PostgreSQL, the actions of one statement are not carried out in the order in which they are written.
enum class Pass : uint8_t { drops, types, columns, others };

Pass pass_of(const ast::AlterAction& action) {
  const auto* const new_default = action.as<ast::SetColumnDefault>();
  const auto* const nullability = action.as<ast::SetColumnNotNull>();
  if (action.is<ast::DropColumn>() || action.is<ast::DropConstraint>() || action.is<ast::DropIdentity>() ||
      action.is<ast::DropExpression>() || (new_default != nullptr && new_default->value == nullptr) ||
      (nullability != nullptr && !nullability->not_null)) {
    return Pass::drops;
  }
  if (action.is<ast::SetColumnType>()) return Pass::types;
  return action.is<ast::AddColumn>() ? Pass::columns : Pass::others;
}

// One method for each kind of action.
class Alterer {
 public:
  Alterer(TableDraft& draft, SessionState& session) : draft_(draft), session_(session) {}

  void operator()(const ast::AddColumn& action) {
    if (!action.if_not_exists || !has_column(action.column.name)) return draft_.add_column(action.column);
    skip(sqlstate::duplicate_column, "column", action.column.name, "already exists");
  }

  void operator()(const ast::DropColumn& action) {
    if (!action.if_exists || has_column(action.column)) return draft_.drop_column(action);
    skip(sqlstate::successful_completion, "column", action.column, "does not exist");
  }

  void operator()(const ast::DropConstraint& action) {
    if (!action.if_exists || draft_.has_constraint(action.constraint)) {
      return draft_.drop_constraint(action);
    }
    skip(sqlstate::successful_completion, "constraint", action.constraint, "does not exist");
  }

  void operator()(const ast::AddConstraint& action) { draft_.add_constraint(action.constraint); }
  void operator()(const ast::ValidateConstraint& action) { draft_.validate_constraint(action.constraint); }
  void operator()(const ast::SetDeferrable& action) { draft_.set_deferrable(action); }
  void operator()(const ast::DropExpression& action) { draft_.drop_expression(action); }
  void operator()(const ast::AddIdentity& action) { draft_.add_identity(action); }
  void operator()(const ast::SetIdentity& action) { draft_.set_identity(action); }
  void operator()(const ast::DropIdentity& action) { draft_.drop_identity(action); }
  void operator()(const ast::SetStorageOptions& action) {
    check_storage_options(action.options);
    if (action.is_unlogged) draft_.set_unlogged(*action.is_unlogged);
  }
  void operator()(const ast::SetColumnType& action) { draft_.set_type(action); }
  void operator()(const ast::SetColumnDefault& action) { draft_.set_default(action); }
  void operator()(const ast::SetColumnNotNull& action) { draft_.set_not_null(action); }

  void operator()(const ast::Rename& action) {
    switch (action.kind) {
      case ast::Rename::Kind::column:
        return draft_.rename_column(action.old_name, action.new_name);
      case ast::Rename::Kind::constraint:
        return draft_.rename_constraint(action.old_name, action.new_name);
    }
  }

 private:
  bool has_column(std::string_view name) const { return draft_.table().find_column(name).has_value(); }

  void skip(SqlState state, std::string_view kind, std::string_view name, std::string_view reason) {
    session_.notice(
        NoticeLevel::notice, state,
        fmt::format(R"({} "{}" of relation "{}" {}, skipping)", kind, name, draft_.table().name, reason));
  }

  TableDraft& draft_;
  SessionState& session_;
};

}  // namespace

void alter_table(const ast::AlterTableStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const std::string_view name = statement.table.name;
  const auto holder =
      lock_named(session, statement.type, statement.table, LockMode::alter, statement.if_exists);
  if (!holder) return;
  if (const auto* view = holder->as<StoredView>(); view != nullptr && statement.partition == nullptr) {
    const ast::AlterAction& action = statement.actions.front();
    reject(action.is<ast::SetColumnDefault>(), "a default for a column of a view");
    const auto* rename = action.as<ast::Rename>();
    if (rename != nullptr && rename->kind == ast::Rename::Kind::column)
      return rename_view_column(*view, *rename, session);
    if (const auto* set = action.as<ast::SetStorageOptions>(); set != nullptr && !set->is_unlogged)
      return set_view_options(*view, statement.actions, session);
  }
  require_type(*holder, name, statement.type);
  const auto table = std::static_pointer_cast<const Table>(holder);
  if (statement.partition != nullptr) return attach_or_detach(statement, table, execution);
  if (!statement.actions.front().is<ast::Rename>()) require_no_open_query(session, *table);
  TableDraft draft(execution, table);
  InheritedChanges changes(execution, draft, statement.table.is_only);
  for (const Pass pass : {Pass::drops, Pass::types, Pass::columns, Pass::others}) {
    for (const ast::AlterAction& action : statement.actions) {
      if (pass_of(action) != pass) continue;
      changes.check(action);
      action.visit(Alterer(draft, session));
      changes.note(action);
    }
  }
  changes.alter("ALTER TABLE", LockMode::exclusive);
}

}  // namespace spillway::sql
