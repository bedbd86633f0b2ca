#include "sql/statements/statements.h"

#include <absl/cleanup/cleanup.h>

#include "sql/copy/copy.h"
#include "sql/ddl/statements.h"
#include "sql/executor/action.h"
#include "sql/planner/with.h"
#include "sql/statements/cursors.h"
#include "sql/statements/defaults.h"
#include "sql/statements/explain.h"
#include "sql/statements/housekeeping.h"
#include "sql/statements/set_and_show.h"
#include "sql/statements/transactions.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

using CommandPointer = std::unique_ptr<Command>;

// One method for each kind of statement.
class StatementPlanner {
 public:
  StatementPlanner(const ast::Stmt& statement, Planner& planner, SessionState& session)
      : statement_(statement), planner_(planner), session_(session) {}

  CommandPointer operator()(const ast::SelectStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::InsertStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::UpdateStmt&) { return plan_data_statement(statement_, planner_); }
  CommandPointer operator()(const ast::DeleteStmt&) { return plan_data_statement(statement_, planner_); }

  CommandPointer operator()(const ast::CreateTableStmt& node) {
    return ddl("CREATE TABLE", create_table, node);
  }
  CommandPointer operator()(const ast::CreateIndexStmt& node) {
    return ddl("CREATE INDEX", create_index, node);
  }
  CommandPointer operator()(const ast::AlterTableStmt& node) { return ddl("ALTER TABLE", alter_table, node); }
  CommandPointer operator()(const ast::AlterSequenceStmt& node) {
    return ddl("ALTER SEQUENCE", alter_sequence, node);
  }
  CommandPointer operator()(const ast::TruncateStmt& node) {
    return ddl("TRUNCATE TABLE", truncate_tables, node);
  }
  CommandPointer operator()(const ast::DropStmt& node) {
    return node.kind == ast::DropStmt::Kind::index ? ddl("DROP INDEX", drop_indexes, node)
                                                   : ddl("DROP TABLE", drop_tables, node);
  }

  CommandPointer operator()(const ast::TransactionStmt& node) { return plan_transaction_control(node); }
  CommandPointer operator()(const ast::CopyStmt& node) { return plan_copy(node, planner_); }
  CommandPointer operator()(const ast::ExplainStmt& node) { return plan_explain(node, planner_); }
  CommandPointer operator()(const ast::DeclareStmt& node) { return plan_declare(node, planner_); }
  CommandPointer operator()(const ast::FetchStmt& node) {
    return plan_fetch(node, planner_, session_.cursors);
  }
  CommandPointer operator()(const ast::CloseStmt& node) { return plan_close(node); }
  CommandPointer operator()(const ast::SetStmt& node) { return plan_set(node); }
  CommandPointer operator()(const ast::ShowStmt& node) { return plan_show(node); }
  CommandPointer operator()(const ast::VacuumStmt& node) { return plan_vacuum(node, planner_); }
  CommandPointer operator()(const ast::DeallocateStmt& node) { return plan_deallocate(node); }
  CommandPointer operator()(const ast::DiscardStmt& node) { return plan_discard(node); }
  CommandPointer operator()(const ast::CreateExtensionStmt& node) {
    return plan_create_extension(node, planner_);
  }
  // Nothing can be listened to. Connection pools send it.
  CommandPointer operator()(const ast::UnlistenStmt&) {
    return make_action("UNLISTEN", [](Execution&) {});
  }

  CommandPointer operator()(const ast::CreateRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::AlterRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::SetDefaultStmt& node) { return plan_set_default(node, planner_); }
  CommandPointer operator()(const ast::GrantRoleStmt& node) { return plan_user_statement(node, planner_); }
  CommandPointer operator()(const ast::DropRoleStmt& node) { return plan_user_statement(node, planner_); }

  CommandPointer operator()(const ast::RefusedStmt& node) { node.raise(); }

 private:
  template <typename Parsed>
  CommandPointer ddl(std::string_view tag, void (*run)(const Parsed&, Execution&), const Parsed& node) {
    planner_.plan().writes_as = tag;
    // It takes no snapshot before it needs one. That of a build of hours would grow too old.
    return make_action(tag, [run, &node](Execution& execution) { run(node, execution); });
  }

  const ast::Stmt& statement_;
  Planner& planner_;
  SessionState& session_;
};

// The plans of the others read their tree when they run.
bool is_fully_bound(const ast::Stmt& statement) {
  return statement.is<ast::SelectStmt>() || statement.is<ast::InsertStmt>() ||
         statement.is<ast::UpdateStmt>() || statement.is<ast::DeleteStmt>();
}

// PostgreSQL takes a snapshot for these before it looks at them, so they count even if they cannot be
// planned.
bool counts_as_query(const ast::Stmt& statement) {
  return !statement.is<ast::TransactionStmt>() && !statement.is<ast::SetStmt>() &&
         !statement.is<ast::ShowStmt>() && !statement.is<ast::FetchStmt>() &&
         !statement.is<ast::UnlistenStmt>() && !statement.is<ast::RefusedStmt>();
}

bool closes_something(const ast::Stmt& statement) {
  return statement.is<ast::DeallocateStmt>() || statement.is<ast::CloseStmt>() ||
         statement.is<ast::DiscardStmt>();
}

}  // namespace

std::shared_ptr<Plan> make_plan(SessionState& session, std::shared_ptr<const ParseTree> tree,
                                const ast::Stmt* statement, ParameterTypes parameters) {
  auto plan = std::make_shared<Plan>();
  plan->schema = session.catalog.schema();
  plan->system_catalog = &session.system_catalog;
  plan->search_path = session.settings.search_path();
  plan->ends_failed_block = statement == nullptr || ends_failed_block(*statement);
  plan->frees_memory = plan->ends_failed_block || closes_something(*statement);
  session.require_runnable(*plan);

  absl::Cleanup note_failure = [&] {
    if (statement != nullptr && counts_as_query(*statement)) session.block.note_query();
  };
  Planner planner(*plan, parameters);
  if (statement == nullptr) {
    plan->command = make_action({}, [](Execution&) {});
  } else {
    if (!is_fully_bound(*statement)) plan->parse_tree = std::move(tree);
    plan->command = statement->visit(StatementPlanner(*statement, planner, session));
  }
  if (planner.binder().looks_up_objects()) planner.note_catalog_read();
  plan->has_time_literals = planner.binder().has_time_literals();
  parameters.check_all_known();
  plan->parameter_types = std::move(parameters.types);
  std::move(note_failure).Cancel();
  return plan;
}

}  // namespace spillway::sql
