#include "sql/expression/binding/stand_ins.h"

#include <algorithm>
#include <iterator>

#include "sql/expression/binding/aggregate.h"

namespace spillway::sql {
namespace {

using enum TypeId;

}  // namespace

Routines stand_ins_for(std::string_view name, Expressions arguments) {
  Routines found;
  const auto is = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, name) > 0;
  };
  const auto add = [&](std::vector<Type> parameters) {
    if (parameters.size() == arguments.size())
      found.push_back({.parameters = std::move(parameters), .is_stand_in = true});
  };
  const auto add_variadic = [&](std::vector<Type> parameters, Type rest) {
    parameters.resize(std::max(arguments.size(), parameters.size() + 1), rest);
    add(std::move(parameters));
  };
  const Type first = arguments.empty() ? Type(unknown) : arguments.front()->type;
  const bool builds_json =
      is({"json_build_array", "json_build_object", "jsonb_build_array", "jsonb_build_object"});
  if (is({"to_json", "to_jsonb", "quote_literal", "quote_nullable"}) ||
      (name == "row_to_json" && first.is(record)) || (name == "array_to_json" && first.is_array))
    add({any_value});
  if (is({"quote_literal", "quote_nullable", "format"})) add({text});
  if (builds_json || name == "lastval") add({});
  if (builds_json || is({"concat", "num_nulls", "num_nonnulls"})) add_variadic({}, any_value);
  if (is({"concat_ws", "format"})) add_variadic({text}, any_value);
  if (is({"json_extract_path", "json_extract_path_text"})) add_variadic({json}, text);
  if (is({"jsonb_extract_path", "jsonb_extract_path_text"})) add_variadic({jsonb}, text);
  if (is({"nextval", "currval"})) add({regclass});
  if (name == "setval") {
    add({regclass, int8});
    add({regclass, int8, boolean});
  }
  if (is({"pg_get_serial_sequence", "pg_notify"})) add({text, text});
  if (name == "pg_sleep") add({float8});

  if (is({"count", "row_number", "rank", "dense_rank", "percent_rank", "cume_dist"})) add({});
  if (is({"count", "array_agg", "json_agg", "jsonb_agg", "lag", "lead", "first_value", "last_value"}) ||
      (is({"min", "max"}) && (first.is(enumeration) || first.is_array)))
    add({any_value});
  if (is({"min", "max"}) && first.is(tid)) add({tid});
  if (is({"json_object_agg", "jsonb_object_agg"})) add({any_value, any_value});
  if (is({"lag", "lead", "nth_value"})) add({any_value, int4});
  if (is({"lag", "lead"})) add({any_value, int4, any_value});
  if (name == "ntile") add({int4});
  if (name == "string_agg") {
    found.push_back({.parameters = {text, text}});
    found.push_back({.parameters = {bytea, bytea}});
  }
  if (is_aggregate_name(name)) std::ranges::move(overloads_of_aggregate(name), std::back_inserter(found));
  return found;
}

}  // namespace spillway::sql
