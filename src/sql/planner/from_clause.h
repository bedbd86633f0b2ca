// FromClause reads FROM into the relations that a query joins, and the names that they give it.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/operators/join.h"
#include "sql/planner/access_path.h"
#include "sql/planner/names.h"
#include "sql/planner/select.h"

namespace spillway::sql {

// One bit for each relation, by its position in the FromClause.
using RelationSet = uint64_t;

// Where the value in a slot comes from.
struct SlotOrigin {
  std::string alias;
  const Table* table = nullptr;  // Null unless the value is a column of a table.
  Slot row = 0;                  // The first slot of that table's row, which tells two readings of it apart.
  size_t column = 0;
};

// A table, a subquery or a function in FROM.
struct Relation {
  bool holds(Slot slot) const { return has_column(slot) || slot == witness; }
  bool has_column(Slot slot) const { return slot >= first && slot < first + width; }
  TableSlots table_slots() const { return {table, first}; }
  SlotOrigin origin_of(Slot slot) const {
    return origins.empty() || slot == witness ? SlotOrigin{alias, table, first, slot - first}
                                              : origins[slot - first];
  }

  std::string alias;
  Slot first = 0;
  size_t width = 0;
  const Table* table = nullptr;
  BoundPointer query = {};  // If it is not a table.
  bool is_fixed = false;    // Its rows are the same throughout the statement, as those of the catalog are.
  RelationSet needs = 0;    // Those to its left whose values it reads, if it is LATERAL.
  std::vector<SlotOrigin> origins = {};  // For each slot, if it is a FULL JOIN.
  // For the right side of a left join that nothing had read before its ON: how often that reads it.
  std::optional<size_t> uses_by_own_join = {};
  bool is_uncorrelated = false;      // It has the same rows in each run of a correlated subquery.
  std::optional<Slot> witness = {};  // True in each of its rows (names.h).
  bool is_common_table = false;      // An entry of WITH.
};

class BoundSelect;
struct JoinGroup;

// A relation, or a left join of two groups whose ON clause is among the right one's conditions.
struct JoinItem {
  RelationSet members = 0;
  Relation* relation = nullptr;
  std::vector<JoinGroup> sides;
  JoinKind kind = JoinKind::inner;  // Of a relation.
  Conditions on = {};               // Of a semi or an anti join.
};

// An EXISTS, a NOT EXISTS or an IN.
struct SemiJoin {
  JoinKind kind;
  BoundPointer query;
  Conditions on;
};

// Items that may be joined in any order.
struct JoinGroup {
  RelationSet members() const;
  // With those of the left sides of its left joins.
  Conditions conditions_of_all_rows() const;
  void merge(JoinGroup other);

  std::vector<JoinItem> items;
  Conditions conditions;
};

class FromClause {
 public:
  explicit FromClause(Planner& planner) : planner_(planner) {}

  // For grouping sets, which may leave out one column and keep another that has the same definition. Call it
  // first.
  void keep_columns_apart() { keeps_columns_apart_ = true; }

  void add(const ast::FromItem& item) { add(read(item)); }
  // For VALUES and UNION, which are ordered and limited like a SELECT * from their rows.
  void add_unnamed(BoundPointer query);
  void add_semi_join(SemiJoin join);
  void add_left_join(BoundPointer outer, BoundPointer inner, const Conditions& on);
  void add_folded_conditions(Expressions folded) {
    group_.conditions.insert(group_.conditions.end(), folded.begin(), folded.end());
  }
  // Removes and returns the conditions that read one of these slots.
  Conditions take_conditions(absl::FunctionRef<bool(Slot)> is_read);
  // For the table that an UPDATE or a DELETE changes.
  void add_target(const TableSlots& slots, std::string alias);
  // For that of MERGE, which is joined to all the rest.
  void join_target(const TableSlots& slots, std::string alias, const Expression* on, bool keeps_unmatched);
  void add_condition(const Expression* condition) { add_condition(condition, group_); }

  const Names& names() const { return names_; }
  const JoinGroup& group() const { return group_; }
  const std::deque<Relation>& relations() const { return relations_; }
  // Whether an outer join may give rows without it.
  bool is_nullable(const Relation& table) const { return (relations_holding(table.first) & nullable_) != 0; }
  // The columns of its tables that its LATERAL items, or the ON clauses of its outer joins, read.
  const std::vector<const Expression*>& lateral_inputs() const { return lateral_inputs_; }

  const Relation* relation_holding(Slot slot) const;
  // Nothing unless the value is a column of one of its relations.
  std::optional<SlotOrigin> origin_of(const Expression& value) const;
  std::optional<double> distinct_values(const Expression& value) const;
  RelationSet relations_holding(Slot slot) const;
  RelationSet relations_in(const Expression& expression) const;
  // The other relations that must be joined before these can be.
  RelationSet needed_by(RelationSet members) const;
  // The slots of these relations that the query reads.
  std::vector<Slot> used_slots(RelationSet members) const;

 private:
  struct Part {
    JoinGroup group;
    Names names;
  };

  static constexpr size_t max_relations = 32;

  void add(Part part);
  Part read(const ast::FromItem& item);
  Part read(const ast::SubqueryRef& subselect);
  Part read(const ast::FunctionRef& function);
  Part read(const ast::JoinRef& join);
  Part read_lateral(const ast::SubqueryRef& subselect);
  std::optional<Part> as_computed_columns(const BoundSelect& query, const ast::Alias& alias);
  bool may_join_on(Expressions arguments) const;
  void make_nullable(Part& side);
  Part beside_left_items(absl::FunctionRef<Part()> read_item);
  Part add_lateral(PlannedQuery query, std::string name, const ast::Alias& alias);
  void note_lateral_inputs(Expressions values);
  Part add_query(BoundPointer query, std::string name, const ast::Alias& alias);
  Part add_query(PlannedQuery query, std::string name, const ast::Alias& alias) {
    return add_query(as_bound_query(std::move(query), planner_), std::move(name), alias);
  }
  Part add_relation(Relation relation, NamedValues columns, const ast::Alias& alias = {});
  NamedValues merge_columns(const ast::JoinRef& join, const Names& left, const Names& right,
                            Conditions& equalities);
  void add_condition(const Expression* condition, JoinGroup& group);
  static void rename_columns(NamedValues& columns, const ast::Alias& alias);

  // full_join.cc
  Part read_full_join(const ast::JoinRef& join);

  // named_relations.cc
  Part read(const ast::TableRef& reference);
  void name_fields(Names& names, const ast::FunctionRef& function, Type row_type);
  void keep_present_columns(Names& names, NamedValues present) const;
  Part read_relation(const Object& relation);
  Part read_view(const StoredView& view);
  Part merge_view(const ast::SelectStmt& query);

  Planner& planner_;
  std::deque<Relation> relations_;
  JoinGroup group_;
  Names names_;
  RelationSet nullable_ = 0;
  bool is_on_nullable_side_ = false;     // Of an outer join, for the item that is being read.
  bool is_right_of_outer_join_ = false;  // Likewise.
  bool is_left_of_join_ = false;         // That item is all of a left side, which must have a relation.
  RelationSet left_of_subquery_ = 0;     // The left side of a left join whose whole right side is that item.
  bool keeps_columns_apart_ = false;
  size_t computing_levels_ = 0;  // The merged views around that item that compute columns.
  size_t merged_relations_ = 0;  // How many more there are because views have been merged.
  std::vector<const Expression*> lateral_inputs_;
  std::vector<const Names*> left_sides_;  // Of the joins whose right side is being read.
  const FromClause* around_ = nullptr;    // The one with the FULL JOIN, if this is a side of one.
};

}  // namespace spillway::sql
