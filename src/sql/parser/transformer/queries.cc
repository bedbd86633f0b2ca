#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"

namespace spillway::sql {
namespace {

ast::SetOperation::Kind kind_of(PgQuery__SetOperation operation) {
  using enum ast::SetOperation::Kind;
  if (operation == PG_QUERY__SET_OPERATION__SETOP_UNION) return set_union;
  return operation == PG_QUERY__SET_OPERATION__SETOP_INTERSECT ? intersect : except;
}

ast::JoinRef::Kind kind_of(PgQuery__JoinType join) {
  using enum ast::JoinRef::Kind;
  if (join == PG_QUERY__JOIN_TYPE__JOIN_INNER) return inner;
  if (join == PG_QUERY__JOIN_TYPE__JOIN_FULL) return full;
  return join == PG_QUERY__JOIN_TYPE__JOIN_LEFT ? left : right;
}

ast::InsertStmt::Overriding kind_of(PgQuery__OverridingKind overriding) {
  using enum ast::InsertStmt::Overriding;
  if (overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_USER_VALUE) return user_value;
  return overriding == PG_QUERY__OVERRIDING_KIND__OVERRIDING_SYSTEM_VALUE ? system_value : nothing;
}

// Null unless the target is one of SET (a, b) = (SELECT ...).
const PgQuery__MultiAssignRef* part_of_subquery(const PgQuery__ResTarget& target) {
  if (target.val->node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) return nullptr;
  const RawNode& source = *target.val->multi_assign_ref->source;
  const bool is_subquery = source.node_case == PG_QUERY__NODE__NODE_SUB_LINK &&
                           source.sub_link->sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXPR_SUBLINK;
  return is_subquery ? target.val->multi_assign_ref : nullptr;
}

// In SET (a, b) = (1, 2), each target refers to its part of the row.
const RawNode* assigned_value(const PgQuery__ResTarget& target) {
  if (target.val->node_case != PG_QUERY__NODE__NODE_MULTI_ASSIGN_REF) return target.val;
  const PgQuery__MultiAssignRef& part = *target.val->multi_assign_ref;
  reject(part.source->node_case != PG_QUERY__NODE__NODE_ROW_EXPR,
         "setting several columns from anything but a row or a subquery");
  for (const RawNode* value : std::span(part.source->row_expr->args, part.source->row_expr->n_args)) {
    if (value->node_case != PG_QUERY__NODE__NODE_COLUMN_REF) continue;
    const RawNode* last = value->column_ref->fields[value->column_ref->n_fields - 1];
    reject(last->node_case == PG_QUERY__NODE__NODE_A_STAR, "setting several columns from .*");
  }
  if (part.source->row_expr->n_args != static_cast<size_t>(part.ncolumns)) {
    fail(sqlstate::syntax_error, "number of columns does not match number of values");
  }
  return part.source->row_expr->args[part.colno - 1];
}

void check_conflict_key(const PgQuery__IndexElem& element) {
  reject(element.n_collation > 0 || element.n_opclass > 0,
         "a collation or an operator class in the target of ON CONFLICT");
  if (element.ordering != PG_QUERY__SORT_BY_DIR__SORTBY_DEFAULT ||
      element.nulls_ordering != PG_QUERY__SORT_BY_NULLS__SORTBY_NULLS_DEFAULT) {
    fail(sqlstate::invalid_column_reference, "an order is not allowed in ON CONFLICT clause");
  }
}

}  // namespace

ast::Stmt Transformer::data_statement(const RawNode& node, std::string_view refusal) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_SELECT_STMT:
      return {{select(*node.select_stmt)}};
    case PG_QUERY__NODE__NODE_INSERT_STMT:
      return make<ast::Stmt>(insert(*node.insert_stmt));
    case PG_QUERY__NODE__NODE_UPDATE_STMT: {
      const PgQuery__UpdateStmt& raw = *node.update_stmt;
      return make<ast::Stmt>(ast::UpdateStmt{with(raw.with_clause), table_reference(*raw.relation),
                                             set_items(nodes(raw.target_list, raw.n_target_list)),
                                             from_items(nodes(raw.from_clause, raw.n_from_clause)),
                                             child(raw.where_clause),
                                             select_items(nodes(raw.returning_list, raw.n_returning_list))});
    }
    case PG_QUERY__NODE__NODE_DELETE_STMT: {
      const PgQuery__DeleteStmt& raw = *node.delete_stmt;
      return make<ast::Stmt>(ast::DeleteStmt{with(raw.with_clause), table_reference(*raw.relation),
                                             from_items(nodes(raw.using_clause, raw.n_using_clause)),
                                             child(raw.where_clause),
                                             select_items(nodes(raw.returning_list, raw.n_returning_list))});
    }
    case PG_QUERY__NODE__NODE_MERGE_STMT: {
      const PgQuery__MergeStmt& raw = *node.merge_stmt;
      const auto action = [&](const RawNode& clause) { return merge_action(*clause.merge_when_clause); };
      return make<ast::Stmt>(ast::MergeStmt{
          with(raw.with_clause), table_reference(*raw.relation), from_item(*raw.source_relation),
          child(raw.join_condition), each(nodes(raw.merge_when_clauses, raw.n_merge_when_clauses), action)});
    }
    default:
      unsupported(fmt::format("{}{}", refusal, feature_name(node)));
  }
}

const ast::SelectStmt* Transformer::select(const PgQuery__SelectStmt& raw) {
  auto outer_windows = std::exchange(named_windows_, {});
  ast::SelectStmt& made = *arena_.make(ast::SelectStmt{.with = with(raw.with_clause)});
  if (raw.op == PG_QUERY__SET_OPERATION__SETOP_NONE) {
    add_simple_select(raw, made);
  } else {
    made.set_operation =
        arena_.make(ast::SetOperation{kind_of(raw.op), raw.all != 0, select(*raw.larg), select(*raw.rarg)});
  }
  made.order_by = sort_items(nodes(raw.sort_clause, raw.n_sort_clause));
  made.offset = child(raw.limit_offset);
  made.limit = child(raw.limit_count);
  made.with_ties = raw.limit_option == PG_QUERY__LIMIT_OPTION__LIMIT_OPTION_WITH_TIES;
  made.locking = each(nodes(raw.locking_clause, raw.n_locking_clause),
                      [&](const RawNode& clause) { return locking(*clause.locking_clause); });
  named_windows_ = std::move(outer_windows);
  return &made;
}

void Transformer::add_simple_select(const PgQuery__SelectStmt& raw, ast::SelectStmt& made) {
  if (raw.into_clause != nullptr && raw.into_clause != into_)
    fail(sqlstate::syntax_error, "SELECT ... INTO is not allowed here");
  name_windows(nodes(raw.window_clause, raw.n_window_clause));
  made.values = each(nodes(raw.values_lists, raw.n_values_lists),
                     [&](const RawNode& row) { return expressions(items_of(row)); });
  // Plain DISTINCT is a list of one empty node.
  made.distinct = raw.n_distinct_clause > 0;
  if (made.distinct && raw.distinct_clause[0]->node_case != PG_QUERY__NODE__NODE__NOT_SET) {
    made.distinct_on = expressions(nodes(raw.distinct_clause, raw.n_distinct_clause));
  }
  made.targets = select_items(nodes(raw.target_list, raw.n_target_list));
  made.from = from_items(nodes(raw.from_clause, raw.n_from_clause));
  made.where = child(raw.where_clause);
  add_group_by(raw, made);
  made.having = child(raw.having_clause);
}

// The library's two enumerations are in the order of ours.
ast::LockingClause Transformer::locking(const PgQuery__LockingClause& clause) {
  return {ast::LockingClause::Strength(clause.strength - PG_QUERY__LOCK_CLAUSE_STRENGTH__LCS_FORKEYSHARE),
          ast::LockingClause::Wait(clause.wait_policy - PG_QUERY__LOCK_WAIT_POLICY__LockWaitBlock),
          table_names(nodes(clause.locked_rels, clause.n_locked_rels))};
}

const ast::WithClause* Transformer::with(const PgQuery__WithClause* clause) {
  if (clause == nullptr) return nullptr;
  const auto entry = [&](const RawNode& node) {
    const PgQuery__CommonTableExpr& raw = *node.common_table_expr;
    reject(raw.search_clause != nullptr || raw.cycle_clause != nullptr, "SEARCH or CYCLE");
    return ast::CommonTableExpr{
        text(raw.ctename), identifiers(nodes(raw.aliascolnames, raw.n_aliascolnames)),
        arena_.make(data_statement(*raw.ctequery, "WITH around ")),
        raw.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeDefault
            ? std::nullopt
            : std::optional(raw.ctematerialized == PG_QUERY__CTEMATERIALIZE__CTEMaterializeAlways)};
  };
  return arena_.make(
      ast::WithClause{each(nodes(clause->ctes, clause->n_ctes), entry), clause->recursive != 0});
}

ast::List<ast::SelectItem> Transformer::select_items(RawNodes list) {
  return each(list, [&](const RawNode& node) {
    return ast::SelectItem{child(node.res_target->val), text(node.res_target->name),
                           node.res_target->location + 1};
  });
}

ast::List<ast::FromItem> Transformer::from_items(RawNodes list) {
  return each(list, [&](const RawNode& node) { return from_item(node); });
}

ast::FromItem Transformer::from_item(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_RANGE_VAR:
      return make<ast::FromItem>(table_reference(*node.range_var));
    case PG_QUERY__NODE__NODE_RANGE_SUBSELECT: {
      const PgQuery__RangeSubselect& raw = *node.range_subselect;
      return make<ast::FromItem>(
          ast::SubqueryRef{select(*raw.subquery->select_stmt), alias(raw.alias), raw.lateral != 0});
    }
    case PG_QUERY__NODE__NODE_RANGE_FUNCTION: {
      const PgQuery__RangeFunction& raw = *node.range_function;
      reject(raw.is_rowsfrom, "ROWS FROM");
      const RawNodes columns = nodes(raw.coldeflist, raw.n_coldeflist);
      ast::Alias named = alias(raw.alias);
      if (!columns.empty())
        named.columns =
            each(columns, [&](const RawNode& column) { return text(column.column_def->colname); });
      return make<ast::FromItem>(ast::FunctionRef{
          child(items_of(*raw.functions[0]).front()), named, raw.ordinality != 0,
          each(columns, [&](const RawNode& column) { return column_definition(*column.column_def).type; }),
          position_of(*items_of(*raw.functions[0]).front())});
    }
    case PG_QUERY__NODE__NODE_JOIN_EXPR:
      return join(*node.join_expr);
    default:
      unsupported(feature_name(node));
  }
}

ast::FromItem Transformer::join(const PgQuery__JoinExpr& raw) {
  reject(raw.alias != nullptr || raw.join_using_alias != nullptr, "an alias for a join");
  return make<ast::FromItem>(
      ast::JoinRef{kind_of(raw.jointype), from_item(*raw.larg), from_item(*raw.rarg), child(raw.quals),
                   identifiers(nodes(raw.using_clause, raw.n_using_clause)), raw.is_natural != 0});
}

ast::TableRef Transformer::table_reference(const PgQuery__RangeVar& table) {
  return {table_name(table), alias(table.alias)};
}

ast::Alias Transformer::alias(const PgQuery__Alias* raw) {
  if (raw == nullptr) return {};
  return {text(raw->aliasname), identifiers(nodes(raw->colnames, raw->n_colnames))};
}

ast::MergeAction Transformer::merge_action(const PgQuery__MergeWhenClause& raw) {
  using Kind = ast::MergeAction::Kind;
  ast::MergeAction made{.is_for_matched = raw.matched != 0, .condition = child(raw.condition)};
  const RawNodes targets = nodes(raw.target_list, raw.n_target_list);
  if (raw.command_type == PG_QUERY__CMD_TYPE__CMD_INSERT) {
    made.kind = Kind::insert;
    made.columns = each(targets, [&](const RawNode& node) { return inserted_column(*node.res_target); });
    made.overriding = kind_of(raw.override);
    made.values = expressions(nodes(raw.values, raw.n_values));
  } else if (raw.command_type == PG_QUERY__CMD_TYPE__CMD_UPDATE) {
    made.kind = Kind::update;
    made.set = set_items(targets);
  } else if (raw.command_type == PG_QUERY__CMD_TYPE__CMD_DELETE) {
    made.kind = Kind::erase;
  }
  return made;
}

ast::InsertStmt Transformer::insert(const PgQuery__InsertStmt& raw) {
  return {.with = with(raw.with_clause),
          .target = table_reference(*raw.relation),
          .columns = each(nodes(raw.cols, raw.n_cols),
                          [&](const RawNode& node) { return inserted_column(*node.res_target); }),
          .overriding = kind_of(raw.override),
          .source = raw.select_stmt == nullptr ? nullptr : select(*raw.select_stmt->select_stmt),
          .on_conflict = on_conflict(raw.on_conflict_clause),
          .returning = select_items(nodes(raw.returning_list, raw.n_returning_list))};
}

const ast::OnConflictClause* Transformer::on_conflict(const PgQuery__OnConflictClause* clause) {
  if (clause == nullptr) return nullptr;
  ast::OnConflictClause made{.update = set_items(nodes(clause->target_list, clause->n_target_list)),
                             .where = child(clause->where_clause)};
  if (const PgQuery__InferClause* target = clause->infer) {
    made.predicate = child(target->where_clause);
    made.constraint = text(target->conname);
    made.keys = each(nodes(target->index_elems, target->n_index_elems), [&](const RawNode& node) {
      check_conflict_key(*node.index_elem);
      return index_key(*node.index_elem);
    });
  }
  return arena_.make(made);
}

ast::List<ast::SetItem> Transformer::set_items(RawNodes list) {
  const ast::Expr* subquery = nullptr;
  return each(list, [&](const RawNode& node) {
    const PgQuery__ResTarget& target = *node.res_target;
    if (const PgQuery__MultiAssignRef* part = part_of_subquery(target)) {
      if (part->colno == 1) subquery = child(part->source);
      return ast::SetItem{text(target.name), subquery, target.n_indirection > 0,
                          static_cast<size_t>(part->colno - 1), static_cast<size_t>(part->ncolumns)};
    }
    return ast::SetItem{text(target.name), child(assigned_value(target)), target.n_indirection > 0};
  });
}

std::string_view Transformer::inserted_column(const PgQuery__ResTarget& target) {
  reject(target.n_indirection > 0, "assigning to part of a column");
  return text(target.name);
}

}  // namespace spillway::sql
