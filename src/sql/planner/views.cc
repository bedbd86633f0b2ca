#include "sql/planner/views.h"

#include <algorithm>

#include "sql/catalog/references.h"

namespace spillway::sql {

namespace {

constexpr size_t max_view_depth = 100;
// Each level of views may read the one below several times, and each reading parses the text again.
constexpr size_t max_view_readings = 4096;

const Names no_names;

std::string_view query_of(const StoredView& view, Planner& planner) {
  size_t depth = 0;
  for (const ViewContext* context = &planner.view_context(); context != nullptr; context = context->outer) {
    if (context->view == &view) {
      fail(sqlstate::invalid_object_definition, R"(infinite recursion detected in rules for relation "{}")",
           view.name);
    }
    ++depth;
  }
  if (depth > max_view_depth)
    fail(sqlstate::statement_too_complex, "views can be nested at most {} deep", max_view_depth);
  if (planner.plan().views.size() == max_view_readings) {
    fail(sqlstate::statement_too_complex, "a statement can read views at most {} times", max_view_readings);
  }
  check_stack_depth();
  // A materialized one is locked as the table that it is.
  if (planner.schema().find<Table>(view.id) == nullptr) planner.plan().views.push_back(&view);
  planner.note_catalog_read();
  return view.query;
}

}  // namespace

const ast::SelectStmt& select_in(const ParseTree& tree) {
  const auto* select =
      tree.statements().size() == 1 ? tree.statements().front().as<ast::SelectStmt>() : nullptr;
  if (select == nullptr) fail(sqlstate::data_corrupted, "the text of a view is not a query");
  return *select;
}

ViewScope::ViewScope(Planner& planner, const StoredView& view)
    : ViewScope(planner, query_of(view, planner), &view) {}

// The one enclosing query stands for the reader, which must learn whether the view is volatile.
ViewScope::ViewScope(Planner& planner, std::string_view query, const StoredView* view)
    : planner_(planner), tree_(query), outer_(planner.view_context()), enclosing_queries_{{&no_names}} {
  planner.view_context() = {view, &outer_};
  planner.binder().set_in_view(view != nullptr);
  planner.enclosing_queries().swap(enclosing_queries_);
  planner.common_tables().swap(common_tables_);
  std::swap(planner.plan().search_path, search_path_);
}

ViewScope::~ViewScope() {
  for (EnclosingQuery& query : enclosing_queries_) {
    query.has_volatile_subquery |= planner_.enclosing_queries().front().has_volatile_subquery;
  }
  if (outer_.uses != nullptr) {  // The later ones are in another text.
    planner_.binder().time_literals().resize(time_literals_);
    planner_.binder().name_literals().resize(name_literals_);
  }
  planner_.view_context() = outer_;
  planner_.binder().set_in_view(outer_.view != nullptr);
  planner_.enclosing_queries().swap(enclosing_queries_);
  planner_.common_tables().swap(common_tables_);
  std::swap(planner_.plan().search_path, search_path_);
}

bool is_fault_of_query(const SqlError& error) {
  return std::ranges::any_of(std::array{"0A", "22", "42", "54"},
                             [&](std::string_view kind) { return error.state.code.starts_with(kind); });
}

NamedValues as_bound(const NamedValues& columns, const RelationBinding& binding) {
  NamedValues bound;
  for (const auto& [number, name] : binding.columns) {
    const auto found = std::ranges::lower_bound(columns, number, {}, &NamedValue::column_number);
    bound.push_back(found != columns.end() && found->column_number == number ? *found : NamedValue());
    bound.back().name = name;
  }
  return bound;
}

void ViewUses::note_star(const ast::Star& star, const Names& names) {
  if (star.position == 0) return;
  stars[star.position - 1] = {star.table.empty() ? names.aliases() : std::vector{std::string(star.table)},
                              names.select_list(star.table)};
}

void ViewUses::note_star(const ast::SelectItem& entry, std::string_view table, const Names& names) {
  stars[entry.position - 1] = {{std::string(table)}, names.select_list(table), /*is_selection=*/true};
}

void ViewUses::note_relation(const ast::TableRef& reference, ObjectId relation, std::string_view schema,
                             const NamedValues& columns) {
  RelationBinding binding{static_cast<uint32_t>(reference.table.position - 1), !reference.alias.name.empty(),
                          relation, std::string(schema), std::string(reference.table.name)};
  for (const NamedValue& column : columns) binding.columns.push_back({column.column_number, column.name});
  relations.push_back({std::move(binding), columns});
}

void ViewUses::note_literals_in(const ast::Expr& expression) {
  for_each_name_literal(expression, [&](const ast::Literal& literal, TypeId kind) {
    if (kind == TypeId::regclass) sequence_literals.push_back({literal.offset, kind, literal.text});
  });
}

}  // namespace spillway::sql
