#include "sql/expression/binding/concat.h"

#include <absl/strings/str_replace.h>

#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/text_scanner.h"
#include "sql/types/utf8.h"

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

// It reads the same whatever standard_conforming_strings is.
std::string quote_as_constant(const std::string& text) {
  const std::string doubled = absl::StrReplaceAll(text, {{"'", "''"}, {"\\", "\\\\"}});
  return fmt::format("{}'{}'", text.find('\\') == std::string::npos ? "" : "E", doubled);
}

Value quoted_or_null(const Expression& call, EvaluationContext& context) {
  const Value value = call.argument(0).evaluate(context);
  if (value.is_null()) return call.name == "quote_nullable" ? Value::of_bytes("NULL") : value;
  std::string text;
  append_text(call.argument(0).type, value, context.time->zone, text);
  return Value::of_bytes(context.arena->copy(quote_as_constant(text)));
}

// What follows a percent sign: [position$][-][width]type.
void append_specified(TextScanner& scanner, const Expression& call, std::span<const Value> values,
                      size_t& next, const TimeZone& zone, std::string& out) {
  if (TextScanner ahead = scanner; !ahead.digits().empty() && ahead.skip('$')) {
    next = saturated_value(scanner.digits());
    scanner = ahead;
  }
  const bool pads_right = scanner.skip('-');
  reject(scanner.peek() == '*', "a width that format() takes from an argument");
  const auto width = static_cast<size_t>(saturated_value(scanner.digits()));
  check_value_size(width);
  const char type = scanner.peek();
  if (!scanner.skip('s') && !scanner.skip('I') && !scanner.skip('L'))
    fail(sqlstate::invalid_parameter_value, "unrecognized format() type specifier");
  if (next == 0 || next >= values.size())
    fail(sqlstate::invalid_parameter_value, "too few arguments for format()");
  const Value value = values[next];
  std::string text;
  if (!value.is_null()) append_text(call.argument(next).type, value, zone, text);
  ++next;
  if (type == 'I' && value.is_null())
    fail(SqlState{"22004"}, "null values cannot be formatted as an SQL identifier");
  if (type == 'I') text = quote_identifier(text);
  if (type == 'L') text = value.is_null() ? "NULL" : quote_as_constant(text);
  const std::string padding(width - std::min(width, character_count(text)), ' ');
  out += pads_right ? text + padding : padding + text;
}

Value format_values(const Expression& call, EvaluationContext& context) {
  std::vector<Value> values;
  for (const Expression* argument : call.arguments) values.push_back(argument->evaluate(context));
  if (values[0].is_null()) return Value::null();
  std::string out;
  size_t next = 1;
  for (TextScanner scanner(values[0].bytes()); !scanner.done(); check_for_interrupts()) {
    out += scanner.take_while([](char character) { return character != '%'; });
    if (!scanner.skip('%')) break;
    scanner.skip('%') ? out.push_back('%')
                      : append_specified(scanner, call, values, next, context.time->zone, out);
    check_value_size(out.size());
  }
  return Value::of_bytes(context.arena->copy(out));
}

template <bool is_null>
Value count_arguments(const Expression& call, EvaluationContext& context) {
  return Value::of_integer(std::ranges::count_if(call.arguments, [&](const Expression* argument) {
    return argument->evaluate(context).is_null() == is_null;
  }));
}

// They take arguments of any type.
struct UntypedFunction {
  std::string_view name;
  Evaluator evaluator;
  size_t least_arguments;
  size_t most_arguments;
  bool begins_with_text;
  TypeId result = TypeId::text;
};

constexpr UntypedFunction untyped_functions[] = {
    {"concat", concat, 1, SIZE_MAX, false},
    {"concat_ws", concat_with_separator, 2, SIZE_MAX, true},
    {"format", format_values, 1, SIZE_MAX, true},
    {"quote_literal", quoted_or_null, 1, 1, false},
    {"quote_nullable", quoted_or_null, 1, 1, false},
    {"num_nulls", count_arguments<true>, 1, SIZE_MAX, false, TypeId::int4},
    {"num_nonnulls", count_arguments<false>, 1, SIZE_MAX, false, TypeId::int4},
};

}  // namespace

const Expression* make_concat(std::string_view name, Expressions arguments, Binder& binder) {
  const auto* function = std::ranges::find(untyped_functions, name, &UntypedFunction::name);
  if (function == std::end(untyped_functions)) return nullptr;
  if (arguments.size() < function->least_arguments || arguments.size() > function->most_arguments)
    no_such_routine(ExpressionKind::function, name, arguments);
  std::vector<const Expression*> passed(arguments.begin(), arguments.end());
  if (function->begins_with_text || (function->most_arguments == 1 && arguments[0]->type.is(TypeId::unknown)))
    passed[0] = pass_as(passed[0], TypeId::text, binder);
  if (passed[0] == nullptr) no_such_routine(ExpressionKind::function, name, arguments);
  return make_node({.kind = ExpressionKind::function,
                    .stability = function->result == TypeId::text ? Stability::stable : Stability::immutable,
                    .type = function->result,
                    .evaluator = function->evaluator,
                    .name = function->name},
                   passed, binder.arena());
}

}  // namespace spillway::sql
