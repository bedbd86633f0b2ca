// WhereClause binds WHERE, and turns those of its parts that are EXISTS, NOT EXISTS or IN into semi and anti
// joins. The planner can then begin with the subquery, hash it, or look its rows up with the misses
// overlapping.
//   WC1. A subquery that is volatile, locks rows or has a LIMIT of its own keeps running as it was written.
//   WC2. NOT IN is no anti join, since one NULL in the subquery makes it fail for every row.
//   WC3. In `$1 IS NULL OR EXISTS (...)` it becomes a join for the parameters that leave nothing else.
#pragma once

#include <memory>
#include <vector>

#include "sql/executor/query.h"
#include "sql/planner/clause.h"
#include "sql/planner/from_clause.h"

namespace spillway::sql {

class WhereClause final : private Clause {
 public:
  // `where` may be null. The names must last as long as this does.
  WhereClause(const ast::Expr* where, const Names& names, Planner& planner);

  struct Parts {
    Conditions conditions;
    std::vector<SemiJoin> joins = {};
    Conditions rechecks = {};  // The joins as conditions once more, for a row that has changed (recheck.h).
  };

  enum class Joins : uint8_t { none, plain, rechecked };

  // Call it once. `from` will be given the joins.
  Parts split(Joins joins, const FromClause& from);

 private:
  struct Candidate {
    const ast::Expr* written;
    const ast::SubqueryExpr* link;
    InnerQuery* inner = nullptr;
    std::shared_ptr<BoundSelect> query = {};
    EnclosingQuery passed = {};
  };

  void find_candidates(const ast::Expr& node);
  PlannedSubquery subquery(const ast::SubqueryExpr& link) override;
  std::optional<SemiJoin> as_join(const Expression& condition, const Candidate& candidate);
  bool reads_own_row(const Expression& value) const;

  std::vector<Candidate> candidates_;
  const Expression* condition_ = nullptr;
};

}  // namespace spillway::sql
