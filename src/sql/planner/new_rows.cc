#include "sql/planner/new_rows.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/planner/row_sources.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

NewRows::NewRows(const Table& table, Slot row, ast::Identifiers columns,
                 ast::InsertStmt::Overriding overriding, Planner& planner)
    : table_(table),
      row_(row),
      named_columns_(columns.size()),
      overriding_(overriding),
      planner_(planner),
      defaults_(table.columns.size()) {
  for (const std::string_view name : columns) {
    const size_t column = target_column(table_, name);
    if (std::ranges::count(columns_, column) > 0) {
      fail(sqlstate::duplicate_column, R"(column "{}" specified more than once)", name);
    }
    columns_.push_back(column);
  }
  for (size_t column = 0; columns.empty() && column < table_.columns.size(); ++column) {
    columns_.push_back(column);
  }
}

std::vector<Assignment> NewRows::plan(ast::Exprs values, Clause& clause) {
  std::vector<const Expression*> bound;
  for (const ast::Expr& item : values) {
    if (const auto members = item.is<ast::Star>() ? clause.whole_row(item) : std::nullopt) {
      for (const RowMember& member : *members) bound.push_back(member.value);
    } else if (const Expression* constant =
                   item.is<ast::Literal>() && !last_constants_.empty() && bound.size() < columns_.size()
                       ? try_constant(item, columns_[bound.size()], clause)
                       : nullptr) {
      bound.push_back(constant);
    } else {
      bound.push_back(item.is<ast::DefaultValue>() ? nullptr : clause.bind(item));
    }
  }
  if (!last_constants_.empty() && bound.size() != given_columns_) fail_for_uneven_values();
  last_constants_.resize(table_.columns.size());
  return plan(bound);
}

// A literal takes four nodes on its way to the column's type, and a long list has a hundred thousand. The
// plan keeps one at most. Null if it is no constant, or has an error to raise in its turn.
const Expression* NewRows::try_constant(const ast::Expr& literal, size_t position, Clause& clause) try {
  const Column& column = table_.columns[position];
  scratch_.reset();
  Binder binder(scratch_, planner_.parameters(), &planner_);
  const Expression& value =
      *fold_constants(*binder.assign(binder.bind(literal, clause), column.type, column.name), scratch_);
  if (value.kind != ExpressionKind::constant) return nullptr;
  const Expression*& last = last_constants_[position];
  if (last == nullptr || !equivalent(*last, value))
    last = make_constant(value.type, value.constant, planner_.arena());
  return last;
} catch (const SqlError&) {
  return nullptr;
}

std::vector<Assignment> NewRows::plan(Expressions values) {
  if (values.size() > columns_.size()) {
    fail(sqlstate::syntax_error, "INSERT has more expressions than target columns");
  }
  if (values.size() < named_columns_) {
    fail(sqlstate::syntax_error, "INSERT has more target columns than expressions");
  }
  given_columns_ = std::max(given_columns_, values.size());
  std::vector<Assignment> row(table_.columns.size());
  for (size_t i = 0; i < values.size(); ++i) {
    const Column& column = table_.columns[columns_[i]];
    if (values[i] != nullptr) {
      const Expression* converted = planner_.binder().assign(
          values[i], NamedType{column.type, static_cast<uint32_t>(column.domain)}, column.name);
      row[columns_[i]].value = guard_.checked(columns_[i], converted, values[i]);
    }
  }
  for (Slot position = 0; position < row.size(); ++position) {
    row[position].slot = row_ + position;
    if (row[position].value == nullptr || !takes_given_value(table_.columns[position])) {
      row[position].value = default_of(position);
    }
  }
  return row;
}

bool NewRows::takes_given_value(const Column& column) const {
  if (!column.is_generated) {
    if (column.identity == Identity::none) return true;
    if (overriding_ == ast::InsertStmt::Overriding::user_value) return false;
    if (column.identity == Identity::by_default || overriding_ == ast::InsertStmt::Overriding::system_value)
      return true;
  }
  fail(sqlstate::generated_always, R"(cannot insert a non-DEFAULT value into column "{}")", column.name);
}

const Expression* NewRows::default_of(size_t position) {
  if (defaults_[position] == nullptr) {
    defaults_[position] = guard_.checked(position, plan_default(table_.columns[position], planner_));
  }
  return defaults_[position];
}

void NewRows::require_privilege() const {
  planner_.require_on_columns(table_, Privileges::insert, columns().first(given_columns_));
}

}  // namespace spillway::sql
