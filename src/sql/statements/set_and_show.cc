#include "sql/statements/set_and_show.h"

#include <fmt/format.h>

#include "sql/executor/action.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/planner.h"

namespace spillway::sql {
namespace {

std::string text_of(const Node& argument) {
  reject(argument.node_case != PG_QUERY__NODE__NODE_A_CONST, "setting a parameter to an interval");
  const PgQuery__AConst& constant = *argument.a_const;
  if (constant.val_case == PG_QUERY__A__CONST__VAL_IVAL) return std::to_string(constant.ival->ival);
  return constant.val_case == PG_QUERY__A__CONST__VAL_FVAL ? constant.fval->fval : constant.sval->sval;
}

std::string value_of(const PgQuery__VariableSetStmt& statement) {
  const std::string_view name = statement.name;
  if (statement.n_args > 1 && name != "search_path" && name != "datestyle") {
    fail(sqlstate::invalid_parameter_value, "SET {} takes only one argument", name);
  }
  std::vector<std::string> parts;
  for (const Node* argument : nodes(statement.args, statement.n_args)) {
    parts.push_back(name == "search_path" ? quote_identifier(text_of(*argument)) : text_of(*argument));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

void warn_outside_block(SessionState& session, std::string_view statement) {
  if (session.block.is_block()) return;
  session.notice(NoticeLevel::warning, sqlstate::no_active_sql_transaction,
                 fmt::format("{} can only be used in transaction blocks", statement));
}

void set_several(const PgQuery__VariableSetStmt& statement, SessionState& session) {
  const std::string_view name = statement.name;
  reject(name == "TRANSACTION SNAPSHOT", "SET TRANSACTION SNAPSHOT");
  if (name == "TRANSACTION") warn_outside_block(session, "SET TRANSACTION");
  set_transaction_modes(session, nodes(statement.args, statement.n_args),
                        name == "TRANSACTION" ? "" : "default_", statement.is_local);
}

void set(const PgQuery__VariableSetStmt& statement, SessionState& session) {
  Settings& settings = session.settings;
  if (statement.is_local) warn_outside_block(session, "SET LOCAL");
  switch (statement.kind) {
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE:
      return settings.set(statement.name, value_of(statement), statement.is_local);
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT:
      return settings.set(statement.name, settings.show(statement.name), statement.is_local);
    case PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI:
      return set_several(statement, session);
    case PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL:
      return settings.reset_all();
    default:
      return settings.set(statement.name, std::nullopt, statement.is_local);
  }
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

}  // namespace

std::unique_ptr<Command> plan_set(const PgQuery__VariableSetStmt& statement) {
  const bool resets = statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET ||
                      statement.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL;
  return make_action(resets ? "RESET" : "SET", [&statement](Execution& execution) {
    set(statement, execution.session());
    execution.session().block.adopt_settings();
  });
}

std::unique_ptr<Command> plan_show(const PgQuery__VariableShowStmt& statement) {
  reject(std::string_view(statement.name) == "all", "SHOW ALL");
  const Parameter* parameter = find_parameter(statement.name);
  return std::make_unique<Show>(parameter == nullptr ? statement.name : parameter->name);
}

void set_transaction_modes(SessionState& session, NodeList modes, std::string_view prefix, bool local) {
  for (const Node* mode : modes) {
    session.settings.set(fmt::format("{}{}", prefix, mode->def_elem->defname), text_of(*mode->def_elem->arg),
                         local);
  }
  session.block.adopt_settings();
}

}  // namespace spillway::sql
