#include "sql/executor/plan.h"

#include <algorithm>

#include "sql/catalog/renamed_labels.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/function_runner.h"

namespace spillway::sql {
namespace {

// All that an expression can need if it depends only on parameters.
struct ParameterEvaluation {
  explicit ParameterEvaluation(std::span<const Value> parameters)
      : context{.parameters = parameters.data(), .arena = &results, .time = &unused_time, .cache = &cache} {}

  Arena results;
  TimeContext unused_time;  // A cast through text passes it on, even for an integer.
  StatementCache cache;
  EvaluationContext context;
};

}  // namespace

void Plan::add_hints_to(KeyBatch& keys, std::span<const Value> parameters) const {
  ParameterEvaluation evaluation(parameters);
  for (const KeyHint& hint : hints) hint.add_to(keys, evaluation.context, *this);
}

bool Plan::add_keys_of_call_to(KeyBatch& keys, std::span<const Value> parameters,
                               const FunctionRunner& functions) const {
  ParameterEvaluation evaluation(parameters);
  absl::InlinedVector<std::optional<Value>, 8> arguments;
  for (const Expression* argument : call_hint.arguments)
    arguments.push_back(argument == nullptr ? std::nullopt
                                            : std::optional(argument->evaluate(evaluation.context)));
  return functions.add_keys_on_entry(*call_hint.function, schema->version(), arguments, keys);
}

std::vector<Type> Plan::declared_parameter_types() const {
  std::vector<Type> types = parameter_types;
  for (const DomainParameter& parameter : domain_parameters) {
    if (parameter.domain != 0) types[parameter.index] = type_to_look_up(parameter.domain);
  }
  return types;
}

std::vector<ObjectId> Plan::relations() const {
  std::vector<ObjectId> ids;
  for (const TreeId tree : tables) {
    if (const Table* table = schema->owner_of(tree)) ids.push_back(table->id);
  }
  for (const StoredView* view : views) ids.push_back(view->id);
  return ids;
}

bool Plan::keeps_literals(const Schema& later, const SearchPath& path) const {
  return search_path == path &&
         std::ranges::all_of(relations(), [&](ObjectId id) { return is_unaltered(id, *schema, later); });
}

bool Plan::folds_cleanly(std::span<const Value> parameters) const {
  ParameterEvaluation evaluation(parameters);
  try {
    for (const Expression* part : foldable) {
      part->evaluate(evaluation.context);
      evaluation.results.reset();
    }
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

}  // namespace spillway::sql
