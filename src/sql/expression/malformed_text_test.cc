// The text of a forged row need not be UTF-8. Any answer will do, but nothing may trap or read beyond it,
// which the address sanitizer would report.
#include <gtest/gtest.h>

#include "sql/expression/binding/routine.h"
#include "sql/expression/testing/evaluate.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

// Each has exactly its size.
std::vector<std::vector<char>> malformed_texts() {
  std::vector<std::vector<char>> texts;
  for (const std::string& text : {std::string("\x80"), std::string("a\xf0"), std::string("\xe2\x82%\\\xff"),
                                  std::string("1\0(", 3), std::string(300, '\xbf')}) {
    texts.emplace_back(text.begin(), text.end());
  }
  return texts;
}

void try_with_malformed_texts(const std::string& expression) {
  static const auto texts = malformed_texts();
  const Type types[] = {TypeId::text, TypeId::text};
  for (const std::vector<char>& first : texts) {
    for (const std::vector<char>& second : texts) {
      const std::string_view parameters[] = {{first.data(), first.size()}, {second.data(), second.size()}};
      EXPECT_NE(
          evaluate_sql(expression, {.parameter_types = types, .parameters = parameters, .are_forged = true}),
          "42601")
          << expression;
    }
  }
}

std::string call_of(const Routine& routine, int number) {
  std::vector<std::string> arguments;
  int texts = 0;
  for (const Type type : routine.parameters) {
    const std::string value = category_of(type) == TypeCategory::string ? fmt::format("${}", texts++ % 2 + 1)
                              : is_integer(type)                        ? fmt::format("({})", number)
                                                                        : "'2000-01-01'";
    arguments.push_back(fmt::format("{}::{}", value, to_string_as_cast(type)));
  }
  if (is_letter(routine.name.front()))
    return fmt::format(R"("{}"({}))", routine.name, fmt::join(arguments, ", "));
  return fmt::format("{} {} {}", arguments.front(), routine.name, arguments.back());
}

TEST(MalformedText, IsSafeInEveryFunctionAndOperator) {
  for (const Routines& group : {string_routines(), pattern_routines(), regular_expression_routines(),
                                calendar_routines(), datetime_routines()}) {
    for (const Routine& routine : group) {
      if (std::ranges::count(routine.parameters, TypeCategory::string, category_of) == 0) continue;
      for (const int number : {-1, 2, 400}) try_with_malformed_texts(call_of(routine, number));
    }
  }
}

TEST(MalformedText, IsSafeInEveryCast) {
  for (const TypeId type : all_type_ids())
    try_with_malformed_texts(fmt::format(R"($1::"{}")", internal_name(type)));
  for (const char* type : {"char(2)", "varchar(1)", "text[]"})
    try_with_malformed_texts(fmt::format("$1::{}", type));
}

}  // namespace
}  // namespace spillway::sql
