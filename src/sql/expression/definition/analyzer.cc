#include "sql/expression/definition/analyzer.h"

#include <algorithm>
#include <array>

#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/binding/json_builders.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/casts.h"
#include "sql/expression/comparison.h"
#include "sql/expression/definition/printer.h"
#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/enumeration.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

using enum TermKind;
using enum TypeId;

void require_valid(bool is_valid) {
  if (!is_valid) fail(sqlstate::data_corrupted, "a stored default or check is malformed");
}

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

bool reads_a_column(const ast::Expr& root) {
  bool found = false;
  walk(root, [&](const ast::Expr& node) {
    found |= node.is<ast::ColumnRef>();
    return !found;
  });
  return found;
}

bool names_whole_row(const ast::ColumnRef& reference, const DefinitionContext& context) {
  return context.keeps_qualifiers ? reference.table.empty() : reference.column == context.name_of_row;
}

bool is_whole_row(const Term& term) { return term.kind == word && term.type == record; }

// With the names that they have in the call, and with VARIADIC.
Terms with_labels(const ast::FunctionCall& written, Terms arguments) {
  const size_t positional = arguments.size() - written.argument_names.size();
  for (size_t i = 0; i < arguments.size(); ++i) {
    std::string label = written.is_variadic && i + 1 == arguments.size() ? "VARIADIC " : "";
    if (i >= positional) label += quote_identifier(written.argument_names[i - positional]) + " => ";
    if (!label.empty()) arguments[i] = make({labelled, arguments[i]->type, label, {arguments[i]}});
  }
  return arguments;
}

// PostgreSQL has operators between unlike types of some families, where we convert one side.
bool has_mixed_operator(std::string_view symbol, Type left, Type right) {
  const bool compares = comparison_with_symbol(symbol).has_value();
  if (is_integer(left) && is_integer(right)) {
    return compares || symbol == "+" || symbol == "-" || symbol == "*" || symbol == "/";
  }
  if (is_floating(left) && is_floating(right)) return true;
  return compares && is_moment(left) && is_moment(right);
}

// The others only relabel the value, pass it through text, or convert the elements of an array.
bool casts_by_function(Type from, Type to) {
  if (from.is_array || to.is_array) return false;
  const bool from_string = category_of(from) == TypeCategory::string;
  const bool to_string = category_of(to) == TypeCategory::string;
  if (from_string && to_string) return !(from.is(text) || from.is(varchar)) || declared_size(to) > 0;
  if (from_string || to_string) return (from.is(boolean) && !to.is(name)) || to.is(regclass);
  return !(from.is(int4) && to.is(oid)) && !(from.is(oid) && to.is(int4));
}

}  // namespace

TermPointer Analyzer::analyze_as(const ast::Expr& node, Type type) {
  const TermPointer term = analyze(node);
  if (!type.is(unknown)) return coerced(term, type, true);
  return term->type.is(unknown) ? converted(term, text) : term;
}

TermPointer Analyzer::analyze(const ast::Expr& node) {
  if (const int sign = sign_of_infinity(node))
    return make({word, numeric, sign > 0 ? "'Infinity'::numeric" : "'-Infinity'::numeric"});
  return node.visit([&](const auto& content) { return analyze(content); });
}

Terms Analyzer::analyze_all(ast::Exprs list) {
  Terms terms;
  for (const ast::Expr& node : list) terms.push_back(analyze(node));
  return terms;
}

TermPointer Analyzer::analyze(const ast::Literal& constant) {
  using Kind = ast::Literal::Kind;
  if (constant.kind == Kind::null) return make({null, unknown});
  if (constant.kind == Kind::integer) return make({literal, int4, std::to_string(constant.integer)});
  if (constant.kind == Kind::boolean) return make({literal, boolean, constant.integer != 0 ? "t" : "f"});
  if (constant.kind == Kind::string) return make({literal, unknown, std::string(constant.text)});
  Arena arena;
  const Expression& number = *make_number(constant.text, arena);
  Term term{literal, number.type};
  append_text(number.type, number.constant, TimeZone(), term.text);
  return make(std::move(term));
}

TermPointer Analyzer::analyze(const ast::KeywordFunction& function) {
  using enum ast::KeywordFunction::Kind;
  std::string keyword(function.keyword());
  const int32_t precision = std::min(function.precision, 6);
  const Type type = function.kind == current_date        ? Type(date)
                    : function.kind == current_timestamp ? Type(timestamp_tz, precision)
                    : function.kind == localtime         ? Type(time_of_day, precision)
                    : function.kind == localtimestamp    ? Type(timestamp, precision)
                                                         : Type(name);
  if (type.modifier != Type::no_modifier) keyword += fmt::format("({})", precision);
  return make({word, type, std::move(keyword)});
}

TermPointer Analyzer::analyze(const ast::Star& star) {
  return make({word, record, quote_identifier(star.table) + ".*"});
}

TermPointer Analyzer::analyze(const ast::ColumnRef& reference) {
  if (names_whole_row(reference, context_)) return analyze(ast::Star{reference.column});
  const auto [type, domain] = context_.type_of_column(reference.column);
  if (!context_.keeps_qualifiers)
    return make(
        {.kind = TermKind::column, .type = type, .text = std::string(reference.column), .domain = domain});
  return make({.kind = word,
               .type = type,
               .text = fmt::format("{}.{}", reference.table, quote_identifier(reference.column)),
               .domain = domain});
}

TermPointer Analyzer::analyze(const ast::RowExpr& row) {
  Terms fields = analyze_all(row.fields);
  for (size_t i = 0; i < fields.size(); ++i) {
    // The bare name of a row is shown with a star, which here would stand for its columns.
    const auto* bare = row.fields[i].as<ast::ColumnRef>();
    if (bare != nullptr && names_whole_row(*bare, context_))
      fields[i] = make({word, record, quote_identifier(bare->column)});
  }
  return make({call, record, "ROW", std::move(fields)});
}

TermPointer Analyzer::analyze(const ast::FieldSelect& selection) {
  const TermPointer row = analyze(*selection.row);
  reject(!row->type.is(record) || context_.time.enums == nullptr, "showing this field");
  for (const CompositeField& field : context_.time.enums->row_fields(row->type)) {
    if (field.name == selection.field)
      return make({word, field.type,
                   fmt::format("({}).{}", print_term(*row, Brackets::all), quote_identifier(field.name))});
  }
  unsupported("showing this field");
}

TermPointer Analyzer::analyze(const ast::ArrayExpr& written) {
  Term array = unified(list, "", analyze_all(written.elements));
  array.type = array.type.array();
  return make(std::move(array));
}

TermPointer Analyzer::analyze(const ast::Collate& clause) {
  const TermPointer operand = analyze(*clause.operand);
  return make({collation, operand->type, quote_identifier(clause.collation.name), {operand}});
}

TermPointer Analyzer::analyze(const ast::IsTest& test) {
  const bool is_null_test = test.kind == ast::IsTest::Kind::is_null;
  const TermPointer operand = is_null_test ? analyze(*test.operand) : analyze_as(*test.operand, boolean);
  return make({is_null_test ? null_test : truth_test, boolean, std::string(test.keywords()), {operand}});
}

TermPointer Analyzer::analyze(const ast::FirstOf& first) {
  return make(unified(call, std::string(first.keyword()), analyze_all(first.arguments)));
}

TermPointer Analyzer::analyze(const ast::TypeCast& cast) {
  const auto [type, domain] = context_.find_type(cast.type);
  if (!domain.empty())
    return make({.kind = domain_cast,
                 .type = type,
                 .text = domain,
                 .arguments = {coerced(analyze(*cast.operand), type, true)},
                 .domain = domain});
  const auto* array = cast.operand->as<ast::ArrayExpr>();
  if (!type.is_array || array == nullptr) return coerced(analyze(*cast.operand), type, false);
  Terms elements = analyze_all(array->elements);
  for (TermPointer& element : elements) element = coerced(element, type.element(), false);
  const Type made = elements.empty() ? type.unmodified() : type;
  return coerced(make({.kind = list,
                       .type = made,
                       .arguments = std::move(elements),
                       .type_name = context_.name_of_type(made)}),
                 type, false);
}

TermPointer Analyzer::analyze(const ast::Connective& connective) {
  using Kind = ast::Connective::Kind;
  Term term{connective.kind == Kind::conjunction   ? conjunction
            : connective.kind == Kind::disjunction ? disjunction
                                                   : negation,
            boolean};
  for (const ast::Expr& operand : connective.operands) term.arguments.push_back(analyze_as(operand, boolean));
  return make(std::move(term));
}

TermPointer Analyzer::analyze(const ast::CaseExpr& written) {
  TermPointer subject = written.subject == nullptr ? nullptr : analyze(*written.subject);
  if (subject && subject->type.is(unknown)) subject = converted(subject, text);
  Terms tests;
  // ELSE comes first when the type is chosen.
  Terms results = {written.otherwise != nullptr ? analyze(*written.otherwise) : make({null, unknown})};
  for (const ast::CaseExpr::When& branch : written.branches) {
    const TermPointer test = analyze(*branch.test);
    tests.push_back(subject ? apply_operator("=", {subject, test})->arguments[1] : converted(test, boolean));
    results.push_back(analyze(*branch.result));
  }
  Term term = unified(choice, "", std::move(results));
  results = std::exchange(term.arguments, subject ? Terms{subject} : Terms{});
  for (size_t i = 0; i < tests.size(); ++i) {
    term.arguments.insert(term.arguments.end(), {tests[i], results[i + 1]});
  }
  term.arguments.push_back(results[0]);
  return make(std::move(term));
}

TermPointer Analyzer::analyze(const ast::OperatorCall& written) {
  return written.left == nullptr ? apply_operator(written.symbol, {analyze(*written.right)})
                                 : analyze_binary(written.symbol, *written.left, *written.right);
}

TermPointer Analyzer::analyze(const ast::AnyOrAll& written) {
  return quantify(written.symbol, written.is_any, analyze(*written.left), analyze(*written.array));
}

TermPointer Analyzer::analyze(const ast::NullIf& written) {
  const Terms sides = apply_operator("=", {analyze(*written.left), analyze(*written.right)})->arguments;
  return make({call, sides[0]->type, "NULLIF", sides});
}

TermPointer Analyzer::analyze_binary(std::string_view symbol, const ast::Expr& left, const ast::Expr& right) {
  const auto* row = left.as<ast::RowExpr>();
  const auto* other = right.as<ast::RowExpr>();
  if (row == nullptr || other == nullptr) return apply_operator(symbol, {analyze(left), analyze(right)});
  require_valid(other->fields.size() == row->fields.size() && !row->fields.empty());
  Terms fields;
  for (size_t i = 0; i < row->fields.size(); ++i) {
    fields.push_back(apply_operator(symbol, {analyze(row->fields[i]), analyze(other->fields[i])}));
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

TermPointer Analyzer::analyze(const ast::IsDistinct& written) {
  const bool is_negated = written.negated;
  for (const auto& [one, other] : {std::pair(written.right, written.left), {written.left, written.right}}) {
    if (is_null_literal(*one)) {
      const TermPointer tested = analyze(*other);
      // IS NULL would ask about a row's fields.
      if (tested->type.is(record))
        return make({null_test,
                     boolean,
                     is_negated ? "IS NOT DISTINCT FROM NULL" : "IS DISTINCT FROM NULL",
                     {tested}});
      return make({null_test, boolean, is_negated ? "IS NULL" : "IS NOT NULL", {tested}});
    }
  }
  const TermPointer test = analyze_distinction(*written.left, *written.right);
  return is_negated ? make({negation, boolean, "", {test}}) : test;
}

// Two rows are distinct if any pair of their fields is.
TermPointer Analyzer::analyze_distinction(const ast::Expr& left, const ast::Expr& right) {
  const auto* row = left.as<ast::RowExpr>();
  const auto* other = right.as<ast::RowExpr>();
  const auto of_values = [&](const ast::Expr& one, const ast::Expr& another) {
    return make({distinction, boolean, "IS DISTINCT FROM",
                 apply_operator("=", {analyze(one), analyze(another)})->arguments});
  };
  if (row == nullptr || other == nullptr) return of_values(left, right);
  require_valid(other->fields.size() == row->fields.size() && !row->fields.empty());
  // PostgreSQL nests them, but a wide table's would be too deep to be read back.
  constexpr size_t max_nested = 32;
  Terms tests;
  for (size_t i = 0; i < row->fields.size(); ++i) {
    if (i > 1 && i < max_nested) tests = {connect(disjunction, std::move(tests))};
    tests.push_back(of_values(row->fields[i], other->fields[i]));
  }
  return connect(disjunction, std::move(tests));
}

TermPointer Analyzer::analyze(const ast::Between& between) {
  const bool is_negated = between.negated;
  const TermPointer subject = analyze(*between.subject);
  const Terms bounds = {analyze(*between.low), analyze(*between.high)};
  const auto range = [&](const TermPointer& low, const TermPointer& high) {
    return connect(is_negated ? disjunction : conjunction,
                   {apply_operator(is_negated ? "<" : ">=", {subject, low}),
                    apply_operator(is_negated ? ">" : "<=", {subject, high})});
  };
  if (!between.symmetric) return range(bounds[0], bounds[1]);
  return connect(is_negated ? conjunction : disjunction,
                 {range(bounds[0], bounds[1]), range(bounds[1], bounds[0])});
}

// The items that read no column become one array if they can. The others are compared one by one.
TermPointer Analyzer::analyze(const ast::InList& written) {
  const auto& [left, items, is_negated] = written;
  const std::string_view symbol = is_negated ? "<>" : "=";
  std::vector<ast::Expr> separate(items.begin(), items.end());
  const TermPointer subject = left->is<ast::RowExpr>() ? nullptr : analyze(*left);
  Terms tests;
  if (subject) {
    Terms listed = {subject};
    for (const ast::Expr& item : items) {
      if (!reads_a_column(item)) listed.push_back(analyze(item));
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
      std::erase_if(separate, [](const ast::Expr& item) { return !reads_a_column(item); });
    }
  }
  for (const ast::Expr& item : separate) {
    tests.push_back(subject ? apply_operator(symbol, {subject, analyze(item)})
                            : analyze_binary(symbol, *left, item));
  }
  if (tests.size() == 1) return tests[0];
  return make({.kind = is_negated ? conjunction : disjunction,
               .type = boolean,
               .arguments = std::move(tests),
               .nests_to_the_left = true});
}

TermPointer Analyzer::analyze(const ast::Subscript& written) {
  const TermPointer array = analyze(*written.array);
  if (written.is_slice) {
    const auto bound = [&](const ast::Expr* node) {
      return node == nullptr ? make({word, int4, ""}) : converted(analyze(*node), int4);
    };
    return make({subscript, array->type, "", {array, bound(written.index), bound(written.upper)}});
  }
  if (array->type.is(jsonb)) return make({subscript, jsonb, "", {array, analyze(*written.index)}});
  return make({subscript, array->type.element(), "", {array, converted(analyze(*written.index), int4)}});
}

TermPointer Analyzer::analyze(const ast::FunctionCall& written) {
  const std::string_view function = written.name.name;
  Terms arguments = analyze_all(written.arguments);
  if (const auto callee = context_.find_function ? context_.find_function(written) : std::nullopt)
    return stored_call(written, *callee, std::move(arguments));
  if (function == "nextval" || function == "currval" || function == "setval" || function == "lastval") {
    return sequence_call(function, std::move(arguments));
  }
  if (function == "make_interval") return interval_call(written, std::move(arguments));
  Term term{call, text, context_.name_of_extension_function(function).value_or(quote_identifier(function)),
            std::move(arguments)};
  if (written.has_sql_syntax) {
    term.kind = sql_call;
    term.text = function;
  }
  if (const std::optional<Type> type = conversion_named(function); type && term.arguments.size() == 1) {
    const Type from = term.arguments[0]->type;
    if (from.is(unknown) || from.is(type->id) || !casts_by_function(from, *type)) {
      return converted(term.arguments[0], *type, false);
    }
    term.type = *type;
  } else if (converts_to_json(function) || function.find("_extract_path") != std::string_view::npos) {
    if (!function.ends_with("_text"))
      term.type = function.find("jsonb") != std::string_view::npos ? jsonb : json;
  } else if (function == "num_nulls" || function == "num_nonnulls" || function == "pg_trigger_depth") {
    term.type = int4;
  } else if (function == "concat_ws" || function == "format") {
    require_valid(!term.arguments.empty());
    term.arguments[0] = converted(term.arguments[0], text);
  } else if (function == "pg_get_serial_sequence" || function == "pg_sleep") {
    for (TermPointer& each : term.arguments) each = converted(each, function == "pg_sleep" ? float8 : text);
  } else if (const std::optional<Routine> routine =
                 choose_routine(ExpressionKind::function, function, routines_named(function),
                                stand_ins(term.arguments, arena_))) {
    term.type = routine->result;
    for (size_t i = 0; i < term.arguments.size(); ++i) {
      // SQL's own syntax means no overload, and a cast in it would outlast a change of the column's type.
      term.arguments[i] = written.has_sql_syntax ? converted(term.arguments[i], routine->parameters[i])
                                                 : passed_as(term.arguments[i], {routine->parameters[i], ""});
    }
  }
  return make(std::move(term));
}

TermPointer Analyzer::stored_call(const ast::FunctionCall& written, const DefinitionContext::Callee& callee,
                                  Terms arguments) {
  Type element;  // What anyelement stands for.
  std::optional<std::string> domain;
  for (size_t i = 0; i < arguments.size(); ++i) {
    const Type given = arguments[i]->type.unmodified();
    if (callee.arguments[i].type.id != unknown || given.is(unknown)) continue;
    element = callee.arguments[i].type.is_array ? given.element() : given;
    domain = domain.value_or(arguments[i]->domain) == arguments[i]->domain && element == given
                 ? arguments[i]->domain
                 : "";
  }
  const auto settled = [&](Type type) {
    return type == any_array ? element.array() : type == any_element ? element : type;
  };
  for (size_t i = 0; i < arguments.size(); ++i) {
    const DefinitionContext::Declared& parameter = callee.arguments[i];
    arguments[i] = parameter.type.id == unknown ? converted(arguments[i], settled(parameter.type))
                                                : passed_as(arguments[i], parameter);
  }
  if (callee.spread > 0) {
    const Type array = arguments.back()->type.array();
    const Terms elements(arguments.end() - static_cast<ptrdiff_t>(callee.spread), arguments.end());
    arguments.resize(arguments.size() - callee.spread);
    arguments.push_back(make({labelled, array, "VARIADIC ", {make({list, array, "", elements})}}));
  }
  return make({.kind = call,
               .type = settled(callee.result.type),
               .text = callee.name,
               .arguments = with_labels(written, std::move(arguments)),
               .domain = callee.result.type == any_element ? domain.value_or("") : callee.result.domain});
}

// An argument of just the parameter's type and domain fits no later overload better.
TermPointer Analyzer::passed_as(TermPointer argument, const DefinitionContext::Declared& parameter) {
  const auto& [type, domain] = parameter;
  if (is_whole_row(*argument)) return argument;
  argument = converted(std::move(argument), type);
  if (argument->domain == domain) return argument;
  return make({.kind = domain_cast,
               .type = type,
               .text = domain.empty() ? context_.name_of_type(type) : domain,
               .arguments = {argument},
               .domain = domain});
}

TermPointer Analyzer::interval_call(const ast::FunctionCall& written, Terms arguments) {
  constexpr size_t place_of_seconds = 6;
  const size_t positional = arguments.size() - written.argument_names.size();
  for (size_t i = 0; i < arguments.size(); ++i) {
    const bool is_seconds =
        i < positional ? i == place_of_seconds : written.argument_names[i - positional] == "secs";
    arguments[i] = converted(arguments[i], is_seconds ? float8 : int4);
  }
  return make({call, interval, "make_interval", with_labels(written, std::move(arguments))});
}

TermPointer Analyzer::sequence_call(std::string_view function, Terms arguments) {
  constexpr std::array parameters = {regclass, int8, boolean};
  require_valid(arguments.size() <= parameters.size());
  for (size_t i = 0; i < arguments.size(); ++i) arguments[i] = converted(arguments[i], parameters.at(i));
  return make({call, int8, std::string(function), std::move(arguments)});
}

TermPointer Analyzer::apply_operator(std::string_view symbol, Terms operands) {
  const std::vector<const Expression*> types = stand_ins(operands, arena_);
  const Type left = operands.front()->type;
  const Type right = operands.back()->type;
  std::vector<Type> parameters;
  Type result = boolean;
  if (comparison_with_symbol(symbol)) {
    require_valid(operands.size() == 2);
    parameters.assign(2, comparison_type(symbol, types[0], types[1]));
    const auto is_other_string = [](Type type) { return type.is(text) || type.is(varchar); };
    if (left.is(name) && is_other_string(right)) parameters = {name, text};
    if (is_other_string(left) && right.is(name)) parameters = {text, name};
  } else if (const std::optional<Routine> routine =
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
  const std::optional<Type> common = common_type(stand_ins(arguments, arena_));
  require_valid(common && !arguments.empty());
  const Type type = common.value_or(unknown);
  for (TermPointer& argument : arguments) argument = converted(argument, type);
  const Type first = arguments.at(0)->type;
  const bool agree =
      std::ranges::all_of(arguments, [&](const TermPointer& each) { return each->type == first; });
  std::string domain = arguments.at(0)->domain;
  if (std::ranges::count(arguments, domain, &Term::domain) < std::ssize(arguments) || kind == list)
    domain.clear();
  return {.kind = kind,
          .type = agree ? first : type,
          .text = std::move(name),
          .arguments = std::move(arguments),
          .domain = std::move(domain)};
}

TermPointer Analyzer::row_of_type(Term row, Type type) {
  const std::vector<CompositeField> fields = context_.time.enums->row_fields(type);
  // Its type may have got more fields. See Binder::coerce_row().
  row.arguments.resize(std::max(row.arguments.size(), fields.size()), make({null, unknown}));
  // A star, which only 0.3.0 has stored, may stand for several.
  for (size_t i = 0; i < fields.size() && !is_whole_row(*row.arguments[i]); ++i)
    row.arguments[i] = converted(row.arguments[i], fields[i].type);
  row.type = type;
  row.type_name = context_.name_of_type(type);
  return make(std::move(row));
}

TermPointer Analyzer::converted(TermPointer term, Type type, bool is_implicit) {
  type = type.unmodified();
  // Any row is a record, to which no cast can be written.
  if (term->type.unmodified() == type ||
      (type.id == record && term->type.id == record && !type.has_named_rows()))
    return term;
  if (term->kind == call && term->text == "ROW" && type.has_named_rows() && context_.time.enums != nullptr)
    return row_of_type(*term, type);
  if (term->kind == collation) {
    return make({collation, type, term->text, {converted(term->arguments[0], type, is_implicit)}});
  }
  if (term->type.is(unknown) && term->kind == literal && !type.is_array && is_object_reference(type) &&
      context_.is_looked_up_late(type.id, term->text))
    return converted(converted(std::move(term), TypeId::text, false), type, false);
  if (term->type.is(unknown) && term->is_literal()) {
    Term typed{.kind = term->kind, .type = type, .type_name = context_.name_of_type(type)};
    if (term->kind == literal && is_object_reference(type.element())) {
      typed.text = type.is_array ? term->text : context_.name_of_object(type.id, term->text);
    } else if (term->kind == literal) {
      append_text(type, parse_text(type, term->text, context_.time, arena_), context_.time.zone, typed.text);
    }
    return make(std::move(typed));
  }
  const TermKind kind = casts_by_function(term->type, type) ? function_cast : other_cast;
  return make({kind, type, context_.name_of_type(type), {std::move(term)}, is_implicit});
}

TermPointer Analyzer::coerced(TermPointer term, Type type, bool is_implicit) {
  if (term->kind == collation) {
    TermPointer operand = coerced(term->arguments[0], type, is_implicit);
    if (category_of(type.element()) != TypeCategory::string) return operand;
    return make({collation, type, term->text, {std::move(operand)}});
  }
  // Of a conversion and then a modifier, only the second shows.
  const bool has_modifier = type != type.unmodified();
  term = converted(std::move(term), type, is_implicit || has_modifier);
  if (term->type == type) return term;
  const TermKind kind = has_modifier && !type.is_array ? function_cast : other_cast;
  return make({kind, type, context_.name_of_type(type), {std::move(term)}, is_implicit});
}

}  // namespace spillway::sql
