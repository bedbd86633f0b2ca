#include "sql/expression/binding/json_builders.h"

#include <algorithm>

#include "sql/expression/arrays.h"
#include "sql/expression/binding/routine.h"
#include "sql/expression/tree.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/composite.h"
#include "sql/types/json/json.h"
#include "sql/types/text_scanner.h"

namespace spillway::sql {
namespace {

using enum TypeId;

void append_as_json(Type type, Value value, const TimeZone& zone, std::string& out) {
  check_value_size(out.size());
  if (value.is_null()) {
    out += "null";
  } else if (type.is_array) {
    out += '[';
    for (std::string_view separator; const Value element : elements_of(Array(value))) {
      append_as_json(element_type(type), element, zone, out.append(std::exchange(separator, ",")));
    }
    out += ']';
  } else if (type.is(record)) {
    const Composite row = Composite::to_recurse_into(value);
    out += '{';
    for (size_t position = 0; const CompositeField& field : row.shape().fields()) {
      append_json_string(field.name, out.append(position == 0 ? "" : ","));
      append_as_json(field.type, row[position++], zone, out.append(":"));
    }
    out += '}';
  } else if (is_json(type)) {
    out += value.bytes();
  } else if (type.is(boolean)) {
    out += value.boolean() ? "true" : "false";
  } else {
    std::string shown;
    TimeZone in_iso = zone;  // JSON ignores DateStyle.
    in_iso.style.notation = TimeStyle::Notation::iso;
    append_text(type, value, in_iso, shown);
    const bool is_number = is_integer(type) || is_floating(type) || type.is(numeric);
    if (is_number && is_digit(shown.back())) {
      out += shown;
      return;
    }
    // XML Schema has a T before the time, and minutes in every offset.
    if (const size_t space = shown.find(' ');
        is_moment(type) && !type.is(date) && space != std::string::npos) {
      shown[space] = 'T';
      const size_t end = std::min(shown.find(' '), shown.size());
      if (type.is(timestamp_tz) && shown[end - 3] != ':') shown.insert(end, ":00");
    }
    append_json_string(shown, out);
  }
}

void append_as_json(const Expression& value, EvaluationContext& context, std::string& out) {
  append_as_json(value.type, value.evaluate(context), context.time->zone, out);
}

void append_as_json_key(const Expression& key, EvaluationContext& context, std::string& out) {
  const Value value = key.evaluate(context);
  if (value.is_null()) fail(sqlstate::invalid_parameter_value, "the key of a JSON object must not be null");
  if (key.type.is_array || key.type.is(record) || is_json(key.type))
    fail(sqlstate::invalid_parameter_value, "key value must be scalar, not array, composite, or json");
  std::string shown;
  append_as_json(key.type, value, context.time->zone, shown);
  shown.starts_with('"') ? void(out += shown) : append_json_string(shown, out);
}

Value built_json(const Expression& node, std::string_view built, EvaluationContext& context) {
  return Value::of_bytes(node.type.is(jsonb) ? context.arena->copy(canonical_json(built))
                                             : context.arena->copy(built));
}

Value convert_to_json(const Expression& node, EvaluationContext& context) {
  const Value value = node.argument(0).evaluate(context);
  if (value.is_null() && node.is_strict) return value;
  std::string out;
  append_as_json(node.argument(0).type, value, context.time->zone, out);
  return built_json(node, out, context);
}

Value convert_to_json_key(const Expression& node, EvaluationContext& context) {
  std::string out;
  append_as_json_key(node.argument(0), context, out);
  return built_json(node, out, context);
}

Value build_json_array(const Expression& node, EvaluationContext& context) {
  std::string out = "[";
  for (std::string_view separator; const Expression* element : node.arguments) {
    append_as_json(*element, context, out.append(std::exchange(separator, ", ")));
  }
  return built_json(node, out + "]", context);
}

// PostgreSQL writes a row without spaces.
template <bool is_row>
Value build_json_object(const Expression& node, EvaluationContext& context) {
  if (node.arguments.size() % 2 != 0)
    fail(sqlstate::invalid_parameter_value, "argument list must have even number of elements");
  std::string out = "{";
  for (size_t i = 0; i < node.arguments.size(); i += 2) {
    if (i > 0) out += is_row ? "," : ", ";
    append_as_json_key(node.argument(i), context, out);
    append_as_json(node.argument(i + 1), context, out.append(is_row ? ":" : " : "));
  }
  return built_json(node, out + "}", context);
}

// A time depends on the session's zone.
const Expression* make_json_node(std::string_view name, Type type, Evaluator evaluator, Expressions arguments,
                                 Arena& arena) {
  return make_node({.kind = ExpressionKind::function,
                    .stability = Stability::stable,
                    .type = type,
                    .evaluator = evaluator,
                    .name = arena.copy(name)},
                   arguments, arena);
}

const Expression* make_json_conversion(std::string_view name, Expressions arguments, Arena& arena) {
  if (arguments.size() != 1) {
    reject(arguments.size() == 2 && !name.starts_with("to_"), fmt::format("{} with line feeds", name));
    no_such_routine(ExpressionKind::function, name, arguments);
  }
  const Type type = arguments[0]->type;
  if (type.is(unknown))
    fail(sqlstate::datatype_mismatch, "could not determine polymorphic type because input has type unknown");
  if ((name == "row_to_json" && !is_json_row(*arguments[0])) || (name == "array_to_json" && !type.is_array)) {
    no_such_routine(ExpressionKind::function, name, arguments);
  }
  Expression node =
      *make_json_node(name, name == "to_jsonb" ? jsonb : json, convert_to_json, arguments, arena);
  node.is_strict = true;
  return arena.make(node);
}

const Expression* make_path_extraction(std::string_view name, Type type, Expressions arguments,
                                       Binder& binder) {
  std::vector<const Expression*> passed;
  for (const Expression* argument : arguments)
    passed.push_back(pass_as(argument, passed.empty() ? type : text, binder));
  if (passed.size() < 2 || std::ranges::count(passed, nullptr) > 0)
    no_such_routine(ExpressionKind::function, name, arguments);
  return binder.apply_operator(name.ends_with("_text") ? "#>>" : "#>", passed[0],
                               make_array(text, std::span(passed).subspan(1), binder.arena()));
}

// "agg" for both json_agg and jsonb_agg. Empty for a name of another form.
std::string_view after_json_prefix(std::string_view name) {
  return name.starts_with("json_") || name.starts_with("jsonb_") ? name.substr(name.find('_') + 1) : "";
}

bool is_json_conversion(std::string_view name) {
  return name == "to_json" || name == "to_jsonb" || name == "row_to_json" || name == "array_to_json";
}

}  // namespace

bool converts_to_json(std::string_view function) {
  const std::string_view rest = after_json_prefix(function);
  return is_json_conversion(function) || rest.starts_with("build_") || rest.ends_with("agg");
}

const Expression* make_json_row(std::span<const RowMember> members, Arena& arena) {
  std::vector<const Expression*> arguments;
  for (const auto& [name, value] : members)
    arguments.insert(arguments.end(), {make_constant(text, Value::of_bytes(name), arena), value});
  return make_json_node("ROW", json, build_json_object<true>, arguments, arena);
}

bool is_json_row(const Expression& value) {
  return value.evaluator == build_json_object<true> || value.type.is(record);
}

const Expression* make_json_call(std::string_view name, Expressions arguments, Binder& binder) {
  if (is_json_conversion(name)) return make_json_conversion(name, arguments, binder.arena());
  const std::string_view rest = after_json_prefix(name);
  const Type type = name.starts_with("jsonb") ? jsonb : json;
  if (rest == "extract_path" || rest == "extract_path_text")
    return make_path_extraction(name, type, arguments, binder);
  if (rest != "build_array" && rest != "build_object") return nullptr;
  std::vector<const Expression*> passed;
  for (const Expression* argument : arguments) passed.push_back(binder.resolve(argument));
  return make_json_node(name, type, rest == "build_array" ? build_json_array : build_json_object<false>,
                        passed, binder.arena());
}

const Expression* make_json_value(const Expression* value, Arena& arena) {
  return make_json_node("to_json", json, convert_to_json, {&value, 1}, arena);
}

const Expression* make_json_key(const Expression* value, Arena& arena) {
  return make_json_node("to_json", json, convert_to_json_key, {&value, 1}, arena);
}

}  // namespace spillway::sql
