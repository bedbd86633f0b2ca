#include "sql/expression/records.h"

#include <absl/container/inlined_vector.h>

#include <array>
#include <string>

#include "sql/expression/arrays.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/enumeration.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

// The first argument is the shape.
Value build_row(const Expression& node, EvaluationContext& context) {
  absl::InlinedVector<Value, 16> values;
  for (const Expression* value : values_of_constructor(node)) values.push_back(value->evaluate(context));
  return Composite::pack(RowShape(node.argument(0).constant.bytes()), values, *context.arena);
}

Value field_of_row(Call call, Value value, int64_t position) {
  return Composite(value).field_as(position, call.node.type);
}

template <bool negated>
Value test_row_for_null(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  if (value.is_null()) return Value::of_bool(!negated);
  const Composite row(value);
  for (size_t field = 0; field < row.size(); ++field) {
    if (row[field].is_null() == negated) return Value::of_bool(false);
  }
  return Value::of_bool(true);
}

Value checked_value(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  convert_element(*node.element, value, context);
  return value;
}

Value checked_elements(const Expression& node, EvaluationContext& context) {
  const Value array = node.argument(0).evaluate(context);
  if (array.is_null()) return array;
  for (const Value element : elements_of(Array(array))) {
    if (!element.is_null()) convert_element(*node.element, element, context);
  }
  return array;
}

}  // namespace

const Expression* make_row(Type type, std::vector<CompositeField> fields, Expressions values, Arena& arena) {
  for (size_t i = 0; i < fields.size(); ++i)
    fields[i].type = values[i]->type.is(TypeId::unknown) ? TypeId::text : values[i]->type;
  std::vector arguments{make_constant(TypeId::bytea, Value::of_bytes(RowShape::encode(fields)), arena)};
  arguments.insert(arguments.end(), values.begin(), values.end());
  return make_node({.kind = ExpressionKind::function, .type = type, .evaluator = build_row, .name = "ROW"},
                   arguments, arena);
}

bool is_row_constructor(const Expression& node) { return node.evaluator == build_row; }

std::vector<CompositeField> fields_of_constructor(const Expression& node) {
  return RowShape(node.argument(0).constant.bytes()).fields();
}

const Expression* make_field(const Expression* row, size_t position, Type type, Arena& arena) {
  const Value number = Value::of_integer(static_cast<int64_t>(position));
  return make_node({.kind = ExpressionKind::function,
                    .is_strict = true,
                    .type = type,
                    .evaluator = strict<field_of_row>,
                    .name = "FIELD"},
                   std::array{row, make_constant(TypeId::int4, number, arena)}, arena);
}

const Expression* make_field(const Expression* row, size_t position, const CompositeField& field,
                             Arena& arena) {
  return with_domain(make_field(row, position, field.type, arena), field.domain, arena);
}

const Expression* make_checked(const Expression* value, const Expression* check, Arena& arena) {
  const bool needs_session = check->depends_on.statement || check->depends_on.is_volatile;
  return make_node({.kind = ExpressionKind::function,
                    .stability = needs_session ? Stability::stable : Stability::immutable,
                    .type = value->type,
                    .evaluator = checked_value,
                    .name = "CHECKED",
                    .element = check},
                   {&value, 1}, arena);
}

const Expression* make_checked_elements(const Expression* array, const Expression* check, Arena& arena) {
  Expression node = *make_checked(array, check, arena);
  node.evaluator = checked_elements;
  return arena.make(node);
}

bool is_checked(const Expression& node) {
  return node.evaluator == checked_value || node.evaluator == checked_elements;
}

const Expression* without_checks(const Expression& root, Arena& arena) {
  return rewrite(root, arena, [&](const Expression& node) {
    return is_checked(node) ? without_checks(node.argument(0), arena) : nullptr;
  });
}

const Expression* make_row_null_test(const Expression* row, bool negated, Arena& arena) {
  return make_node({.kind = ExpressionKind::function,
                    .type = TypeId::boolean,
                    .evaluator = negated ? test_row_for_null<true> : test_row_for_null<false>,
                    .name = negated ? "ROW IS NOT NULL" : "ROW IS NULL"},
                   {&row, 1}, arena);
}

Value reshape_row(const Expression& cast, EvaluationContext& context) {
  const Value value = cast.argument(0).evaluate(context);
  if (value.is_null()) return value;
  const Composite row(value);
  const std::vector<CompositeField> fields = context.time->enums->row_fields(cast.type);
  if (row.size() != fields.size()) {
    fail(sqlstate::datatype_mismatch, "a row of {} fields does not match a row type of {}", row.size(),
         fields.size());
  }
  std::vector<Value> values;
  for (size_t i = 0; i < fields.size(); ++i) {
    values.push_back(row[i]);
    if (row[i].is_null() || row.type_of(i) == fields[i].type) continue;
    std::string text;
    append_text(row.type_of(i), row[i], context.time->zone, text);
    values.back() = parse_text(fields[i].type, context.arena->copy(text), *context.time, *context.arena);
  }
  return Composite::pack(RowShape(RowShape::encode(fields)), values, *context.arena);
}

}  // namespace spillway::sql
