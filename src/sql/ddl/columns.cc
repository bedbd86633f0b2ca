#include "sql/ddl/columns.h"

#include <algorithm>

#include "sql/catalog/table_check.h"
#include "sql/ddl/lookup.h"
#include "sql/planner/planner.h"
#include "sql/types/object_reference.h"

namespace spillway::sql {
namespace {

constexpr std::string_view system_columns[] = {"tableoid", "xmin", "cmin", "xmax", "cmax", "ctid"};

std::optional<TypeId> serial_type(const ast::TypeName& type) {
  if (!type.name.schema.empty()) return std::nullopt;
  const std::string_view name = type.name.name;
  if (name == "smallserial" || name == "serial2") return TypeId::int2;
  if (name == "serial" || name == "serial4") return TypeId::int4;
  if (name == "bigserial" || name == "serial8") return TypeId::int8;
  return std::nullopt;
}

}  // namespace

bool is_system_column(std::string_view name) { return std::ranges::count(system_columns, name) > 0; }

void check_column_name(std::string_view name) {
  if (!is_system_column(name)) return;
  fail(sqlstate::duplicate_column, R"(column name "{}" conflicts with a system column name)", name);
}

Type as_column_type(Type type) {
  reject(is_object_reference(type.element()), "a column that refers to the catalog");
  reject(!is_sound_type(type) || is_vector(type) || type.id == TypeId::single_char, "a column of this type");
  return type;
}

bool is_serial(const ast::ColumnDef& definition) { return serial_type(definition.type).has_value(); }

Column read_column(const ast::ColumnDef& definition, SessionState& session) {
  Column column;
  column.name = definition.name;
  column.is_generated = definition.is_generated;
  const std::optional<TypeId> serial = serial_type(definition.type);
  reject(serial && definition.type.is_array, "an array of serial");
  if (serial) {
    column.type = *serial;
  } else {
    set_declared_type(column, definition.type, session);
  }
  column.not_null = definition.not_null.value_or(false);
  if (!serial && definition.identity == nullptr) return column;

  if (definition.default_value != nullptr || (serial && definition.identity != nullptr)) {
    fail(sqlstate::syntax_error, R"(multiple default values specified for column "{}")", column.name);
  }
  if (!definition.not_null.value_or(true)) {
    fail(sqlstate::syntax_error, R"(conflicting NULL/NOT NULL declarations for column "{}")", column.name);
  }
  column.not_null = true;
  return column;
}

}  // namespace spillway::sql
