// A table's defaults and checks, bound for one statement. The catalog holds them as SQL text.
#pragma once

#include "sql/catalog/references.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/parser/deparse.h"
#include "sql/parser/parser.h"
#include "sql/planner/names.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

// These bind without folding, and fail on what may not appear in a definition.
const Expression* bind_default(const ast::Expr& expression, const Column& column, Planner& planner);
// Over a frame that is just the table's row.
const Expression* bind_check(const ast::Expr& expression, const Table& table, Planner& planner);
// These also read the literals that only an earlier version accepted.
const Expression* bind_default(const StoredExpression& stored, const Column& column, Planner& planner);
const Expression* bind_check(const StoredExpression& stored, const Table& table, Planner& planner);

// WHEN, over a frame of the old row and then the new one.
const Expression* bind_trigger_condition(const ast::Expr& expression, const Table& table, Planner& planner);
// For an index, over the frame of a check.
const Expression* bind_over_row(const ast::Expr& expression, const Table& table, Planner& planner);
// Its type may be unknown.
const Expression* bind_over_names(const ast::Expr& expression, const Names& names, Planner& planner);
// What ALTER COLUMN ... TYPE gives `column`, over a frame that is just the old table's row.
const Expression* bind_conversion(const ast::Expr& expression, const Table& old, const Column& column,
                                  Planner& planner);

// For text that is kept in the catalog. A literal such as '2024-01-01' or 'now' is read once, here, so that
// it means the same to sessions in other time zones and at later times.
void respell_time_literals(const Expression& bound, const TimeContext& time, Respellings& respellings);

// What the column gets when a statement gives it no value.
const Expression* plan_default(const Column& column, Planner& planner);
// These two are over a frame that is just the table's row.
const Expression* plan_generation(const Table& table, size_t position, Planner& planner);
const Expression* plan_check(const Check& check, const Table& table, Planner& planner);
// A condition that is true, or fails as the first of the domain's constraints that the value breaks. Null if
// it has none.
// If it is stable, it is not folded, so only a value that is really used can fail.
const Expression* plan_domain_rules(ObjectId domain, const Expression* value, Planner& planner,
                                    Stability stability = Stability::stable);
// The same for a column, over a frame that is just the table's row. Null too if it has no domain.
const Expression* plan_domain_rules(const Table& table, size_t column, Planner& planner);
// Its check, with `value` for VALUE.
const Expression* bind_domain_check(const ast::Expr& expression, const Expression* value, Planner& planner);

// An UPDATE lists the columns that it sets, so that the domains of the others are not checked.
TableWriter plan_writer(const Table& table, Planner& planner, std::span<const uint16_t> only_updated = {});

// The position of a column that a statement names. Fails with 42703.
size_t target_column(const Table& table, std::string_view name);

}  // namespace spillway::sql
