// SimpleQuery runs the texts of the simple protocol, mostly without the parser: it cuts a text into
// statements, replaces their literals with parameters, and finds the plans in the cache.
//   Q1. Nothing runs unless the whole text is valid syntax. A statement with a cached plan is.
//   Q2. Each statement is planned for the schema that those before it have left.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/run.h"
#include "sql/parser/normalizer.h"
#include "sql/session/recent_statements.h"

namespace spillway::sql {

class SimpleQuery {
 public:
  SimpleQuery(SessionState& session, RecentStatements& statements)
      : session_(session), statements_(statements), run_(session) {}

  void run(std::string_view text, size_t first_statement = 0);

 private:
  enum class IfMissing : uint8_t { plan, give_up };

  void split_and_check(std::string_view text);
  void split(std::string_view text);
  bool prefetch_if_cached(std::span<const std::string_view> pieces);
  void run_statement(std::string_view text, size_t index, bool is_first = true);
  const Plan& plan_with_literals(std::string_view text);
  const Plan* find_plan(std::string_view text, IfMissing if_missing);
  void bind_literals(const Plan& plan);

  SessionState& session_;
  RecentStatements& statements_;
  Normalizer normalizer_;
  std::span<const std::string_view> literals_;  // For the plan that was found last.
  std::vector<std::string_view> pieces_;
  Run run_;
};

}  // namespace spillway::sql
