#include <fmt/format.h>

#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;

std::string joined(Expressions expressions, std::string_view separator) {
  std::vector<std::string> parts;
  for (const Expression* expression : expressions) parts.push_back(to_string(*expression));
  return fmt::format("{}", fmt::join(parts, separator));
}

std::string display_constant(Type type, Value value) {
  if (value.is_null()) return "NULL";
  if (type.is(TypeId::boolean)) return value.boolean() ? "true" : "false";
  std::string text;
  append_text(type, value, TimeZone(), text);
  if (category_of(type) == TypeCategory::number) return text;
  std::string quoted = "'";
  for (const char character : text) quoted.append(character == '\'' ? 2 : 1, character);
  return quoted + "'";
}

std::string display_case(Expressions branches) {
  std::string text = "CASE";
  for (; branches.size() > 1; branches = branches.subspan(2)) {
    text += fmt::format(" WHEN {} THEN {}", to_string(*branches[0]), to_string(*branches[1]));
  }
  return fmt::format("{} ELSE {} END", text, to_string(*branches[0]));
}

}  // namespace

std::string to_string(const Expression& expression) {
  const auto argument = [&](size_t position) { return to_string(expression.argument(position)); };
  const std::string_view name = expression.name;
  switch (expression.kind) {
    case constant:
      return display_constant(expression.type, expression.constant);
    case parameter:
      return fmt::format("${}", expression.index + 1);
    case column:
      return std::string(name);
    case subquery:
      return "(subquery)";
    case cast:
      return fmt::format("{}::{}", argument(0), to_string(expression.type));
    case case_when:
      return display_case(expression.arguments);
    case any:
    case all:
      return fmt::format("({} {} {} ({}))", argument(0), name, expression.kind == any ? "ANY" : "ALL",
                         argument(1));
    case coalesce:
    case function:
    case external:
      return fmt::format("{}({})", name, joined(expression.arguments, ", "));
    default:
      if (expression.arguments.size() > 1) {
        return fmt::format("({})", joined(expression.arguments, fmt::format(" {} ", name)));
      }
      return name.starts_with("IS ") ? fmt::format("({} {})", argument(0), name)
                                     : fmt::format("({} {})", name, argument(0));
  }
}

}  // namespace spillway::sql
