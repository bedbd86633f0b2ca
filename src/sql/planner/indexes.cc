#include "sql/planner/indexes.h"

#include <algorithm>

#include "sql/executor/function_runner.h"
#include "sql/expression/arrays.h"
#include "sql/expression/casts.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/table_rules.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

// A comparison of a value with constants, of which any may make it hold.
struct ConstantTest {
  static std::optional<ConstantTest> in(const Expression& condition) {
    using enum ExpressionKind;
    if (condition.kind != ExpressionKind::comparison && condition.kind != any && condition.kind != all)
      return std::nullopt;
    if (condition.element != nullptr) return std::nullopt;
    const bool mirrors =
        condition.kind == ExpressionKind::comparison && condition.argument(0).kind == constant;
    const Expression& other = condition.argument(mirrors ? 0 : 1);
    if (other.kind != constant || other.constant.is_null()) return std::nullopt;
    ConstantTest test{&condition.argument(mirrors ? 1 : 0),
                      mirrors ? mirrored(condition.comparison) : condition.comparison,
                      condition.kind == ExpressionKind::comparison ? std::vector{other.constant}
                                                                   : elements_of(Array(other.constant)),
                      condition.kind == all};
    return std::ranges::any_of(test.constants, &Value::is_null) ? std::nullopt
                                                                : std::optional(std::move(test));
  }

  const Expression* tested;
  Comparison comparison;
  std::vector<Value> constants;
  bool needs_all;
};

// As bits: whether it holds for a value below, at and above the constant.
unsigned sides_allowed_by(Comparison comparison) {
  constexpr std::array<unsigned, 6> sides = {0b010, 0b101, 0b100, 0b110, 0b001, 0b011};
  return sides.at(static_cast<size_t>(comparison));
}

// The sides of one constant on which a value may lie, given its sides of another that is `order` to that one.
unsigned sides_left(unsigned sides, int order) {
  if (order == 0) return sides;
  const unsigned towards = order < 0 ? 0b001 : 0b100;
  return (sides & towards) != 0 ? 0b111 : order < 0 ? 0b100 : 0b001;
}

bool implies_test(const ConstantTest& known, const ConstantTest& wanted) {
  const auto follows_from = [&](Value given) {
    const auto holds_against = [&](Value bound) {
      check_for_interrupts();
      const unsigned sides =
          sides_left(sides_allowed_by(known.comparison), compare(wanted.tested->type, given, bound));
      return (sides & ~sides_allowed_by(wanted.comparison)) == 0;
    };
    return wanted.needs_all ? std::ranges::all_of(wanted.constants, holds_against)
                            : std::ranges::any_of(wanted.constants, holds_against);
  };
  return known.needs_all ? std::ranges::any_of(known.constants, follows_from)
                         : std::ranges::all_of(known.constants, follows_from);
}

// Whether the value is NULL whenever `part` is.
bool is_null_with(const Expression& value, const Expression& part, Slot first) {
  if (matches_index_expression(value, part, first)) return true;
  if (value.kind == ExpressionKind::any) return is_null_with(value.argument(0), part, first);  // Or false.
  const auto passes_it_on = [&](const Expression* argument) {
    return argument->kind != ExpressionKind::any && is_null_with(*argument, part, first);
  };
  return (value.is_strict || value.kind == ExpressionKind::comparison) &&
         std::ranges::any_of(value.arguments, passes_it_on);
}

// The boolean that the condition says is true, or says is false.
std::pair<const Expression*, bool> as_flag(const Expression& condition) {
  if (condition.kind == ExpressionKind::logical_not) return {&condition.argument(0), false};
  const std::optional<ConstantTest> test =
      condition.kind == ExpressionKind::comparison ? ConstantTest::in(condition) : std::nullopt;
  if (!test || !test->tested->type.is(TypeId::boolean) || test->comparison != Comparison::equal)
    return {&condition, true};
  return {test->tested, test->constants.front().boolean()};
}

bool condition_implies(const Expression& condition, const Expression& predicate, Slot first) {
  using enum ExpressionKind;
  check_for_interrupts();
  const auto from_part = [&](const Expression* part) { return condition_implies(*part, predicate, first); };
  const auto to_part = [&](const Expression* part) { return condition_implies(condition, *part, first); };
  if (predicate.kind == logical_and) return std::ranges::all_of(predicate.arguments, to_part);
  if (condition.kind == logical_or) return std::ranges::all_of(condition.arguments, from_part);
  if (predicate.kind == logical_or) return std::ranges::any_of(predicate.arguments, to_part);
  if (condition.kind == logical_and) return std::ranges::any_of(condition.arguments, from_part);

  const auto [known_flag, known_truth] = as_flag(condition);
  const auto [wanted_flag, wanted_truth] = as_flag(predicate);
  if (known_truth == wanted_truth && matches_index_expression(*known_flag, *wanted_flag, first)) return true;
  if (predicate.kind == is_not_null) return is_null_with(condition, predicate.argument(0), first);
  const std::optional<ConstantTest> known = ConstantTest::in(condition);
  const std::optional<ConstantTest> wanted = ConstantTest::in(predicate);
  return known && wanted && matches_index_expression(*known->tested, *wanted->tested, first) &&
         implies_test(*known, *wanted);
}

const Expression* plan_with_checks(const std::string& text, const Table& table, Plan& plan) {
  // What the index reads is no part of the query, nor of a view that the query is in.
  ParameterTypes none{.may_grow = false};
  Planner planner(plan, none);
  planner.binder().set_case_rules(case_rules_of(*plan.schema, table.parent));
  const bool called_functions = plan.calls_functions;
  const Expression* inlined = inline_calls(*bind_over_row(StoredExpression(text).node(), table, planner),
                                           planner, [](const StoredFunction&) { return true; });
  const Expression* value = planner.fold(inlined);
  plan.calls_functions = called_functions;
  return value;
}

}  // namespace

const Expression* plan_index_checks(const Table& table, const Index& index, Plan& plan) {
  std::set<ObjectDependency> uses;
  for_each_text_of(index, [&](const std::string& text) { add_dependencies({index.id}, text, uses); });
  if (uses.empty() || !index.has_entries()) return nullptr;  // No built-in type has a domain.

  bool has_checks = false;
  const auto planned = [&](const std::string& text) {
    const Expression* value = plan_with_checks(text, table, plan);
    has_checks |= without_checks(*value, plan.arena) != value;
    return value;
  };
  const Expression* passes = make_constant(TypeId::boolean, Value::of_bool(true), plan.arena);
  std::vector<const Expression*> keys;
  for (const IndexColumn& part : index.columns) {
    if (!part.is_computed()) continue;
    const Expression* key = make_null_test(ExpressionKind::is_null, planned(part.expression), plan.arena);
    keys.push_back(make_case(TypeId::boolean, std::array{key, passes, passes}, plan.arena));
  }
  const Expression* all = make_connective(ExpressionKind::logical_and, keys, plan.arena);
  if (!index.predicate.empty())
    all = make_case(TypeId::boolean, std::array{planned(index.predicate), all, passes}, plan.arena);
  return has_checks ? all : nullptr;
}

const Expression* plan_index_expression(const std::string& text, const Table& table, Plan& plan) {
  const Expression* value = without_checks(*plan_with_checks(text, table, plan), plan.arena);
  if (!value->depends_on.statement && !value->depends_on.is_volatile) return value;
  sql::visit(*value, [](const Expression& node) {
    const StoredCall* call = StoredCall::of(node);
    if (call != nullptr && call->function().volatility == Volatility::immutable) refuse_function_in_index();
    return true;
  });
  fail(sqlstate::invalid_object_definition, "functions in an index must be marked IMMUTABLE");
}

IndexFormat plan_index_format(const Table& table, const Index& index, Plan& plan) {
  if (index.is_simple()) return {table, index};
  const Expression* never = make_constant(TypeId::boolean, Value::of_bool(false), plan.arena);
  if (!index.has_entries()) return {table, index, plan.arena.copy(Expressions(&never, 1)), never};
  std::vector<const Expression*> keys;
  for (const IndexColumn& part : index.columns) {
    keys.push_back(part.is_computed() ? plan_index_expression(part.expression, table, plan)
                                      : make_column(part.column, type_of(table, part),
                                                    table.columns[part.column].name, plan.arena));
    // 0.3.0 stored a polymorphic result's type without the scale or length of its domain.
    if (keys.back()->type.unmodified() != type_of(table, part).unmodified())
      fail(sqlstate::data_corrupted, R"(the definition of index "{}" is damaged)", index.name);
  }
  if (index.predicate.empty()) return {table, index, plan.arena.copy(Expressions(keys)), nullptr};
  return {table, index, plan.arena.copy(Expressions(keys)),
          plan_index_expression(index.predicate, table, plan)};
}

void require_index_functions(const Table& table, const RowWrites& writes, Planner& planner) {
  const auto is_updated = [&](uint16_t column) {
    return std::ranges::count(writes.updated_columns, column) > 0;
  };
  for (const ObjectDependency& each : table.dependencies) {
    const auto* const function = planner.schema().find<StoredFunction>(each.on.id);
    const auto index = std::ranges::find(table.indexes, each.from.id, &Index::id);
    if (function == nullptr || index == table.indexes.end()) continue;
    if (writes.inserts ||
        std::ranges::any_of(use_index_format(table, *index, planner.plan()).columns(), is_updated))
      planner.require(*function, Privileges::execute);
  }
}

IndexFormat use_index_format(const Table& table, const Index& index, Plan& plan) {
  if (!index.is_simple() && !plan.index_formats.contains(&index))
    plan.index_formats.emplace(&index, plan_index_format(table, index, plan));
  return plan.format_of(table, index);
}

const Expression& without_relabelling(const Expression& value) {
  if (value.kind != ExpressionKind::cast) return value;
  const Type from = value.argument(0).type;
  const bool relabels =
      (value.type.is(TypeId::text) && from.is(TypeId::varchar)) || value.type == from.unmodified();
  return relabels ? value.argument(0) : value;
}

bool matches_index_expression(const Expression& value, const Expression& of_index, Slot first) {
  check_for_interrupts();
  const Expression& left = without_relabelling(value);
  const Expression& right = without_relabelling(of_index);
  if (left.kind != right.kind) return false;
  if (left.kind == ExpressionKind::column) return left.index == first + right.index;
  if (left.kind == ExpressionKind::constant) {
    const bool is_text = is_subtype(left.type.element(), TypeId::text) &&
                         is_subtype(right.type.element(), TypeId::text) &&
                         left.type.is_array == right.type.is_array;
    return (is_text || left.type == right.type) && identical(left.type, left.constant, right.constant);
  }
  if (left.element != nullptr && (right.element == nullptr || !equivalent(*left.element, *right.element)))
    return false;
  return left.type == right.type && left.comparison == right.comparison &&
         left.evaluator == right.evaluator && left.name == right.name &&
         std::ranges::equal(left.arguments, right.arguments,
                            [&](const Expression* one, const Expression* other) {
                              return matches_index_expression(*one, *other, first);
                            });
}

bool implies_predicate(Expressions conditions, const Expression& predicate, Slot first) {
  if (predicate.kind == ExpressionKind::constant) return predicate.constant.is_true();
  return std::ranges::all_of(conjuncts_of(predicate), [&](const Expression* part) {
    return std::ranges::any_of(
        conditions, [&](const Expression* condition) { return condition_implies(*condition, *part, first); });
  });
}

}  // namespace spillway::sql
