// pg_catalog, as far as tools and drivers read it (journal/catalog-queries.md).
//   M1. Its rows are computed from the session's schema when a query asks, so they cannot be stale.
//   M2. Queries are evaluated, never recognised. What the evaluator lacks gets 0A000.
// Such queries use recursion, LATERAL and regular expressions over a few hundred rows.
// They get a plain nested-loop evaluator of their own, which keeps all that out of the executor.
#pragma once

#include <memory>

#include "sql/executor/command.h"
#include "sql/planner/planner.h"

namespace spillway::sql::system {

// Whether it is a SELECT that reads the catalog or calls one of its functions.
bool is_catalog_query(const ast::Stmt& statement, const Plan& plan);

std::unique_ptr<Command> plan_catalog_query(const ast::Stmt& statement, Planner& planner);

}  // namespace spillway::sql::system
