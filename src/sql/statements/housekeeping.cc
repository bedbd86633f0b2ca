#include "sql/statements/housekeeping.h"

#include "base/check.h"
#include "sql/ddl/temporary_tables.h"
#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/planner/table_rules.h"
#include "sql/statements/prepare.h"

namespace spillway::sql {
namespace {

void forget_sequence_values(Execution& execution) {
  execution.session().sequence_values.clear();
  execution.session().last_sequence.reset();
}

void discard_all(Execution& execution) {
  execution.session().block.forbid_block("DISCARD ALL");
  execution.session().block.note_reset();
  for (const std::string_view name : {"session_authorization", "role"})
    execution.settings().set(name, std::nullopt, /*local=*/false);
  execution.settings().reset_all();
  deallocate(execution.session(), {});
  execution.session().cursors.close_all();
  if (Notifier* notifier = execution.session().block.notifier())
    notifier->request(Notifier::Verb::unlisten, {});
  execution.session().block.advisory_locks().unlock_all();
  forget_sequence_values(execution);
  discard_temporaries(execution.session());
}

void forget_statistics(Execution& execution) {
  for (const TreeId table : execution.plan().tables) execution.workspace().statistics().forget(table);
}

void do_nothing(Execution& /*execution*/) {}

}  // namespace

std::unique_ptr<Command> plan_vacuum(const ast::VacuumStmt& statement, Planner& planner) {
  for (const ast::VacuumStmt::Target& target : statement.targets) {
    if (planner.find_system_relation(target.table) != nullptr) continue;  // vacuumdb names each of them.
    const Object& relation = planner.find_relation(target.table);
    if (relation.kind() != ObjectKind::table || view_in(relation) != nullptr) continue;
    const Table& table = planner.use_table(target.table);
    for (const std::string_view column : target.columns) target_column(table, column);
  }
  if (statement.only_analyzes) return make_action("ANALYZE", forget_statistics);
  return make_action("VACUUM",
                     [](Execution& execution) { execution.session().block.forbid_block("VACUUM"); });
}

std::unique_ptr<Command> plan_deallocate(const ast::DeallocateStmt& statement) {
  const std::string_view name = statement.name;
  return make_action(
      name.empty() ? "DEALLOCATE ALL" : "DEALLOCATE",
      [name](Execution& execution) {
        if (deallocate(execution.session(), name)) return;
        fail(sqlstate::invalid_sql_statement_name, R"(prepared statement "{}" does not exist)", name);
      },
      Dependency::none);
}

std::unique_ptr<Command> plan_channel_statement(const ast::ChannelStmt& statement) {
  constexpr std::array tags = {"LISTEN", "UNLISTEN", "NOTIFY"};
  return make_action(
      tags.at(static_cast<size_t>(statement.kind)),
      [&statement](Execution& execution) {
        const auto verb = static_cast<Notifier::Verb>(statement.kind);
        if (verb != Notifier::Verb::notify)
          execution.session().rights.require_unconfined("LISTEN or UNLISTEN");
        // Connection pools send UNLISTEN, also to a standby.
        if (verb != Notifier::Verb::unlisten || execution.session().block.notifier() != nullptr)
          execution.session().notifier().request(verb, statement.channel, statement.payload);
      },
      statement.kind == ast::ChannelStmt::Kind::unlisten ? Dependency::none : Dependency::log);
}

std::unique_ptr<Command> plan_discard(const ast::DiscardStmt& statement) {
  switch (statement.kind) {
    case ast::DiscardStmt::Kind::all:
      return make_action("DISCARD ALL", discard_all);
    case ast::DiscardStmt::Kind::sequences:
      return make_action("DISCARD SEQUENCES", forget_sequence_values, Dependency::none);
    case ast::DiscardStmt::Kind::plans:
      return make_action("DISCARD PLANS", do_nothing, Dependency::none);
    case ast::DiscardStmt::Kind::temporary:
      return make_action("DISCARD TEMP",
                         [](Execution& execution) { discard_temporaries(execution.session()); });
  }
  UNREACHABLE();
}

std::unique_ptr<Command> plan_create_extension(const ast::CreateExtensionStmt& statement, Planner& planner) {
  // All that they offer here is built in, so there is nothing to add or remove.
  // The last three are for kinds of index that are only recorded.
  constexpr std::array<std::string_view, 7> built_in = {
      "pg_stat_statements", "pgcrypto", "plpgsql", "uuid-ossp", "btree_gin", "btree_gist", "pg_trgm"};
  if (!statement.if_exists && std::ranges::count(built_in, statement.name) == 0)
    unsupported(fmt::format(R"(the extension "{}")", statement.name));
  planner.plan().writes_as = statement.tag;
  return make_action(statement.tag, do_nothing);
}

}  // namespace spillway::sql
