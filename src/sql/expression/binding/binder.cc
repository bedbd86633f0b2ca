#include "sql/expression/binding/binder.h"

#include <algorithm>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/builtin_names.h"
#include "sql/expression/records.h"
#include "sql/expression/strict.h"
#include "sql/expression/tree.h"
#include "sql/types/enumeration.h"
#include "sql/types/error.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

// The protocol counts parameters in 16 bits.
constexpr int32_t max_parameters = 65535;

std::string name_of(Type type) { return to_string(type.unmodified()); }

Value value_of_same_rank(Value value, Value ascending) {
  const Array values(ascending);
  const int64_t rank = EnumValue(value).rank();
  for (size_t low = 0, high = values.size(); low < high;) {
    const size_t middle = (low + high) / 2;
    const int64_t found = EnumValue(values[middle]).rank();
    if (found == rank) return values[middle];
    found < rank ? low = middle + 1 : high = middle;
  }
  return value;
}

// For a value that is about to become a row, or an array of rows. NULL and '{}' list none.
bool lists_fields(const Expression& value) {
  if (value.type.id == TypeId::record) return !value.type.has_named_rows();
  return value.type.is(TypeId::unknown) && value.kind == ExpressionKind::constant &&
         !value.constant.is_null() && value.constant.bytes().find('(') != std::string_view::npos;
}

}  // namespace

NamedType Scope::type(const ast::TypeName& written) { return {resolve_type(written)}; }

const Expression* Scope::set_call(const SetCall& /*call*/) {
  fail(sqlstate::feature_not_supported, "set-returning functions are not allowed here");
}

const Expression* Scope::window_call(const WindowCall& /*call*/) {
  fail(sqlstate::windowing_error, "window functions are not allowed here");
}

void ParameterTypes::declare(uint32_t index, NamedType named) {
  if (index >= types.size()) types.resize(index + 1);
  types[index] = named.type.unmodified();
  if (named.domain != 0 || named.element_domain != 0) domains[index] = named;
}

void ParameterTypes::check_all_known() const {
  const auto unknown = std::ranges::find(types, TypeId::unknown, &Type::id);
  if (unknown == types.end()) return;
  fail(sqlstate::indeterminate_datatype, "could not determine data type of parameter ${}",
       unknown - types.begin() + 1);
}

const Expression* Binder::parameter(int32_t number) {
  std::vector<Type>& types = parameters_.types;
  if (number < 1 || number > (parameters_.may_grow ? max_parameters : std::ssize(types))) {
    fail(sqlstate::undefined_parameter, "there is no parameter ${}", number);
  }
  const auto index = static_cast<uint32_t>(number - 1);
  if (index >= types.size()) types.resize(index + 1);
  const Expression* value =
      make_node({.kind = ExpressionKind::parameter, .index = index, .type = types[index]}, {}, arena_);
  const auto named = parameters_.domains.find(index);
  if (named == parameters_.domains.end()) return value;
  // As for a column, so a text that is too long is refused and not cut. Run checks the constraints.
  const auto [type, domain, element_domain] = named->second;
  return with_domains(make_cast(value, type, Coercion::assignment, arena_), {domain, element_domain}, arena_);
}

const Expression* Binder::infer_domain(const Expression* operand, NamedType named) {
  const bool is_open = operand->kind == ExpressionKind::parameter && operand->type.is(TypeId::unknown) &&
                       parameters_.types[operand->index].is(TypeId::unknown);
  // A literal is checked only where it is reached.
  if (named.domain == 0 || !is_open || parameters_.stand_for_literals) return operand;
  parameters_.declare(operand->index, named);
  return parameter(static_cast<int32_t>(operand->index + 1));
}

const Expression* Binder::quoted(const ast::Literal& literal) {
  const Expression* made = make_node({.kind = ExpressionKind::constant,
                                      .index = literal.offset,
                                      .constant = Value::of_bytes(arena_.copy(literal.text))},
                                     {}, arena_);
  if (literal.is_stored) stored_strings_.insert(made->constant.bytes().data());
  return made;
}

const Expression* Binder::coerce_unknown(const Expression& expression, Type type) {
  // Only the running statement can look a name up, so a name stays text until then.
  if (is_object_reference(type.element())) {
    const Type text{TypeId::text, Type::no_modifier, type.is_array};
    const Expression* name = coerce_unknown(expression, text);
    const bool is_literal = expression.kind == ExpressionKind::constant && !expression.constant.is_null();
    const bool is_own = is_literal && !stored_strings_.contains(expression.constant.bytes().data());
    if (is_own) {
      name_literals_.push_back({expression.index, type, expression.constant.bytes()});
      // With its offset, by which a definition puts the object's id in its place.
      name = make_node({.kind = ExpressionKind::constant,
                        .index = expression.index,
                        .type = text,
                        .constant = name->constant},
                       {}, arena_);
    }
    const bool is_quoted = is_literal && !type.is_array;
    if (is_literal && (is_in_view_ || reads_stored_text_ || !is_own))
      return make_stored_reference(name, type, arena_);
    const Expression* lookup = make_cast(name, type, Coercion::explicit_cast, arena_);
    // Tools name functions and operators of PostgreSQL that we lack, in conditions that no row reaches.
    if (!type.is(TypeId::regclass) && !type.is(TypeId::regnamespace) && !type.is(TypeId::regrole) &&
        !type.is(TypeId::regtype))
      return lookup;
    if (expression.kind == ExpressionKind::parameter || (is_quoted && is_own))
      name_lookups_.push_back(lookup);
    return lookup;
  }
  if (expression.kind == ExpressionKind::constant) {
    const bool is_own = !stored_strings_.contains(expression.constant.bytes().data());
    const Expression* literal = make_literal(
        type.has_named_rows() ? *with_present_fields(expression, type) : expression, type,
        {.is_stored_text = reads_stored_text_, .is_statement_text = is_own, .enums = enums_}, arena_);
    if (literal->kind != ExpressionKind::constant) time_literals_.push_back(literal);
    return literal;
  }
  if (expression.kind != ExpressionKind::parameter) unsupported("a value of type unknown in this place");
  Type& inferred = parameters_.types[expression.index];
  if (!inferred.is(TypeId::unknown) && inferred != type) {
    fail(sqlstate::ambiguous_parameter, "inconsistent types deduced for parameter ${}", expression.index + 1);
  }
  inferred = type;
  return parameter(static_cast<int32_t>(expression.index + 1));
}

const Expression* Binder::coerce(const Expression* expression, Type type, Coercion coercion) {
  if (!can_cast(expression->type, type, coercion)) {
    const Expression* row = as_parent_row(expression);
    return row->type == type ? row : nullptr;
  }
  if (type.has_named_rows() && row_types_ != nullptr && lists_fields(*expression))
    row_types_->note_built_row(*expression, type);
  return convert(expression, type, coercion);
}

const Expression* Binder::convert(const Expression* expression, Type type, Coercion coercion) {
  if (type.has_named_rows() && is_row_constructor(*expression))
    return coerce_row(*expression, type, coercion);
  looks_up_objects_ |= is_object_reference(type.element());
  const Type source = expression->type;
  if (expression->type.is(TypeId::unknown)) {
    expression = coerce_unknown(*expression, is_vector(type) ? type : type.unmodified());
  }
  const Expression* converted = make_cast(expression, type, coercion, arena_);
  if (!type.has_named_rows() || source == type) return converted;
  // The NULLs of a record may stand for no row, as after an outer join.
  return check_fields(converted, source.id == TypeId::record ? NullFields::pass : NullFields::are_checked);
}

const Expression* Binder::resolve(const Expression* expression) {
  return expression->type.is(TypeId::unknown) ? coerce_unknown(*expression, TypeId::text) : expression;
}

const Expression* Binder::require(const Expression* expression, Type type, std::string_view clause) {
  if (const Expression* converted = coerce(expression, type, Coercion::assignment)) return converted;
  fail(sqlstate::datatype_mismatch, "argument of {} must be type {}, not type {}", clause, name_of(type),
       name_of(expression->type));
}

// A value holds its label (EN1), and that of a parameter, a variable or a cursor may be older than a
// renaming.
const Expression* Binder::with_present_labels(const Expression* value) {
  const Type type = value->type.element();
  if (!type.is(TypeId::enumeration) || value->kind == ExpressionKind::constant || enums_ == nullptr)
    return value;
  if (value->type.is_array)
    return make_array_cast(value, with_present_labels(make_column(0, type, "", arena_)), arena_);
  const Expression*& all = enum_values_[type.modifier];
  if (all == nullptr) {
    std::vector<Value> values;
    for (const EnumLabel& label : enums_->enum_of(type).labels)
      values.push_back(EnumValue::pack(label, arena_));
    all = make_constant(type.array(), Array::pack(values, arena_), arena_);
  }
  return make_node({.kind = ExpressionKind::function,
                    .is_strict = true,
                    .type = type,
                    .evaluator = strict<value_of_same_rank>,
                    .name = "LABEL"},
                   std::array{value, all}, arena_);
}

const Expression* Binder::assign(const Expression* expression, Type type, std::string_view column) {
  if (const Expression* converted = coerce(expression, type, Coercion::assignment))
    return with_present_labels(converted);
  fail(sqlstate::datatype_mismatch, "column \"{}\" is of type {} but expression is of type {}", column,
       name_of(type), name_of(expression->type));
}

Type Binder::unify(std::span<const Expression*> expressions, std::string_view construct) {
  const auto is_other_row = [&](const Expression* each) {
    return each->type.has_named_rows() && expressions[0]->type.has_named_rows() &&
           each->type != expressions[0]->type;
  };
  if (std::ranges::any_of(expressions, is_other_row)) {
    for (const Expression*& each : expressions) each = as_parent_row(each);
  }
  std::optional<Type> type = common_type(expressions);
  if (!type) fail(sqlstate::datatype_mismatch, "{} types cannot be matched", construct);
  // A vector beside NULL stays one, although only its modifier makes it so.
  const auto is_typed = [](const Expression* each) { return !each->type.is(TypeId::unknown); };
  const auto typed = std::ranges::find_if(expressions, is_typed);
  if (std::ranges::count_if(expressions, is_typed) == 1 && is_vector((*typed)->type)) type = (*typed)->type;
  for (const Expression*& expression : expressions) {
    if (!can_cast(expression->type, *type, Coercion::implicit)) {
      fail(sqlstate::cannot_coerce, "{} could not convert type {} to {}", construct,
           name_of(expression->type), name_of(*type));
    }
    expression = coerce(expression, *type, Coercion::implicit);
  }
  const auto has_first_type = [&](const Expression* expression) {
    return expression->type == expressions[0]->type;
  };
  return !expressions.empty() && std::ranges::all_of(expressions, has_first_type) ? expressions[0]->type
                                                                                  : *type;
}

}  // namespace spillway::sql
