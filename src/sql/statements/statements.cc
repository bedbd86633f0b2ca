#include "sql/statements/statements.h"

#include "sql/copy/copy.h"
#include "sql/ddl/statements.h"
#include "sql/executor/action.h"
#include "sql/planner/with.h"
#include "sql/statements/cursors.h"
#include "sql/statements/explain.h"
#include "sql/statements/housekeeping.h"
#include "sql/statements/set_and_show.h"
#include "sql/statements/transactions.h"
#include "sql/system/system.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

template <typename Parsed>
std::unique_ptr<Command> plan_ddl(std::string_view tag, void (*run)(const Parsed&, Execution&),
                                  const Parsed* statement, Planner& planner) {
  planner.plan().writes_as = tag;
  planner.plan().is_query = true;
  return make_action(tag, [=](Execution& execution) { run(*statement, execution); });
}

std::unique_ptr<Command> plan_drop(const PgQuery__DropStmt* drop, Planner& planner) {
  if (drop->remove_type == PG_QUERY__OBJECT_TYPE__OBJECT_INDEX) {
    return plan_ddl("DROP INDEX", drop_indexes, drop, planner);
  }
  reject(drop->remove_type != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
         "DROP of anything but a table or an index");
  return plan_ddl("DROP TABLE", drop_tables, drop, planner);
}

std::unique_ptr<Command> plan_other_statement(const Node& statement, Planner& planner,
                                              SessionState& session) {
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_TRANSACTION_STMT:
      return plan_transaction_control(*statement.transaction_stmt);
    case PG_QUERY__NODE__NODE_CREATE_STMT:
      return plan_ddl("CREATE TABLE", create_table, statement.create_stmt, planner);
    case PG_QUERY__NODE__NODE_INDEX_STMT:
      return plan_ddl("CREATE INDEX", create_index, statement.index_stmt, planner);
    case PG_QUERY__NODE__NODE_ALTER_TABLE_STMT:
      return plan_ddl("ALTER TABLE", alter_table, statement.alter_table_stmt, planner);
    case PG_QUERY__NODE__NODE_TRUNCATE_STMT:
      return plan_ddl("TRUNCATE TABLE", truncate_tables, statement.truncate_stmt, planner);
    case PG_QUERY__NODE__NODE_DROP_STMT:
      return plan_drop(statement.drop_stmt, planner);
    case PG_QUERY__NODE__NODE_COPY_STMT:
      return plan_copy(*statement.copy_stmt, planner);
    case PG_QUERY__NODE__NODE_EXPLAIN_STMT:
      return plan_explain(*statement.explain_stmt, planner);
    case PG_QUERY__NODE__NODE_DECLARE_CURSOR_STMT:
      return plan_declare(*statement.declare_cursor_stmt, planner);
    case PG_QUERY__NODE__NODE_FETCH_STMT:
      return plan_fetch(*statement.fetch_stmt, planner, session.cursors);
    case PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT:
      return plan_close(*statement.close_portal_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SET_STMT:
      return plan_set(*statement.variable_set_stmt);
    case PG_QUERY__NODE__NODE_VARIABLE_SHOW_STMT:
      return plan_show(*statement.variable_show_stmt);
    case PG_QUERY__NODE__NODE_VACUUM_STMT:
      return plan_vacuum(*statement.vacuum_stmt, planner);
    case PG_QUERY__NODE__NODE_DEALLOCATE_STMT:
      return plan_deallocate(*statement.deallocate_stmt);
    case PG_QUERY__NODE__NODE_DISCARD_STMT:
      return plan_discard(*statement.discard_stmt);
    case PG_QUERY__NODE__NODE_UNLISTEN_STMT:  // Nothing can be listened to. Connection pools send it.
      return make_action("UNLISTEN", [](Execution&) {});
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return plan_user_statement(statement, planner);
    default:
      unsupported(fmt::format("the statement {}", kind_name(statement)));
  }
}

bool closes_something(const Node& statement) {
  return statement.node_case == PG_QUERY__NODE__NODE_DEALLOCATE_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_CLOSE_PORTAL_STMT ||
         statement.node_case == PG_QUERY__NODE__NODE_DISCARD_STMT;
}

}  // namespace

std::shared_ptr<Plan> make_plan(SessionState& session, std::shared_ptr<const ParseTree> tree,
                                const Node* statement, ParameterTypes parameters) {
  auto plan = std::make_shared<Plan>();
  plan->schema = session.catalog.schema();
  plan->search_path = session.settings.search_path();
  plan->ends_failed_block = statement == nullptr || ends_failed_block(*statement);
  plan->frees_memory = plan->ends_failed_block || closes_something(*statement);
  session.require_runnable(*plan);

  Planner planner(*plan, parameters);
  if (statement == nullptr) {
    plan->command = make_action({}, [](Execution&) {});
  } else if (system::is_catalog_query(*statement, *plan)) {
    plan->parse_tree = std::move(tree);
    plan->command = system::plan_catalog_query(*statement, planner);
  } else if (plan->command = plan_data_statement(*statement, planner); !plan->command) {
    plan->parse_tree = std::move(tree);
    plan->command = plan_other_statement(*statement, planner, session);
  }
  parameters.check_all_known();
  plan->parameter_types = std::move(parameters.types);
  return plan;
}

}  // namespace spillway::sql
