// The lines that EXPLAIN shows, laid out as PostgreSQL's are with COSTS OFF.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/profile.h"
#include "sql/expression/expression.h"

namespace spillway::sql {

class Operator;

class Explanation {
 public:
  // For EXPLAIN ANALYZE. `whole` is shown at the first step. The profile must outlive the later calls.
  void show_measurements(const Profile& profile, const Measurements& whole, bool with_pages);

  // Begins a step of the plan. Its details and inputs follow.
  void step(std::string_view title);
  void detail(std::string_view label, std::string_view text);
  // These add nothing if there is no expression.
  void detail(std::string_view label, const Expression* expression);
  void detail(std::string_view label, Expressions expressions);
  void helpers_of(const Operator& scan);
  void input(const Operator& input);
  // The same, without going a level deeper.
  void root(const Operator& root);

  const std::vector<std::string>& lines();

 private:
  void end_step();

  const Profile* profile_ = nullptr;
  bool shows_pages_ = false;
  std::optional<Measurements> next_measurements_;  // Of the step that is about to begin.
  std::string pages_line_;                         // It follows the details of its step.
  std::vector<std::string> lines_;
  size_t depth_ = 0;
};

}  // namespace spillway::sql
