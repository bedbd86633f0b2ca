#include "sql/executor/plan.h"

#include <algorithm>

#include "sql/catalog/renamed_labels.h"
#include "sql/catalog/user_type.h"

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

std::vector<Type> Plan::declared_parameter_types() const {
  std::vector<Type> types = parameter_types;
  for (const DomainParameter& parameter : domain_parameters) {
    if (parameter.domain != 0) types[parameter.index] = type_to_look_up(parameter.domain);
  }
  return types;
}

bool Plan::has_renamed_labels(const Schema& later) const {
  return std::ranges::any_of(enum_literals, [&](const EnumLiteral& literal) {
    const EnumLabel* label = present_label(later, literal);
    return label != nullptr && label->text != literal.label.text;
  });
}

bool Plan::keeps_literals(const Schema& later, const SearchPath& path) const {
  const auto is_unaltered = [&](TreeId tree) {
    const Table* old = schema->owner_of(tree);
    const Table* now = old == nullptr ? nullptr : later.find<Table>(old->id);
    return old == now || (now != nullptr && differ_only_in_labels(*old, *schema, *now, later));
  };
  return search_path == path && std::ranges::all_of(tables, is_unaltered) &&
         std::ranges::all_of(views,
                             [&](const StoredView* view) { return later.holder_of(view->id) == view; });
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
