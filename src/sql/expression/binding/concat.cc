#include "sql/expression/binding/concat.h"

#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

Value join(std::string_view separator, Expressions parts, EvaluationContext& context) {
  std::string text;
  bool is_first = true;
  for (const Expression* part : parts) {
    const Value value = part->evaluate(context);
    if (value.is_null()) continue;
    if (!std::exchange(is_first, false)) text += separator;
    append_text(part->type, value, context.time->zone, text);
    check_value_size(text.size());
  }
  return Value::of_bytes(context.arena->copy(text));
}

Value concat(const Expression& node, EvaluationContext& context) { return join("", node.arguments, context); }

Value concat_with_separator(const Expression& node, EvaluationContext& context) {
  const Value separator = node.argument(0).evaluate(context);
  const Value joined = join(separator.bytes(), node.arguments.subspan(1), context);
  return separator.is_null() ? separator : joined;
}

}  // namespace

const Expression* make_concat(std::string_view name, Expressions arguments, Binder& binder) {
  const bool separated = name == "concat_ws";
  if ((!separated && name != "concat") || arguments.size() < (separated ? 2 : 1)) return nullptr;
  std::vector<const Expression*> passed(arguments.begin(), arguments.end());
  if (separated) passed[0] = pass_as(passed[0], TypeId::text, binder);
  if (passed[0] == nullptr) no_such_routine(ExpressionKind::function, name, arguments);
  return make_node({.kind = ExpressionKind::function,
                    .stability = Stability::stable,
                    .type = TypeId::text,
                    .evaluator = separated ? concat_with_separator : concat,
                    .name = separated ? "concat_ws" : "concat"},
                   passed, binder.arena());
}

}  // namespace spillway::sql
