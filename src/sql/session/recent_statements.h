// RecentStatements finds or makes the plans of one session.
//   R1. What it returns is planned for the schema that the session has now.
//   R2. A statement that the session repeats is found without a lock or a shared reference count.
//   R3. A plan that sees the session's uncommitted DDL is never given to another session.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/expression/binder.h"
#include "sql/parser/normalizer.h"
#include "sql/session/statement.h"

namespace spillway::sql {

class PlanCache;
class SessionState;

class RecentStatements {
 public:
  RecentStatements(SessionState& session, PlanCache& shared) : session_(session), shared_(shared) {}

  // For the extended protocol.
  const std::shared_ptr<Statement>& prepare(std::string_view text, std::span<const Type> parameter_types);

  // For simple queries. These give null if there is no plan, and what they give holds until the next call.
  const Plan* find_recent(std::string_view text) const;
  const Plan* find_or_plan(const Normalizer& normalized);
  const Plan* find_shared(std::string_view text);
  // `tree` is one statement at most, parsed from `text`.
  std::shared_ptr<const Plan> plan(std::string_view text, std::shared_ptr<const ParseTree> tree);

  bool is_current(const Plan& plan) const;
  // Fails with 0A000 if the statement's result would have other types than it had.
  void replan(Statement& statement);

 private:
  const std::shared_ptr<Statement>* find(std::string_view key, std::string_view text);
  const std::shared_ptr<Statement>* find_own(std::string_view key) const;
  const std::shared_ptr<Statement>& add(std::string_view key, std::string_view text,
                                        std::shared_ptr<const ParseTree> tree, ParameterTypes parameters);

  SessionState& session_;
  PlanCache& shared_;
  absl::flat_hash_map<std::string, std::shared_ptr<Statement>> recent_;
  std::shared_ptr<Statement> newest_;
  std::string key_;
};

}  // namespace spillway::sql
