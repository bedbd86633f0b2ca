#include "sql/expression/definition/analyzer.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "sql/expression/binding/routine.h"
#include "sql/expression/casts.h"
#include "sql/expression/comparison.h"
#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

using enum TermKind;
using enum TypeId;

TermPointer make(Term term) {
  check_for_interrupts();
  return std::make_shared<const Term>(std::move(term));
}

TermPointer connect(TermKind kind, Terms conditions) {
  return conditions.size() == 1 ? conditions[0] : make({kind, boolean, "", std::move(conditions)});
}

// The binder's choices of types and routines look only at the types of their arguments.
std::vector<const Expression*> stand_ins(const Terms& terms, Arena& arena) {
  std::vector<const Expression*> expressions;
  for (const TermPointer& term : terms) expressions.push_back(make_column(0, term->type, "", arena));
  return expressions;
}

bool is_row_constructor(const Node& node) { return node.node_case == PG_QUERY__NODE__NODE_ROW_EXPR; }

bool reads_a_column(const Node& root) {
  bool found = false;
  walk(root, [&](const Node& node) {
    found |= node.node_case == PG_QUERY__NODE__NODE_COLUMN_REF;
    return !found;
  });
  return found;
}

// PostgreSQL has operators between unlike types of some families, where we convert one side.
bool has_mixed_operator(std::string_view symbol, Type left, Type right) {
  const bool compares = comparison_with_symbol(symbol).has_value();
  if (is_integer(left) && is_integer(right)) {
    return compares || symbol == "+" || symbol == "-" || symbol == "*" || symbol == "/";
  }
  const auto is_moment = [](Type type) { return category_of(type) == TypeCategory::date_time; };
  return compares && is_moment(left) && is_moment(right);
}

// The others only relabel the value, pass it through text, or convert the elements of an array.
bool casts_by_function(Type from, Type to) {
  if (from.is_array || to.is_array) return false;
  const bool from_string = category_of(from) == TypeCategory::string;
  const bool to_string = category_of(to) == TypeCategory::string;
  if (from_string && to_string) return !(from.is(text) || from.is(varchar)) || declared_size(to) > 0;
  if (from_string || to_string) return from.is(boolean) && !to.is(name);
  return !(from.is(int4) && to.is(oid)) && !(from.is(oid) && to.is(int4));
}

TermPointer analyze_constant(const PgQuery__AConst& constant) {
  if (constant.isnull) return make({null, unknown});
  switch (constant.val_case) {
    case PG_QUERY__A__CONST__VAL_IVAL:
      return make({literal, int4, std::to_string(constant.ival->ival)});
    case PG_QUERY__A__CONST__VAL_BOOLVAL:
      return make({literal, boolean, constant.boolval->boolval != 0 ? "t" : "f"});
    case PG_QUERY__A__CONST__VAL_FVAL: {
      Arena arena;
      const Expression& number = *make_number(constant.fval->fval, arena);
      Term term{literal, number.type};
      append_text(number.type, number.constant, TimeZone(), term.text);
      return make(std::move(term));
    }
    default:
      return make({literal, unknown, constant.sval->sval});
  }
}

TermPointer analyze_value_function(const Node& node) {
  std::string keyword = absl::AsciiStrToUpper(default_column_name(node));
  const int32_t precision = std::min(node.sqlvalue_function->typmod, 6);
  const Type type = keyword == "CURRENT_DATE"        ? Type(date)
                    : keyword == "CURRENT_TIMESTAMP" ? Type(timestamp_tz, precision)
                    : keyword == "LOCALTIMESTAMP"    ? Type(timestamp, precision)
                                                     : Type(name);
  if (type.modifier != Type::no_modifier) keyword += fmt::format("({})", precision);
  return make({word, type, std::move(keyword)});
}

}  // namespace

TermPointer Analyzer::analyze_as(const Node& node, Type type) { return coerced(analyze(node), type, true); }

TermPointer Analyzer::analyze(const Node& node) {
  switch (node.node_case) {
    case PG_QUERY__NODE__NODE_A_CONST:
      return analyze_constant(*node.a_const);
    case PG_QUERY__NODE__NODE_COLUMN_REF: {
      const std::string_view column = last_name(nodes(node.column_ref->fields, node.column_ref->n_fields));
      return make({TermKind::column, context_.type_of_column(column), std::string(column)});
    }
    case PG_QUERY__NODE__NODE_TYPE_CAST:
      return analyze_cast(*node.type_cast);
    case PG_QUERY__NODE__NODE_A_ARRAY_EXPR: {
      Term array =
          unified(list, "", analyze_all(nodes(node.a_array_expr->elements, node.a_array_expr->n_elements)));
      array.type = array.type.array();
      return make(std::move(array));
    }
    case PG_QUERY__NODE__NODE_COLLATE_CLAUSE: {
      const PgQuery__CollateClause& clause = *node.collate_clause;
      const TermPointer operand = analyze(*clause.arg);
      const std::string_view order = last_name(nodes(clause.collname, clause.n_collname));
      return make({collation, operand->type, quote_identifier(order), {operand}});
    }
    case PG_QUERY__NODE__NODE_BOOL_EXPR:
      return analyze_connective(*node.bool_expr);
    case PG_QUERY__NODE__NODE_NULL_TEST: {
      const bool is_null = node.null_test->nulltesttype == PG_QUERY__NULL_TEST_TYPE__IS_NULL;
      return make({null_test, boolean, is_null ? "IS NULL" : "IS NOT NULL", {analyze(*node.null_test->arg)}});
    }
    case PG_QUERY__NODE__NODE_BOOLEAN_TEST: {
      constexpr std::array tests = {"IS TRUE",      "IS NOT TRUE", "IS FALSE",
                                    "IS NOT FALSE", "IS UNKNOWN",  "IS NOT UNKNOWN"};
      const char* test = tests.at(node.boolean_test->booltesttype - PG_QUERY__BOOL_TEST_TYPE__IS_TRUE);
      return make({truth_test, boolean, test, {analyze_as(*node.boolean_test->arg, boolean)}});
    }
    case PG_QUERY__NODE__NODE_CASE_EXPR:
      return analyze_case(*node.case_expr);
    case PG_QUERY__NODE__NODE_COALESCE_EXPR:
      return make(unified(call, "COALESCE",
                          analyze_all(nodes(node.coalesce_expr->args, node.coalesce_expr->n_args))));
    case PG_QUERY__NODE__NODE_MIN_MAX_EXPR:
      return make(unified(call, absl::AsciiStrToUpper(default_column_name(node)),
                          analyze_all(nodes(node.min_max_expr->args, node.min_max_expr->n_args))));
    case PG_QUERY__NODE__NODE_A_EXPR:
      return analyze_operation(*node.a_expr);
    case PG_QUERY__NODE__NODE_FUNC_CALL:
      return analyze_call(*node.func_call);
    case PG_QUERY__NODE__NODE_SQLVALUE_FUNCTION:
      return analyze_value_function(node);
    default:
      unsupported(fmt::format("showing an expression of kind {}", kind_name(node)));
  }
}

Terms Analyzer::analyze_all(NodeList list) {
  Terms terms;
  for (const Node* node : list) terms.push_back(analyze(*node));
  return terms;
}

TermPointer Analyzer::analyze_cast(const PgQuery__TypeCast& cast) {
  const Type type = resolve_type(*cast.type_name);
  if (!type.is_array || cast.arg->node_case != PG_QUERY__NODE__NODE_A_ARRAY_EXPR) {
    return coerced(analyze(*cast.arg), type, false);
  }
  Terms elements = analyze_all(nodes(cast.arg->a_array_expr->elements, cast.arg->a_array_expr->n_elements));
  for (TermPointer& element : elements) element = coerced(element, type.element(), false);
  const Type made = elements.empty() ? type.unmodified() : type;
  return coerced(make({list, made, "", std::move(elements)}), type, false);
}

TermPointer Analyzer::analyze_connective(const PgQuery__BoolExpr& connective) {
  Term term{connective.boolop == PG_QUERY__BOOL_EXPR_TYPE__AND_EXPR  ? conjunction
            : connective.boolop == PG_QUERY__BOOL_EXPR_TYPE__OR_EXPR ? disjunction
                                                                     : negation,
            boolean};
  for (const Node* node : nodes(connective.args, connective.n_args)) {
    term.arguments.push_back(analyze_as(*node, boolean));
  }
  return make(std::move(term));
}

TermPointer Analyzer::analyze_case(const PgQuery__CaseExpr& written) {
  TermPointer subject = written.arg == nullptr ? nullptr : analyze(*written.arg);
  if (subject && subject->type.is(unknown)) subject = converted(subject, text);
  Terms tests;
  // ELSE comes first when the type is chosen.
  Terms results = {written.defresult != nullptr ? analyze(*written.defresult) : make({null, unknown})};
  for (const Node* node : nodes(written.args, written.n_args)) {
    const TermPointer test = analyze(*node->case_when->expr);
    tests.push_back(subject ? apply_operator("=", {subject, test})->arguments[1] : converted(test, boolean));
    results.push_back(analyze(*node->case_when->result));
  }
  Term term = unified(choice, "", std::move(results));
  results = std::exchange(term.arguments, subject ? Terms{subject} : Terms{});
  for (size_t i = 0; i < tests.size(); ++i) {
    term.arguments.insert(term.arguments.end(), {tests[i], results[i + 1]});
  }
  term.arguments.push_back(results[0]);
  return make(std::move(term));
}

TermPointer Analyzer::analyze_operation(const PgQuery__AExpr& written) {
  const std::string_view symbol = last_name(nodes(written.name, written.n_name));
  switch (written.kind) {
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP:
    case PG_QUERY__A__EXPR__KIND__AEXPR_LIKE:
    case PG_QUERY__A__EXPR__KIND__AEXPR_ILIKE:
      return written.lexpr == nullptr ? apply_operator(symbol, {analyze(*written.rexpr)})
                                      : analyze_binary(symbol, *written.lexpr, *written.rexpr);
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY:
    case PG_QUERY__A__EXPR__KIND__AEXPR_OP_ALL:
      return quantify(symbol, written.kind == PG_QUERY__A__EXPR__KIND__AEXPR_OP_ANY, analyze(*written.lexpr),
                      analyze(*written.rexpr));
    case PG_QUERY__A__EXPR__KIND__AEXPR_DISTINCT:
    case PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT:
      return analyze_distinction(written);
    case PG_QUERY__A__EXPR__KIND__AEXPR_NULLIF: {
      const Terms sides = analyze_binary("=", *written.lexpr, *written.rexpr)->arguments;
      return make({call, sides[0]->type, "NULLIF", sides});
    }
    case PG_QUERY__A__EXPR__KIND__AEXPR_IN:
      return analyze_in(symbol, *written.lexpr, items_of(*written.rexpr));
    default:
      return analyze_between(written);
  }
}

TermPointer Analyzer::analyze_binary(std::string_view symbol, const Node& left, const Node& right) {
  if (!is_row_constructor(left)) return apply_operator(symbol, {analyze(left), analyze(right)});
  Terms fields;
  for (size_t i = 0; i < left.row_expr->n_args; ++i) {
    fields.push_back(analyze_binary(symbol, *left.row_expr->args[i], *right.row_expr->args[i]));
  }
  if (symbol == "=" || symbol == "<>" || fields.size() == 1) {
    return connect(symbol == "=" ? conjunction : disjunction, std::move(fields));
  }
  Term term{row_order, boolean, std::string(symbol)};
  for (const size_t side : {0, 1}) {
    for (const TermPointer& field : fields) term.arguments.push_back(field->arguments[side]);
  }
  return make(std::move(term));
}

TermPointer Analyzer::analyze_distinction(const PgQuery__AExpr& written) {
  const bool is_negated = written.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_DISTINCT;
  for (const auto& [one, other] : {std::pair(written.rexpr, written.lexpr), {written.lexpr, written.rexpr}}) {
    if (one->node_case == PG_QUERY__NODE__NODE_A_CONST && one->a_const->isnull) {
      return make({null_test, boolean, is_negated ? "IS NULL" : "IS NOT NULL", {analyze(*other)}});
    }
  }
  const TermPointer test = make({distinction, boolean, "IS DISTINCT FROM",
                                 analyze_binary("=", *written.lexpr, *written.rexpr)->arguments});
  return is_negated ? make({negation, boolean, "", {test}}) : test;
}

TermPointer Analyzer::analyze_between(const PgQuery__AExpr& between) {
  const bool is_negated = between.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN ||
                          between.kind == PG_QUERY__A__EXPR__KIND__AEXPR_NOT_BETWEEN_SYM;
  const TermPointer subject = analyze(*between.lexpr);
  const Terms bounds = analyze_all(items_of(*between.rexpr));
  const auto range = [&](const TermPointer& low, const TermPointer& high) {
    return connect(is_negated ? disjunction : conjunction,
                   {apply_operator(is_negated ? "<" : ">=", {subject, low}),
                    apply_operator(is_negated ? ">" : "<=", {subject, high})});
  };
  if (between.kind < PG_QUERY__A__EXPR__KIND__AEXPR_BETWEEN_SYM) return range(bounds[0], bounds[1]);
  return connect(is_negated ? conjunction : disjunction,
                 {range(bounds[0], bounds[1]), range(bounds[1], bounds[0])});
}

// The items that read no column become one array if they can. The others are compared one by one.
TermPointer Analyzer::analyze_in(std::string_view symbol, const Node& left, NodeList items) {
  const bool is_negated = symbol == "<>";
  std::vector<const Node*> separate(items.begin(), items.end());
  const TermPointer subject = is_row_constructor(left) ? nullptr : analyze(left);
  Terms tests;
  if (subject) {
    Terms listed = {subject};
    for (const Node* item : items) {
      if (!reads_a_column(*item)) listed.push_back(analyze(*item));
    }
    const std::optional<Type> type =
        listed.size() > 2 ? common_type(stand_ins(listed, arena_)) : std::nullopt;
    const auto converts = [&](const TermPointer& item) {
      return can_cast(item->type, *type, Coercion::implicit);
    };
    if (type && !type->is_array && std::ranges::all_of(listed, converts)) {
      listed.erase(listed.begin());
      for (TermPointer& item : listed) item = converted(item, *type);
      tests.push_back(quantify(symbol, !is_negated, subject, make({list, type->array(), "", listed})));
      std::erase_if(separate, [](const Node* item) { return !reads_a_column(*item); });
    }
  }
  for (const Node* item : separate) {
    tests.push_back(subject ? apply_operator(symbol, {subject, analyze(*item)})
                            : analyze_binary(symbol, left, *item));
  }
  if (tests.size() == 1) return tests[0];
  return make({.kind = is_negated ? conjunction : disjunction,
               .type = boolean,
               .arguments = std::move(tests),
               .nests_to_the_left = true});
}

TermPointer Analyzer::analyze_call(const PgQuery__FuncCall& written) {
  const std::string_view function = last_name(nodes(written.funcname, written.n_funcname));
  Terms arguments = analyze_all(nodes(written.args, written.n_args));
  if (function == "nextval" || function == "currval" || function == "setval" || function == "lastval") {
    return sequence_call(function, std::move(arguments));
  }
  Term term{call, text, quote_identifier(function), std::move(arguments)};
  if (written.funcformat == PG_QUERY__COERCION_FORM__COERCE_SQL_SYNTAX) {
    term.kind = sql_call;
    term.text = function;
  }
  if (const std::optional<Type> type = conversion_named(function); type && term.arguments.size() == 1) {
    const Type from = term.arguments[0]->type;
    if (from.is(unknown) || from.is(type->id) || !casts_by_function(from, *type)) {
      return converted(term.arguments[0], *type, false);
    }
    term.type = *type;
  } else if (function == "concat_ws") {
    term.arguments[0] = converted(term.arguments[0], text);
  } else if (function == "pg_get_serial_sequence" || function == "pg_sleep") {
    for (TermPointer& each : term.arguments) each = converted(each, function == "pg_sleep" ? float8 : text);
  } else if (const Routine* routine =
                 choose_routine(ExpressionKind::function, function, routines_named(function),
                                stand_ins(term.arguments, arena_))) {
    term.type = routine->result;
    for (size_t i = 0; i < term.arguments.size(); ++i) {
      term.arguments[i] = converted(term.arguments[i], routine->parameters[i]);
    }
  }
  return make(std::move(term));
}

// PostgreSQL names a sequence by a regclass, a type that we lack.
TermPointer Analyzer::sequence_call(std::string_view function, Terms arguments) {
  constexpr std::array parameters = {text, int8, boolean};
  for (size_t i = 1; i < arguments.size(); ++i) arguments[i] = converted(arguments[i], parameters.at(i));
  if (!arguments.empty()) {
    const Term& sequence = *arguments[0];
    arguments[0] =
        sequence.kind == literal && sequence.type.is(unknown)
            ? make({word, oid, quote_literal(context_.name_of_sequence(sequence.text)) + "::regclass"})
            : make({function_cast, oid, "regclass", {arguments[0]}, true});
  }
  return make({call, int8, std::string(function), std::move(arguments)});
}

TermPointer Analyzer::apply_operator(std::string_view symbol, Terms operands) {
  const std::vector<const Expression*> types = stand_ins(operands, arena_);
  const Type left = operands.front()->type;
  const Type right = operands.back()->type;
  std::vector<Type> parameters;
  Type result = boolean;
  if (comparison_with_symbol(symbol)) {
    parameters.assign(2, comparison_type(symbol, types[0], types[1]));
    const auto is_other_string = [](Type type) { return type.is(text) || type.is(varchar); };
    if (left.is(name) && is_other_string(right)) parameters = {name, text};
    if (is_other_string(left) && right.is(name)) parameters = {text, name};
  } else if (const Routine* routine =
                 choose_routine(ExpressionKind::operation, symbol, routines_named(symbol), types)) {
    parameters.assign(routine->parameters.begin(), routine->parameters.end());
    result = routine->result;
  } else {
    // Text is joined to a value of any other type, which is taken as it is.
    for (const Type type : {left, right}) {
      parameters.push_back(can_cast(type, text, Coercion::implicit) ? Type(text) : type);
    }
    result = text;
  }
  if (!has_mixed_operator(symbol, left, right)) {
    for (size_t i = 0; i < operands.size(); ++i) operands[i] = converted(operands[i], parameters[i]);
  }
  return make({operation, result, std::string(symbol), std::move(operands)});
}

TermPointer Analyzer::quantify(std::string_view symbol, bool is_any, TermPointer left, TermPointer array) {
  const Terms sides =
      apply_operator(symbol, {std::move(left), make({null, array->type.element()})})->arguments;
  return make({quantified,
               boolean,
               fmt::format("{} {}", symbol, is_any ? "ANY" : "ALL"),
               {sides[0], converted(std::move(array), sides[1]->type.array())}});
}

Term Analyzer::unified(TermKind kind, std::string name, Terms arguments) {
  const Type type = common_type(stand_ins(arguments, arena_)).value();
  for (TermPointer& argument : arguments) argument = converted(argument, type);
  const Type first = arguments.at(0)->type;
  const bool agree =
      std::ranges::all_of(arguments, [&](const TermPointer& each) { return each->type == first; });
  return {kind, agree ? first : type, std::move(name), std::move(arguments)};
}

TermPointer Analyzer::converted(TermPointer term, Type type, bool is_implicit) {
  type = type.unmodified();
  if (term->type.unmodified() == type) return term;
  if (term->kind == collation) {
    return make({collation, type, term->text, {converted(term->arguments[0], type, is_implicit)}});
  }
  if (term->type.is(unknown) && term->is_literal()) {
    Term typed{term->kind, type};
    if (term->kind == literal) {
      append_text(type, parse_text(type, term->text, context_.time, arena_), context_.time.zone, typed.text);
    }
    return make(std::move(typed));
  }
  const TermKind kind = casts_by_function(term->type, type) ? function_cast : other_cast;
  return make({kind, type, to_string_as_cast(type), {std::move(term)}, is_implicit});
}

TermPointer Analyzer::coerced(TermPointer term, Type type, bool is_implicit) {
  if (term->kind == collation) {
    TermPointer operand = coerced(term->arguments[0], type, is_implicit);
    if (category_of(type.element()) != TypeCategory::string) return operand;
    return make({collation, type, term->text, {std::move(operand)}});
  }
  // Of a conversion and then a modifier, only the second shows.
  const bool has_modifier = type.modifier != Type::no_modifier;
  term = converted(std::move(term), type, is_implicit || has_modifier);
  if (term->type == type) return term;
  const TermKind kind = has_modifier && !type.is_array ? function_cast : other_cast;
  return make({kind, type, to_string_as_cast(type), {std::move(term)}, is_implicit});
}

}  // namespace spillway::sql
