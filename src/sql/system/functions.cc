#include "sql/system/functions.h"

#include <algorithm>

#include "sql/catalog/schema.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/definitions.h"
#include "sql/system/contents.h"
#include "sql/system/describing.h"
#include "sql/system/object_names.h"
#include "sql/system/partitions.h"
#include "sql/system/relations.h"
#include "sql/system/roles.h"
#include "sql/types/array.h"
#include "sql/types/object_reference.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql::system {
namespace {

using enum TypeId;
using Text = std::string_view;

Execution& execution_of(Call call) { return Execution::of(call.context); }
Value copy_of(Call call, Text text) { return Value::of_bytes(call.arena().copy(text)); }

DefinitionWriter definitions(Call call, const Table& table, bool is_pretty) {
  return {execution_of(call), table, is_pretty ? Brackets::fewer : Brackets::all};
}

const Table* table_holding(Call call, ObjectId id) {
  const Object* holder = execution_of(call).session().find_holder(id);
  if (holder == nullptr) return nullptr;
  const auto* domain = holder->as<UserType>();
  if (domain == nullptr) return holder->as<Table>();
  return call.context.cache
      ->object_of<Table>(domain, [&] { return std::make_shared<Table>(as_table(*domain)); })
      .get();
}

// The index or check with this OID, and its table.
template <typename Part>
std::pair<const Table*, const Part*> find_part(Call call, std::vector<Part> Table::* parts, int64_t oid) {
  const Table* table = table_holding(call, static_cast<ObjectId>(oid));
  if (table == nullptr) return {};
  const auto found = std::ranges::find(table->*parts, static_cast<ObjectId>(oid), &Part::id);
  return {table, found == (table->*parts).end() ? nullptr : &*found};
}

Value index_definition(Call call, int64_t oid, int64_t position, bool is_pretty) {
  const auto [table, index] = find_part(call, &Table::indexes, oid);
  if (index == nullptr) return Value::null();
  if (position == 0) return copy_of(call, definitions(call, *table, is_pretty).create_index(*index));
  const std::vector<IndexColumn> parts = all_parts_of(*index);
  if (position < 0 || position > std::ssize(parts)) return copy_of(call, "");
  return copy_of(call, definitions(call, *table, is_pretty).index_part(parts[position - 1]));
}
Value plain_index_definition(Call call, int64_t oid) { return index_definition(call, oid, 0, false); }

Value constraint_definition(Call call, int64_t oid, bool is_pretty) {
  if (const auto [table, key] = find_part(call, &Table::foreign_keys, oid); key != nullptr) {
    return copy_of(call, definitions(call, *table, is_pretty).constraint(*key));
  }
  if (const auto [table, trigger] = find_part(call, &Table::triggers, oid); trigger != nullptr) {
    return copy_of(call, fmt::format("TRIGGER{}{}", trigger->is_deferrable ? " DEFERRABLE" : "",
                                     trigger->is_initially_deferred ? " INITIALLY DEFERRED" : ""));
  }
  if (const auto [table, check] = find_part(call, &Table::checks, oid); check != nullptr) {
    return copy_of(call, definitions(call, *table, is_pretty).constraint(*check));
  }
  const auto [table, index] = find_part(call, &Table::indexes, oid);
  if (index == nullptr || !index->is_constraint()) return Value::null();
  return copy_of(call, definitions(call, *table, is_pretty).constraint(*index));
}
Value plain_constraint_definition(Call call, int64_t oid) { return constraint_definition(call, oid, false); }

// The handle says which table it belongs to, so the second argument adds nothing.
Value expression_text(Call call, Text handle, int64_t /*relation*/, bool is_pretty) {
  const Table* table = table_holding(call, table_of_handle(handle));
  if (table == nullptr) return Value::null();
  if (table->is_partition() && handle == bound_handle(*table))
    return copy_of(call, bound_text(*table, execution_of(call)));
  const DefinitionWriter writer = definitions(call, *table, is_pretty);
  for (const Check& check : table->checks) {
    if (handle == expression_handle(*table, check)) return copy_of(call, writer.condition_of(check));
  }
  for (const Index& index : table->indexes) {
    if (handle == predicate_handle(*table, index)) return copy_of(call, writer.expression(index.predicate));
    if (handle != expression_handle(*table, index)) continue;
    std::string list;
    for (const IndexColumn& part : index.columns) {
      if (part.is_computed()) list += (list.empty() ? "" : ", ") + writer.expression(part.expression);
    }
    return copy_of(call, list);
  }
  for (const Column& column : table->columns) {
    if (handle != expression_handle(*table, column)) continue;
    if (const std::optional<std::string> text = writer.default_of(column)) return copy_of(call, *text);
  }
  return Value::null();
}
Value plain_expression_text(Call call, Text handle, int64_t relation) {
  return expression_text(call, handle, relation, false);
}

// A modifier of NULL differs from one of -1, which is known to be absent.
Value format_type(const Expression& node, EvaluationContext& context) {
  const Call call{node, context};
  const Value oid = node.argument(0).evaluate(context);
  const Value modifier = node.argument(1).evaluate(context);
  if (oid.is_null()) return oid;
  const auto description = begin_description(execution_of(call));
  std::optional<Type> type = described_type(oid.integer());
  for (const auto& [pseudo_oid, pseudo_name] : oids::pseudo_types) {
    if (oid.integer() == pseudo_oid) return copy_of(call, pseudo_name);
  }
  if (!type)
    return copy_of(call, user_type_name(execution_of(call).session(), oid.integer())
                             .value_or(oid.integer() == 0 ? "-" : "???"));
  const bool takes_modifier = type->id == bpchar || type->id == varchar || type->id == numeric ||
                              type->id == time_of_day || type->id == timestamp || type->id == timestamp_tz;
  const bool has_modifier = !modifier.is_null() && modifier.integer() >= 0;
  if (has_modifier && type->id == interval) unsupported("an interval with fields or a precision");
  if (takes_modifier && has_modifier) type->modifier = static_cast<int32_t>(modifier.integer());
  return copy_of(call, modifier.is_null() ? to_string(*type) : to_string_as_cast(*type));
}

Value table_is_visible(Call call, int64_t oid) {
  const std::optional<bool> is_visible = is_class_visible(execution_of(call).session(), oid);
  return is_visible ? Value::of_bool(*is_visible) : Value::null();
}

Value type_is_visible(Call call, int64_t oid) {
  const SessionState& session = execution_of(call).session();
  if (described_type(oid)) return Value::of_bool(true);
  const std::optional<std::string> shown = user_type_name(session, oid);
  if (!shown) return Value::null();
  return Value::of_bool(
      read_qualified_name(shown->substr(0, shown->ends_with("[]") ? shown->size() - 2 : shown->size()))
          .schema.empty());
}

Value current_schemas(Call call, bool with_implicit) {
  const SearchPath& path = execution_of(call).session().search_path();
  std::vector<Value> schemas;
  for (const ObjectId space : path.searched()) {
    if (!with_implicit && std::ranges::count(path.listed(), space) == 0) continue;
    schemas.push_back(Value::of_bytes(name_of_namespace(execution_of(call).schema(), space)));
  }
  return Array::pack(schemas, call.arena());
}

std::string user_name(Call call, int64_t oid) {
  return name_of_role(call.context, oid).value_or(fmt::format("unknown (OID={})", oid));
}

int64_t own_temporary_schema(Call call) {
  const Object* space = execution_of(call).schema().holder_of(temporary_namespace_id);
  return space == nullptr ? 0 : static_cast<int64_t>(space->id);
}

}  // namespace

Routines description_routines() {
  constexpr Stability stable = Stability::stable;
  return {
      {"current_schemas", {boolean}, Type(name).array(), strict<current_schemas>, stable},
      {"format_type", {oid, int4}, text, format_type, stable, /*accepts_nulls=*/true},
      {"pg_get_constraintdef", {oid}, text, describing<plain_constraint_definition>, stable},
      {"pg_get_constraintdef", {oid, boolean}, text, describing<constraint_definition>, stable},
      {"pg_get_expr", {text, oid}, text, describing<plain_expression_text>, stable},
      {"pg_get_expr", {text, oid, boolean}, text, describing<expression_text>, stable},
      {"pg_get_indexdef", {oid}, text, describing<plain_index_definition>, stable},
      {"pg_get_indexdef", {oid, int4, boolean}, text, describing<index_definition>, stable},
      {"pg_get_userbyid", {oid}, name, strict<user_name>, stable},
      {"pg_my_temp_schema", {}, oid, strict<own_temporary_schema>, stable},
      {"pg_table_is_visible", {oid}, boolean, strict<table_is_visible>, stable},
      {"pg_type_is_visible", {oid}, boolean, strict<type_is_visible>, stable},
  };
}

}  // namespace spillway::sql::system
