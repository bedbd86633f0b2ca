// RecentStatements finds or makes the plans of one session.
//   N1. What it returns is planned for the schema that the session has now.
//   N2. A statement that the session repeats is found without a lock or a shared reference count.
//   N3. A plan for a schema that only this session has never enters the shared cache.
//   N4. A literal such as 'today' keeps the meaning that it had at its Parse. As in PostgreSQL, it is read
//       again only if the statement's own tables or the search path have changed. So such statements share
//       only a plan.
//   N5. A statement that was planned again has kept the old types of its parameters, so no Parse is given it.
//   N6. A label of an enum likewise keeps its value when that is renamed. No other statement is given such a
//       plan.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "sql/expression/binding/binder.h"
#include "sql/parser/normalizer.h"
#include "sql/session/statement.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {

class PlanCache;
class SessionState;

class RecentStatements {
 public:
  RecentStatements(SessionState& session, PlanCache& shared) : session_(session), shared_(shared) {}

  // For the extended protocol.
  std::shared_ptr<Statement> prepare(std::string_view text, std::span<const Type> parameter_types);
  // The same for one that the profile has. Fails as current_plan() does.
  std::shared_ptr<Statement> prepare(const StatementDefinition& definition);
  // Null unless this session has prepared it lately. It cannot fail, and holds until a statement is planned.
  Statement* find_prepared(std::string_view text, std::span<const Type> parameter_types);

  // For simple queries. What these give holds until the next call.
  const Plan* find_recent(std::string_view text) const;
  const Plan* find_cached(std::string_view key);
  // Null on any error: the original text may still be valid, and otherwise gives the right one.
  const Plan* try_plan(const Normalizer& normalized);
  const Plan& plan(std::string_view text);

  // Lets go of what plan() gave, which may be large.
  void forget_newest() { newest_.reset(); }

  // For a statement whose plan is not reusable. The new one may have other columns.
  std::shared_ptr<Statement> prepare_again(const Statement& statement);
  // Plans it again if need be. Fails with 0A000 if its result would then have other names or types.
  const Plan& current_plan(Statement& statement);

 private:
  void make_key(std::string_view text, std::span<const Type> parameter_types);
  const std::shared_ptr<Statement>* find(std::string_view key);
  const std::shared_ptr<Statement>* find_own(std::string_view key) const;
  std::shared_ptr<Statement> prepare_with_labels(std::string_view text,
                                                 const std::vector<Type>& parameter_types,
                                                 const std::vector<EnumLiteral>& labels);
  void redefine(const StatementDefinition& old, const Statement& statement);
  std::shared_ptr<Plan> plan_text(std::string_view text, ParameterTypes parameters);
  const std::shared_ptr<Statement>& add(std::string_view key, std::string_view text,
                                        ParameterTypes parameters);
  const std::shared_ptr<Statement>& remember(std::string_view key, std::shared_ptr<Statement> statement);

  SessionState& session_;
  PlanCache& shared_;
  HashMap<std::string, std::shared_ptr<Statement>> recent_;
  std::shared_ptr<Statement> newest_;
  std::string key_;
};

}  // namespace spillway::sql
