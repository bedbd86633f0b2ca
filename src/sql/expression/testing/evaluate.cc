#include "sql/expression/testing/evaluate.h"

#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

class FixedHost : public FunctionHost {
 public:
  int64_t clock_timestamp() override { return 0; }
  uint64_t random_bits() override { return 0; }
  std::string setting(std::string_view name) override { return std::string(name); }
  std::string set_setting(std::string_view, std::optional<std::string_view> value, bool) override {
    return std::string(value.value_or(""));
  }
  std::string database_name() override { return "test"; }
  std::optional<std::string_view> current_schema() override { return "public"; }
  int32_t backend_id() override { return 1; }
  uint32_t find_object(TypeId, std::string_view) override { return 1; }
  std::string object_name(TypeId, uint32_t oid) override { return std::to_string(oid); }
};

std::string evaluate_or_throw(std::string_view sql, const EvaluationOptions& options) {
  const ParseTree tree(fmt::format("SELECT {}", sql));
  if (first_output(tree) == nullptr) unsupported("this statement");
  Arena arena;
  ParameterTypes types{{options.parameter_types.begin(), options.parameter_types.end()}, /*may_grow=*/false};
  Binder binder(arena, types);
  EmptyScope scope;
  const Expression* expression =
      fold_constants(*binder.resolve(binder.bind(*first_output(tree), scope)), arena);
  types.check_all_known();

  std::vector<Value> parameters;
  for (const Type type : types.types) {
    const std::string_view text = options.parameters[parameters.size()];
    parameters.push_back(options.are_forged ? Value::of_bytes(text)
                                            : parse_text(type, text, options.time, arena));
  }
  StatementCache cache;
  FixedHost host;
  EvaluationContext context{.parameters = parameters.data(),
                            .arena = &arena,
                            .time = &options.time,
                            .cache = &cache,
                            .host = &host};
  const Value value = expression->evaluate(context);
  std::string text = value.is_null() ? "NULL" : "";
  if (!value.is_null()) append_text(expression->type, value, options.time.zone, text);
  return fmt::format("{}::{}{}", text, internal_name(expression->type.id),
                     expression->type.is_array ? "[]" : "");
}

}  // namespace

const Expression* EmptyScope::column(std::string_view, std::string_view name) {
  fail(sqlstate::undefined_column, "column \"{}\" does not exist", name);
}

const Expression* EmptyScope::aggregate(const AggregateCall&) { unsupported("an aggregate"); }
PlannedSubquery EmptyScope::subquery(const ast::SubqueryExpr&) { unsupported("a subquery"); }

const ast::Expr* first_output(const ParseTree& tree) {
  if (tree.statements().empty()) return nullptr;
  const ast::Stmt& statement = tree.statements()[0];
  if (const auto* refused = statement.as<ast::RefusedStmt>()) refused->raise();
  const auto* select = statement.as<ast::SelectStmt>();
  return select == nullptr || select->targets.empty() ? nullptr : select->targets.front().value;
}

std::string evaluate_sql(std::string_view expression, const EvaluationOptions& options) {
  try {
    return evaluate_or_throw(expression, options);
  } catch (const SqlError& error) {
    return std::string(error.state.code);
  }
}

}  // namespace spillway::sql
