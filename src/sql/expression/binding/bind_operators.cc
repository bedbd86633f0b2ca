#include <algorithm>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/subquery.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;
using enum TypeId;

// Ordering two rows takes an expression that is two levels deeper for each field.
constexpr size_t max_row_fields = 32;

bool is_row(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }
bool is_null_literal(const Node& node) {
  return node.node_case == PG_QUERY__NODE__NODE_A_CONST && node.a_const->isnull;
}

const Expression* call_operator(std::string_view symbol, Expressions operands, Binder& binder) {
  const std::span<const Routine> candidates = routines_named(symbol);
  const auto has_arity = [&](const Routine& routine) { return routine.parameters.size() == operands.size(); };
  if (std::ranges::none_of(candidates, has_arity)) unsupported(fmt::format("operator {}", symbol));
  if (const Routine* chosen = choose_routine(operation, symbol, candidates, operands)) {
    return make_call(operation, *chosen, operands, binder);
  }
  // PostgreSQL would take the literal for JSON, and the string for a key to remove.
  if (symbol == "-" && operands[0]->type.is(unknown) &&
      category_of(operands.back()->type) == TypeCategory::string) {
    unsupported("type jsonb");
  }
  if (symbol != "||") no_such_routine(operation, symbol, operands);

  if (operands[0]->type.is_array || operands[1]->type.is_array) unsupported("concatenating arrays");
  const auto is_text = [](const Expression* operand) {
    return can_cast(operand->type, text, Coercion::implicit);
  };
  if (std::ranges::none_of(operands, is_text)) no_such_routine(operation, symbol, operands);
  const auto as_text = [&](const Expression* operand) {
    return binder.coerce(operand, text, Coercion::explicit_cast);
  };
  return call_operator(symbol, std::array{as_text(operands[0]), as_text(operands[1])}, binder);
}

}  // namespace

Type comparison_type(std::string_view symbol, const Expression* left, const Expression* right) {
  static const Routines comparisons = [] {
    Routines all;
    for (const TypeId id : {int4, int8, int2, text, bpchar, name, numeric, float8, oid, boolean, bytea, uuid,
                            date, timestamp, timestamp_tz, interval}) {
      all.push_back({.parameters = {id, id}, .result = boolean});
    }
    return all;
  }();
  if (!comparison_with_symbol(symbol)) unsupported(fmt::format("operator {} with ANY or ALL", symbol));
  if (left->type.is_array || right->type.is_array) unsupported("comparing arrays");
  const Routine* chosen = choose_routine(operation, symbol, comparisons, std::array{left, right});
  if (chosen == nullptr) no_such_routine(operation, symbol, std::array{left, right});
  return chosen->parameters[0];
}

const Expression* Binder::apply_operator(std::string_view symbol, const Expression* left,
                                         const Expression* right) {
  const std::optional<Comparison> comparison = comparison_with_symbol(symbol);
  if (!comparison) return call_operator(symbol, std::array{left, right}, *this);
  const Type type = comparison_type(symbol, left, right);
  left = pass_as(left, type, *this);
  return make_comparison(*comparison, left, pass_as(right, type, *this), arena_);
}

const Expression* NodeBinder::bind_operation(const PgQuery__AExpr& operation) {
  const std::string_view symbol = builtin_name(nodes(operation.name, operation.n_name));
  switch (operation.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
      if (operation.lexpr == nullptr) {
        return call_operator(symbol, std::array{bind(*operation.rexpr)}, binder_);
      }
      return bind_binary(symbol, *operation.lexpr, *operation.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL: {
      const Expression* left = bind(*operation.lexpr);
      return quantify(operation.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY ? any : ExpressionKind::all,
                      symbol, left, bind(*operation.rexpr));
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
      return bind_is_distinct(*operation.lexpr, *operation.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return make_not(bind_is_distinct(*operation.lexpr, *operation.rexpr), arena_);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF:
      return bind_nullif(*operation.lexpr, *operation.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return bind_in(symbol, *operation.lexpr, items_of(*operation.rexpr));
    case PG_QUERY__A__EXPR__KIND__AEXPR_SIMILAR:
      unsupported("SIMILAR TO");
    default:
      return bind_between(operation);
  }
}

const Expression* NodeBinder::bind_binary(std::string_view symbol, const Node& left, const Node& right) {
  if (is_row(left) && is_row(right) && comparison_with_symbol(symbol)) {
    return compare_rows(symbol, left, right);
  }
  const Expression* first = bind(left);
  return binder_.apply_operator(symbol, first, bind(right));
}

const Expression* NodeBinder::compare_rows(std::string_view symbol, const Node& left, const Node& right) {
  const Operands lefts = bind_all(nodes(left.row_expr->args, left.row_expr->n_args));
  const Operands rights = bind_all(nodes(right.row_expr->args, right.row_expr->n_args));
  if (lefts.size() != rights.size()) {
    fail(sqlstate::syntax_error, "unequal number of entries in row expressions");
  }
  if (lefts.empty() || lefts.size() > max_row_fields) unsupported("comparing rows of this many fields");
  Operands fields;
  for (size_t index = 0; index < lefts.size(); ++index) {
    fields.push_back(binder_.apply_operator(symbol, lefts[index], rights[index]));
  }
  if (symbol == "=" || symbol == "<>") {
    return make_connective(symbol == "=" ? logical_and : logical_or, fields, arena_);
  }

  // (a, b) < (x, y) becomes a <= x AND (a < x OR b < y), whose first half an index can serve.
  const bool less = symbol[0] == '<';
  const Expression* result = fields.back();
  for (size_t index = fields.size() - 1; index-- > 0;) {
    if (fields[index]->depends_on.is_volatile) unsupported("ordering rows of volatile values");
    const auto field = [&](Comparison comparison) {
      return make_comparison(comparison, fields[index]->arguments[0], fields[index]->arguments[1], arena_);
    };
    result = make_connective(
        logical_or, std::array{field(less ? Comparison::less : Comparison::greater), result}, arena_);
    result = make_connective(
        logical_and,
        std::array{field(less ? Comparison::less_or_equal : Comparison::greater_or_equal), result}, arena_);
  }
  return result;
}

const Expression* NodeBinder::bind_between(const PgQuery__AExpr& between) {
  const NodeList bounds = items_of(*between.rexpr);
  if (is_row(*between.lexpr)) unsupported("BETWEEN on rows");
  const bool symmetric = between.kind >= PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM;
  const bool negated = between.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN ||
                       between.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const Expression* subject = bind(*between.lexpr);
  const Expression* low = bind(*bounds[0]);
  const Expression* above = binder_.apply_operator(negated ? "<" : ">=", subject, low);
  // The first comparison may have settled a parameter's type.
  if (subject->kind == parameter) subject = bind(*between.lexpr);
  const Expression* high = bind(*bounds[1]);
  const Expression* below = binder_.apply_operator(negated ? ">" : "<=", subject, high);
  const Expression* forward =
      make_connective(negated ? logical_or : logical_and, std::array{above, below}, arena_);
  if (!symmetric) return forward;
  const std::array reversed = {binder_.apply_operator(negated ? "<" : ">=", subject, high),
                               binder_.apply_operator(negated ? ">" : "<=", subject, low)};
  return make_connective(
      negated ? logical_and : logical_or,
      std::array{forward, make_connective(negated ? logical_or : logical_and, reversed, arena_)}, arena_);
}

// As in PostgreSQL, the items that use no column share one type if they can; the others are
// compared one by one. That decides how literals are read.
const Expression* NodeBinder::bind_in(std::string_view symbol, const Node& left, NodeList items) {
  const bool negated = symbol == "<>";
  Operands tests;
  if (is_row(left)) {
    for (const Node* item : items) tests.push_back(bind_binary(symbol, left, *item));
    return make_connective(negated ? logical_and : logical_or, tests, arena_);
  }
  const Expression* subject = bind(left);
  Operands separate = bind_all(items);
  const auto is_listable = [](const Expression* item) { return !item->depends_on.columns; };
  Operands listed = {subject};
  std::ranges::copy_if(separate, std::back_inserter(listed), is_listable);
  const std::optional<Type> type = listed.size() > 2 ? common_type(listed) : std::nullopt;
  const auto converts = [&](const Expression* item) {
    return can_cast(item->type, *type, Coercion::implicit);
  };
  if (type && !type->is_array && std::ranges::all_of(listed, converts)) {
    listed.erase(listed.begin());
    for (const Expression*& item : listed) item = binder_.coerce(item, *type, Coercion::implicit);
    tests.push_back(
        quantify(negated ? ExpressionKind::all : any, symbol, subject, make_array(*type, listed, arena_)));
    std::erase_if(separate, is_listable);
  }
  for (const Expression* item : separate) tests.push_back(binder_.apply_operator(symbol, subject, item));
  return make_connective(negated ? logical_and : logical_or, tests, arena_);
}

const Expression* NodeBinder::quantify(ExpressionKind kind, std::string_view symbol, const Expression* left,
                                       const Expression* array) {
  if (!array->type.is_array && !array->type.is(unknown)) {
    fail(sqlstate::wrong_object_type, "op ANY/ALL (array) requires array on right side");
  }
  const Type type = comparison_type(symbol, left, make_column(0, array->type.element(), "", arena_));
  left = pass_as(left, type, binder_);
  return make_quantified(kind, *comparison_with_symbol(symbol), left, pass_as(array, type.array(), binder_),
                         arena_);
}

const Expression* NodeBinder::bind_is_distinct(const Node& left, const Node& right) {
  if (is_null_literal(left) || is_null_literal(right)) {
    return make_null_test(is_not_null, bind(is_null_literal(right) ? left : right), arena_);
  }
  if (is_row(left)) unsupported("IS DISTINCT FROM on rows");
  const Expressions sides = bind_binary("=", left, right)->arguments;
  return make_is_distinct(sides[0], sides[1], arena_);
}

const Expression* NodeBinder::bind_nullif(const Node& left, const Node& right) {
  const Expression* subject = bind(left);
  if (subject->depends_on.is_volatile) unsupported("NULLIF on a volatile value");
  const Expression* equal = binder_.apply_operator("=", subject, bind(right));
  // The result has the type that PostgreSQL's operator takes on its left. It has operators between
  // any two kinds of moment, and none for varchar.
  if (category_of(subject->type) != TypeCategory::date_time) subject = equal->arguments[0];
  if (subject->type.is(varchar)) subject = binder_.coerce(subject, text, Coercion::implicit);
  return make_case(subject->type,
                   std::array{equal, make_constant(subject->type, Value::null(), arena_), subject}, arena_);
}

const Expression* NodeBinder::bind_subquery(const PgQuery__SubLink& link) {
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ARRAY_SUBLINK) unsupported("ARRAY(subquery)");
  const PlannedSubquery planned = scope_.subquery(*link.subselect->select_stmt);
  if (link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__EXISTS_SUBLINK) {
    return make_exists(planned, arena_);
  }
  const Expression* left = link.testexpr == nullptr ? nullptr : bind(*link.testexpr);
  if (planned.column_types.size() != 1) fail(sqlstate::syntax_error, "subquery must return only one column");
  if (left == nullptr) return make_scalar_subquery(planned, arena_);

  const std::string_view symbol =
      link.n_oper_name == 0 ? "=" : builtin_name(nodes(link.oper_name, link.n_oper_name));
  const Expression* column = make_column(0, planned.column_types[0], "", arena_);
  const Type type = comparison_type(symbol, left, column);
  const Expression* set = make_subquery_set(planned, pass_as(column, type, binder_), arena_);
  return make_quantified(
      link.sub_link_type == PG_QUERY__SUB_LINK_TYPE__ALL_SUBLINK ? ExpressionKind::all : any,
      *comparison_with_symbol(symbol), pass_as(left, type, binder_), set, arena_);
}

}  // namespace spillway::sql
