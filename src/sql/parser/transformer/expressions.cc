#include <algorithm>

#include "sql/parser/transformer/feature_names.h"
#include "sql/parser/transformer/transformer.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {

using ast::Expr;

Expr Transformer::expression(const RawNode& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return literal(*node.a_const);
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return make<Expr>(ast::ParameterRef{node.param_ref->number});
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return column(*node.column_ref);
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      return make<Expr>(ast::DefaultValue{});
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return make<Expr>(ast::TypeCast{child(node.type_cast->arg), type_name(*node.type_cast->type_name)});
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE: {
      const PgQuery__CollateClause& clause = *node.collate_clause;
      return make<Expr>(
          ast::Collate{child(clause.arg), object_name(nodes(clause.collname, clause.n_collname))});
    }
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return make<Expr>(
          ast::ArrayExpr{expressions(nodes(node.a_array_expr->elements, node.a_array_expr->n_elements))});
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      return make<Expr>(ast::RowExpr{expressions(nodes(node.row_expr->args, node.row_expr->n_args)),
                                     node.row_expr->location + 1, is_stored_text_});
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      return indirection(*node.a_indirection);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return connective(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return make<Expr>(ast::IsTest{child(node.null_test->arg), ast::IsTest::Kind::is_null,
                                    node.null_test->nulltesttype != PG_QUERY__NULL_TEST_TYPE__IS_NULL});
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return truth_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return case_expression(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return make<Expr>(
          ast::FirstOf{ast::FirstOf::Kind::coalesce,
                       expressions(nodes(node.coalesce_expr->args, node.coalesce_expr->n_args))});
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR: {
      const PgQuery__MinMaxExpr& extreme = *node.min_max_expr;
      const bool greatest = extreme.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
      return make<Expr>(ast::FirstOf{greatest ? ast::FirstOf::Kind::greatest : ast::FirstOf::Kind::least,
                                     expressions(nodes(extreme.args, extreme.n_args))});
    }
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return call(*node.func_call);
    case PG_QUERY__NODE__NODE_GROUPING_FUNC:
      return make<Expr>(ast::FunctionCall{
          .name = {"pg_catalog", "grouping"},
          .arguments = expressions(nodes(node.grouping_func->args, node.grouping_func->n_args))});
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return keyword_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return subquery(*node.sub_link);
    default:
      unsupported(feature_name(node));
  }
}

const Expr* Transformer::child(const RawNode* node) {
  return node == nullptr ? nullptr : arena_.make(expression(*node));
}

ast::Exprs Transformer::expressions(RawNodes list) {
  return each(list, [&](const RawNode& node) { return expression(node); });
}

Expr Transformer::literal(const PgQuery__AConst& constant) {
  using enum ast::Literal::Kind;
  const auto offset = static_cast<uint32_t>(constant.location);
  if (constant.isnull) return make<Expr>(ast::Literal{.kind = null, .offset = offset});
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make<Expr>(ast::Literal{boolean, constant.boolval->boolval != 0 ? 1 : 0, {}, offset});
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make<Expr>(ast::Literal{integer, constant.ival->ival, {}, offset});
    case PG_QUERY__A__CONST__VAL_FVAL:
      return make<Expr>(ast::Literal{number, 0, text(constant.fval->fval), offset});
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make<Expr>(ast::Literal{string, 0, text(constant.sval->sval), offset, is_stored_text_});
    case PG_QUERY__A__CONST__VAL_BSVAL:
      return make<Expr>(ast::Literal{bits, 0, text(constant.bsval->bsval), offset});
    default:
      unsupported("a constant of this kind");
  }
}

Expr Transformer::column(const PgQuery__ColumnRef& reference) {
  const RawNodes parts = nodes(reference.fields, reference.n_fields);
  reject(parts.size() > 3, "a name qualified by a database");
  const auto from_end = [&](size_t place) {
    return text(place < parts.size() ? string_of(*parts[parts.size() - 1 - place]) : "");
  };
  if (parts.back()->node_case != PG_QUERY__NODE__NODE_A_STAR) {
    return make<Expr>(ast::ColumnRef{from_end(2), from_end(1), from_end(0), reference.location + 1});
  }
  reject(parts.size() > 2, "a star qualified by a schema");
  return make<Expr>(ast::Star{from_end(1), reference.location + 1, is_stored_text_});
}

Expr Transformer::indirection(const PgQuery__AIndirection& path) {
  // Each step is a level of our tree, although the library's has them in one list.
  constexpr size_t max_steps = 2;
  reject(path.n_indirection > max_steps, "a longer chain of subscripts or fields");
  Expr result = expression(*path.arg);
  const RawNode* innermost = path.arg;
  int32_t selections = 0;
  for (; innermost->node_case == PG_QUERY__NODE__NODE_A_INDIRECTION;
       innermost = innermost->a_indirection->arg) {
    for (const RawNode* step :
         nodes(innermost->a_indirection->indirection, innermost->a_indirection->n_indirection))
      selections += step->node_case != PG_QUERY__NODE__NODE_A_INDICES ? 1 : 0;
  }
  if (innermost->node_case == PG_QUERY__NODE__NODE_TYPE_CAST && position_of(*innermost) == 0)
    innermost = innermost->type_cast->arg;  // A literal after the name of its type.
  for (const RawNode* step : nodes(path.indirection, path.n_indirection)) {
    const Expr* operand = arena_.make(result);
    if (step->node_case != PG_QUERY__NODE__NODE_A_INDICES) {
      result = make<Expr>(
          ast::FieldSelect{operand, text(string_of(*step)), position_of(*innermost), ++selections});
    } else if (const PgQuery__AIndices& bounds = *step->a_indices; bounds.is_slice) {
      result = make<Expr>(ast::Subscript{operand, child(bounds.lidx), child(bounds.uidx), true});
    } else {
      result = make<Expr>(ast::Subscript{operand, child(bounds.uidx)});
    }
  }
  return result;
}

Expr Transformer::connective(const PgQuery__BoolExpr& raw) {
  using enum ast::Connective::Kind;
  return make<Expr>(ast::Connective{raw.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR  ? conjunction
                                    : raw.boolop == PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR ? disjunction
                                                                                      : negation,
                                    expressions(nodes(raw.args, raw.n_args))});
}

Expr Transformer::truth_test(const PgQuery__BooleanTest& test) {
  using enum ast::IsTest::Kind;
  // In the library's order, in which each test is followed by its negation.
  constexpr std::array kinds = {is_true, is_false, is_unknown};
  const size_t place = test.booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE;
  return make<Expr>(ast::IsTest{child(test.arg), kinds.at(place / 2), place % 2 == 1});
}

std::string_view Transformer::operator_symbol(RawNodes name) {
  const ast::ObjectName symbol = object_name(name);
  if (!symbol.schema.empty() && symbol.schema != "pg_catalog") {
    unsupported(fmt::format(R"(an operator of schema "{}")", symbol.schema));
  }
  return symbol.name;
}

Expr Transformer::operation(const PgQuery__AExpr& raw) {
  const std::string_view symbol = operator_symbol(nodes(raw.name, raw.n_name));
  const Expr* left = child(raw.lexpr);
  const auto between = [&](bool negated, bool symmetric) {
    const ast::Exprs bounds = expressions(items_of(*raw.rexpr));
    return make<Expr>(ast::Between{left, &bounds.front(), &bounds.back(), negated, symmetric});
  };
  switch (raw.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      return make<Expr>(ast::OperatorCall{symbol, left, child(raw.rexpr)});
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
      return make<Expr>(
          ast::AnyOrAll{symbol, left, child(raw.rexpr), raw.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY});
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return make<Expr>(
          ast::IsDistinct{left, child(raw.rexpr), raw.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT});
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return make<Expr>(ast::NullIf{left, child(raw.rexpr)});
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return make<Expr>(ast::InList{left, expressions(items_of(*raw.rexpr)), symbol == "<>"});
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN:
      return between(/*negated=*/false, /*symmetric=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN:
      return between(/*negated=*/true, /*symmetric=*/false);
    case PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM:
      return between(/*negated=*/false, /*symmetric=*/true);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM:
      return between(/*negated=*/true, /*symmetric=*/true);
    default:
      unsupported("this kind of operation");
  }
}

Expr Transformer::case_expression(const PgQuery__CaseExpr& choice) {
  const auto branch = [&](const RawNode& node) {
    return ast::CaseExpr::When{child(node.case_when->expr), child(node.case_when->result)};
  };
  return make<Expr>(ast::CaseExpr{child(choice.arg), each(nodes(choice.args, choice.n_args), branch),
                                  child(choice.defresult)});
}

Expr Transformer::call(const PgQuery__FuncCall& raw) {
  reject(raw.agg_within_group && raw.over != nullptr, "OVER for an ordered-set aggregate");
  const RawNodes arguments = nodes(raw.args, raw.n_args);
  const auto is_named = [](const RawNode* node) {
    return node->node_case == PG_QUERY__NODE__NODE_NAMED_ARG_EXPR;
  };
  const RawNodes named(std::ranges::find_if(arguments, is_named), arguments.end());
  if (!std::ranges::all_of(named, is_named))
    fail(sqlstate::syntax_error, "positional argument cannot follow named argument");
  const auto value = [&](const RawNode& node) {
    return expression(is_named(&node) ? *node.named_arg_expr->arg : node);
  };
  const auto name_of = [&](const RawNode& node) { return text(node.named_arg_expr->name); };
  ast::ObjectName name = object_name(nodes(raw.funcname, raw.n_funcname));
  // The grammar gives a call that it has made up the place of another token.
  if (name.schema != "pg_catalog" || is_digit(name.name.front())) name.position = raw.location + 1;
  return make<Expr>(
      ast::FunctionCall{.name = name,
                        .arguments = each(arguments, value),
                        .order_by = sort_items(nodes(raw.agg_order, raw.n_agg_order)),
                        .filter = child(raw.agg_filter),
                        .over = window(raw.over),
                        .star = raw.agg_star != 0,
                        .distinct = raw.agg_distinct != 0,
                        .has_sql_syntax = raw.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX,
                        .argument_names = each(named, name_of),
                        .is_variadic = raw.func_variadic != 0,
                        .is_in_stored_text = is_stored_text_,
                        .is_within_group = raw.agg_within_group != 0});
}

ast::List<ast::SortItem> Transformer::sort_items(RawNodes list) {
  return each(list, [&](const RawNode& node) {
    const PgQuery__SortBy& key = *node.sort_by;
    reject(key.sortby_dir == PG_QUERY__SORT_BY_DIR__SORTBY_USING, "ORDER BY ... USING");
    return ast::SortItem{child(key.node), is_descending(key.sortby_dir),
                         has_nulls_first(key.sortby_dir, key.sortby_nulls)};
  });
}

Expr Transformer::keyword_function(const PgQuery__SQLValueFunction& function) {
  using enum ast::KeywordFunction::Kind;
  const auto made = [&](auto kind) { return make<Expr>(ast::KeywordFunction{kind, function.typmod}); };
  switch (function.op) {
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_DATE:
      return made(current_date);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_TIMESTAMP_N:
      return made(current_timestamp);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIMESTAMP_N:
      return made(localtimestamp);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME:
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_LOCALTIME_N:
      return made(localtime);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_ROLE:
      return made(current_role);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_USER:
      return made(current_user);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_USER:
      return made(user);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_SESSION_USER:
      return made(session_user);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_CATALOG:
      return made(current_catalog);
    case PG_QUERY__SQLVALUE_FUNCTION_OP__SVFOP_CURRENT_SCHEMA:
      return made(current_schema);
    default:
      unsupported("type timetz");
  }
}

Expr Transformer::subquery(const PgQuery__SubLink& link) {
  using enum ast::SubqueryExpr::Kind;
  const ast::SelectStmt* query = select(*link.subselect->select_stmt);
  if (link.testexpr == nullptr) {
    const bool is_exists = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK;
    const bool is_array = link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK;
    return make<Expr>(ast::SubqueryExpr{is_exists ? exists : is_array ? array : scalar, query});
  }
  return make<Expr>(ast::SubqueryExpr{
      link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK ? all : any, query, child(link.testexpr),
      link.n_oper_name == 0 ? "=" : operator_symbol(nodes(link.oper_name, link.n_oper_name))});
}

}  // namespace spillway::sql
