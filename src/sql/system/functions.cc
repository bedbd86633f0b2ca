#include "sql/system/functions.h"

#include <algorithm>

#include "sql/catalog/schema.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/definitions.h"
#include "sql/settings/settings.h"
#include "sql/system/contents.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql::system {
namespace {

using Arguments = std::span<const Value>;
using enum TypeId;

constexpr Type text_array = Type(TypeId::text).array();

DefinitionWriter definitions(Evaluation& evaluation, const Table& table, Value is_pretty) {
  return {evaluation.execution(), table, is_pretty.is_true() ? Brackets::fewer : Brackets::all};
}

// The index or check with this OID, and its table.
template <typename Part>
std::pair<const Table*, const Part*> find_part(Evaluation& evaluation, std::vector<Part> Table::* parts,
                                               Value oid) {
  for (const auto& [id, table] : evaluation.schema().tables()) {
    const auto found = std::ranges::find((*table).*parts, static_cast<ObjectId>(oid.integer()), &Part::id);
    if (found != ((*table).*parts).end()) return {table.get(), &*found};
  }
  return {};
}

Value index_definition(Evaluation& evaluation, Arguments values) {
  const auto [table, index] = find_part(evaluation, &Table::indexes, values[0]);
  if (index == nullptr) return Value::null();
  if (const auto position = static_cast<size_t>(values[1].integer()); position != 0) {
    if (position > index->columns.size()) return evaluation.text("");
    return evaluation.text(quote_identifier(table->columns[index->columns[position - 1].column].name));
  }
  return evaluation.text(definitions(evaluation, *table, values[2]).create_index(*index));
}

Value constraint_definition(Evaluation& evaluation, Arguments values) {
  if (const auto [table, check] = find_part(evaluation, &Table::checks, values[0]); check != nullptr) {
    return evaluation.text(definitions(evaluation, *table, values[1]).constraint(*check));
  }
  const auto [table, index] = find_part(evaluation, &Table::indexes, values[0]);
  if (index == nullptr || !index->is_constraint()) return Value::null();
  return evaluation.text(definitions(evaluation, *table, values[1]).constraint(*index));
}

Value expression_text(Evaluation& evaluation, Arguments values) {
  for (const auto& [id, table] : evaluation.schema().tables()) {
    if (!values[0].bytes().starts_with(expression_handle(*table, ""))) continue;
    const DefinitionWriter writer = definitions(evaluation, *table, values[2]);
    for (const Check& check : table->checks) {
      if (values[0].bytes() == expression_handle(*table, check))
        return evaluation.text(writer.condition_of(check));
    }
    for (const Column& column : table->columns) {
      if (values[0].bytes() != expression_handle(*table, column)) continue;
      if (const std::optional<std::string> text = writer.default_of(column)) return evaluation.text(*text);
    }
  }
  return Value::null();
}

Value format_type(Evaluation& evaluation, Arguments values) {
  std::optional<Type> type = described_type(values[0].integer());
  if (!type) return evaluation.text(values[0].integer() == 0 ? "-" : "???");
  const bool takes_modifier = type->id == bpchar || type->id == varchar || type->id == numeric ||
                              type->id == timestamp || type->id == timestamp_tz;
  const bool has_modifier = !values[1].is_null() && values[1].integer() >= 0;
  if (has_modifier && type->id == interval) unsupported("an interval with fields or a precision");
  if (takes_modifier && has_modifier) {
    type->modifier = static_cast<int32_t>(values[1].integer());
  }
  return evaluation.text(values[1].is_null() ? to_string(*type) : to_string_as_cast(*type));
}

Value table_is_visible(Evaluation& evaluation, Arguments values) {
  const Row* row = find_row(evaluation, "pg_class", values[0]);
  if (row == nullptr) return Value::null();
  return Value::of_bool(is_visible(evaluation, *row));
}

Value current_schemas(Evaluation& evaluation, Arguments values) {
  const SearchPath& path = evaluation.execution().settings().search_path();
  Row schemas;
  for (const Namespace space : values[0].is_true() ? path.searched() : path.listed()) {
    schemas.push_back(Value::of_bytes(name_of(space)));
  }
  return Array::pack(schemas, evaluation.arena());
}

Value user_name(Evaluation& evaluation, Arguments values) {
  for (const Row& row : *find_relation("", "pg_roles")->rows(evaluation)) {
    if (row.back().integer() == values[0].integer()) return row.front();
  }
  return evaluation.text(fmt::format("unknown (OID={})", values[0].integer()));
}

// array_position compares texts, and so would miss 2.0 when asked for 2.
bool is_equal_only_if_spelt_alike(Type type) {
  return !type.is(numeric) && !type.is(float8) && !type.is(interval) && !is_reference(type);
}

Value array_position(Evaluation&, Arguments values) {
  const Array array(values[0]);
  for (size_t i = 0; i < array.size(); ++i) {
    if (array[i].is_null() == values[1].is_null() && array[i].bytes() == values[1].bytes()) {
      return Value::of_integer(static_cast<int64_t>(i) + array.lower_bound());
    }
  }
  return Value::null();
}

Value array_to_string(Evaluation& evaluation, Arguments values) {
  const Array array(values[0]);
  std::string text;
  std::string_view separator;
  for (size_t i = 0; i < array.size() && text.size() <= max_value_bytes; ++i) {
    if (!array[i].is_null()) {
      text.append(std::exchange(separator, values[1].bytes())).append(array[i].bytes());
    }
  }
  return evaluation.text(text);
}

// NULL for an empty array, and for any dimension but the first.
Value of_first_dimension(Arguments values, int64_t number) {
  return Array(values[0]).size() > 0 && values[1].integer() == 1 ? Value::of_integer(number) : Value::null();
}
Value array_length(Evaluation&, Arguments values) {
  return of_first_dimension(values, std::ssize(Array(values[0])));
}
Value array_lower(Evaluation&, Arguments values) {
  return of_first_dimension(values, Array(values[0]).lower_bound());
}
Value array_upper(Evaluation&, Arguments values) {
  const Array array(values[0]);
  return of_first_dimension(values, array.lower_bound() + std::ssize(array) - 1);
}

Value encoding_name(Evaluation& evaluation, Arguments values) {
  if (values[0].integer() != 6) unsupported("an encoding other than UTF8");
  return evaluation.text("UTF8");
}
Value quoted(Evaluation& evaluation, Arguments values) {
  return evaluation.text(quote_identifier(values[0].bytes()));
}
Value class_named(Evaluation& evaluation, Arguments values) {
  return find_class(evaluation, values[0].bytes());
}
Value no(Evaluation&, Arguments) { return Value::of_bool(false); }
Value yes(Evaluation&, Arguments) { return Value::of_bool(true); }
Value nothing(Evaluation&, Arguments) { return Value::null(); }
Value size_in_bytes(Evaluation&, Arguments) { unsupported("pg_size_pretty"); }

// Most give NULL if any argument is NULL. Arguments that are left out reach `compute` as NULL.
struct Function {
  std::string_view name;
  Type result;
  std::vector<Type> parameters;
  size_t required;
  Value (*compute)(Evaluation&, Arguments);
};

const Function* find_function(std::string_view name) {
  static const Function functions[] = {
      {"array_length", int4, {text_array, int4}, 2, array_length},
      {"array_lower", int4, {text_array, int4}, 2, array_lower},
      {"array_position", int4, {text_array, TypeId::text}, 2, array_position},
      {"array_to_string", TypeId::text, {text_array, TypeId::text}, 2, array_to_string},
      {"array_upper", int4, {text_array, int4}, 2, array_upper},
      {"current_schemas", Type(TypeId::name).array(), {boolean}, 1, current_schemas},
      {"format_type", TypeId::text, {TypeId::oid, int4}, 2, format_type},
      {"pg_encoding_to_char", TypeId::name, {int4}, 1, encoding_name},
      {"pg_get_constraintdef", TypeId::text, {TypeId::oid, boolean}, 1, constraint_definition},
      {"pg_get_expr", TypeId::text, {TypeId::text, TypeId::oid, boolean}, 2, expression_text},
      {"pg_get_indexdef", TypeId::text, {TypeId::oid, int4, boolean}, 1, index_definition},
      {"pg_get_userbyid", TypeId::name, {TypeId::oid}, 1, user_name},
      {"pg_relation_is_publishable", boolean, {TypeId::oid}, 1, no},
      {"pg_table_is_visible", boolean, {TypeId::oid}, 1, table_is_visible},
      {"pg_type_is_visible", boolean, {TypeId::oid}, 1, yes},
      {"quote_ident", TypeId::text, {TypeId::text}, 1, quoted},
      {"to_regclass", *reference_type_named("regclass"), {TypeId::text}, 1, class_named},
      // There are no comments and no extended statistics, and the size of a table is not known.
      {"col_description", TypeId::text, {TypeId::oid, int4}, 2, nothing},
      {"obj_description", TypeId::text, {TypeId::oid, TypeId::text}, 1, nothing},
      {"shobj_description", TypeId::text, {TypeId::oid, TypeId::text}, 2, nothing},
      {"pg_get_statisticsobjdef_columns", TypeId::text, {TypeId::oid}, 1, nothing},
      {"pg_table_size", int8, {TypeId::oid}, 1, nothing},
      {"pg_size_pretty", TypeId::text, {int8}, 1, size_in_bytes},
  };
  const Function* found = std::ranges::find(functions, name, &Function::name);
  return found == std::end(functions) ? nullptr : found;
}

}  // namespace

bool is_catalog_function(std::string_view name) {
  return !name.starts_with("array_") && find_function(name) != nullptr;
}

const Expression* call_catalog_function(Compiler& compiler, std::string_view name, Expressions arguments) {
  const Function* function = find_function(name);
  if (function == nullptr) return nullptr;
  if (arguments.size() < function->required || arguments.size() > function->parameters.size()) {
    fail(sqlstate::undefined_function, "function {} does not take {} arguments", name, arguments.size());
  }
  ExpressionList coerced;
  // The functions of arrays take elements of any type, and work on their text.
  const bool takes_any_array = name.starts_with("array_") && arguments[0]->type.is_array;
  const Type element = arguments[0]->type.element();
  if (name == "array_to_string" ? element.is(boolean) || element.is(bpchar)
                                : name == "array_position" && !is_equal_only_if_spelt_alike(element)) {
    unsupported(fmt::format("{} of {}", name, to_string(arguments[0]->type)));
  }
  for (const Expression* argument : arguments) {
    if (name == "array_to_string") argument = spelt_out(compiler, argument);
    const bool is_element = takes_any_array && (coerced.empty() || name == "array_position");
    coerced.push_back(compiler.coerced(argument, function->parameters[coerced.size()],
                                       is_element ? Coercion::explicit_cast : Coercion::implicit));
  }
  return compiler.computed(function->result, coerced, [function](Evaluation& evaluation, Arguments given) {
    Row values(given.begin(), given.end());
    values.resize(function->parameters.size());
    const bool takes_null = function->compute == format_type || function->compute == array_position;
    const bool has_null = std::ranges::any_of(given.first(takes_null ? 1 : given.size()), &Value::is_null);
    return has_null ? Value::null() : function->compute(evaluation, values);
  });
}

}  // namespace spillway::sql::system
