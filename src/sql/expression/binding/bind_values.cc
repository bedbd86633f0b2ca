#include <algorithm>
#include <charconv>

#include "base/check.h"
#include "sql/expression/arrays.h"
#include "sql/expression/binding/node_binder.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/comparison.h"
#include "sql/expression/logic.h"
#include "sql/expression/records.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/enumeration.h"
#include "sql/types/error.h"
#include "sql/types/modifier.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// A name counts its bytes from 0. One that is only part of a character reads as a question mark.
Value byte_of_name(std::string_view whole, int64_t position) {
  if (position < 0 || std::cmp_greater(position, max_name_bytes)) return Value::null();
  const std::string_view byte = whole.substr(std::min<size_t>(position, whole.size()), 1);
  return Value::of_bytes(byte.empty() || (byte[0] & 0x80) == 0 ? byte : "?");
}

bool is_collatable(Type type) {
  return type.is(TypeId::unknown) || category_of(type.element()) == TypeCategory::string;
}

}  // namespace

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

const Expression* Binder::bind(const ast::Expr& node, Scope& scope) {
  const bool had_c_collation = std::exchange(has_c_collation_, false);
  const Expression* value = NodeBinder(*this, scope).bind(node);
  const bool matters = has_c_collation_ && case_rules_ == CaseRules::unicode;
  value = with_c_collation(matters ? resolve(value) : value, matters, arena());
  has_c_collation_ |= had_c_collation;
  return value;
}

const Expression* NodeBinder::bind(const ast::Expr& node) {
  const bool had_c_collation = binder_.has_c_collation();
  binder_.set_has_c_collation(false);
  const Expression* bound = node.visit([this](const auto& content) { return bind(content); });
  // A text passes the collation of its operands on, as in upper(a COLLATE "C" || b).
  const bool is_reference =
      node.is<ast::ColumnRef>() || (bound->subquery != nullptr && !node.is<ast::Collate>());
  const bool has_c_collation = is_reference ? bound->has_c_collation : binder_.has_c_collation();
  binder_.set_has_c_collation(had_c_collation || (has_c_collation && is_collatable(bound->type)));
  return bound;
}

const Expression* NodeBinder::bind_key(const ast::Expr& node) {
  const bool had_c_collation = binder_.has_c_collation();
  const Expression* bound = bind(node);
  binder_.set_has_c_collation(had_c_collation);
  return bound;
}

NodeBinder::Operands NodeBinder::bind_all(ast::Exprs list) {
  Operands operands;
  for (const ast::Expr& node : list) operands.push_back(bind(node));
  return operands;
}

const Expression* NodeBinder::bind(const ast::Literal& literal) {
  using Kind = ast::Literal::Kind;
  switch (literal.kind) {
    case Kind::null:
      return make_constant(unknown, Value::null(), arena_);
    case Kind::boolean:
      return make_constant(boolean, Value::of_bool(literal.integer != 0), arena_);
    case Kind::integer:
      return make_constant(int4, Value::of_integer(literal.integer), arena_);
    case Kind::number:
      return make_number(literal.text, arena_);
    case Kind::bits:
      return make_constant(bit, parse_text(bit, arena_.copy(literal.text), {}, arena_), arena_);
    case Kind::string:
      return binder_.quoted(literal);
  }
  UNREACHABLE();
}

const Expression* NodeBinder::bind(const ast::ParameterRef& reference) {
  return binder_.parameter(reference.number);
}

const Expression* NodeBinder::bind(const ast::ColumnRef& reference) {
  if (!reference.schema.empty()) return scope_.qualified_column(reference);
  const Expression* value = scope_.column(reference.table, reference.column);
  if (reference.table.empty()) scope_.note_bare_name(reference);
  return value;
}

const Expression* NodeBinder::bind(const ast::Star& star) {
  if (const Expression* row = scope_.table_value(star)) return row;
  fail(sqlstate::undefined_table, R"(missing FROM-clause entry for table "{}")", star.table);
}

const Expression* make_row_of(std::span<const RowMember> members, Type type, Arena& arena) {
  std::vector<CompositeField> fields;
  std::vector<const Expression*> values;
  for (const auto& [name, value] : members) {
    fields.push_back({name, value->type, value->domain});
    values.push_back(value);
  }
  return make_row(type, std::move(fields), values, arena);
}

const Expression* NodeBinder::bind(const ast::DefaultValue& /*value*/) {
  fail(sqlstate::syntax_error, "DEFAULT is not allowed in this context");
}

NodeBinder::Operands NodeBinder::bind_fields(const ast::RowExpr& row, bool is_compared) {
  constexpr size_t max_fields = 1664;
  Operands values;
  for (const ast::Expr& field : row.fields) {
    const auto* star = field.as<ast::Star>();
    const bool expands = star != nullptr && (!is_compared || scope_.expands_when_compared(*star));
    const auto expanded = expands ? scope_.whole_row(field) : std::nullopt;
    for (const RowMember& member : expanded ? *expanded : std::vector<RowMember>{{{}, bind(field)}})
      values.push_back(member.value);
    if (values.size() > max_fields)
      fail(sqlstate::too_many_columns, "ROW expressions can have at most {} entries", max_fields);
  }
  return values;
}

const Expression* NodeBinder::bind(const ast::RowExpr& row) {
  std::vector<RowMember> members;
  for (const Expression* value : bind_fields(row, /*is_compared=*/false))
    members.push_back({arena_.copy(fmt::format("f{}", members.size() + 1)), value});
  Expression made = *make_anonymous_row(members, arena_);
  made.index = row.position;  // For coerce_row().
  if (row.is_stored) binder_.note_stored_row(made);
  return arena_.make(made);
}

const Expression* NodeBinder::bind(const ast::Subscript& subscript) {
  const Expression* array = bind(*subscript.array);
  if (subscript.is_slice && !array->type.is_array)
    fail(sqlstate::datatype_mismatch, "only an array can be sliced");
  if (array->type.is(jsonb)) {
    const Expression* step = binder_.coerce(bind(*subscript.index), text, Coercion::assignment);
    return binder_.apply_operator("#>", array, make_array(text, {&step, 1}, arena_));
  }
  if (subscript.array->is<ast::Subscript>()) unsupported("an array with several dimensions");
  if (array->type.is(TypeId::name)) {
    const std::array operands{array, binder_.require(bind(*subscript.index), int4, "a subscript")};
    return make_node({.kind = ExpressionKind::function,
                      .is_strict = true,
                      .type = single_char,
                      .evaluator = strict<byte_of_name>,
                      .name = "subscript"},
                     operands, arena_);
  }
  if (!array->type.is_array) {
    fail(sqlstate::datatype_mismatch, "cannot subscript type {} because it does not support subscripting",
         to_string(array->type.unmodified()));
  }
  const auto bound = [&](const ast::Expr* written, int32_t otherwise) {
    return written == nullptr ? make_constant(int4, Value::of_integer(otherwise), arena_)
                              : binder_.require(bind(*written), int4, "a subscript");
  };
  const Expression* first = bound(subscript.index, INT32_MIN);
  if (!subscript.is_slice)
    return with_domain(make_subscript(array, first, arena_), array->element_domain, arena_);
  return with_domains(make_slice(array, first, bound(subscript.upper, INT32_MAX), arena_),
                      {.of_elements = array->element_domain}, arena_);
}

const Expression* NodeBinder::bind(const ast::FieldSelect& selection) {
  const Expression* row = scope_.with_written_fields(*selection.row, bind(*selection.row));
  reject(selection.field.empty(), "expanding a row with .* in this place");
  const std::vector<CompositeField> fields = binder_.fields_in(*row);
  reject(fields.empty() && row->kind == ExpressionKind::column && !row->type.has_named_rows(),
         "a field of an anonymous row that comes from a subquery");
  if (std::ranges::count(fields, selection.field, &CompositeField::name) > 1)
    fail(sqlstate::ambiguous_column, R"(column reference "{}" is ambiguous)", selection.field);
  const auto field = std::ranges::find(fields, selection.field, &CompositeField::name);
  if (field == fields.end()) {
    fail(sqlstate::undefined_column, R"(could not identify column "{}" in record data type)",
         selection.field);
  }
  if (RowTypes* types = binder_.row_types())
    types->note_selection(selection, row->type, field - fields.begin());
  return make_field(row, field - fields.begin(), *field, arena_);
}

std::vector<CompositeField> Binder::fields_in(const Expression& row) const {
  if (!row.type.is(record))
    fail(sqlstate::wrong_object_type, "type {} is not composite", to_string(row.type.unmodified()));
  if (is_row_constructor(row) && !row.type.has_named_rows()) return fields_of_constructor(row);
  const std::span<const CompositeField> known = fields_of(row.type);
  return known.empty() && row_types_ != nullptr ? row_types_->written_fields(row.type)
                                                : std::vector(known.begin(), known.end());
}

const Expression* NodeBinder::bind(const ast::TypeCast& cast) {
  const NamedType named = scope_.type(cast.type);
  const auto* array = cast.operand->as<ast::ArrayExpr>();
  if (named.type.is_array && array != nullptr)
    return as_domain(bind(*array, named.type.element()), named.domain);
  return cast_to_named_type(bind(*cast.operand), named);
}

const Expression* NodeBinder::cast_to_named_type(const Expression* operand, NamedType named) {
  return as_domain(cast_explicitly(binder_.infer_domain(operand, named), named.type), named.domain);
}

const Expression* NodeBinder::as_domain(const Expression* value, uint32_t domain) {
  return with_domain(domain == 0 ? value : scope_.constrain(value, domain), domain, arena_);
}

const Expression* NodeBinder::cast_explicitly(const Expression* operand, Type type) {
  if (const Expression* converted = binder_.coerce(operand, type, Coercion::explicit_cast)) return converted;
  fail(sqlstate::cannot_coerce, "cannot cast type {} to {}", to_string(operand->type.unmodified()),
       to_string(type.unmodified()));
}

const Expression* NodeBinder::bind(const ast::ArrayExpr& array, std::optional<Type> element) {
  Operands elements = bind_all(array.elements);
  for (const Expression*& item : elements) {
    if (item->type.is_array) unsupported("an array with several dimensions");
    if (element) item = cast_explicitly(item, *element);
  }
  if (!element && elements.empty()) {
    fail(sqlstate::indeterminate_datatype, "cannot determine type of empty array");
  }
  if (element) return make_array(*element, elements, arena_);
  const Domains domains{.of_elements = common_domains(elements).own};
  return with_domains(make_array(binder_.unify(elements, "ARRAY"), elements, arena_), domains, arena_);
}

const Expression* NodeBinder::bind(const ast::Collate& clause) {
  const Expression* operand = bind(*clause.operand);
  if (!is_collatable(operand->type)) {
    fail(sqlstate::datatype_mismatch, "collations are not supported by type {}", to_string(operand->type));
  }
  const std::string_view name = builtin_name(clause.collation);
  if (name != "C" && name != "POSIX" && name != "default") unsupported(fmt::format("collation \"{}\"", name));
  binder_.set_has_c_collation(name != "default");
  return operand;
}

const Expression* NodeBinder::bind(const ast::Connective& connective) {
  using enum ast::Connective::Kind;
  Operands conditions;
  for (const ast::Expr& operand : connective.operands) {
    conditions.push_back(binder_.require(bind(operand), boolean, connective.keyword()));
  }
  if (connective.kind == negation) return make_not(conditions[0], arena_);
  return make_connective(connective.kind == conjunction ? logical_and : logical_or, conditions, arena_);
}

const Expression* NodeBinder::bind(const ast::IsTest& test) {
  using Kind = ast::IsTest::Kind;
  const Expression* operand = bind(*test.operand);
  if (test.kind != Kind::is_null) operand = binder_.require(operand, boolean, "IS");
  if (operand->type.is(record)) return make_row_null_test(operand, test.negated, arena_);
  if (test.kind == Kind::is_null || test.kind == Kind::is_unknown) {
    return make_null_test(test.negated ? is_not_null : is_null, operand, arena_);
  }
  const Expression* holds = make_truth_test(test.kind == Kind::is_true, operand, arena_);
  return test.negated ? make_not(holds, arena_) : holds;
}

const Expression* NodeBinder::bind(const ast::CaseExpr& choice) {
  const size_t earlier_set_calls = set_calls_;
  const Expression* subject =
      choice.subject == nullptr ? nullptr : binder_.resolve(bind_key(*choice.subject));
  // Each branch evaluates the subject anew.
  if (subject != nullptr && subject->depends_on.is_volatile) unsupported("CASE on a volatile value");
  Operands conditions;
  Operands results(1);  // ELSE comes first when the type is chosen.
  for (const ast::CaseExpr::When& branch : choice.branches) {
    const Expression* test = bind_key(*branch.test);
    if (subject != nullptr) test = binder_.apply_operator("=", subject, test);
    conditions.push_back(binder_.require(test, boolean, "CASE/WHEN"));
    results.push_back(bind(*branch.result));
  }
  results[0] =
      choice.otherwise != nullptr ? bind(*choice.otherwise) : make_constant(unknown, Value::null(), arena_);
  forbid_sets_since(earlier_set_calls, "CASE");
  const Domains domains = common_domains(results);
  const Type type = binder_.unify(results, "CASE");

  Operands branches;
  for (size_t index = 0; index < conditions.size(); ++index) {
    branches.insert(branches.end(), {conditions[index], results[index + 1]});
  }
  branches.push_back(results[0]);
  return with_domains(make_case(type, branches, arena_), domains, arena_);
}

const Expression* NodeBinder::bind(const ast::FirstOf& first) {
  using Kind = ast::FirstOf::Kind;
  const size_t earlier_set_calls = set_calls_;
  Operands choices = bind_all(first.arguments);
  const Domains domains = common_domains(choices);
  const Type type = binder_.unify(choices, first.keyword());
  if (first.kind == Kind::coalesce) {
    forbid_sets_since(earlier_set_calls, "COALESCE");
    return with_domains(make_coalesce(type, choices, arena_), domains, arena_);
  }
  const Extreme extreme = first.kind == Kind::greatest ? Extreme::greatest : Extreme::least;
  return with_domains(make_extreme(extreme, type, choices, arena_), domains, arena_);
}

}  // namespace spillway::sql
