// Planner is what all parts of one statement share while it is being planned: the schema, the
// binder, the slots of the frame, and the Plan that they add to.
#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "sql/executor/execution.h"
#include "sql/executor/plan.h"
#include "sql/expression/binding/binder.h"

namespace spillway::sql {

class Names;
struct CommonTable;

// A query around the one that is being planned.
struct EnclosingQuery {
  const Names* names;
  // Otherwise these are the relations to the left of a function in FROM, which it must not use.
  bool is_usable = true;
  // What the subquery uses of this query and those around it, and the slots in which it finds those values.
  std::vector<const Expression*> arguments = {};
  std::vector<Slot> argument_slots = {};
  bool has_volatile_subquery = false;
};

class Planner {
 public:
  Planner(Plan& plan, ParameterTypes& parameters)
      : plan_(plan), parameters_(parameters), binder_(plan.arena, parameters) {}

  Plan& plan() { return plan_; }
  const Schema& schema() const { return *plan_.schema; }
  Arena& arena() { return plan_.arena; }
  Binder& binder() { return binder_; }
  ParameterTypes& parameters() { return parameters_; }

  // Finds the table, or fails with 42P01, and has it locked whenever the plan runs.
  const Table& use_table(const ast::ObjectName& name);
  void use_table(const Table& table);

  // The first of `count` consecutive slots.
  Slot add_slots(size_t count);
  // A scan decodes only the columns that are used.
  void mark_used(const Expression& expression);
  void mark_used(Slot slot);
  bool is_used(Slot slot) const { return slot < used_.size() && used_[slot]; }

  // The expression with its constant parts computed. Null stays null.
  const Expression* fold(const Expression* expression);
  // Null if there are none.
  const Expression* all_of(Expressions conditions);

  // Has this place prefetched, as far as it is known from the parameters alone.
  void hint(const KeyHint& place);

  // Outermost first.
  std::vector<EnclosingQuery>& enclosing_queries() { return enclosing_queries_; }

  // WITH is accepted only at the head of a statement.
  void accept_with(const ast::WithClause* clause) { accepted_with_ = clause; }
  void check_with(const ast::WithClause* clause) const;
  void add_common_table(const CommonTable& table) { common_tables_.push_back(&table); }
  // Null if no entry so far has this name.
  const CommonTable* find_common_table(std::string_view name) const;
  std::vector<const CommonTable*>& common_tables_read() { return common_tables_read_; }

 private:
  Plan& plan_;
  ParameterTypes& parameters_;
  Binder binder_;
  std::vector<bool> used_;
  std::vector<EnclosingQuery> enclosing_queries_;
  const ast::WithClause* accepted_with_ = nullptr;
  std::vector<const CommonTable*> common_tables_;
  std::vector<const CommonTable*> common_tables_read_;
};

// Whether computing it once more, and early, changes nothing: it runs no subquery and draws no number.
inline bool is_safe_to_look_ahead(const Expression& value) {
  return !value.depends_on.is_volatile && !value.depends_on.statement;
}

[[noreturn]] void fail_undefined_table(const ast::ObjectName& name);

// Planning compares the entries of a list with one another, which takes quadratic time.
inline void limit_list(size_t entries, std::string_view list) {
  constexpr size_t most = 1664;
  if (entries > most) fail(sqlstate::too_many_columns, "{} can have at most {} entries", list, most);
}

}  // namespace spillway::sql
