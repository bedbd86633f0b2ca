#include "sql/ddl/columns.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <map>

#include "sql/catalog/counter.h"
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

int64_t integer_of(std::string_view text) {
  int64_t number = 0;
  if (absl::SimpleAtoi(std::string(text), &number)) return number;
  fail(sqlstate::invalid_text_representation, "an option of a sequence must be a bigint");
}

int64_t largest_of(Type integer) { return INT64_MAX >> (64 - 8 * declared_size(integer)); }

Sequence read_sequence(Type type, ast::List<ast::Option> options) {
  if (!is_integer(type)) {
    fail(sqlstate::invalid_parameter_value, "identity column type must be smallint, integer, or bigint");
  }
  std::map<std::string_view, int64_t> given;
  for (const ast::Option& option : options) {
    const std::string_view name = option.name;
    if (name != "start" && name != "increment" && name != "minvalue" && name != "maxvalue") {
      unsupported(fmt::format("the sequence option {}", name));
    }
    if (option.value && !given.emplace(name, integer_of(*option.value)).second) {
      fail(sqlstate::syntax_error, "conflicting or redundant options");
    }
  }
  const auto option = [&](std::string_view name, int64_t otherwise) {
    return given.emplace(name, otherwise).first->second;
  };

  const int64_t largest = largest_of(type);
  Sequence sequence{.increment = option("increment", 1)};
  const bool rises = sequence.increment > 0;
  sequence.minimum = option("minvalue", rises ? 1 : -largest - 1);
  sequence.maximum = option("maxvalue", rises ? largest : -1);
  sequence.start = option("start", rises ? sequence.minimum : sequence.maximum);
  if (sequence.increment == 0) fail(sqlstate::invalid_parameter_value, "INCREMENT must not be zero");
  if (sequence.minimum < -largest - 1 || sequence.maximum > largest || sequence.minimum >= sequence.maximum ||
      sequence.start < sequence.minimum || sequence.start > sequence.maximum) {
    fail(sqlstate::invalid_parameter_value, "START, MINVALUE and MAXVALUE must be in order, and fit type {}",
         to_string(type));
  }
  return sequence;
}

void add_sequence(const ast::ColumnDef& definition, ast::List<ast::Option> options, Column& column) {
  if (definition.default_value != nullptr || column.sequence) {
    fail(sqlstate::syntax_error, R"(multiple default values specified for column "{}")", column.name);
  }
  if (!definition.not_null.value_or(true)) {
    fail(sqlstate::syntax_error, R"(conflicting NULL/NOT NULL declarations for column "{}")", column.name);
  }
  column.not_null = true;
  column.sequence = read_sequence(column.type, options);
}

}  // namespace

void check_column_name(std::string_view name) {
  if (std::ranges::count(system_columns, name) == 0) return;
  fail(sqlstate::duplicate_column, R"(column name "{}" conflicts with a system column name)", name);
}

Type read_column_type(const ast::TypeName& name) {
  const Type type = resolve_type(name);
  reject(type.is_array, "a column of arrays");
  reject(is_object_reference(type), "a column that refers to the catalog");
  reject(type.is(TypeId::unknown) || type.is(TypeId::single_char), "a column of this type");
  return type;
}

Column read_column(const ast::ColumnDef& definition) {
  Column column;
  column.name = definition.name;
  const std::optional<TypeId> serial = serial_type(definition.type);
  column.type = serial ? *serial : read_column_type(definition.type);
  reject(definition.type.is_array, "a column of arrays");
  column.not_null = definition.not_null.value_or(false);
  if (serial) add_sequence(definition, {}, column);
  if (const ast::IdentityDef* identity = definition.identity) {
    column.identity = identity->always ? Identity::always : Identity::by_default;
    add_sequence(definition, identity->sequence_options, column);
  }
  return column;
}

void fit_sequence(Sequence& sequence, Type from, Type to) {
  ++sequence.alterations;
  if (sequence.maximum == largest_of(from)) sequence.maximum = largest_of(to);
  if (sequence.minimum == -largest_of(from) - 1) sequence.minimum = -largest_of(to) - 1;
  if (sequence.maximum > largest_of(to) || sequence.minimum < -largest_of(to) - 1 ||
      sequence.start > sequence.maximum || sequence.start < sequence.minimum) {
    fail(sqlstate::invalid_parameter_value, "START, MINVALUE and MAXVALUE must fit type {}", to_string(to));
  }
  if (largest_of(to) >= largest_of(from)) return;
  const auto fits = [&](Int128 number) { return number >= sequence.minimum && number <= sequence.maximum; };
  // It may have just given its last number.
  if (const Int128 next = sequence.counter->peek(); !fits(next) && !fits(next - sequence.increment)) {
    fail(sqlstate::invalid_parameter_value, R"(sequence "{}" has gone beyond type {})", sequence.name,
         to_string(to));
  }
}

}  // namespace spillway::sql
