#include "sql/expression/arrays.h"

#include <algorithm>

#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

Value element_at(Value array, int64_t subscript) {
  const Array elements(array);
  const auto index = static_cast<size_t>(subscript - elements.lower_bound());
  return index < elements.size() ? elements[index] : Value::null();
}

Value slice_of(Call call, Value array, int64_t first, int64_t last) {
  const Array whole(array);
  std::vector<Value> elements;
  for (int64_t place = std::max<int64_t>(first - whole.lower_bound(), 0);
       place <= last - whole.lower_bound() && place < std::ssize(whole); ++place)
    elements.push_back(whole[place]);
  return Array::pack(elements, call.arena());
}

Value build_array(const Expression& node, EvaluationContext& context) {
  std::vector<Value> elements;
  elements.reserve(node.arguments.size());
  for (const Expression* element : node.arguments) elements.push_back(element->evaluate(context));
  return Array::pack(elements, *context.arena);
}

Value convert_array(const Expression& node, EvaluationContext& context) {
  const Value array = node.argument(0).evaluate(context);
  if (array.is_null()) return array;
  std::vector<Value> elements = elements_of(Array(array));
  for (Value& element : elements) element = convert_element(*node.element, element, context);
  return Array::pack(elements, *context.arena, Array(array).lower_bound());
}

// An IN list of parameters would otherwise be built again for each row of a scan.
template <Evaluator build>
Value built_once_if_possible(const Expression& node, EvaluationContext& context) {
  if (node.depends_on.none() || !node.depends_on.same_for_all_rows()) return build(node, context);
  return context.cache->once(&node, [&] { return build(node, context); });
}

}  // namespace

const Expression* make_array(Type element, Expressions elements, Arena& arena) {
  return make_node({.kind = ExpressionKind::function,
                    .type = element.array(),
                    .evaluator = built_once_if_possible<build_array>,
                    .name = "ARRAY"},
                   elements, arena);
}

const Expression* make_array_cast(const Expression* array, const Expression* conversion, Arena& arena) {
  return make_node({.kind = ExpressionKind::cast,
                    .stability = conversion->depends_on.statement ? Stability::stable : Stability::immutable,
                    .is_strict = true,
                    .type = conversion->type.array(),
                    .evaluator = built_once_if_possible<convert_array>,
                    .element = conversion},
                   {&array, 1}, arena);
}

const Expression* make_slice(const Expression* array, const Expression* first, const Expression* last,
                             Arena& arena) {
  return make_node({.kind = ExpressionKind::function,
                    .is_strict = true,
                    .type = element_type(array->type).array(),
                    .evaluator = strict<slice_of>,
                    .name = "SLICE"},
                   std::array{array, first, last}, arena);
}

const Expression* make_subscript(const Expression* array, const Expression* subscript, Arena& arena) {
  return make_node({.kind = ExpressionKind::function,
                    .is_strict = true,
                    .type = element_type(array->type),
                    .evaluator = strict<element_at>,
                    .name = "ELEMENT"},
                   std::array{array, subscript}, arena);
}

std::vector<Value> elements_of(Array array) {
  std::vector<Value> elements(array.size());
  for (size_t index = 0; index < elements.size(); ++index) elements[index] = array[index];
  return elements;
}

Value convert_element(const Expression& conversion, Value element, EvaluationContext context) {
  context.row = &element;
  return conversion.evaluate(context);
}

Value sorted_array(Type element, Value array, Arena& arena) {
  std::vector<Value> elements = elements_of(Array(array));
  std::ranges::sort(elements, [&](Value left, Value right) { return compare(element, left, right) < 0; });
  return Array::pack(elements, arena);
}

}  // namespace spillway::sql
