#include "sql/statements/set_and_show.h"

#include <fmt/format.h>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/action.h"
#include "sql/parser/identifiers.h"
#include "sql/parser/set_values.h"
#include "sql/planner/planner.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

void warn_outside_block(SessionState& session, std::string_view statement) {
  if (session.block.is_block()) return;
  session.notice(NoticeLevel::warning, sqlstate::no_active_sql_transaction,
                 fmt::format("{} can only be used in transaction blocks", statement));
}

void set(const ast::SetStmt& statement, SessionState& session) {
  Settings& settings = session.settings;
  if (statement.local) warn_outside_block(session, "SET LOCAL");
  using enum ast::SetStmt::Kind;
  switch (statement.kind) {
    case to_value:
      return session.rights.change_setting(statement.name, value_of(statement), statement.local);
    case from_current:
      return session.rights.change_setting(statement.name, settings.show(statement.name), statement.local);
    case to_default:
    case reset:
      return session.rights.change_setting(statement.name, std::nullopt, statement.local);
    case reset_all:
      return settings.reset_all();
    case transaction:
      warn_outside_block(session, "SET TRANSACTION");
      return set_transaction_modes(session, statement.modes, "", statement.local);
    case snapshot:
      reject(statement.local, "SET LOCAL TRANSACTION SNAPSHOT");
      warn_outside_block(session, "SET TRANSACTION");
      return session.block.import_snapshot(session.workspace.exported_snapshots(), statement.values.front(),
                                           session.search_path().database());
    case session_characteristics:
      return set_transaction_modes(session, statement.modes, "default_", statement.local);
  }
}

// Whether its success says that a role exists, and that the user may take it.
bool takes_role(const ast::SetStmt& statement) {
  using enum ast::SetStmt::Kind;
  if (statement.kind != to_value && statement.kind != from_current) return false;
  return equals_ignoring_case(statement.name, "session_authorization") ||
         (equals_ignoring_case(statement.name, "role") &&
          (statement.values.empty() || statement.values.front() != "none"));
}

// Such a SET can be refused, and a pool that hid the error would lend the connection with the wrong role.
void guard_against_hidden_refusal(SessionState& session) {
  if (session.block.is_in_function()) return;
  session.block.set_error_may_be_hidden(true);
  session.has_unanswered_set_role |= !session.block.is_explicit();
}

class Show final : public Command {
 public:
  explicit Show(std::string_view name)
      : Command(std::vector{ResultColumn{std::string(name), TypeId::text}}) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    const std::string text = execution.settings().show(columns()->front().name);
    rows.row({{Value::of_bytes(text)}});
    return {"SHOW"};
  }
};

class ShowAll final : public Command {
 public:
  ShowAll()
      : Command(std::vector<ResultColumn>{
            {"name", TypeId::text}, {"setting", TypeId::text}, {"description", TypeId::text}}) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    for (const Parameter& parameter : all_parameters())
      rows.row({{Value::of_bytes(parameter.name), Value::of_bytes(execution.settings().value_of(parameter)),
                 Value::null()}});
    return {"SHOW"};
  }
};

}  // namespace

std::unique_ptr<Command> plan_set(const ast::SetStmt& statement) {
  const bool resets =
      statement.kind == ast::SetStmt::Kind::reset || statement.kind == ast::SetStmt::Kind::reset_all;
  const bool reads = takes_role(statement) || statement.kind == ast::SetStmt::Kind::snapshot;
  const auto run = [&statement, reads](Execution& execution) {
    SessionState& session = execution.session();
    if (takes_role(statement)) guard_against_hidden_refusal(session);
    if (reads && session.standby) or_fail(session.standby->doubt());  // SS2.
    set(statement, session);
    session.block.adopt_settings();
  };
  return make_action(resets ? "RESET" : "SET", run, reads ? Dependency::log : Dependency::none);
}

std::unique_ptr<Command> plan_show(const ast::ShowStmt& statement) {
  if (statement.name == "all") return std::make_unique<ShowAll>();
  const Parameter* parameter = find_parameter(statement.name);
  return std::make_unique<Show>(parameter == nullptr ? statement.name : parameter->name);
}

void set_transaction_modes(SessionState& session, ast::List<ast::Option> modes, std::string_view prefix,
                           bool local) {
  for (const ast::Option& mode : modes) {
    const std::string name = fmt::format("{}{}", prefix, mode.name);
    if (name == "transaction_deferrable" && session.block.is_under_way() &&
        mode.value != session.settings.show(name))
      fail(sqlstate::active_sql_transaction,
           "SET TRANSACTION [NOT] DEFERRABLE must be called before any query");
    session.rights.change_setting(name, mode.value, local);
  }
  session.block.adopt_settings();
}

}  // namespace spillway::sql
