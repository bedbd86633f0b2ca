#include <algorithm>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/row_subquery.h"
#include "sql/expression/strict.h"
#include "sql/expression/subquery.h"
#include "sql/expression/tree.h"
#include "sql/types/error.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

using enum ExpressionKind;
using enum TypeId;

// Ordering two rows takes an expression that is two levels deeper for each field.
constexpr size_t max_row_fields = 32;

const Expression* call_operator(std::string_view symbol, Expressions operands, Binder& binder) {
  const std::span<const Routine> candidates = routines_named(symbol);
  const auto has_arity = [&](const Routine& routine) { return routine.parameters.size() == operands.size(); };
  if (std::ranges::none_of(candidates, has_arity)) unsupported(fmt::format("operator {}", symbol));
  if (const std::optional<Routine> chosen = choose_routine(operation, symbol, candidates, operands)) {
    return make_call(operation, *chosen, operands, binder);
  }
  if (symbol != "||" || operands[0]->type.is_array || operands[1]->type.is_array) {
    no_such_routine(operation, symbol, operands);
  }

  const auto is_text = [](const Expression* operand) {
    return can_cast(operand->type, text, Coercion::implicit);
  };
  if (std::ranges::none_of(operands, is_text)) no_such_routine(operation, symbol, operands);
  const auto as_text = [&](const Expression* operand) {
    return binder.coerce(operand, text, Coercion::explicit_cast);
  };
  return call_operator(symbol, std::array{as_text(operands[0]), as_text(operands[1])}, binder);
}

// ANY or ALL with an operator that is no comparison.
const Expression* quantify_operator(ExpressionKind kind, std::string_view symbol, const Expression* left,
                                    const Expression* array, Binder& binder) {
  Arena& arena = binder.arena();
  const std::span<const Routine> candidates = routines_named(symbol);
  if (candidates.empty()) unsupported(fmt::format("operator {}", symbol));
  const std::array operands{left, make_column(1, array->type.element(), "", arena)};
  const std::optional<Routine> chosen = choose_routine(operation, symbol, candidates, operands);
  if (!chosen) no_such_routine(operation, symbol, operands);
  if (!chosen->result.is(boolean)) {
    fail(sqlstate::wrong_object_type, "op ANY/ALL (array) requires operator to yield boolean");
  }
  const std::vector<Type>& types = chosen->parameters;
  const Expression* test =
      make_call(operation, *chosen,
                std::array{make_column(0, types[0], "", arena), make_column(1, types[1], "", arena)}, binder);
  left = pass_as(left, types[0], binder);
  return make_quantified_test(kind, test, left, pass_as(array, types[1].array(), binder), arena);
}

// PostgreSQL converts neither of two arrays that it compares.
Type array_comparison_type(std::string_view symbol, const Expression* left, const Expression* right) {
  const Type type = left->type.is_array ? left->type : right->type;
  const auto fits = [&](Type side) { return side.is(unknown) || side.unmodified() == type.unmodified(); };
  if (!fits(left->type) || !fits(right->type)) no_such_routine(operation, symbol, std::array{left, right});
  // A literal beside one of the catalog's vectors is read as a vector.
  return is_vector(type) && (left->type.is(unknown) || right->type.is(unknown)) ? type : type.unmodified();
}

int64_t zero_if_finite(Value /*number*/) { return 0; }

std::vector<const Expression*> columns_to_match(Expressions fields, const PlannedSubquery& planned,
                                                Arena& arena) {
  if (planned.column_types.size() != fields.size())
    fail(sqlstate::syntax_error, "subquery has too {} columns",
         planned.column_types.size() > fields.size() ? "many" : "few");
  reject(fields.empty(), "comparing rows without fields");
  std::vector<const Expression*> columns;
  for (const Type type : planned.column_types)
    columns.push_back(make_column(static_cast<uint32_t>(columns.size()), type, "", arena));
  return columns;
}

bool is_semi_join(const ast::SubqueryExpr& link, const PlannedSubquery& planned) {
  using Kind = ast::SubqueryExpr::Kind;
  if (link.kind != Kind::exists) {
    return link.left != nullptr && link.kind != Kind::all && planned.arguments.empty();
  }
  const ast::SelectStmt& select = *link.select;
  return select.offset == nullptr && select.with == nullptr && select.set_operation == nullptr &&
         select.having == nullptr && select.locking.empty();
}

}  // namespace

int sign_of_infinity(const ast::Expr& node) {
  const auto* cast = node.as<ast::TypeCast>();
  const auto* literal = cast == nullptr ? nullptr : cast->operand->as<ast::Literal>();
  if (literal == nullptr || !may_be_builtin(cast->type.name) || cast->type.name.name != "numeric" ||
      cast->type.is_array)
    return 0;
  return equals_ignoring_case(literal->text, "infinity")    ? 1
         : equals_ignoring_case(literal->text, "-infinity") ? -1
                                                            : 0;
}

Type comparison_type(std::string_view symbol, const Expression* left, const Expression* right) {
  static const Routines comparisons = [] {
    Routines all;
    for (const TypeId id : {int4,        int8,    int2,  text,   bpchar, name,      numeric,      float8,
                            oid,         boolean, bytea, uuid,   date,   timestamp, timestamp_tz, interval,
                            time_of_day, inet,    jsonb, pg_lsn, bit,    varbit,    xid8}) {
      all.push_back({.parameters = {id, id}, .result = boolean});
    }
    return all;
  }();
  reject(left->type.id == tid && symbol != "=" && symbol != "<>", "ordering by ctid");
  if (left->type.is_array || right->type.is_array) return array_comparison_type(symbol, left, right);
  if (left->type.is(record) && right->type.is(record)) return record;
  // Beside a real, any other number is a double precision, but a quoted literal is a real.
  for (const auto& [one, other] : {std::pair(left->type, right->type), {right->type, left->type}}) {
    if ((one.is(enumeration) || one.is(record) || one.is(tid) || one.is(float4)) &&
        (other == one || other.is(unknown)))
      return one;
  }
  const std::optional<Routine> chosen =
      choose_routine(operation, symbol, comparisons, std::array{left, right});
  if (!chosen) no_such_routine(operation, symbol, std::array{left, right});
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

const Expression* NodeBinder::bind(const ast::OperatorCall& call) {
  if (call.left == nullptr) return call_operator(call.symbol, std::array{bind(*call.right)}, binder_);
  return bind_binary(call.symbol, *call.left, *call.right);
}

const Expression* NodeBinder::bind(const ast::AnyOrAll& test) {
  const Expression* left = bind(*test.left);
  return quantify(test.is_any ? any : ExpressionKind::all, test.symbol, left, bind(*test.array));
}

const Expression* NodeBinder::bind_binary(std::string_view symbol, const ast::Expr& left,
                                          const ast::Expr& right) {
  if (left.is<ast::RowExpr>() && right.is<ast::RowExpr>() && comparison_with_symbol(symbol)) {
    const Operands lefts = bind_fields(*left.as<ast::RowExpr>());
    return compare_rows(symbol, lefts, bind_fields(*right.as<ast::RowExpr>()));
  }
  if (left.is<ast::RowExpr>() && right.is<ast::SubqueryExpr>())
    return compare_row_with_subquery(symbol, *left.as<ast::RowExpr>(), *right.as<ast::SubqueryExpr>());
  if ((sign_of_infinity(left) != 0 || sign_of_infinity(right) != 0) && comparison_with_symbol(symbol)) {
    return compare_with_infinity(symbol, left, right);
  }
  const Expression* first = bind(left);
  return binder_.apply_operator(symbol, first, bind(right));
}

// No numeric is infinite here. Ledgers write amount < 'Infinity'::numeric to keep such values out of
// PostgreSQL, and that has an answer without one.
const Expression* NodeBinder::compare_with_infinity(std::string_view symbol, const ast::Expr& left,
                                                    const ast::Expr& right) {
  const auto sign_of = [&](const ast::Expr& side) {
    if (const int sign = sign_of_infinity(side)) return make_constant(int4, Value::of_integer(sign), arena_);
    const Expression* number = binder_.coerce(bind(side), numeric, Coercion::implicit);
    reject(number == nullptr, "an infinite numeric in this place");
    return make_node({.kind = function,
                      .is_strict = true,
                      .type = int4,
                      .evaluator = strict<zero_if_finite>,
                      .name = "SIGN IF INFINITE"},
                     {&number, 1}, arena_);
  };
  const Expression* first = sign_of(left);
  return binder_.apply_operator(symbol, first, sign_of(right));
}

const Expression* NodeBinder::compare_rows(std::string_view symbol, const Operands& lefts,
                                           const Operands& rights) {
  if (lefts.size() != rights.size()) {
    fail(sqlstate::syntax_error, "unequal number of entries in row expressions");
  }
  const bool orders = symbol != "=" && symbol != "<>";
  if (lefts.empty() || (orders && lefts.size() > max_row_fields))
    unsupported("comparing rows of this many fields");
  Operands fields;
  for (size_t index = 0; index < lefts.size(); ++index) {
    fields.push_back(binder_.apply_operator(symbol, lefts[index], rights[index]));
  }
  if (!orders) {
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

const Expression* NodeBinder::bind(const ast::Between& between) {
  if (between.subject->is<ast::RowExpr>()) unsupported("BETWEEN on rows");
  const bool negated = between.negated;
  const Expression* subject = bind(*between.subject);
  const Expression* low = bind(*between.low);
  const Expression* above = binder_.apply_operator(negated ? "<" : ">=", subject, low);
  // The first comparison may have settled a parameter's type.
  if (subject->kind == parameter) subject = bind(*between.subject);
  const Expression* high = bind(*between.high);
  const Expression* below = binder_.apply_operator(negated ? ">" : "<=", subject, high);
  const Expression* forward =
      make_connective(negated ? logical_or : logical_and, std::array{above, below}, arena_);
  if (!between.symmetric) return forward;
  const std::array reversed = {binder_.apply_operator(negated ? "<" : ">=", subject, high),
                               binder_.apply_operator(negated ? ">" : "<=", subject, low)};
  return make_connective(
      negated ? logical_and : logical_or,
      std::array{forward, make_connective(negated ? logical_or : logical_and, reversed, arena_)}, arena_);
}

// As in PostgreSQL, the items that use no column share one type if they can; the others are
// compared one by one. That decides how literals are read.
const Expression* NodeBinder::bind(const ast::InList& list) {
  const auto& [left, items, negated] = list;
  const std::string_view symbol = negated ? "<>" : "=";
  Operands tests;
  if (left->is<ast::RowExpr>()) {
    for (const ast::Expr& item : items) tests.push_back(bind_binary(symbol, *left, item));
    return make_connective(negated ? logical_and : logical_or, tests, arena_);
  }
  const Expression* subject = bind(*left);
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
  if (!comparison_with_symbol(symbol)) return quantify_operator(kind, symbol, left, array, binder_);
  const Type type = comparison_type(symbol, left, make_column(0, array->type.element(), "", arena_));
  if (type.is_array)
    fail(sqlstate::undefined_object, "could not find array type for data type {}", to_string(type));
  left = pass_as(left, type, binder_);
  return make_quantified(kind, *comparison_with_symbol(symbol), left, pass_as(array, type.array(), binder_),
                         arena_);
}

const Expression* NodeBinder::bind(const ast::IsDistinct& test) {
  const Expression* is_distinct = bind_is_distinct(*test.left, *test.right);
  return test.negated ? make_not(is_distinct, arena_) : is_distinct;
}

const Expression* NodeBinder::bind_is_distinct(const ast::Expr& left, const ast::Expr& right) {
  if (is_null_literal(left) || is_null_literal(right)) {
    return make_null_test(is_not_null, bind(is_null_literal(right) ? left : right), arena_);
  }
  if (left.is<ast::RowExpr>() && right.is<ast::RowExpr>()) {
    const ast::Exprs lefts = left.as<ast::RowExpr>()->fields;
    const ast::Exprs rights = right.as<ast::RowExpr>()->fields;
    const auto is_star = [](const ast::Expr& field) { return field.is<ast::Star>(); };
    Operands tests;
    // Two stars in the same place are compared as values, unless they may differ in width.
    const auto stars = std::ranges::count_if(lefts, is_star);
    if (!std::ranges::equal(lefts, rights, {}, is_star, is_star) || stars > (binder_.is_in_view() ? 0 : 1)) {
      const Operands ones = bind_fields(*left.as<ast::RowExpr>());
      const Operands others = bind_fields(*right.as<ast::RowExpr>());
      if (ones.size() != others.size())
        fail(sqlstate::syntax_error, "unequal number of entries in row expressions");
      for (const Expression* one : ones) {
        const Expressions sides = binder_.apply_operator("=", one, others[tests.size()])->arguments;
        tests.push_back(make_is_distinct(sides[0], sides[1], arena_));
      }
      return make_connective(logical_or, tests, arena_);
    }
    for (const ast::Expr& field : lefts) tests.push_back(bind_is_distinct(field, rights[tests.size()]));
    return make_connective(logical_or, tests, arena_);
  }
  reject(left.is<ast::RowExpr>() && right.is<ast::SubqueryExpr>(),
         "this comparison of a row with a subquery");
  const Expressions sides = bind_binary("=", left, right)->arguments;
  return make_is_distinct(sides[0], sides[1], arena_);
}

const Expression* NodeBinder::bind(const ast::NullIf& call) {
  const Expression* subject = bind(*call.left);
  if (subject->depends_on.is_volatile) unsupported("NULLIF on a volatile value");
  const Expression* equal = binder_.apply_operator("=", subject, bind(*call.right));
  // The result has the type that PostgreSQL's operator takes on its left. It has operators between
  // any two kinds of moment, and none for varchar.
  if (!is_moment(subject->type)) subject = equal->arguments[0];
  if (subject->type.is(varchar)) subject = binder_.coerce(subject, text, Coercion::implicit);
  return make_case(subject->type,
                   std::array{equal, make_constant(subject->type, Value::null(), arena_), subject}, arena_);
}

const Expression* NodeBinder::compare_row_with_subquery(std::string_view symbol, const ast::RowExpr& left,
                                                        const ast::SubqueryExpr& link) {
  reject(link.kind != ast::SubqueryExpr::Kind::scalar || !comparison_with_symbol(symbol),
         "this comparison of a row with a subquery");
  const PlannedSubquery planned = scope_.subquery(link);
  const Operands lefts = bind_fields(left);
  const Expression* row =
      make_row_subquery(planned, make_packed_row(columns_to_match(lefts, planned, arena_), arena_), arena_);
  // A correlated one runs once for each field.
  reject(row->depends_on.is_volatile, "comparing a row with a volatile subquery");
  Operands rights;
  for (size_t i = 0; i < lefts.size(); ++i) rights.push_back(make_packed_field(row, i, arena_));
  return compare_rows(symbol, lefts, rights);
}

const Expression* NodeBinder::bind_row_membership(const ast::SubqueryExpr& link,
                                                  const PlannedSubquery& planned) {
  const bool is_negated = link.kind == ast::SubqueryExpr::Kind::all;
  reject(link.symbol != (is_negated ? "<>" : "="), "ANY or ALL on rows, other than IN and NOT IN,");
  Operands fields = bind_fields(*link.left->as<ast::RowExpr>());
  Operands columns = columns_to_match(fields, planned, arena_);
  for (size_t i = 0; i < fields.size(); ++i) {
    const Type type = comparison_type(link.symbol, fields[i], columns[i]);
    fields[i] = pass_as(fields[i], type, binder_);
    columns[i] = pass_as(columns[i], type, binder_);
  }
  const Expression* set = make_subquery_set(planned, make_packed_row(columns, arena_), arena_);
  const Expression* test = make_row_membership(fields, set, arena_);
  return is_negated ? make_not(test, arena_) : test;
}

const Expression* NodeBinder::bind(const ast::SubqueryExpr& link) {
  using Kind = ast::SubqueryExpr::Kind;
  PlannedSubquery planned = scope_.subquery(link);
  planned.is_semi_join = is_semi_join(link, planned);
  if (link.kind == Kind::exists) return make_exists(planned, arena_);
  if (link.left != nullptr && link.left->is<ast::RowExpr>()) return bind_row_membership(link, planned);
  const Expression* left = link.left == nullptr ? nullptr : bind(*link.left);
  if (planned.column_types.size() != 1) fail(sqlstate::syntax_error, "subquery must return only one column");
  if (link.kind == Kind::array)
    return with_domains(make_array_subquery(planned, arena_), {.of_elements = planned.domains.own}, arena_);
  if (left == nullptr) {
    const Expression* value = with_domains(make_scalar_subquery(planned, arena_), planned.domains, arena_);
    return with_c_collation(value, planned.has_c_collation, arena_);
  }

  const std::string_view symbol = link.symbol;
  const ExpressionKind kind = link.kind == Kind::all ? ExpressionKind::all : any;
  if (!comparison_with_symbol(symbol)) {
    return quantify_operator(kind, symbol, left, make_array_subquery(planned, arena_), binder_);
  }
  const Expression* column = make_column(0, planned.column_types[0], "", arena_);
  const Type type = comparison_type(symbol, left, column);
  const Expression* set = make_subquery_set(planned, pass_as(column, type, binder_), arena_);
  return make_quantified(kind, *comparison_with_symbol(symbol), pass_as(left, type, binder_), set, arena_);
}

}  // namespace spillway::sql
