// The lines that EXPLAIN shows, laid out as PostgreSQL's are with COSTS OFF.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/expression.h"

namespace spillway::sql {

class Operator;

class Explanation {
 public:
  // Begins a step of the plan. Its details and inputs follow.
  void step(std::string_view title);
  void detail(std::string_view label, std::string_view text);
  // These add nothing if there is no expression.
  void detail(std::string_view label, const Expression* expression);
  void detail(std::string_view label, Expressions expressions);
  void input(const Operator& input);

  const std::vector<std::string>& lines() const { return lines_; }

 private:
  std::vector<std::string> lines_;
  size_t depth_ = 0;
};

}  // namespace spillway::sql
