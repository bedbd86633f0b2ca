#include "sql/executor/explanation.h"

#include <fmt/format.h>

#include "sql/executor/operator.h"
#include "sql/expression/tree.h"

namespace spillway::sql {
namespace {

constexpr size_t indent = 6;

}  // namespace

void Explanation::step(std::string_view title) {
  lines_.push_back(fmt::format("{:>{}}{}", depth_ == 0 ? "" : "->  ", depth_ * indent, title));
}

void Explanation::detail(std::string_view label, std::string_view text) {
  lines_.push_back(fmt::format("{:{}}{}: {}", "", depth_ * indent + 2, label, text));
}

void Explanation::detail(std::string_view label, const Expression* expression) {
  if (expression != nullptr) detail(label, to_string(*expression));
}

void Explanation::detail(std::string_view label, Expressions expressions) {
  std::vector<std::string> texts;
  for (const Expression* expression : expressions) texts.push_back(to_string(*expression));
  if (!texts.empty()) detail(label, fmt::format("{}", fmt::join(texts, ", ")));
}

void Explanation::input(const Operator& input) {
  ++depth_;
  input.explain(*this);
  --depth_;
}

}  // namespace spillway::sql
