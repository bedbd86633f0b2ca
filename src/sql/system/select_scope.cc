#include "sql/system/select_scope.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/system/object_names.h"

namespace spillway::sql::system {
namespace {

constexpr size_t max_output_columns = 1664;

void refuse_rare_clauses(const PgQuery__SelectStmt& statement) {
  const bool distinct_on = statement.n_distinct_clause > 0 &&
                           statement.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET;
  if (distinct_on || statement.into_clause != nullptr || statement.n_values_lists > 0 ||
      statement.n_window_clause > 0 || statement.n_locking_clause > 0 ||
      statement.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES) {
    unsupported("DISTINCT ON, INTO, VALUES, WINDOW, FOR UPDATE or WITH TIES in a query on the catalog");
  }
}

}  // namespace

Query SelectScope::compile(const PgQuery__SelectStmt& statement) {
  for (const Node* item : nodes(statement.from_clause, statement.n_from_clause)) add_from(*item);
  if (statement.where_clause != nullptr) add_where(*statement.where_clause);
  past_where_ = true;
  for (const Node* target : nodes(statement.target_list, statement.n_target_list)) {
    add_target(*target->res_target);
  }

  for (const Node* key : nodes(statement.group_clause, statement.n_group_clause)) {
    select_->group_keys.push_back({output_or_expression(*key, false)});
  }
  select_->having = bind_clause(statement.having_clause, TypeId::boolean, "HAVING");
  select_->distinct = statement.n_distinct_clause > 0;
  return finish(statement);
}

Query SelectScope::compile_union(const PgQuery__SelectStmt& statement, Query both_sides) {
  add_source(std::move(both_sides), "", nullptr);
  add_all_columns("");
  select_->distinct = !statement.all;
  return finish(statement);
}

Query SelectScope::finish(const PgQuery__SelectStmt& statement) {
  refuse_rare_clauses(statement);
  select_->order = ordering(nodes(statement.sort_clause, statement.n_sort_clause), true);
  SelectScope without_columns(compiler_, outer_);
  select_->offset = without_columns.bind_clause(statement.limit_offset, TypeId::int8, "OFFSET");
  select_->limit = without_columns.bind_clause(statement.limit_count, TypeId::int8, "LIMIT");

  select_->is_grouped |= !select_->group_keys.empty() || select_->having != nullptr;
  if (select_->is_grouped) {
    if (select_->numbering) unsupported("a window function over groups");
    for (const Expression* output : select_->outputs) check_grouped(*output);
    for (const SortKey& key : select_->order) check_grouped(*key.value);
    if (select_->having != nullptr) check_grouped(*select_->having);
  }
  return {columns_, [select = select_](Evaluation& evaluation) { return select->run(evaluation); }};
}

const Expression* SelectScope::bind(const Node& node) {
  Arena arena;
  const Expression* bound = compiler_.binder().bind(Transformer(arena).expression(node), *this);
  check_references_keep_their_names(*bound);
  return bound;
}

const Expression* SelectScope::bind_clause(const Node* node, Type type, std::string_view clause) {
  return node == nullptr ? nullptr : compiler_.binder().require(bind(*node), type, clause);
}

// Commas and joins become one chain, which means the same as long as no join is nested on the right.
void SelectScope::add_from(const Node& item) {
  if (item.node_case == PG_QUERY__NODE__NODE_RANGE_VAR) {
    add_source(compiler_.relation(*item.range_var), item.range_var->relname, item.range_var->alias);
  } else if (item.node_case == PG_QUERY__NODE__NODE_RANGE_SUBSELECT) {
    const PgQuery__RangeSubselect& inner = *item.range_subselect;
    add_source(compiler_.query(*inner.subquery->select_stmt, inner.lateral ? this : outer_), "", inner.alias);
  } else if (item.node_case == PG_QUERY__NODE__NODE_RANGE_FUNCTION) {
    add_function_source(*item.range_function);
  } else if (item.node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
    const PgQuery__JoinExpr& join = *item.join_expr;
    const bool is_outer = join.jointype == PG_QUERY__JOIN_TYPE__JOIN_LEFT;
    if ((!is_outer && join.jointype != PG_QUERY__JOIN_TYPE__JOIN_INNER) || join.is_natural ||
        join.join_using_alias != nullptr || join.alias != nullptr ||
        join.rarg->node_case == PG_QUERY__NODE__NODE_JOIN_EXPR) {
      unsupported("a join on the catalog other than a plain inner or left one");
    }
    const size_t first_source = select_->sources.size();
    add_from(*join.larg);
    add_from(*join.rarg);
    select_->sources.back().is_outer = is_outer;
    add_using_columns(join, first_source);
    if (const Expression* on = bind_clause(join.quals, TypeId::boolean, "JOIN/ON")) {
      select_->sources.back().join_conditions = {on};
    }
  } else {
    unsupported(kind_name(item));
  }
}

void SelectScope::add_using_columns(const PgQuery__JoinExpr& join, size_t first_source) {
  Source& right = select_->sources.back();
  for (const Node* node : nodes(join.using_clause, join.n_using_clause)) {
    const std::string& name = right.using_columns.emplace_back(string_of(*node));
    const Expression* on_left = column("", name);
    const Expression* on_right = column(right.alias, name);
    const bool is_plain = is_own_column(*on_left) &&
                          on_left->index >= select_->sources[first_source].first_slot &&
                          on_right->index >= right.first_slot && on_left->type == on_right->type;
    if (!is_plain) unsupported("this use of USING on the catalog");
    right.join_conditions.push_back(compiler_.binder().apply_operator("=", on_left, on_right));
  }
}

void SelectScope::add_source(Query query, std::string_view name, const PgQuery__Alias* alias) {
  if (alias != nullptr) rename_columns(query, nodes(alias->colnames, alias->n_colnames));
  select_->sources.push_back(
      compiler_.source(std::string(alias != nullptr ? alias->aliasname : name), std::move(query)));
}

// Each conjunct is tested as early as it can be. That is all the optimisation there is.
void SelectScope::add_where(const Node& condition) {
  if (condition.node_case == PG_QUERY__NODE__NODE_BOOL_EXPR &&
      condition.bool_expr->boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR) {
    for (const Node* part : nodes(condition.bool_expr->args, condition.bool_expr->n_args)) add_where(*part);
    return;
  }
  sources_used_ = 0;
  const Expression* bound = bind_clause(&condition, TypeId::boolean, "WHERE");
  (sources_used_ == 0 ? select_->preconditions : select_->sources[sources_used_ - 1].filters)
      .push_back(bound);
}

void SelectScope::add_target(const PgQuery__ResTarget& target) {
  if (columns_.size() >= max_output_columns) fail(sqlstate::too_many_columns, "too many output columns");
  if (target.val->node_case == PG_QUERY__NODE__NODE_COLUMN_REF) {
    const NodeList fields = nodes(target.val->column_ref->fields, target.val->column_ref->n_fields);
    if (fields.back()->node_case == PG_QUERY__NODE__NODE_A_STAR) {
      return add_all_columns(fields.size() > 1 ? string_of(*fields[fields.size() - 2]) : "");
    }
  }
  const Expression* output = bind_value(*target.val);
  select_->outputs.push_back(output);
  columns_.push_back({*target.name != '\0' ? target.name : default_column_name(*target.val), output->type});
}

void SelectScope::add_all_columns(std::string_view table) {
  bool found = false;
  for (const Source& source : select_->sources) {
    if (!table.empty() && source.alias != table) continue;
    if (table.empty() && !source.using_columns.empty())
      unsupported("a * over a join with USING on the catalog");
    found = true;
    std::ranges::copy(compiler_.columns_of(source), std::back_inserter(select_->outputs));
    std::ranges::copy(source.query.columns, std::back_inserter(columns_));
  }
  if (!found) fail(sqlstate::undefined_table, R"(missing FROM-clause entry for "{}.*")", table);
}

const Expression* SelectScope::output_or_expression(const Node& node, bool outputs_by_name) {
  if (node.node_case == PG_QUERY__NODE__NODE_A_CONST &&
      node.a_const->val_case == PG_QUERY__A__CONST__VAL_IVAL) {
    const int position = node.a_const->ival->ival;
    if (position < 1 || position > std::ssize(columns_)) {
      fail(sqlstate::invalid_column_reference, "position {} is not in select list", position);
    }
    return select_->outputs[position - 1];
  }
  if (outputs_by_name && node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF &&
      node.column_ref->n_fields == 1) {
    const auto named =
        std::ranges::find(columns_, string_of(*node.column_ref->fields[0]), &ResultColumn::name);
    if (named != columns_.end()) return select_->outputs[named - columns_.begin()];
  }
  return bind_value(node);
}

Ordering SelectScope::ordering(NodeList clause, bool may_name_outputs) {
  Ordering keys;
  for (const Node* node : clause) {
    const PgQuery__SortBy& by = *node->sort_by;
    if (by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING) unsupported("ORDER BY USING");
    const bool descending = by.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_DESC;
    const bool nulls_first = by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT
                                 ? descending
                                 : by.sortby_nulls == PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_FIRST;
    keys.push_back({may_name_outputs ? output_or_expression(*by.node, true) : bind_value(*by.node),
                    descending, nulls_first});
  }
  return keys;
}

bool SelectScope::is_own_column(const Expression& expression) const {
  return expression.kind == ExpressionKind::column &&
         std::ranges::any_of(select_->sources, [&](const Source& source) {
           return expression.index - source.first_slot < source.query.columns.size();
         });
}

bool SelectScope::reads_only_outer_columns(const Expression& expression) const {
  bool reads_any = false;
  bool reads_own = false;
  sql::visit(expression, [&](const Expression& part) {
    reads_any |= part.kind == ExpressionKind::column;
    reads_own |= is_own_column(part);
    return true;
  });
  return outer_ != nullptr && reads_any && !reads_own;
}

void SelectScope::check_grouped(const Expression& expression) const {
  sql::visit(expression, [&](const Expression& part) {
    const auto is_part = [&](const SortKey& key) {
      return key.value == &part || equivalent(*key.value, part);
    };
    if (std::ranges::any_of(select_->group_keys, is_part)) return false;
    if (is_own_column(part)) {
      fail(sqlstate::grouping_error,
           R"(column "{}" must appear in the GROUP BY clause or be used in an aggregate function)",
           part.name);
    }
    return true;
  });
}

const Expression* SelectScope::column(std::string_view table, std::string_view name) {
  const Expression* found = nullptr;
  for (size_t position = 0; position < select_->sources.size(); ++position) {
    const Source& source = select_->sources[position];
    if (!table.empty() && source.alias != table) continue;
    if (table.empty() && std::ranges::count(source.using_columns, name) > 0) continue;
    for (size_t i = 0; i < source.query.columns.size(); ++i) {
      if (source.query.columns[i].name != name) continue;
      if (found != nullptr) fail(sqlstate::ambiguous_column, R"(column reference "{}" is ambiguous)", name);
      found = make_column(source.first_slot + i, source.query.columns[i].type, name, compiler_.arena());
      sources_used_ = std::max(sources_used_, position + 1);
    }
  }
  if (found != nullptr) return found;
  if (outer_ != nullptr) return outer_->column(table, name);
  fail(sqlstate::undefined_column, R"(column "{}" does not exist in Spillway's catalog)", name);
}

}  // namespace spillway::sql::system
