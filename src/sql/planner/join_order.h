// Choosing the order of a query's joins, and for each whether it looks rows up or hashes them.
//   JO1. It is dynamic programming over the sets of parts, of which it keeps the cheapest few of each size.
//   JO2. No estimate can make it read all of a table for each outer row, where a hash table would serve.
#pragma once

#include <optional>
#include <vector>

#include "sql/planner/join_graph.h"

namespace spillway::sql {

// How often some joins are started.
struct Starts {
  double expected = 1;
  bool is_once = true;      // For certain.
  bool is_limited = false;  // A LIMIT may leave far fewer than expected.
};

struct BulkJoin;

struct JoinStep {
  const JoinPart* part = nullptr;
  double starts = 1;
  bool takes_request = false;  // It is chosen for the order and the limit of the whole.
  bool is_hashed = false;
  std::shared_ptr<const BulkJoin> bulk = {};          // In place of that. The rows lose their order.
  std::optional<double> lookups_before_hashing = {};  // If the rows can be looked up as well.
};

struct JoinOrder {
  std::vector<JoinStep> steps;
  Estimate estimate;  // For all starts together.
};

// The request's conditions are in the graph.
JoinOrder choose_join_order(const JoinGraph& graph, const RowRequest& request, Starts starts,
                            const FromClause& from, Planner& planner);

// Nothing unless all parts but the last find one row by a key. It needs no estimate.
std::optional<std::vector<JoinStep>> obvious_join_order(const JoinGraph& graph, Planner& planner);

// The tests of one relation, as a hash table of its rows would apply them.
struct HashedTests {
  // A table that `lasts` is kept for the whole statement, whatever becomes of the rows of outer queries.
  HashedTests(const JoinPart& part, Expressions tests, const FromClause& from, bool lasts);

  Conditions on_input;
  std::vector<std::pair<const Expression*, size_t>> equalities;  // With the position of the relation's side.
  Conditions on_matches;
};

// A join that reads all of a part once, and no row by an outer one (executor/operators/hash_join.h).
struct BulkJoin {
  HashedTests tests;
  std::shared_ptr<const JoinGraph> right =
      {};                          // Of a left join, with only the conditions that name nothing else.
  bool hashes_outer_rows = false;  // Only for a left join, whose sides cannot change places otherwise.
  bool is_lookup = false;          // The right side fits into a HashLookup, which helpers can share.
};

// For a semi join that leads under a LIMIT: the order in which it can drop duplicates as they come.
std::optional<OrderKey> key_to_stream_by(const JoinStep& step, const RowRequest& of_whole,
                                         const FromClause& from);

// What is asked of one part for each outer row.
RowRequest request_for(const JoinStep& step, RelationSet joined, Expressions tests,
                       const RowRequest& of_whole);

}  // namespace spillway::sql
