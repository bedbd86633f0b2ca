#include "sql/ddl/functions.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "sql/catalog/references.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/parser/set_values.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/planner.h"
#include "sql/planner/stored_aggregates.h"
#include "sql/planner/table_rules.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

// Each change of the schema has the body parsed again.
constexpr size_t max_body_bytes = 1 * MiB;

template <typename... Arguments>
[[noreturn]] void fail_definition(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  fail(sqlstate::invalid_function_definition, format, std::forward<Arguments>(arguments)...);
}

bool names_pseudo_type(const ast::TypeSource& source, std::string_view name) {
  const ast::ObjectName& written = source.type.name;
  return source.column.empty() && written.name == name &&
         (written.schema.empty() || written.schema == "pg_catalog");
}

// As in PostgreSQL, a parameter or a result has no length or precision.
DeclaredType parameter_type(const SessionState& session, const ast::TypeSource& source) {
  if (names_pseudo_type(source, "anyelement")) return {any_element};
  if (names_pseudo_type(source, "anyarray")) return {any_array};
  for (const char* name : {"anynonarray", "anyenum", "anycompatible", "anycompatiblearray", "event_trigger",
                           "trigger", "internal", "cstring"}) {
    reject(names_pseudo_type(source, name), fmt::format("type {} in this place of a function", name));
  }
  DeclaredType declared = find_declared_type(session, source);
  if (declared.domain == ObjectId{}) declared.type = declared.type.unmodified();
  return declared;
}

DeclaredType lock_parameter_type(SessionState& session, const ast::TypeSource& source) {
  const DeclaredType declared = parameter_type(session, source);
  if (declared.definition() != ObjectId{}) lock_type(session, declared.definition());
  require_right_to_use(declared, session);
  return declared;
}

std::string default_of_parameter(const ast::Expr& written, const FunctionParameter& parameter,
                                 Execution& execution) {
  if (!parameter.is_input()) fail_definition("only input parameters can have default values");
  reject(parameter.declared.is_polymorphic(), "a default for a polymorphic parameter");
  const Column column{.name = parameter.name, .type = parameter.declared.type};
  return stored_text_with_rows(written, {}, execution, [&](const ast::Expr& node, Planner& planner) {
    return bind_default(node, column, planner);
  });
}

void add_parameter(StoredFunction& function, const ast::ParameterDef& written, Execution& execution) {
  FunctionParameter added{std::string(written.name), lock_parameter_type(execution.session(), written.type),
                          static_cast<ParameterMode>(written.mode)};
  if (added.mode == ParameterMode::variadic && !added.declared.type.is_array)
    fail_definition("VARIADIC parameter must be an array");
  if (written.default_value != nullptr)
    added.default_text = default_of_parameter(*written.default_value, added, execution);
  for (const FunctionParameter& earlier : function.parameters) {
    const bool overlaps = (earlier.is_input() && added.is_input()) ||
                          (earlier.is_output() && added.is_output()) ||
                          function.language == Language::plpgsql;
    if (!added.name.empty() && added.name == earlier.name && overlaps)
      fail_definition(R"(parameter name "{}" used more than once)", added.name);
    if (!added.is_input() && !function.is_procedure) continue;
    if (earlier.mode == ParameterMode::variadic)
      fail_definition("VARIADIC parameter must be the last input parameter");
    if (!earlier.default_text.empty() && added.default_text.empty())
      fail_definition("input parameters after one with a default value must also have defaults");
  }
  function.parameters.push_back(std::move(added));
}

void set_result(StoredFunction& function, const ast::TypeSource* written, SessionState& session) {
  const auto output = std::ranges::find_if(function.parameters, &FunctionParameter::is_output);
  const bool has_outputs = output != function.parameters.end();
  if (has_outputs)
    function.result = function.returns_outputs_as_row() ? DeclaredType{TypeId::record} : output->declared;
  if (written == nullptr) {
    if (!has_outputs && !function.is_procedure) fail_definition("function result type must be specified");
  } else if (names_pseudo_type(*written, "trigger")) {
    if (function.language == Language::sql) fail_definition("SQL functions cannot return type trigger");
    if (!function.parameters.empty()) fail_definition("trigger functions cannot have declared arguments");
    reject(function.returns_set, "SETOF trigger");
    function.returns_trigger = true;
  } else {
    const DeclaredType declared = lock_parameter_type(session, *written);
    if (has_outputs && declared != function.result)
      fail_definition("function result type must be {} because of OUT parameters",
                      to_string(function.result.type));
    function.result = declared;
  }
  if (function.result.is_polymorphic() && !function.is_polymorphic())
    fail_definition("cannot determine result data type");
  reject(function.returns_outputs_as_row() && std::ranges::any_of(function.parameters,
                                                                  [](const FunctionParameter& each) {
                                                                    return each.is_output() &&
                                                                           each.declared.is_polymorphic();
                                                                  }),
         "a polymorphic output that is part of a row");
}

void set_property(StoredFunction& function, const ast::Option& option) {
  const std::string_view value = option.value.value_or("");
  if (option.name == "language") {
    function.language = language_named(value);
  } else if (option.name == "as") {
    reject(option.names.size() != 1, "a function in a library");
    function.body = option.names.front();
  } else if (option.name == "security") {
    function.is_security_definer = value == "true";
  } else if (function.is_procedure) {
    fail_definition("invalid attribute in procedure definition");
  } else if (option.name == "volatility") {
    function.volatility = static_cast<Volatility>(value.front());
  } else if (option.name == "strict") {
    function.is_strict = value == "true";
  } else if (option.name == "leakproof") {
    function.is_leakproof = value == "true";
  } else if (option.name == "parallel") {
    if (value != "safe" && value != "restricted" && value != "unsafe")
      fail(sqlstate::syntax_error, R"(parameter "parallel" must be SAFE, RESTRICTED, or UNSAFE)");
    function.parallel = value == "unsafe" ? "" : value;
  } else if (option.name == "cost" || option.name == "rows") {
    std::string& number = option.name == "cost" ? function.cost : function.rows;
    number = value;
    if (std::strtod(number.c_str(), nullptr) <= 0)
      fail(sqlstate::invalid_parameter_value, "COST and ROWS must be positive");
  } else {
    unsupported(fmt::format("the option {} of a function", option.name));
  }
}

void set_options(StoredFunction& function, const ast::FunctionOptions& options, SessionState& session) {
  const Settings& settings = session.settings;
  for (const ast::Option& option : options.properties) {
    if (std::ranges::count(options.properties, option.name, &ast::Option::name) > 1)
      fail(sqlstate::syntax_error, "conflicting or redundant options");
    set_property(function, option);
    if (option.name == "leakproof" && function.is_leakproof && !session.rights.authority().is_superuser)
      fail(sqlstate::insufficient_privilege, "only a superuser can call a function LEAKPROOF");
  }
  if (!function.rows.empty() && !function.returns_set)
    fail(sqlstate::invalid_parameter_value, "ROWS is not applicable when function does not return a set");
  for (const ast::SetStmt& set : options.settings) {
    using enum ast::SetStmt::Kind;
    reject(set.kind == transaction || set.kind == session_characteristics,
           "SET TRANSACTION as a clause of a function");
    std::erase_if(function.settings, [&](const FunctionSetting& old) {
      return set.kind == reset_all || absl::EqualsIgnoreCase(old.name, std::string(set.name));
    });
    if (set.kind != to_value && set.kind != from_current) continue;
    auto [name, value] =
        settings.checked_default(set.name, set.kind == to_value ? value_of(set) : settings.show(set.name));
    function.settings.push_back({std::move(name), std::move(value)});
  }
}

// IL1 in planner/inlined_calls.h. The lock keeps out an index that is being made.
void require_same_entries(const StoredFunction& old, const StoredFunction& function, SessionState& session) {
  if (!may_be_inlined(old) ||
      (may_be_inlined(function) && old.body == function.body && old.is_strict == function.is_strict))
    return;
  session.catalog.lock(old.id, LockMode::exclusive);
  reject(is_used_by_index(*session.catalog.schema(), old), "changing a function that an index uses");
}

// SF2.
void take_place_of(const StoredFunction& old, StoredFunction& function) {
  if (old.is_procedure != function.is_procedure || old.is_aggregate() != function.is_aggregate())
    fail(sqlstate::wrong_object_type, "cannot change routine kind");
  const bool has_same_row = old.returns_outputs_as_row() == function.returns_outputs_as_row() &&
                            (!old.returns_outputs_as_row() || old.outputs() == function.outputs());
  if (old.result != function.result || old.returns_set != function.returns_set ||
      old.returns_trigger != function.returns_trigger || !has_same_row) {
    fail_definition("cannot change return type of existing function");
  }
  const std::vector<const FunctionParameter*> inputs = function.inputs();
  for (size_t i = 0; const FunctionParameter* before : old.inputs()) {
    const FunctionParameter& now = *inputs.at(i++);
    if (!before->name.empty() && before->name != now.name)
      fail_definition(R"(cannot change name of input parameter "{}")", before->name);
    if (!before->default_text.empty() && now.default_text.empty())
      fail_definition("cannot remove parameter defaults from existing function");
    reject((before->mode == ParameterMode::variadic) != (now.mode == ParameterMode::variadic),
           "adding or removing VARIADIC");
  }
  static_cast<TreelessObject&>(function) = static_cast<const TreelessObject&>(old);
}

void record_dependencies(StoredFunction& function) {
  std::set<ObjectDependency> needed;
  const auto add = [&](const DeclaredType& declared) {
    if (declared.definition() != ObjectId{})
      needed.insert(ObjectDependency{.from = {function.id}, .on = {declared.definition()}});
  };
  add(function.result);
  add(function.aggregate.state);
  for (const std::string& part : {function.aggregate.step, function.aggregate.finish}) {
    if (const std::optional<ObjectId> id = id_in(part))
      needed.insert(ObjectDependency{.from = {function.id}, .on = {*id}});
  }
  for (const FunctionParameter& parameter : function.parameters) {
    add(parameter.declared);
    add_dependencies({function.id}, parameter.default_text, needed);
  }
  function.dependencies.assign(needed.begin(), needed.end());
}

std::shared_ptr<const StoredFunction> store_function(StoredFunction function, ObjectId name_space,
                                                     bool or_replace, SessionState& session) {
  function.make_key();
  session.catalog.lock_name(name_space, function.key);
  const auto find_old = [&] { return session.catalog.schema()->holder_of(name_space, function.key); };
  if (const Object* old = find_old())
    or_replace ? session.rights.require_owner(*old) : fail_duplicate_function(function);
  if (const std::shared_ptr<const Object> old = session.catalog.lock(find_old, LockMode::alter)) {
    take_place_of(*old->as<StoredFunction>(), function);
    require_same_entries(*old->as<StoredFunction>(), function, session);
  } else {
    initialize(function, session, name_space, std::string(function.name));
  }
  record_dependencies(function);
  const auto stored = std::make_shared<const StoredFunction>(std::move(function));
  session.catalog.store(stored);
  return stored;
}

void add_parameters(StoredFunction& function, ast::List<ast::ParameterDef> written, Execution& execution) {
  if (written.size() > max_function_parameters)
    fail(SqlState{"54023"}, "functions cannot have more than {} parameters", max_function_parameters);
  for (const ast::ParameterDef& parameter : written) add_parameter(function, parameter, execution);
}

}  // namespace

DeclaredType find_declared_type(const SessionState& session, const ast::TypeSource& source) {
  if (names_pseudo_type(source, "record"))
    return {Type(TypeId::record, Type::no_modifier, source.type.is_array)};
  const Schema& schema = *session.catalog.schema();
  const ast::ObjectName& name = source.type.name;
  session.require_usage_of(name.schema);
  if (source.column.empty())
    return type_written_as(source.type, find_user_type(schema, session.search_path(), name));
  const std::optional<ObjectId> space = session.namespace_of(name.schema, name.name);
  if (!space) fail_undefined_table(name);
  reject(is_system_namespace(*space), "%TYPE of a column of the catalog");
  const Object& relation = *schema.holder_of(*space, name.name);
  if (const auto* table = relation.as<Table>()) {
    const Column& column = table->columns[target_column(*table, source.column)];
    return {column.type, column.domain};
  }
  for (const CompositeField& field :
       row_fields_in(schema, {TypeId::record, static_cast<int32_t>(relation.id)})) {
    if (field.name == source.column) return {field.type, ObjectId{field.domain}};
  }
  fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", source.column,
       name.name);
}

const StoredFunction* find_named_function(const SessionState& session, const ast::ObjectName& name) try {
  std::vector<const StoredFunction*> found =
      find_functions(*session.catalog.schema(), session.search_path(), name);
  if (found.empty() || stored_type_id(name)) return nullptr;
  if (name.signature == nullptr) {
    if (std::ranges::count(found, found.front()->key, &StoredFunction::key) == std::ssize(found))
      return found.front();
    fail(sqlstate::ambiguous_function, R"(function name "{}" is not unique)", name.name);
  }
  std::vector<uint32_t> inputs;
  std::vector<uint32_t> all;
  for (const ast::ParameterDef& parameter : name.signature->parameters) {
    all.push_back(parameter_type(session, parameter.type).oid());
    if (static_cast<ParameterMode>(parameter.mode) != ParameterMode::out) inputs.push_back(all.back());
  }
  const auto oid = [](const FunctionParameter* parameter) { return parameter->declared.oid(); };
  const auto named = std::ranges::find_if(found, [&](const StoredFunction* function) {
    return std::ranges::equal(function->inputs(), inputs, {}, oid) ||
           (function->is_procedure && std::ranges::equal(function->arguments(), all, {}, oid));
  });
  return named == found.end() ? nullptr : *named;
} catch (const SqlError& error) {
  // No function takes a type that does not exist, and DROP ... IF EXISTS must not fail for it.
  if (error.state == sqlstate::undefined_object || error.state == sqlstate::invalid_schema_name)
    return nullptr;
  throw;
}

void create_function(const ast::CreateFunctionStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const ObjectId name_space = lock_target_namespace(session, statement.name.schema);
  StoredFunction function;
  function.name = statement.name.name;
  function.returns_set = statement.returns_set;
  function.is_procedure = statement.is_procedure;
  set_options(function, statement.options, execution.session());
  const auto lacks = [&](std::string_view option) {
    return std::ranges::count(statement.options.properties, option, &ast::Option::name) == 0;
  };
  if (lacks("language")) fail_definition("no language specified");
  if (lacks("as")) fail_definition("no function body specified");
  if (function.body.size() > max_body_bytes)
    fail(sqlstate::program_limit_exceeded, "the body of a function can have at most {} bytes",
         max_body_bytes);
  add_parameters(function, statement.parameters, execution);
  set_result(function, statement.result, session);
  // First, since it may call itself.
  const auto stored = store_function(std::move(function), name_space, statement.or_replace, session);
  if (session.settings.show("check_function_bodies") == "on") session.functions().validate(*stored);
}

void create_aggregate(const ast::CreateAggregateStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const ObjectId name_space = lock_target_namespace(session, statement.name.schema);
  if (statement.state == nullptr || statement.step.name.empty())
    fail_definition("aggregate sfunc and stype must be specified");
  StoredFunction function;
  function.name = statement.name.name;
  function.volatility = Volatility::immutable;
  if (!statement.parallel.empty()) set_property(function, {"parallel", statement.parallel});
  add_parameters(function, statement.parameters, execution);
  reject(std::ranges::count(function.parameters, ParameterMode::variadic, &FunctionParameter::mode) > 0,
         "a VARIADIC aggregate");
  AggregateParts& parts = function.aggregate = {.state = lock_parameter_type(session, *statement.state),
                                                .has_initial = statement.initial.has_value(),
                                                .initial = std::string(statement.initial.value_or(""))};
  if (parts.state.is_polymorphic() && !function.is_polymorphic())
    fail_definition("cannot determine transition data type");

  // Its functions are chosen for a type that nothing converts to, so only a polymorphic parameter takes it.
  constexpr Type stand_in = TypeId::pg_lsn;
  const StoredFunction instance = function.instance_for({stand_in});
  DefinitionPlanner scratch(session);
  Type result;
  const auto settle = [&](const ast::ObjectName& name, AggregatePart part) {
    const Expression& call =
        *bind_aggregate_part(instance, part, name, ParseTree::Origin::client, scratch.planner);
    result = call.type.unmodified();
    const StoredCall* stored = StoredCall::of(call);
    if (stored == nullptr) return std::string(name.name);
    session.require_usage_of(name_of_namespace(execution.schema(), stored->function().parent));
    session.rights.require(stored->function(), Privileges::execute);
    if (!session.catalog.lock(stored->function().id, LockMode::shared))
      fail(sqlstate::undefined_function, "function {} does not exist", name.name);
    return text_of(stored->function().id);
  };
  parts.step = settle(statement.step, AggregatePart::step);
  if (result != instance.aggregate.state.type)
    fail(sqlstate::datatype_mismatch, "return type of transition function {} is not that of the state",
         statement.step.name);
  if (!statement.finish.name.empty()) parts.finish = settle(statement.finish, AggregatePart::finish);
  if (parts.has_initial && !parts.state.is_polymorphic())
    parse_text(parts.state.type, parts.initial, execution.time(), scratch.plan.arena);
  function.result = {function.is_polymorphic() && result.element() == stand_in
                         ? (result.is_array ? any_array : any_element)
                         : result};
  store_function(std::move(function), name_space, statement.or_replace, session);
}

void alter_function(const ast::AlterFunctionStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const std::shared_ptr<const Object> holder =
      lock_named(session, statement.type, statement.function, LockMode::alter);
  require_type(*holder, holder->name, statement.type);
  StoredFunction function = *holder->as<StoredFunction>();
  set_options(function, statement.options, execution.session());
  require_same_entries(*holder->as<StoredFunction>(), function, session);
  session.catalog.store(std::move(function));
}

}  // namespace spillway::sql
