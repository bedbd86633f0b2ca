#include "sql/statements/prepare.h"

#include "sql/catalog/user_type.h"
#include "sql/executor/action.h"
#include "sql/executor/run.h"
#include "sql/planner/clause.h"
#include "sql/statements/statements.h"

namespace spillway::sql {

namespace {

void require_same_columns(const Plan& plan, const StatementDefinition& definition) {
  if (!same_columns(plan.command->columns(), definition.columns))
    fail(sqlstate::feature_not_supported, "cached plan must not change result type");
}

}  // namespace

struct PreparedQuery {
  const Plan& current_plan(SessionState& session) {
    if (session.is_current(*plan)) return *plan;
    ParameterTypes parameters{.types = plan->declared_parameter_types()};
    const bool keeps_literals = plan->keeps_literals(*session.catalog.schema(), session.search_path());
    if (keeps_literals) parameters.enum_literals = plan->enum_literals;
    std::shared_ptr<const Plan> fresh = make_plan(session, tree, statement, parameters);
    require_same_columns(*fresh, *definition);
    plan = std::move(fresh);
    if (!keeps_literals && (plan->has_time_literals || !plan->enum_literals.empty())) redefine(session);
    return *plan;
  }

  void redefine(SessionState& session) {
    const auto* const present = session.profiles.present().prepared.find(name);
    const bool has_its_name = present != nullptr && *present == definition;
    StatementDefinition fresh = *definition;
    fresh.literal_time = session.time().for_literals();
    fresh.enum_literals = plan->enum_literals;
    definition = std::make_shared<const StatementDefinition>(std::move(fresh));
    if (has_its_name)
      session.profiles.change([&](SessionProfile& next) { next.prepared.set(SharedName(name), definition); });
  }

  std::string name;
  std::shared_ptr<const StatementDefinition> definition;
  std::shared_ptr<const ParseTree> tree;
  const ast::Stmt* statement;
  std::shared_ptr<const Plan> plan;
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
    inner->set_literal_time(query_->definition->literal_time);
    const std::shared_ptr<const Plan> plan = query_->plan;
    return inner->run(*plan, rows);
  }

 private:
  const std::shared_ptr<PreparedQuery> query_;
  const std::vector<const Expression*> arguments_;
};

// The session has no plan for it yet if a refusal has brought it back.
const std::shared_ptr<PreparedQuery>& prepared_query(SessionState& session, std::string_view name) {
  const auto* const found = session.profiles.present().prepared.find(name);
  if (found == nullptr)
    fail(sqlstate::invalid_sql_statement_name, R"(prepared statement "{}" does not exist)", name);
  const std::shared_ptr<const StatementDefinition> definition = *found;
  const auto known = session.prepared_queries.find(name);
  if (known != session.prepared_queries.end() && known->second->definition == definition)
    return known->second;

  const auto tree = std::make_shared<const ParseTree>(definition->text);
  const ast::Stmt* const statement = tree->statements().front().as<ast::PrepareStmt>()->statement;
  const std::shared_ptr<const Plan> plan =
      make_plan(session, tree, statement,
                {.types = definition->parameter_types, .enum_literals = definition->enum_literals});
  require_same_columns(*plan, *definition);
  return session.prepared_queries[std::string(name)] = std::make_shared<PreparedQuery>(
             PreparedQuery{std::string(name), definition, tree, statement, plan});
}

}  // namespace

std::unique_ptr<Command> plan_prepare(const ast::PrepareStmt& statement) {
  return make_action("PREPARE", [&statement](Execution& execution) {
    SessionState& session = execution.session();
    if (session.profiles.present().prepared.contains(statement.name))
      fail(sqlstate::duplicate_prepared_statement, R"(prepared statement "{}" already exists)",
           statement.name);
    if (session.profiles.present().prepared.size() >= max_prepared_queries)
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
    const std::shared_ptr<const Plan> plan = make_plan(session, tree, statement.statement, parameters);
    const LiteralTime time = session.time().for_literals();
    const auto definition = std::make_shared<const StatementDefinition>(
        StatementDefinition{execution.plan().text, plan->declared_parameter_types(), plan->command->columns(),
                            time, plan->enum_literals});
    const std::string name(statement.name);
    session.prepared_queries[name] =
        std::make_shared<PreparedQuery>(PreparedQuery{name, definition, tree, statement.statement, plan});
    session.profiles.change([&](SessionProfile& next) { next.prepared.set(SharedName(name), definition); });
  });
}

std::unique_ptr<Command> plan_execute(const ast::ExecuteStmt& statement, Planner& planner,
                                      SessionState& session) {
  planner.plan().is_reusable = false;
  const std::shared_ptr<PreparedQuery> query = prepared_query(session, statement.name);
  const std::vector<Type>& types = query->plan->parameter_types;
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
  return std::make_unique<ExecutePrepared>(query, std::move(arguments));
}

bool deallocate(SessionState& session, std::string_view name) {
  const SessionProfile::Statements& prepared = session.profiles.present().prepared;
  if (prepared.contains(name)) {
    session.prepared_queries.erase(std::string(name));
    session.profiles.change([&](SessionProfile& next) { next.prepared.erase(name); });
    return true;
  }
  if (name.empty() && !prepared.empty()) {
    session.prepared_queries.clear();
    session.profiles.change([](SessionProfile& next) { next.prepared = {}; });
  }
  return session.client.deallocate(name) || name.empty();
}

}  // namespace spillway::sql
