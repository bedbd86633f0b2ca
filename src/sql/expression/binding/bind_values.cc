#include <charconv>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"

namespace spillway::sql {

using enum ExpressionKind;
using enum TypeId;

// The scanner calls everything a float that does not fit 32 bits.
const Expression* make_number(std::string_view text, Arena& arena) {
  int64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) {
    return make_constant(numeric, Value::of_numeric(parse_numeric(text), arena), arena);
  }
  return make_constant(is_in_range(int4, number) ? int4 : int8, Value::of_integer(number), arena);
}

const Expression* Binder::bind(const Node& node, Scope& scope) { return NodeBinder(*this, scope).bind(node); }

const Expression* NodeBinder::bind(const Node& node) {
  if (const Expression* intercepted = scope_.intercept(node)) return intercepted;
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return bind_constant(*node.a_const);
    case PG_QUERY__NODE__NODE_PARAM_REF:
      return binder_.parameter(node.param_ref->number);
    case PG_QUERY__NODE__NODE_COLUMN_REF:
      return bind_column(*node.column_ref);
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return bind_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR:
      return bind_array(*node.a_array_expr, std::nullopt);
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE:
      return bind_collate(*node.collate_clause);
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return bind_connective(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST:
      return make_null_test(
          node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL ? is_null : is_not_null,
          bind(*node.null_test->arg), arena_);
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST:
      return bind_boolean_test(*node.boolean_test);
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return bind_case(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return bind_coalesce(*node.coalesce_expr);
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return bind_extreme(*node.min_max_expr);
    case PG_QUERY__NODE__NODE_A_EXPR:
      return bind_operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_SUB_LINK:
      return bind_subquery(*node.sub_link);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return bind_call(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return bind_value_function(*node.sqlvalue_function);
    case PG_QUERY__NODE__NODE_SET_TO_DEFAULT:
      fail(sqlstate::syntax_error, "DEFAULT is not allowed in this context");
    case PG_QUERY__NODE__NODE_ROW_EXPR:
      unsupported("a row constructor outside a comparison");
    case PG_QUERY__NODE__NODE_A_INDIRECTION:
      unsupported("a subscript or field selection");
    default:
      unsupported(fmt::format("an expression of kind {}", kind_name(node)));
  }
}

NodeBinder::Operands NodeBinder::bind_all(NodeList list) {
  Operands operands;
  for (const Node* node : list) operands.push_back(bind(*node));
  return operands;
}

const Expression* NodeBinder::bind_constant(const PgQuery__AConst& constant) {
  if (constant.isnull) return make_constant(unknown, Value::null(), arena_);
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make_constant(int4, Value::of_integer(constant.ival->ival), arena_);
    case PG_QUERY__A__CONST__VAL_FVAL:
      return make_number(constant.fval->fval, arena_);
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make_constant(boolean, Value::of_bool(constant.boolval->boolval != 0), arena_);
    case PG_QUERY__A__CONST__VAL_SVAL:
      return make_node({.kind = ExpressionKind::constant,
                        .index = static_cast<uint32_t>(constant.location),
                        .constant = Value::of_bytes(arena_.copy(constant.sval->sval))},
                       {}, arena_);
    default:
      unsupported("a bit string");
  }
}

const Expression* NodeBinder::bind_column(const PgQuery__ColumnRef& reference) {
  NodeList name = nodes(reference.fields, reference.n_fields);
  if (name.back()->node_case == PG_QUERY__NODE__NODE_A_STAR) unsupported("a whole row as a value");
  if (name.size() == 3 && string_of(*name[0]) == "public") name = name.subspan(1);
  if (name.size() > 2) unsupported("a column outside schema public");
  return scope_.column(name.size() == 2 ? string_of(*name[0]) : "", last_name(name));
}

const Expression* NodeBinder::bind_cast(const PgQuery__TypeCast& cast) {
  const Type type = resolve_type(*cast.type_name);
  const bool types_an_array = type.is_array && cast.arg->node_case == PG_QUERY__NODE__NODE_A_ARRAY_EXPR;
  return types_an_array ? bind_array(*cast.arg->a_array_expr, type.element())
                        : cast_explicitly(bind(*cast.arg), type);
}

const Expression* NodeBinder::cast_explicitly(const Expression* operand, Type type) {
  if (const Expression* converted = binder_.coerce(operand, type, Coercion::explicit_cast)) return converted;
  fail(sqlstate::cannot_coerce, "cannot cast type {} to {}", to_string(operand->type.unmodified()),
       to_string(type.unmodified()));
}

const Expression* NodeBinder::bind_array(const PgQuery__AArrayExpr& array, std::optional<Type> element) {
  Operands elements = bind_all(nodes(array.elements, array.n_elements));
  for (const Expression*& item : elements) {
    if (item->type.is_array) unsupported("an array with several dimensions");
    if (element) item = cast_explicitly(item, *element);
  }
  if (!element && elements.empty()) {
    fail(sqlstate::indeterminate_datatype, "cannot determine type of empty array");
  }
  return make_array(element ? *element : binder_.unify(elements, "ARRAY"), elements, arena_);
}

const Expression* NodeBinder::bind_collate(const PgQuery__CollateClause& clause) {
  const Expression* operand = bind(*clause.arg);
  if (!operand->type.is(unknown) && category_of(operand->type.element()) != TypeCategory::string) {
    fail(sqlstate::datatype_mismatch, "collations are not supported by type {}", to_string(operand->type));
  }
  const std::string_view name = builtin_name(nodes(clause.collname, clause.n_collname));
  if (name != "C" && name != "POSIX" && name != "default") unsupported(fmt::format("collation \"{}\"", name));
  return operand;
}

const Expression* NodeBinder::bind_connective(const PgQuery__BoolExpr& connective) {
  const bool is_not = connective.boolop == PG_QUERY__BOOL_EXPR_TYPE__NOT_EXPR;
  const bool is_and = connective.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR;
  Operands conditions;
  for (const Node* node : nodes(connective.args, connective.n_args)) {
    conditions.push_back(binder_.require(bind(*node), boolean, is_not ? "NOT" : is_and ? "AND" : "OR"));
  }
  return is_not ? make_not(conditions[0], arena_)
                : make_connective(is_and ? logical_and : logical_or, conditions, arena_);
}

const Expression* NodeBinder::bind_boolean_test(const PgQuery__BooleanTest& test) {
  const Expression* condition = binder_.require(bind(*test.arg), boolean, "IS");
  switch (test.booltesttype) {
    case PG_QUERY__BOOL_TEST_TYPE__IS_TRUE:
      return make_truth_test(true, condition, arena_);
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_TRUE:
      return make_not(make_truth_test(true, condition, arena_), arena_);
    case PG_QUERY__BOOL_TEST_TYPE__IS_FALSE:
      return make_truth_test(false, condition, arena_);
    case PG_QUERY__BOOL_TEST_TYPE__IS_NOT_FALSE:
      return make_not(make_truth_test(false, condition, arena_), arena_);
    case PG_QUERY__BOOL_TEST_TYPE__IS_UNKNOWN:
      return make_null_test(is_null, condition, arena_);
    default:
      return make_null_test(is_not_null, condition, arena_);
  }
}

const Expression* NodeBinder::bind_case(const PgQuery__CaseExpr& choice) {
  const Expression* subject = choice.arg == nullptr ? nullptr : binder_.resolve(bind(*choice.arg));
  // Each branch evaluates the subject anew.
  if (subject != nullptr && subject->depends_on.is_volatile) unsupported("CASE on a volatile value");
  Operands conditions;
  Operands results(1);  // ELSE comes first when the type is chosen.
  for (const Node* node : nodes(choice.args, choice.n_args)) {
    const Expression* test = bind(*node->case_when->expr);
    if (subject != nullptr) test = binder_.apply_operator("=", subject, test);
    conditions.push_back(binder_.require(test, boolean, "CASE/WHEN"));
    results.push_back(bind(*node->case_when->result));
  }
  results[0] =
      choice.defresult != nullptr ? bind(*choice.defresult) : make_constant(unknown, Value::null(), arena_);
  const Type type = binder_.unify(results, "CASE");

  Operands branches;
  for (size_t index = 0; index < conditions.size(); ++index) {
    branches.insert(branches.end(), {conditions[index], results[index + 1]});
  }
  branches.push_back(results[0]);
  return make_case(type, branches, arena_);
}

const Expression* NodeBinder::bind_coalesce(const PgQuery__CoalesceExpr& coalesce) {
  Operands choices = bind_all(nodes(coalesce.args, coalesce.n_args));
  const Type type = binder_.unify(choices, "COALESCE");
  return make_coalesce(type, choices, arena_);
}

const Expression* NodeBinder::bind_extreme(const PgQuery__MinMaxExpr& extreme) {
  const bool greatest = extreme.op == PG_QUERY__MIN_MAX_OP__IS_GREATEST;
  Operands choices = bind_all(nodes(extreme.args, extreme.n_args));
  const Type type = binder_.unify(choices, greatest ? "GREATEST" : "LEAST");
  return make_extreme(greatest ? Extreme::greatest : Extreme::least, type, choices, arena_);
}

}  // namespace spillway::sql
