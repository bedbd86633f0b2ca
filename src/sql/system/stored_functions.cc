#include "sql/system/stored_functions.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/executor/execution.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/planner/definitions.h"
#include "sql/planner/session_functions.h"
#include "sql/settings/parameters.h"
#include "sql/system/describing.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"

namespace spillway::sql::system {
namespace {

// The numbers are PostgreSQL's.
constexpr int64_t sql_language = 14;
constexpr int64_t plpgsql_language = 13'565;

std::string declared_name_of(const DeclaredType& declared, const Execution& execution) {
  if (declared.definition() == ObjectId{} && !declared.is_polymorphic()) return to_string(declared.type);
  return name_of_type(execution.schema(), execution.session().search_path(), declared);
}

std::string parameter_text(const FunctionParameter& parameter, const Execution& execution) {
  return (parameter.name.empty() ? "" : quote_identifier(parameter.name) + " ") +
         declared_name_of(parameter.declared, execution);
}

std::string default_text(const FunctionParameter& parameter, const Execution& execution) {
  const Column column{
      .name = parameter.name, .type = parameter.declared.type, .default_text = parameter.default_text};
  const std::optional<std::string> text =
      DefinitionWriter(execution, Table(), Brackets::all).default_of(column);
  return text ? *text : "NULL::" + declared_name_of(parameter.declared, execution);
}

std::string attributes_of(const StoredFunction& function) {
  std::string text;
  if (function.volatility != Volatility::is_volatile)
    text += function.volatility == Volatility::stable ? " STABLE" : " IMMUTABLE";
  if (!function.parallel.empty()) text += " PARALLEL " + absl::AsciiStrToUpper(function.parallel);
  if (function.is_strict) text += " STRICT";
  if (function.is_security_definer) text += " SECURITY DEFINER";
  if (function.is_leakproof) text += " LEAKPROOF";
  if (!function.cost.empty() && function.cost != "100") text += " COST " + function.cost;
  if (!function.rows.empty() && function.rows != "1000") text += " ROWS " + function.rows;
  if (!text.empty()) text += '\n';
  for (const auto& [name, value] : function.settings) {
    std::vector<std::string> parts = name == "search_path" ? list_setting(value) : std::vector{value};
    if (parts.empty()) parts.emplace_back();
    for (std::string& part : parts) part = quote_literal(part);
    text += fmt::format(" SET {} TO {}\n", quote_identifier(name), fmt::join(parts, ", "));
  }
  return text;
}

Value function_definition(Call call, int64_t oid) {
  const Execution& execution = Execution::of(call.context);
  const StoredFunction* function = stored_function_with_oid(execution.session(), oid);
  if (function == nullptr) return Value::null();
  if (function->is_aggregate())
    fail(sqlstate::wrong_object_type, R"("{}" is an aggregate function)", function->name);
  std::string quote = function->is_procedure ? "$procedure" : "$function";
  while (function->body.find(quote) != std::string::npos) {
    check_for_interrupts(static_cast<int32_t>(function->body.size() / KiB));
    quote += 'x';
  }
  return Value::of_bytes(call.arena().copy(
      fmt::format("CREATE OR REPLACE {} {}({})\n{} LANGUAGE {}\n{}AS {}${}{}$\n",
                  function->is_procedure ? "PROCEDURE" : "FUNCTION",
                  qualified_name(execution.schema(), function->parent, function->name),
                  parameter_list_of(*function, /*with_defaults=*/true, execution),
                  function->is_procedure ? "" : " RETURNS " + result_of(*function, execution) + "\n",
                  function->language == Language::sql ? "sql" : "plpgsql", attributes_of(*function), quote,
                  function->body, quote)));
}

// Of a trigger or a rule.
template <auto parts, auto write>
Value part_definition(Call call, int64_t oid, bool is_pretty) {
  const Execution& execution = Execution::of(call.context);
  const Object* holder = execution.session().find_holder(static_cast<ObjectId>(oid));
  const Table* table = holder == nullptr ? nullptr : holder->as<Table>();
  if (table == nullptr) return Value::null();
  const DefinitionWriter writer(execution, *table, is_pretty ? Brackets::fewer : Brackets::all);
  for (const auto& part : parts(execution.schema(), *table)) {
    if (part.id == static_cast<ObjectId>(oid))
      return Value::of_bytes(call.arena().copy((writer.*write)(part)));
  }
  return Value::null();
}

std::span<const Rule> listed_rules(const Schema& /*schema*/, const Table& table) { return table.rules; }

constexpr auto trigger_definition = part_definition<listed_triggers, &DefinitionWriter::create_trigger>;
constexpr auto rule_definition = part_definition<listed_rules, &DefinitionWriter::create_rule>;

Value plain_trigger_definition(Call call, int64_t oid) { return trigger_definition(call, oid, false); }
Value plain_rule_definition(Call call, int64_t oid) { return rule_definition(call, oid, false); }

void describe_parameters(RowWriter& writer, const StoredFunction& function) {
  std::vector<Value> inputs;
  std::vector<Value> types;
  std::vector<Value> modes;
  std::vector<Value> names;
  size_t defaults = 0;
  for (const FunctionParameter& parameter : function.parameters) {
    types.push_back(Value::of_integer(parameter.declared.oid()));
    if (parameter.is_input()) inputs.push_back(types.back());
    modes.push_back(Value::of_bytes({reinterpret_cast<const char*>(&parameter.mode), 1}));
    names.push_back(Value::of_bytes(parameter.name));
    defaults += parameter.default_text.empty() ? 0 : 1;
    if (parameter.mode == ParameterMode::variadic)
      writer.amend({{"provariadic", oid_of(parameter.declared.type.element())}});
  }
  Arena& arena = writer.arena();
  writer.amend({{"pronargs", inputs.size()},
                {"pronargdefaults", defaults},
                {"proargtypes", Array::pack(inputs, arena, 0)}});
  if (std::ranges::count(function.parameters, ParameterMode::in, &FunctionParameter::mode) <
      std::ssize(modes))
    writer.amend({{"proallargtypes", Array::pack(types, arena)}, {"proargmodes", Array::pack(modes, arena)}});
  if (std::ranges::count(function.parameters, "", &FunctionParameter::name) < std::ssize(names))
    writer.amend({{"proargnames", Array::pack(names, arena)}});
}

}  // namespace

const StoredFunction* stored_function_with_oid(const SessionState& session, int64_t oid) {
  const Object* holder = session.find_holder(static_cast<ObjectId>(oid));
  return holder == nullptr ? nullptr : holder->as<StoredFunction>();
}

std::string parameter_list_of(const StoredFunction& function, bool with_defaults,
                              const Execution& execution) {
  using enum ParameterMode;
  std::vector<std::string> list;
  for (const FunctionParameter& parameter : function.parameters) {
    const ParameterMode mode = parameter.mode;
    if (mode == table) continue;
    const char* word = mode == out             ? "OUT "
                       : mode == in_out        ? "INOUT "
                       : mode == variadic      ? "VARIADIC "
                       : function.is_procedure ? "IN "
                                               : "";
    list.push_back(word + parameter_text(parameter, execution));
    if (with_defaults && !parameter.default_text.empty())
      list.back() += " DEFAULT " + default_text(parameter, execution);
  }
  return fmt::format("{}", fmt::join(list, ", "));
}

std::string result_of(const StoredFunction& function, const Execution& execution) {
  if (function.returns_trigger) return "trigger";
  std::vector<std::string> columns;
  for (const FunctionParameter& parameter : function.parameters) {
    if (parameter.mode == ParameterMode::table) columns.push_back(parameter_text(parameter, execution));
  }
  if (!columns.empty()) return fmt::format("TABLE({})", fmt::join(columns, ", "));
  return (function.returns_set ? "SETOF " : "") + declared_name_of(function.result, execution);
}

void add_stored_functions(RowWriter& writer) {
  const auto number = [](const std::string& text, double otherwise) {
    return Value::of_floating(text.empty() ? otherwise : std::strtof(text.c_str(), nullptr));
  };
  for (const auto* function : writer.all<StoredFunction>()) {
    writer.add({{"oid", function->id},
                {"proname", function->name},
                {"pronamespace", function->parent},

                {"prolang", function->language == Language::sql ? sql_language : plpgsql_language},
                {"procost", number(function->cost, 100)},
                {"prorows", number(function->rows, function->returns_set ? 1000 : 0)},
                {"prokind", function->is_procedure     ? "p"
                            : function->is_aggregate() ? "a"
                                                       : "f"},
                {"prosecdef", function->is_security_definer},
                {"proleakproof", function->is_leakproof},
                {"proisstrict", function->is_strict},
                {"proretset", function->returns_set},
                {"provolatile", std::string(1, static_cast<char>(function->volatility))},
                {"proparallel", function->parallel.empty() ? "u" : function->parallel.substr(0, 1)},
                {"prorettype", function->returns_trigger ? oids::trigger_type : function->result.oid()},
                {"prosrc", function->body}});
    writer.amend_rights(*function, "proowner", "proacl");
    describe_parameters(writer, *function);
    std::vector<Value> settings;
    for (const auto& [name, value] : function->settings)
      settings.push_back(Value::of_bytes(writer.arena().copy(fmt::format("{}={}", name, value))));
    if (!settings.empty()) writer.amend({{"proconfig", Array::pack(settings, writer.arena())}});
  }
}

void add_stored_languages(RowWriter& writer) {
  for (const int64_t oid : {sql_language, plpgsql_language}) {
    writer.add({{"oid", oid},
                {"lanname", oid == sql_language ? "sql" : "plpgsql"},
                {"lanowner", oids::administrator},
                {"lanispl", oid != sql_language},
                {"lanpltrusted", true}});
  }
}

void fill_aggregates(RowWriter& writer) {
  const auto oid_of_part = [&](const std::string& part) {
    const std::optional<ObjectId> id = part.empty() ? ObjectId{} : id_in(part);
    return id ? static_cast<uint32_t>(*id)
              : writer.execution().session().find_object(TypeId::regproc,
                                                         "pg_catalog." + quote_identifier(part));
  };
  for (const auto* function : writer.all<StoredFunction>()) {
    if (!function->is_aggregate()) continue;
    const AggregateParts& parts = function->aggregate;
    writer.add({{"aggfnoid", function->id},
                {"aggkind", "n"},
                {"aggtransfn", oid_of_part(parts.step)},
                {"aggfinalfn", oid_of_part(parts.finish)},
                {"aggfinalmodify", "r"},
                {"aggmfinalmodify", "r"},
                {"aggtranstype", parts.state.oid()}});
    if (parts.has_initial) writer.amend({{"agginitval", parts.initial}});
  }
}

void fill_triggers(RowWriter& writer) {
  for (const Table* table : writer.tables()) {
    for (const Trigger& trigger : listed_triggers(writer.schema(), *table)) {
      std::string arguments;
      for (const std::string& argument : trigger.arguments) arguments.append(argument).push_back('\0');
      std::vector<Value> columns;
      for (const int16_t number : trigger.columns) columns.push_back(Value::of_integer(number));
      writer.add({{"oid", trigger.id},
                  {"tgrelid", table->id},
                  {"tgname", trigger.name},
                  {"tgfoid", trigger.function},
                  {"tgtype", trigger.type},
                  {"tgenabled", std::string(1, trigger.enabled)},
                  {"tgconstraint", trigger.is_constraint ? trigger.id : ObjectId{}},
                  {"tgdeferrable", trigger.is_deferrable},
                  {"tginitdeferred", trigger.is_initially_deferred},
                  {"tgnargs", trigger.arguments.size()},
                  {"tgattr", Array::pack(columns, writer.arena(), 0)},
                  {"tgargs", arguments}});
      const auto inherited = std::ranges::find(table->inherited_triggers, trigger.id, &InheritedTrigger::id);
      if (inherited != table->inherited_triggers.end())
        writer.amend({{"tgparentid", inherited->inherited_from}});
      if (!trigger.old_table.empty()) writer.amend({{"tgoldtable", trigger.old_table}});
      if (!trigger.new_table.empty()) writer.amend({{"tgnewtable", trigger.new_table}});
      if (!trigger.condition.empty()) writer.amend({{"tgqual", trigger.condition}});
    }
  }
}

void fill_standard_triggers(RowWriter& writer) {
  const std::string database = writer.execution().session().database_name();
  for (const Table* table : writer.tables()) {
    const Authority& reader = writer.execution().session().rights.authority();
    const bool is_owner = reader.has(writer.acl_of(*table).owner);
    if (!is_owner && reader.privileges(writer.acl_of(*table), Securable::relation, Authority::any_column) -
                             Privileges::select ==
                         Privileges::none)
      continue;
    const DefinitionWriter definitions(writer.execution(), *table, Brackets::all);
    const std::string_view space = name_of_namespace(writer.schema(), table->parent);
    for (const TriggerEvent event : {TriggerEvent::insert, TriggerEvent::erase, TriggerEvent::update}) {
      std::map<std::pair<bool, bool>, int> counts;
      for (const Trigger& trigger : table->triggers) {
        if (!trigger.is_for(event)) continue;
        writer.add({{"trigger_catalog", database},
                    {"trigger_schema", space},
                    {"trigger_name", trigger.name},
                    {"event_manipulation", keyword_of(event)},
                    {"event_object_catalog", database},
                    {"event_object_schema", space},
                    {"event_object_table", table->name},
                    {"action_order", ++counts[{trigger.is_for_rows(), trigger.is_before()}]},
                    {"action_statement", "EXECUTE FUNCTION " + definitions.action_of(trigger)},
                    {"action_orientation", trigger.is_for_rows() ? "ROW" : "STATEMENT"},
                    {"action_timing", trigger.is_before() ? "BEFORE" : "AFTER"}});
        if (!trigger.old_table.empty()) writer.amend({{"action_reference_old_table", trigger.old_table}});
        if (!trigger.new_table.empty()) writer.amend({{"action_reference_new_table", trigger.new_table}});
        if (is_owner && !trigger.condition.empty())
          writer.amend({{"action_condition", definitions.condition_of(trigger)}});
      }
    }
  }
}

Routines stored_function_routines() {
  using enum TypeId;
  return {
      {"pg_get_functiondef", {oid}, text, describing<function_definition>, Stability::stable},
      {"pg_get_triggerdef", {oid}, text, describing<plain_trigger_definition>, Stability::stable},
      {"pg_get_triggerdef", {oid, boolean}, text, describing<trigger_definition>, Stability::stable},
      {"pg_get_ruledef", {oid}, text, describing<plain_rule_definition>, Stability::stable},
      {"pg_get_ruledef", {oid, boolean}, text, describing<rule_definition>, Stability::stable},
      trigger_depth_routine(),
  };
}

}  // namespace spillway::sql::system
