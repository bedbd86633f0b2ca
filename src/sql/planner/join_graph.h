// JoinGraph is a group of joins as a flat list of parts, with what each must come after.
//   JG1. A left join adds the parts of its left side, and one part for its whole right side. So a table that
//        the query joins later may come before that side.
//   JG2. A left join whose added rows a condition would reject is an inner join. One that can neither add a
//        column nor repeat a row is left out.
//   JG3. What holds for one of several equal columns is tested for each, so that any of them may come first.
//   JG4. What all parts of an OR over several relations say, of one of them or of their join, is tested alone
//        too.
//   JG5. A left join of which IS NULL keeps only the rows without a match looks no further than the first
//        match.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/planner/from_clause.h"

namespace spillway::sql {

struct JoinGraph;

struct JoinPart {
  JoinKind kind = JoinKind::inner;
  RelationSet members = 0;
  RelationSet needs = 0;
  const Relation* relation = nullptr;           // Unless it is a left join.
  std::shared_ptr<const JoinGraph> right = {};  // Of a left join. Its conditions include ON.
  const JoinGroup* right_group = nullptr;       // What that was made from.
  Conditions on = {};                           // Of a semi or an anti join.
  bool may_lead =
      false;  // A semi join that may come before what it needs, as an inner join of its distinct rows.
  bool stops_at_match = false;  // JG5.
  std::vector<OrderKey> order =
      {};  // That of the request, with its own columns in place of equal ones (JG3).
};

// Whether it fails for a row in which all of these slots are NULL.
bool rejects_nulls_in(const Expression& condition, absl::FunctionRef<bool(Slot)> is_missing);

struct JoinCondition {
  const Expression* test;
  RelationSet relations;
  std::optional<Slot> equal_columns = {};  // Stands for the set of equal columns that it joins or restricts.
  bool is_implied = false;                 // Others leave it little or nothing to reject.
};

struct JoinGraph {
  // The request's conditions are added to those of the group.
  JoinGraph(const FromClause& from, const JoinGroup& group, const RowRequest& request, Planner& planner)
      : JoinGraph(from, group, group.conditions, request, planner) {}
  // With `own` in place of the group's. The group must outlive the graph.
  JoinGraph(const FromClause& from, const JoinGroup& group, Expressions own, const RowRequest& request,
            Planner& planner);

  // Those that can first be tested when the part is joined to these relations.
  std::vector<const JoinCondition*> completed_by(const JoinPart& part, RelationSet joined) const;
  // What the rows of the part, or for a left join those of the join, must then pass.
  Conditions tests_of(const JoinPart& part, RelationSet joined) const;
  // Whether the part then has at most one row for each of theirs, by a unique key.
  bool finds_one_row(const JoinPart& part, RelationSet joined, Planner& planner) const;

  RelationSet members = 0;
  std::vector<JoinPart> parts;
  std::vector<JoinCondition> conditions;
  Conditions gate;  // Such as 1 = 0, which is tested once before anything is read.
  Conditions last;  // Such as random() < 0.5, which is tested once for each result.
};

}  // namespace spillway::sql
