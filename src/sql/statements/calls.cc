#include "sql/statements/calls.h"

#include <algorithm>

#include "sql/executor/action.h"
#include "sql/executor/operator.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/clause.h"
#include "sql/planner/stored_calls.h"
#include "sql/types/composite.h"

namespace spillway::sql {

Completion ProcedureCall::run(Execution& execution, RowSink& rows) const {
  Evaluation evaluate(execution);
  const Value result = evaluate(call_);
  if (columns()) {
    std::vector<Value> row;
    for (size_t i = 0; i < columns()->size(); ++i)
      row.push_back(result.is_null() ? result : Composite(result)[i]);
    rows.row(row);
  }
  return {"CALL"};
}

std::unique_ptr<Command> plan_call(const ast::CallStmt& statement, Planner& planner) {
  const ast::FunctionCall& call = *statement.call;
  const Names none;
  Clause clause(planner, none, "CALL arguments");
  std::vector<const Expression*> arguments;
  std::vector<size_t> voids;  // JDBC sends a parameter of that type for each OUT parameter.
  for (const ast::Expr& argument : call.arguments) {
    const Expression* value = clause.bind(argument);
    if (argument.is<ast::ParameterRef>() && value->type.is(TypeId::void_type)) {
      voids.push_back(arguments.size());
      value = make_constant(TypeId::unknown, Value::null(), planner.arena());
    }
    arguments.push_back(value);
  }
  reject(!planner.plan().subqueries.empty(), "a subquery in an argument of CALL");
  const StoredFunction* procedure = choose_stored_function(call, arguments, {}, planner);
  if (procedure == nullptr)
    fail(sqlstate::undefined_function, "procedure {} does not exist for these arguments", call.name.name);
  if (!procedure->is_procedure) fail(sqlstate::wrong_object_type, "{} is not a procedure", procedure->name);

  ResultColumns columns;
  for (const CompositeField& field : procedure->outputs())
    (columns ? *columns : columns.emplace()).push_back({std::string(field.name), field.type});
  const std::vector<size_t> places = ArgumentMatch::of(*procedure, call).value().places;
  if (std::ranges::any_of(voids, [&](size_t i) { return procedure->arguments()[places[i]]->is_input(); }))
    fail(sqlstate::undefined_function, "procedure {} takes no input of type void", procedure->name);
  std::vector<const Expression*> outputs;
  for (size_t place = 0; const FunctionParameter* parameter : procedure->arguments()) {
    const auto given = std::ranges::find(places, place++);
    if (parameter->is_output())
      outputs.push_back(given == places.end() ? nullptr : arguments[given - places.begin()]);
  }
  planner.plan().is_query = true;
  return std::make_unique<ProcedureCall>(
      std::move(columns), *planner.fold(make_stored_call(*procedure, call, arguments, clause, planner)),
      std::move(outputs));
}

std::unique_ptr<Command> plan_do(const ast::DoStmt& statement, Planner& planner) {
  StoredFunction block;
  block.name = "inline_code_block";
  if (std::ranges::count(statement.options, "as", &ast::Option::name) != 1)
    fail(sqlstate::syntax_error, "DO needs exactly one block of code");
  for (const ast::Option& option : statement.options) {
    if (option.name == "as") {
      block.body = option.value.value_or("");
    } else {
      reject(language_named(option.value.value_or("")) != Language::plpgsql, "DO in the language SQL");
    }
  }
  planner.plan().is_query = planner.plan().calls_functions = true;
  return make_action("DO", [block = std::move(block)](Execution& execution) {
    Arena arena;
    execution.session().functions().call({block, {}, &execution}, arena);
  });
}

}  // namespace spillway::sql
