// Finding and locking the objects that a DDL statement names, and the places of new ones.
#pragma once

#include <memory>
#include <string_view>

#include "sql/catalog/stored_function.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/expression/expression.h"
#include "sql/parser/ast/statements.h"
#include "sql/parser/deparse.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

using Sequences = CatalogView::Sequences;

// The object that has this name, or the table whose index has it. Null if there is none. The type only says
// whether the name is that of a database, of a schema, or of a relation of any kind. In the modes `alter` and
// `exclusive`, it fails with 42501 before it waits unless the user acts as the owner.
std::shared_ptr<const Object> try_lock_named(SessionState& session, ast::ObjectType type,
                                             const ast::ObjectName& name, LockMode mode,
                                             Sequences sequences = Sequences::leave);
// The same, but it fails if there is none. With `if_exists` it tells the client instead.
std::shared_ptr<const Object> lock_named(SessionState& session, ast::ObjectType type,
                                         const ast::ObjectName& name, LockMode mode, bool if_exists = false,
                                         Sequences sequences = Sequences::leave);
// Fails unless the name is that of a table.
std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        Sequences sequences = Sequences::leave);

// The same for what takes a privilege in place of ownership. For REFERENCES, that on any column will do.
std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        Privileges needed, Sequences sequences = Sequences::leave);
// As try_lock_named() in mode `exclusive`, but the owner of the schema may do it too.
std::shared_ptr<const Object> try_lock_to_drop(SessionState& session, ast::ObjectType type,
                                               const ast::ObjectName& name, Sequences sequences);
// As lock_named(), but it locks nothing.
std::shared_ptr<const Object> require_named(SessionState& session, ast::ObjectType type,
                                            const ast::ObjectName& name);

// What the name by which `holder` was found stands for. The second fails with 42809 if that is another.
ast::ObjectType type_of(const Object& holder, std::string_view name);
void require_type(const Object& holder, std::string_view name, ast::ObjectType type);
// A table or a materialized view.
void require_stored_rows(const Object& holder, std::string_view name);
std::string_view name_of(ast::ObjectType type);
inline bool is_type(ast::ObjectType type) {
  return type == ast::ObjectType::type || type == ast::ObjectType::domain;
}

// Where a new relation with this qualifier goes. It stays there until the transaction ends. The user needs
// CREATE on it.
ObjectId lock_target_namespace(SessionState& session, std::string_view qualifier);
// Keeps the session's database from being dropped.
ObjectId lock_own_database(SessionState& session);
// These fail with 42501. The first is for a new name in a schema or a database.
void require_create_in(SessionState& session, ObjectId parent);
void require_creator_of_databases(SessionState& session);
// Claims a relation's name, or fails with 42P07. With `if_not_exists` it tells the client, and returns false.
bool claim_name(SessionState& session, ObjectId name_space, std::string_view name,
                bool if_not_exists = false);
// The same for an enum or a domain, with 42710.
void claim_type_name(SessionState& session, ObjectId name_space, std::string_view name);
// The same for a schema of the session's database, with 42P06.
bool claim_schema_name(SessionState& session, std::string_view name, bool if_not_exists = false);
// The same for the name and parameters of a function, with 42723.
void claim_function_key(SessionState& session, ObjectId name_space, const StoredFunction& function);
[[noreturn]] void fail_duplicate_function(const StoredFunction& function);

// Fails with 54000 if it is too long.
void set_comment_text(Object& object, ObjectAddress subject, std::string_view text);

// For binding the expressions of a new definition. Its plan is never run.
struct DefinitionPlanner {
  explicit DefinitionPlanner(const SessionState& session);

  Plan plan;
  ParameterTypes no_parameters{.may_grow = false};
  Planner planner;
};

// Gives a new object its id, place and name.
void initialize(Object& object, SessionState& session, ObjectId parent, std::string_view name);

// These keep an enum or a domain from being dropped (CO3), or fail with 42704. The last two also take a
// built-in type.
void lock_type(SessionState& session, ObjectId id);
std::shared_ptr<const Object> lock_type(SessionState& session, const ast::ObjectName& name);
void set_declared_type(Column& column, const ast::TypeName& written, SessionState& session);
// Fails with 0A000 for the row type of a table or a view, which may change under the values that are stored.
void require_fixed_fields(Type type, const Schema& schema);

// The ids with which its names are stored (catalog/references.h). It locks their objects, since whoever drops one
// cannot see the new dependent before it is committed (CO3). The table may be so new that only the caller knows it.
Respellings lock_all_referenced(SessionState& session, const ast::Expr& expression, const Table& table);
// The text of a default, a check or the like, to keep in the catalog. It enforces RW1 of relation_rows.h.
std::string stored_text(const ast::Expr& written, const Expression& bound, const Table& table,
                        Execution& execution);
// The same for an expression that may pass whole rows on. It enforces RW2.
std::string stored_text_with_rows(const ast::Expr& written, const Table& table, Execution& execution,
                                  absl::FunctionRef<const Expression*(const ast::Expr&, Planner&)> bind);

// For an expression that DDL is about to compute for a table's rows.
void require_right_to_call(const Expression& bound, SessionState& session);
// The same for the calls that planning has replaced by their bodies, since this was last asked.
void require_right_to_inlined_calls(Plan& scratch, SessionState& session);
// For a new column. Built-in types and the rows of relations need no right.
void require_right_to_use(const DeclaredType& type, SessionState& session);

// Runs a DDL statement. It fails with 55006 if that has changed the rules of a table which a calling
// statement is writing, since that one's plan would go on by the old rules.
void run_beside_callers(SessionState& session, absl::FunctionRef<void()> ddl);

// Fails with 55006 if a deferred check of a foreign key would read the table.
void require_no_pending_checks(const SessionState& session, const Table& table);
// The same, and it fails if a cursor or a portal of this session reads the table. Their plans survive only a
// change of names.
void require_no_open_query(SessionState& session, const Table& table);

}  // namespace spillway::sql
