#include "sql/statements/prepare.h"

#include "sql/catalog/user_type.h"
#include "sql/executor/action.h"
#include "sql/executor/run.h"
#include "sql/planner/clause.h"
#include "sql/statements/statements.h"

namespace spillway::sql {

struct PreparedQuery {
  const Plan& current_plan(SessionState& session) {
    if (session.is_current(*plan)) return *plan;
    ParameterTypes parameters{.types = plan->declared_parameter_types()};
    const bool keeps_literals = plan->keeps_literals(*session.catalog.schema(), session.search_path());
    if (keeps_literals) parameters.enum_literals = plan->enum_literals;
    std::shared_ptr<const Plan> fresh = make_plan(session, tree, statement, parameters);
    if (!same_columns(fresh->command->columns(), plan->command->columns()))
      fail(sqlstate::feature_not_supported, "cached plan must not change result type");
    plan = std::move(fresh);
    if (!keeps_literals) literal_time = session.time().for_literals();
    return *plan;
  }

  std::shared_ptr<const ParseTree> tree;
  const ast::Stmt* statement;
  std::shared_ptr<const Plan> plan;
  LiteralTime literal_time;
};

namespace {

constexpr size_t max_prepared_queries = 10'000;

class ExecutePrepared final : public Command {
 public:
  ExecutePrepared(std::shared_ptr<PreparedQuery> query, std::vector<const Expression*> arguments)
      : Command(query->plan->command->columns()),
        query_(std::move(query)),
        arguments_(std::move(arguments)) {}

  Completion run(Execution& execution, RowSink& rows) const override {
    SessionState& session = execution.session();
    const auto inner = std::make_unique<Run>(session);
    Evaluation evaluate(execution);
    for (const Expression* argument : arguments_) inner->add_parameter(evaluate(*argument));
    session.plan_and_lock([&]() -> const Plan& { return query_->current_plan(session); });
    inner->set_literal_time(query_->literal_time);
    const std::shared_ptr<const Plan> plan = query_->plan;
    return inner->run(*plan, rows);
  }

 private:
  const std::shared_ptr<PreparedQuery> query_;
  const std::vector<const Expression*> arguments_;
};

}  // namespace

std::unique_ptr<Command> plan_prepare(const ast::PrepareStmt& statement) {
  return make_action("PREPARE", [&statement](Execution& execution) {
    SessionState& session = execution.session();
    if (session.prepared_queries.contains(statement.name))
      fail(sqlstate::duplicate_prepared_statement, R"(prepared statement "{}" already exists)",
           statement.name);
    if (session.prepared_queries.size() >= max_prepared_queries)
      fail(sqlstate::program_limit_exceeded, "a session may PREPARE at most {} statements",
           max_prepared_queries);
    ParameterTypes parameters;
    for (const ast::TypeName& type : statement.parameter_types) {
      session.require_usage_of(type.name.schema);
      const DeclaredType declared =
          type_written_as(type, find_user_type(execution.schema(), session.search_path(), type.name));
      parameters.declare(parameters.types.size(), {declared.type, static_cast<uint32_t>(declared.domain)});
    }
    const std::shared_ptr<const ParseTree>& tree = execution.plan().parse_tree;
    session.confirmed_queries.emplace(statement.name, nullptr);
    session.block.note_preparation();
    session.prepared_queries.emplace(
        statement.name,
        std::make_shared<PreparedQuery>(PreparedQuery{
            tree, statement.statement, make_plan(session, tree, statement.statement, parameters),
            session.time().for_literals()}));
  });
}

std::unique_ptr<Command> plan_execute(const ast::ExecuteStmt& statement, Planner& planner,
                                      SessionState& session) {
  planner.plan().is_reusable = false;
  const auto found = session.prepared_queries.find(statement.name);
  if (found == session.prepared_queries.end())
    fail(sqlstate::invalid_sql_statement_name, R"(prepared statement "{}" does not exist)", statement.name);
  const std::vector<Type>& types = found->second->plan->parameter_types;
  if (statement.arguments.size() != types.size())
    fail(sqlstate::syntax_error, R"(wrong number of parameters for prepared statement "{}")", statement.name);
  const Names none;
  std::vector<const Expression*> arguments;
  for (const ast::Expr& written : statement.arguments) {
    const Expression* argument = Clause(planner, none, "EXECUTE parameters").bind(written);
    arguments.push_back(
        planner.binder().assign(argument, types[arguments.size()], fmt::format("${}", arguments.size() + 1)));
  }
  reject(!planner.plan().subqueries.empty(), "a subquery in a parameter of EXECUTE");
  return std::make_unique<ExecutePrepared>(found->second, std::move(arguments));
}

}  // namespace spillway::sql
