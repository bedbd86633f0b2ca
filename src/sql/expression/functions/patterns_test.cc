#include <fmt/core.h>
#include <gmock/gmock.h>

#include <random>

#include "sql/expression/testing/evaluate.h"

namespace spillway::sql {
namespace {

using Characters = std::span<const std::string_view>;

// The definition of LIKE, in exponential time.
bool is_like(Characters text, Characters pattern) {
  if (pattern.empty()) return text.empty();
  if (pattern[0] == "%") {
    return is_like(text, pattern.subspan(1)) || (!text.empty() && is_like(text.subspan(1), pattern));
  }
  const std::string_view literal = pattern[0].substr(pattern[0].starts_with('\\') ? 1 : 0);
  return !text.empty() && (pattern[0] == "_" || literal == text[0]) &&
         is_like(text.subspan(1), pattern.subspan(1));
}

TEST(Like, AgreesWithItsDefinitionOnRandomPatterns) {
  std::mt19937 random(1);
  const auto draw = [&](const std::vector<std::string_view>& alphabet, size_t longest) {
    std::vector<std::string_view> drawn(random() % (longest + 1));
    for (std::string_view& character : drawn) character = alphabet[random() % alphabet.size()];
    return drawn;
  };
  const auto joined = [](Characters characters) {
    std::string text;
    for (const std::string_view character : characters) text += character;
    return text;
  };
  for (int round = 0; round < 10'000; ++round) {
    const auto text = draw({"a", "a", "a", "é", "%"}, 8);
    const auto pattern = draw({"a", "a", "é", "%", "%", "%", "_", "\\%", "\\a"}, 6);
    const std::string expression = fmt::format("'{}' LIKE '{}'", joined(text), joined(pattern));
    ASSERT_EQ(evaluate_sql(expression), evaluate_sql(is_like(text, pattern) ? "true" : "false"))
        << expression;
  }
}

TEST(TextSearch, FindsWhatLiesAcrossTheEdgeOfAWindow) {
  for (int before = 4090; before < 4100; ++before) {
    EXPECT_EQ(evaluate_sql(fmt::format("strpos(repeat('a', {}) || 'bcdea', 'bcd')", before)),
              evaluate_sql(std::to_string(before + 1)));
  }
}

TEST(Trim, TellsCharactersApartInALongSet) {
  EXPECT_EQ(evaluate_sql("btrim('é𝄞aèa€é', repeat('a', 300) || 'é€𝄞')"), evaluate_sql("'è'::text"));
}

}  // namespace
}  // namespace spillway::sql
