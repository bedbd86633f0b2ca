// Compiler turns the parse tree of one catalog query into a Query. Ordinary expressions are left to
// the Binder, so they mean the same here as anywhere else.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "sql/planner/planner.h"
#include "sql/system/raw_tree.h"
#include "sql/system/select.h"

namespace spillway::sql::system {

class SelectScope;

class Compiler {
 public:
  using Computation = std::function<Value(Evaluation& evaluation, std::span<const Value> arguments)>;

  explicit Compiler(Planner& planner) : planner_(planner) {}

  Query statement(const PgQuery__SelectStmt& statement);
  // `outer` may be null.
  Query query(const PgQuery__SelectStmt& statement, SelectScope* outer);
  Query relation(const PgQuery__RangeVar& name);

  // Gives the query's columns their slots.
  Source source(std::string alias, Query query);
  ExpressionList columns_of(const Source& source);
  Slot add_slots(size_t count) { return std::exchange(slots_, slots_ + count); }
  size_t slots() const { return slots_; }

  const Expression* computed(Type type, Expressions arguments, Computation computation);
  // Fails unless there is a cast of that strength.
  const Expression* coerced(const Expression* expression, Type type, Coercion coercion = Coercion::implicit);

  Binder& binder() { return planner_.binder(); }
  Arena& arena() { return planner_.arena(); }

 private:
  void define(const PgQuery__CommonTableExpr& definition, bool recursive, SelectScope* outer);
  Query recursion(const PgQuery__CommonTableExpr& definition, SelectScope* outer);
  Query united(Query left, Query right);
  Query converted(Query query, const std::function<const Expression*(size_t, const Expression*)>& convert);

  Planner& planner_;
  std::vector<std::pair<std::string_view, Query>> common_tables_;  // The innermost come last.
  Slot slots_ = 0;
  size_t sources_ = 0;
};

// Gives the first columns these names, as an alias does.
void rename_columns(Query& query, NodeList names);

}  // namespace spillway::sql::system
