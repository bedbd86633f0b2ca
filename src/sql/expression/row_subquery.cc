#include "sql/expression/row_subquery.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <ranges>
#include <vector>

#include "sql/expression/tree.h"
#include "sql/types/array.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

Value pack_values_of(Expressions fields, EvaluationContext& context) {
  absl::InlinedVector<Value, 8> values;
  for (const Expression* field : fields) values.push_back(field->evaluate(context));
  return Array::pack(values, *context.arena);
}

Value pack_arguments(const Expression& node, EvaluationContext& context) {
  return pack_values_of(node.arguments, context);
}

bool has_null_field(Array row) {
  return std::ranges::any_of(std::views::iota(size_t{0}, row.size()),
                             [&](size_t i) { return row[i].is_null(); });
}

Value take_packed_field(const Expression& node, EvaluationContext& context) {
  const Value row = node.argument(0).evaluate(context);
  return row.is_null() ? row : Array(row)[node.argument(1).constant.integer()];
}

Value list_packed_field(const Expression& node, EvaluationContext& context) {
  const Array rows(node.argument(0).evaluate(context));
  const Type type = node.type.element();
  std::vector<Value> values;
  for (size_t i = 0; i < rows.size(); ++i) {
    check_for_interrupts();
    const Value value = Array(rows[i])[node.argument(1).constant.integer()];
    if (values.empty() || compare(type, values.back(), value) != 0) values.push_back(value);
  }
  return Array::pack(values, *context.arena);
}

// Whether no two fields are known to differ.
bool may_be_same_row(const Expression& conversion, Array left, Array right) {
  return std::ranges::all_of(std::views::iota(size_t{0}, left.size()), [&](size_t i) {
    return left[i].is_null() || right[i].is_null() ||
           compare(conversion.argument(i).type, left[i], right[i]) == 0;
  });
}

Value find_row_in_set(const Expression& node, EvaluationContext& context) {
  const Expression& set = *node.arguments.back();
  const Value wanted = pack_values_of(node.arguments.first(node.arguments.size() - 1), context);
  const Array rows(set.evaluate(context));
  const auto may_match = [&](size_t i) {
    return may_be_same_row(*set.element, Array(wanted), Array(rows[i]));
  };
  const bool is_whole = !has_null_field(Array(wanted));
  if (is_whole) {
    const auto positions = std::views::iota(size_t{0}, rows.size());
    const auto found = std::ranges::partition_point(
        positions, [&](size_t i) { return packed_row_precedes(*set.element, rows[i], wanted); });
    if (found != positions.end() && !has_null_field(Array(rows[*found])) && may_match(*found))
      return Value::of_bool(true);
  }
  // (1, 2) may equal (1, NULL), which makes the answer NULL, but not (3, NULL).
  for (size_t i = rows.size(); i-- > 0 && (!is_whole || has_null_field(Array(rows[i])));) {
    check_for_interrupts();
    if (may_match(i)) return Value::null();
  }
  return Value::of_bool(false);
}

const Expression* make_field_reader(std::string_view name, Evaluator evaluator, Type type,
                                    const Expression* source, size_t position, Arena& arena) {
  const Value number = Value::of_integer(static_cast<int64_t>(position));
  return make_node({.kind = ExpressionKind::function, .type = type, .evaluator = evaluator, .name = name},
                   std::array{source, make_constant(TypeId::int4, number, arena)}, arena);
}

}  // namespace

const Expression* make_packed_row(Expressions fields, Arena& arena) {
  return make_node(
      {.kind = ExpressionKind::function, .type = TypeId::bytea, .evaluator = pack_arguments, .name = "PACK"},
      fields, arena);
}

bool is_packed_row(const Expression& conversion) { return conversion.evaluator == pack_arguments; }

bool packed_row_precedes(const Expression& conversion, Value left, Value right) {
  const Array one(left);
  const Array other(right);
  if (has_null_field(one)) return false;
  if (has_null_field(other)) return true;
  for (size_t i = 0; i < one.size(); ++i) {
    if (const int order = compare(conversion.argument(i).type, one[i], other[i])) return order < 0;
  }
  return false;
}

const Expression* make_packed_field(const Expression* row, size_t position, Arena& arena) {
  return make_field_reader("FIELD", take_packed_field, row->element->argument(position).type, row, position,
                           arena);
}

const Expression* make_field_of_computed_row(const Expression& row, uint32_t column, size_t position,
                                             Arena& arena) {
  Expression field = *make_packed_field(&row, position, arena);
  field.stability = row.depends_on.is_volatile ? Stability::volatile_call : Stability::stable;
  return make_node(field, std::array{make_column(column, row.type, label_of(row), arena), field.arguments[1]},
                   arena);
}

const Expression* make_field_list(const Expression* set, size_t position, Arena& arena) {
  return make_field_reader("FIELDS", list_packed_field, set->element->argument(position).type.array(), set,
                           position, arena);
}

const Expression* make_row_membership(Expressions fields, const Expression* set, Arena& arena) {
  std::vector arguments(fields.begin(), fields.end());
  arguments.push_back(set);
  return make_node({.kind = ExpressionKind::function,
                    .type = TypeId::boolean,
                    .evaluator = find_row_in_set,
                    .name = "ROW IN"},
                   arguments, arena);
}

bool is_row_membership(const Expression& node) { return node.evaluator == find_row_in_set; }

}  // namespace spillway::sql
