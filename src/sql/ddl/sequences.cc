// CREATE SEQUENCE and ALTER SEQUENCE.

#include "sql/ddl/lookup.h"
#include "sql/ddl/sequence_options.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

namespace {

void set_owning_column(Sequence& sequence, const std::string& owner, const SequenceOptions& options,
                       SessionState& session) {
  if (!options.sequence_name().empty()) fail(sqlstate::syntax_error, "invalid sequence option SEQUENCE NAME");
  const ast::Identifiers parts = options.owned_by();
  if (parts.empty()) return;
  if (parts.size() == 1 && parts.front() != "none") fail(sqlstate::syntax_error, "invalid OWNED BY option");
  reject(parts.size() > 3, "a name qualified by a database");

  std::optional<ObjectAddress> column;
  if (parts.size() > 1) {
    const ast::ObjectName name{parts.size() == 3 ? parts.front() : "", parts[parts.size() - 2]};
    const auto holder = lock_named(session, ast::ObjectType::table, name, LockMode::shared);
    reject(holder->kind() == ObjectKind::view, "a sequence that is owned by a view");
    require_type(*holder, name.name, ast::ObjectType::table);
    if (session.rights.owner_of(*holder) != owner)
      fail(sqlstate::object_not_in_prerequisite_state,
           "sequence must have same owner as table it is linked to");
    if (holder->parent != sequence.parent) {
      fail(sqlstate::object_not_in_prerequisite_state,
           "sequence must be in same schema as table it is linked to");
    }
    const Table& table = *holder->as<Table>();
    column = {table.id, table.number_of_column(target_column(table, parts.back()))};
  }
  reject(sequence.is_identity(), "changing the ownership of an identity sequence");
  sequence.dependencies.clear();
  if (column) sequence.attach_to(*column, DependencyKind::automatic);
}

}  // namespace

void create_sequence(const ast::CreateSequenceStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const auto& [schema, name, position, is_only, signature, is_unlogged] = statement.sequence;
  if (statement.if_not_exists &&
      !claim_name(session, lock_target_namespace(session, schema), name, /*if_not_exists=*/true))
    return;

  const SequenceOptions options(statement.options);
  Sequence sequence;
  if (creates_temporary(session, schema)) sequence.parent = temporary_namespace_id;  // For its counter.
  options.define(sequence, session.catalog.catalog());
  initialize(sequence, session, lock_target_namespace(session, schema), name);
  claim_name(session, sequence.parent, name);
  set_owning_column(sequence, session.rights.owner_of_new(sequence), options, session);
  session.catalog.store(std::move(sequence));
}

void alter_sequence(const ast::AlterSequenceStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  // Also if nothing changes, since a setval may follow (V6 in catalog_view.h).
  const auto holder = lock_named(session, ast::ObjectType::sequence, statement.sequence, LockMode::exclusive,
                                 statement.if_exists);
  if (!holder) return;
  require_type(*holder, statement.sequence.name, ast::ObjectType::sequence);

  const SequenceOptions options(statement.options);
  Sequence sequence = *holder->as<Sequence>();
  options.alter(sequence, session.catalog.catalog());
  set_owning_column(sequence, session.rights.owner_of(sequence), options, session);
  session.catalog.store(std::move(sequence));
}

}  // namespace spillway::sql
