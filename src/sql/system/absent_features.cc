#include "sql/expression/strict.h"
#include "sql/system/functions.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

// What PostgreSQL gives for an OID that is no such object's.
Value no_such_object(const Expression& /*call*/, EvaluationContext& /*context*/) { return Value::null(); }

std::optional<Value> no_rows(const Expression& /*call*/, std::span<const Value> /*arguments*/,
                             uint64_t /*position*/, Arena& /*arena*/) {
  return std::nullopt;
}

bool never_so(Value /*object*/) { return false; }
std::string_view in_data_directory(Value /*tablespace*/) { return ""; }

// As "name=value".
std::optional<Value> named_options(const Expression& call, std::span<const Value> arguments,
                                   uint64_t position, Arena& arena) {
  const Array options(arguments[0]);
  if (position >= options.size()) return std::nullopt;
  const std::string_view option = options[position].bytes();
  const size_t split = option.find('=');
  const Value value =
      split == std::string_view::npos ? Value::null() : Value::of_bytes(option.substr(split + 1));
  return Composite::pack(call.type, std::array{Value::of_bytes(option.substr(0, split)), value}, arena);
}

}  // namespace

Routines absent_feature_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  const Type texts = Type(text).array();
  Routines all = {
      {"pg_is_other_temp_schema", {oid}, boolean, strict<never_so>, stable},
      {.name = "pg_options_to_table",
       .parameters = {texts},
       .result = record,
       .generator = named_options,
       .outputs = {{"option_name", text}, {"option_value", text}}},
      {.name = "ts_token_type",
       .parameters = {oid},
       .result = record,
       .generator = no_rows,
       .outputs = {{"tokid", int4}, {"alias", text}, {"description", text}}},
      {"pg_tablespace_location", {oid}, text, strict<in_data_directory>, stable},
  };
  for (const std::string_view function :
       {"pg_get_function_sqlbody", "pg_get_statisticsobjdef", "pg_get_statisticsobjdef_columns"}) {
    all.push_back({function, {oid}, text, no_such_object, stable});
  }
  for (const std::string_view function :
       {"pg_conversion_is_visible", "pg_operator_is_visible", "pg_opfamily_is_visible",
        "pg_statistics_obj_is_visible", "pg_ts_config_is_visible", "pg_ts_dict_is_visible",
        "pg_ts_parser_is_visible", "pg_ts_template_is_visible"}) {
    all.push_back({function, {oid}, boolean, no_such_object, stable});
  }
  return all;
}

}  // namespace spillway::sql::system
