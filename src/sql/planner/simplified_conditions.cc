#include "sql/planner/simplified_conditions.h"

#include <algorithm>
#include <map>

#include "sql/expression/arrays.h"
#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/indexes.h"

namespace spillway::sql {
namespace {

Comparison opposite_of(Comparison comparison) {
  using enum Comparison;
  return std::array{not_equal, equal, greater_or_equal, greater, less_or_equal, less}.at(
      static_cast<size_t>(comparison));
}

class ConditionSimplifier {
 public:
  ConditionSimplifier(Planner& planner, const TableSlots* table) : planner_(planner), table_(table) {}

  // A condition that holds where the given one has that truth value.
  const Expression* simplify(const Expression& condition, bool truth) {
    using enum ExpressionKind;
    check_for_interrupts();
    const Expression* simple = nullptr;
    if (!condition.depends_on.columns) {
      if (const std::optional<Value> known = value_of(condition))
        simple = settled(!known->is_null() && known->boolean() == truth);
    } else if (condition.kind == logical_not) {
      simple = simplify(condition.argument(0), !truth);
      if (simple->kind == logical_not && simple->arguments[0] == condition.arguments[0]) return &condition;
    } else if (condition.kind == logical_and || condition.kind == logical_or) {
      simple = simplify_connective(condition, truth);
    } else if (condition.kind == case_when) {
      if (const Expression* branch = taken_branch(condition)) simple = simplify(*branch, truth);
    } else if (condition.kind == is_null || condition.kind == is_not_null) {
      const bool wants_null = (condition.kind == is_null) == truth;
      if (wants_null && is_never_null(condition.argument(0))) return settled(false);
      if (!truth)
        simple = make_null_test(wants_null ? is_null : is_not_null, condition.arguments[0], planner_.arena());
    } else if (condition.kind == ExpressionKind::comparison) {
      simple = simplify_comparison(condition, truth);
    }
    return simple != nullptr ? simple : truth ? &condition : make_not(&condition, planner_.arena());
  }

  // Null unless it is the same for all rows.
  const Expression* taken_branch(const Expression& choice) {
    Expressions branches = choice.arguments;
    for (; branches.size() > 1; branches = branches.subspan(2)) {
      const std::optional<bool> is_taken = ask(Estimator::Question::is_true, *branches[0]);
      if (is_taken != false) return is_taken ? branches[1] : nullptr;
    }
    return branches[0];
  }

 private:
  const Expression* settled(bool truth) {
    return make_constant(TypeId::boolean, Value::of_bool(truth), planner_.arena());
  }

  // Each answer is checked again in every run.
  std::optional<bool> ask(Estimator::Question question, const Expression& value) {
    constexpr size_t most_questions = 16;
    return ++questions_ > most_questions ? std::nullopt : planner_.estimator().answer(question, value);
  }

  std::optional<Value> value_of(const Expression& flag) {
    const std::optional<bool> is_true = ask(Estimator::Question::is_true, flag);
    const std::optional<bool> is_null =
        is_true == false ? ask(Estimator::Question::is_null, flag) : std::optional(false);
    if (!is_true || !is_null) return std::nullopt;
    return *is_null ? Value::null() : Value::of_bool(*is_true);
  }

  const Expression* simplify_connective(const Expression& condition, bool truth) {
    const bool is_or = (condition.kind == ExpressionKind::logical_or) == truth;
    Conditions kept;
    for (const Expression* argument : condition.arguments) {
      const Expression* part = simplify(*argument, truth);
      if (part->kind != ExpressionKind::constant) {
        kept.push_back(part);
      } else if (part->constant.is_true() == is_or) {
        return settled(is_or);
      }
    }
    if (truth && std::ranges::equal(kept, condition.arguments)) return &condition;
    return make_connective(is_or ? ExpressionKind::logical_or : ExpressionKind::logical_and, kept,
                           planner_.arena());
  }

  const Expression* simplify_comparison(const Expression& condition, bool truth) {
    const Comparison comparison = truth ? condition.comparison : opposite_of(condition.comparison);
    std::array sides{condition.arguments[0], condition.arguments[1]};
    const bool suits_index = comparison == Comparison::equal && sides[0]->kind == ExpressionKind::column;
    if (sides[0]->type.is(TypeId::boolean) && comparison <= Comparison::not_equal && !suits_index) {
      if (const std::optional<Value> flag = value_of(*sides[1]))
        return flag->is_null() ? settled(false)
                               : simplify(*sides[0], flag->boolean() == (comparison == Comparison::equal));
    }
    for (const Expression*& side : sides) {
      if (side->kind == ExpressionKind::coalesce && side->depends_on.columns &&
          ask(Estimator::Question::is_null, side->argument(0)) == false)
        side = side->arguments[0];
    }
    return truth && std::ranges::equal(sides, condition.arguments)
               ? &condition
               : make_comparison(comparison, sides[0], sides[1], planner_.arena());
  }

  // It goes by the keys of an index, since a snapshot from before SET NOT NULL may still see NULLs.
  bool is_never_null(const Expression& value) const {
    if (table_ == nullptr || value.kind != ExpressionKind::column) return false;
    const auto has_no_room_for_null = [&](const IndexColumn& part) {
      return !part.is_computed() && table_->first + part.column == value.index && !part.is_nullable &&
             table_->table->columns[part.column].not_null;
    };
    return std::ranges::any_of(table_->table->indexes, [&](const Index& index) {
      return (index.is_primary() || !table_->table->is_partitioned()) && index.is_built() &&
             !planner_.schema().hides(index) && index.predicate.empty() &&
             std::ranges::any_of(index.columns, has_no_room_for_null);
    });
  }

  Planner& planner_;
  const TableSlots* const table_;
  size_t questions_ = 0;
};

void add_calls_in(const Expression& value, Conditions& calls) {
  sql::visit(value, [&](const Expression& node) {
    const bool is_call = node.kind == ExpressionKind::operation || node.kind == ExpressionKind::function;
    if (is_call && node.depends_on.columns) calls.push_back(&node);
    return node.depends_on.columns;
  });
}

// Only for types whose equal values are identical.
bool has_value_of(const Expression& argument, const Expression& literal, Planner& planner) {
  if (literal.kind != ExpressionKind::constant || !argument.depends_on.parameters ||
      argument.type != literal.type || !(literal.type.is(TypeId::text) || is_integer(literal.type)))
    return false;
  const Expression* test = make_comparison(Comparison::equal, &argument, &literal, planner.arena());
  return planner.estimator().answer(Estimator::Question::is_true, *test) == true;  // SC2.
}

}  // namespace

const Expression* simplified_condition(const Expression& condition, Planner& planner,
                                       const TableSlots* table) {
  return condition.depends_on.is_volatile ? &condition
                                          : ConditionSimplifier(planner, table).simplify(condition, true);
}

const Expression* simplified_key(const Expression& key, Planner& planner) {
  const bool chooses = key.kind == ExpressionKind::case_when && !key.depends_on.is_volatile;
  const Expression* branch = chooses ? ConditionSimplifier(planner, nullptr).taken_branch(key) : nullptr;
  return branch == nullptr ? &key : branch;
}

const Expression* with_literals_of_indexes(const Expression& value, const Table& table, Planner& planner) {
  if (!value.depends_on.parameters || planner.parameters().stand_for_literals) return &value;
  Conditions calls;
  for (const Index& index : table.indexes) {
    if (index.is_simple() || !index.has_entries() || planner.schema().hides(index)) continue;
    for (const Expression* key : use_index_format(table, index, planner.plan()).keys())
      add_calls_in(*key, calls);
  }
  Conditions own_calls;
  if (!calls.empty()) add_calls_in(value, own_calls);
  constexpr size_t most_tried_calls = 16;
  std::map<const Expression*, const Expression*> literals;
  for (const Expression* own : std::span(own_calls).first(std::min(own_calls.size(), most_tried_calls))) {
    for (const Expression* call : calls) {
      if (call->name != own->name || call->arguments.size() != own->arguments.size()) continue;
      for (size_t i = 0; i < own->arguments.size(); ++i) {
        if (has_value_of(own->argument(i), call->argument(i), planner))
          literals[own->arguments[i]] = call->arguments[i];
      }
    }
  }
  if (literals.empty()) return &value;
  return rewrite(value, planner.arena(), [&](const Expression& node) { return literals[&node]; });
}

const Expression* as_list_test(const Expression& condition, Arena& arena) {
  if (condition.kind != ExpressionKind::logical_or) return &condition;
  const Expression& first = condition.argument(0);
  Conditions values;
  for (const Expression* part : condition.arguments) {
    if (part->kind != ExpressionKind::comparison || part->comparison != Comparison::equal ||
        part->argument(0).kind != ExpressionKind::column || !equivalent(part->argument(0), first.argument(0)))
      return &condition;
    const Expression* value = values.emplace_back(part->arguments[1]);
    if (!value->depends_on.same_for_all_rows() || value->depends_on.statement ||
        value->type != values.front()->type || value->type.is_array)
      return &condition;
  }
  return make_quantified(ExpressionKind::any, Comparison::equal, first.arguments[0],
                         make_array(values.front()->type, values, arena), arena);
}

}  // namespace spillway::sql
