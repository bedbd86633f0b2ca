// The methods of TableDraft for generated columns.
#include "sql/catalog/index_withdrawal.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/parser/deparse.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

void TableDraft::set_generation(size_t position, const ast::Expr& written) {
  Column& column = table_.columns[position];
  const Expression& bound = *bind_conversion(written, table_, column, planner_);
  if (reads_column(bound, [&](uint32_t other) { return table_.columns[other].is_generated; }))
    fail(sqlstate::invalid_object_definition, "cannot use a generated column in a generation expression");
  if (std::ranges::count(partition_columns(table_), position) > 0)
    fail(sqlstate::invalid_object_definition, "cannot use generated column in partition key");
  sql::visit(bound, [](const Expression& node) {
    const StoredCall* call = StoredCall::of(node);
    if (call != nullptr ? call->function().volatility == Volatility::immutable
                        : node.stability == Stability::immutable)
      return true;
    fail(sqlstate::invalid_object_definition, "generation expression is not immutable");
  });
  if (old_) require_right_to_call(bound, execution_.session());
  // Without the table's name, since partitions copy the text.
  column.default_text = requalified(stored_text(written, bound, table_, execution_), table_);
}

const Expression* TableDraft::generated_from_old_row(size_t position) {
  return rewrite(*plan_generation(table_, position, planner_), planner_.arena(),
                 [&](const Expression& node) -> const Expression* {
                   if (node.kind != ExpressionKind::column) return nullptr;
                   const ColumnOrigin& origin = origins_[node.index];
                   if (origin.value == nullptr)
                     return make_column(*origin.column, node.type, node.name, planner_.arena());
                   reject(origin.value->depends_on.is_volatile,
                          "generating a column from a volatile value of the same statement");
                   return origin.value;
                 });
}

std::vector<std::string> TableDraft::columns_generated_from(std::string_view column) {
  std::vector<std::string> names;
  for (const Column& other : table_.columns) {
    // A cascade may have taken its expression already.
    if (other.is_generated && !other.default_text.empty() && mentions_column(other.default_text, column))
      names.push_back(other.name);
  }
  return names;
}

void TableDraft::drop_expression(const ast::DropExpression& change) {
  Column& column = table_.columns[target_column(table_, change.column)];
  if (column.is_outdated) fail_outdated_column(table_, column);  // Its values would pass for data.
  column.is_unchecked &= column.domain != ObjectId{};
  if (std::exchange(column.is_generated, false)) return column.default_text.clear();
  if (change.if_exists) return;
  fail(sqlstate::object_not_in_prerequisite_state,
       R"(column "{}" of relation "{}" is not a stored generated column)", column.name, table_.name);
}

}  // namespace spillway::sql
