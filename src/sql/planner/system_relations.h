// Planning the relations and views of pg_catalog and information_schema.
#pragma once

#include "sql/executor/system_catalog.h"
#include "sql/planner/select.h"

namespace spillway::sql {

// Unless it is a view, it gets a last column tableoid.
PlannedQuery plan_system_relation(const SystemRelation& relation, Planner& planner);

// The columns of a view, which are known only once it has been planned.
std::vector<ResultColumn> describe_view(const SystemRelation& view, const SessionState& session);

// A sequence reads as a relation of one row.
std::vector<ResultColumn> sequence_columns();
// Those of a table, a view or a sequence, by name.
std::map<std::string, int16_t, std::less<>> column_numbers_of(const Object& relation);
// Nothing unless the statement stands in a trigger that has one of this name.
std::optional<PlannedQuery> plan_transition_table(const ast::ObjectName& name, Planner& planner);
PlannedQuery plan_sequence_row(const Sequence& sequence, Planner& planner);

}  // namespace spillway::sql
