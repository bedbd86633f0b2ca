// What can be changed about an object of any kind: its name, schema, owner and comment.
#include <algorithm>

#include "sql/ddl/lookup.h"
#include "sql/ddl/owners.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/table_rules.h"
#include "sql/users/accounts.h"

namespace spillway::sql {

namespace {

using ast::ObjectType;
using Property = ast::AlterObjectStmt::Property;

void store_changed(SessionState& session, const Object& object, absl::FunctionRef<void(Object&)> change) {
  const std::shared_ptr<Object> copy = object.copy();
  change(*copy);
  session.catalog.store(copy);
}

// The sequences of a table's columns always have its schema.
void change_with_sequences(SessionState& session, const Object& object,
                           absl::FunctionRef<void(Object&)> change) {
  store_changed(session, object, change);
  if (object.kind() != ObjectKind::table) return;
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  for (const Sequence* sequence : schema->sequences_of(object.id)) store_changed(session, *sequence, change);
}

bool is_owned_sequence(const Object& object) {
  return object.kind() == ObjectKind::sequence && !object.dependencies.empty();
}

void rename_in_table(const std::shared_ptr<const Table>& table, std::string_view old_name,
                     std::string_view name, Execution& execution) {
  TableDraft draft(execution, table);
  old_name == table->name ? draft.rename_table(name) : draft.rename_index(old_name, name);
  draft.alter("ALTER TABLE", LockMode::exclusive);
}

void set_name(const std::shared_ptr<const Object>& holder, std::string_view old_name, std::string_view name,
              Execution& execution) {
  SessionState& session = execution.session();
  if (holder->kind() != ObjectKind::type) require_create_in(session, holder->parent);
  if (const auto table = std::dynamic_pointer_cast<const Table>(holder))
    return rename_in_table(table, old_name, name, execution);
  if (holder->kind() == ObjectKind::function) {
    StoredFunction function = *holder->as<StoredFunction>();
    reject(name != function.name && is_used_by_index(*session.catalog.schema(), function) &&
               may_name_itself(function),
           "renaming a function that an index uses, and whose body has its name,");
    function.name = name;
    function.make_key();
    claim_function_key(session, function.parent, function);
    return session.catalog.store(std::move(function));
  }
  holder->kind() == ObjectKind::name_space ? void(claim_schema_name(session, name))
  : holder->kind() == ObjectKind::type     ? claim_type_name(session, holder->parent, name)
                                           : void(claim_name(session, holder->parent, name));
  session.catalog.lock(holder->id, LockMode::exclusive);
  store_changed(session, *holder, [&](Object& object) { object.name = name; });
}

void move_to_schema(const Object& holder, std::string_view name, std::string_view schema,
                    SessionState& session) {
  if (holder.name != name) fail(sqlstate::wrong_object_type, R"(cannot change schema of index "{}")", name);
  reject(is_owned_sequence(holder), "moving an owned sequence into another schema");
  const ObjectId target = lock_target_namespace(session, schema);
  if (target == holder.parent) return;
  if (const auto* function = holder.as<StoredFunction>()) claim_function_key(session, target, *function);
  change_with_sequences(session, holder, [&](Object& object) {
    for (const std::string_view each : object.names()) claim_name(session, target, each);
    object.parent = target;
  });
}

void give_away(const Object& holder, std::string_view name, std::string_view user, Execution& execution) {
  const std::string owner = role_named(execution.session(), user).name;
  if (holder.name == name) change_owner(holder, owner, execution.session());  // An index has its table's.
}

ObjectAddress column_named(const Object& holder, std::string_view relation, std::string_view name) {
  if (const auto* view = holder.as<StoredView>())
    return {view->id, static_cast<int16_t>(view_column(*view, name) + 1)};
  require_stored_rows(holder, relation);
  const Table& table = *holder.as<Table>();
  return {table.id, table.number_of_column(target_column(table, name))};
}

ObjectAddress constraint_named(const Object& holder, std::string_view relation, std::string_view name) {
  if (const auto* table = holder.as<Table>(); table != nullptr && table->name == relation) {
    const auto check = std::ranges::find(table->checks, name, &Check::name);
    if (check != table->checks.end()) return {check->id};
    const auto key = std::ranges::find(table->foreign_keys, name, &ForeignKey::name);
    if (key != table->foreign_keys.end()) return {key->id};
    const Index* index = table->find_index(name);
    if (index != nullptr && index->is_constraint()) return {index->id, Comment::of_constraint};
  }
  fail(sqlstate::undefined_object, R"(constraint "{}" for table "{}" does not exist)", name, relation);
}

ObjectAddress subject_of(const ast::CommentStmt& statement, const Object& holder) {
  const std::string_view name = statement.object.name;
  if (statement.type == ObjectType::column) return column_named(holder, name, statement.part);
  if (statement.type == ObjectType::constraint) return constraint_named(holder, name, statement.part);
  require_type(holder, name, statement.type);
  return {statement.type == ObjectType::index ? holder.as<Table>()->find_index(name)->id : holder.id};
}

}  // namespace

void alter_object(const ast::AlterObjectStmt& statement, Execution& execution) {
  const auto& [type, object, property, value, if_exists] = statement;
  if (type == ObjectType::database && property == Property::name)
    return rename_database(object.name, value, execution);

  const bool renames =
      property == Property::name;  // That locks out the object's users only once it has the name.
  const auto holder =
      lock_named(execution.session(), type, object, renames ? LockMode::alter : LockMode::exclusive,
                 if_exists, renames ? Sequences::leave : Sequences::lock);
  if (!holder) return;
  // As in PostgreSQL, these two take a relation of any kind.
  const bool takes_any =
      type == ObjectType::table || (type == ObjectType::index && property == Property::name);
  if (!takes_any) require_type(*holder, object.name, type);

  switch (property) {
    case Property::name:
      return set_name(holder, object.name, value, execution);
    case Property::schema:
      return move_to_schema(*holder, object.name, value, execution.session());
    case Property::owner:
      return give_away(*holder, object.name, value, execution);
  }
}

void set_comment(const ast::CommentStmt& statement, Execution& execution) {
  const auto holder = lock_named(execution.session(), statement.type, statement.object, LockMode::alter);
  const ObjectAddress subject = subject_of(statement, *holder);
  store_changed(execution.session(), *holder,
                [&](Object& object) { set_comment_text(object, subject, statement.text); });
}

}  // namespace spillway::sql
