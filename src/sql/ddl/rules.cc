// CREATE and DROP RULE. Like triggers, they keep the table's writers out.
#include <algorithm>

#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {

void change_rule(const ast::RuleStmt& statement, Execution& execution) {
  using enum ast::RuleStmt::Action;
  SessionState& session = execution.session();
  const auto holder = lock_named(session, ast::ObjectType::table, statement.table, LockMode::exclusive,
                                 statement.action == drop && statement.is_lenient);
  if (!holder) return;
  reject(holder->kind() == ObjectKind::view, "a rule on a view");
  require_type(*holder, statement.table.name, ast::ObjectType::table);
  Table table = *holder->as<Table>();
  const bool existed =
      std::erase_if(table.rules, [&](const Rule& rule) { return rule.name == statement.rule; }) > 0;
  const std::string subject = fmt::format(R"(rule "{}" for relation "{}")", statement.rule, table.name);
  if (statement.action != drop) {
    if (existed && !statement.is_lenient) fail(sqlstate::duplicate_object, "{} already exists", subject);
    table.rules.push_back({session.catalog.new_id(table.parent), std::string(statement.rule),
                           statement.action == ignore_updates ? TriggerEvent::update : TriggerEvent::erase});
  } else if (!existed) {
    if (!statement.is_lenient) fail(sqlstate::undefined_object, "{} does not exist", subject);
    return session.notice(NoticeLevel::notice, sqlstate::successful_completion,
                          subject + " does not exist, skipping");
  }
  session.catalog.store(std::move(table));
}

}  // namespace spillway::sql
