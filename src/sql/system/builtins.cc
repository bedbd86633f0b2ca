#include "sql/system/builtins.h"

#include <absl/strings/ascii.h>
#include <fmt/ranges.h>

#include <map>

#include "base/memory_account.h"
#include "sql/executor/execution.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/system/describing.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/system/stored_functions.h"
#include "sql/system/system.h"
#include "sql/types/array.h"
#include "sql/types/datetime.h"

namespace spillway::sql::system {
namespace {

struct KnownFunction {
  uint32_t oid;
  std::string_view name;
};

// The functions that read types have PostgreSQL's numbers. All others are numbered as they come.
constexpr auto known_functions = std::to_array<KnownFunction>({
    {34, "namein"},           {38, "int2in"},           {40, "int2vectorin"},   {42, "int4in"},
    {44, "regprocin"},        {46, "textin"},           {54, "oidvectorin"},    {214, "float8in"},
    {460, "int8in"},          {750, "array_in"},        {1044, "bpcharin"},     {1046, "varcharin"},
    {1084, "date_in"},        {1150, "timestamptz_in"}, {1160, "interval_in"},  {1242, "boolin"},
    {1244, "byteain"},        {1245, "charin"},         {1312, "timestamp_in"}, {1701, "numeric_in"},
    {1798, "oidin"},          {2218, "regclassin"},     {2220, "regtypein"},    {2290, "record_in"},
    {2952, "uuid_in"},        {200, "float4in"},        {321, "json_in"},       {910, "inet_in"},
    {1143, "time_in"},        {1267, "cidr_in"},        {3506, "enum_in"},      {3806, "jsonb_in"},
    {4084, "regnamespacein"}, {3229, "pg_lsn_in"},
});

constexpr uint32_t first_function_oid = 7000;
constexpr uint32_t first_operator_class_oid = 10'000;
constexpr int64_t internal_language = 12;
constexpr Type any_enum{TypeId::enumeration, static_cast<int32_t>(TypeId::enumeration)};

struct ListedFunction {
  ObjectId space = pg_catalog_id;
  std::string name;
  Routine routine;
};

struct FunctionList {
  std::map<uint32_t, ListedFunction> by_oid;
  std::multimap<std::string, uint32_t, std::less<>> by_name;
};

std::string conversion_name(Type type, std::string_view direction) {
  const std::string stem = is_vector(type)                ? to_string(type)
                           : type.is_array                ? "array"
                           : type.is(TypeId::enumeration) ? "enum"
                                                          : std::string(internal_name(type.id));
  const bool is_joined =
      std::ranges::count(known_functions, stem + "in", &KnownFunction::name) > 0 || stem.starts_with("reg");
  return fmt::format("{}{}{}", stem, is_joined ? "" : "_", direction);
}

const FunctionList& listed_functions() {
  static const FunctionList only = [] {
    const ChargedTo nobody(nullptr);  // It outlives the connection that happens to need it first.
    FunctionList list;
    const auto add = [&](ObjectId space, const std::string& name, const Routine& routine) {
      const auto* known = std::ranges::find(known_functions, name, &KnownFunction::name);
      const uint32_t oid = known != known_functions.end()
                               ? known->oid
                               : first_function_oid + static_cast<uint32_t>(list.by_oid.size());
      list.by_oid[oid] = {space, name, routine};
      list.by_name.emplace(name, oid);
    };
    std::vector<Type> types{all_type_ids().begin(), all_type_ids().end()};
    types.insert(types.end(), {any_array, int2_vector, oid_vector, any_enum});
    for (const Type type : types) {
      add(pg_catalog_id, conversion_name(type, "in"),
          {{},
           type.is_array && !is_vector(type) ? std::vector<Type>{TypeId::text, TypeId::oid, TypeId::int4}
                                             : std::vector<Type>{TypeId::text},
           type});
      add(pg_catalog_id, conversion_name(type, "out"), {{}, {type}, TypeId::text});
      add(pg_catalog_id, conversion_name(type, "recv"), {{}, {TypeId::bytea}, type});
      add(pg_catalog_id, conversion_name(type, "send"), {{}, {type}, TypeId::bytea});
    }
    const auto add_all = [&](ObjectId space, const Routines& routines) {
      for (const Routine& routine : routines) {
        const bool is_built = routine.evaluator != nullptr || routine.generator != nullptr;
        const bool is_conversion = routine.name.ends_with("send");  // It is listed already.
        if (is_built && !is_conversion && (routine.name[0] == '_' || absl::ascii_isalpha(routine.name[0])))
          add(space, std::string(routine.name), routine);
      }
    };
    add_all(pg_catalog_id, builtin_routines());
    for (const ObjectId space : {pg_catalog_id, information_schema_id}) add_all(space, routines_of(space));
    return list;
  }();
  return only;
}

const ListedFunction* function_with_oid(int64_t oid) {
  const auto found = listed_functions().by_oid.find(static_cast<uint32_t>(oid));
  return found == listed_functions().by_oid.end() ? nullptr : &found->second;
}

std::string declared_name(Type type) {
  return type == any_array ? "anyarray" : type == any_element ? "anyelement" : to_string(type.unmodified());
}

std::string parameter_list(const Routine& routine, std::string_view separator) {
  std::vector<std::string> names;
  for (const Type type : routine.parameters) names.push_back(declared_name(type));
  return fmt::format("{}", fmt::join(names, separator));
}

template <bool with_defaults>
Value function_arguments(Call call, int64_t oid) {
  const Execution& execution = Execution::of(call.context);
  if (const StoredFunction* stored = stored_function_with_oid(execution.session(), oid))
    return Value::of_bytes(call.arena().copy(parameter_list_of(*stored, with_defaults, execution)));
  const ListedFunction* function = function_with_oid(oid);
  return function == nullptr ? Value::null()
                             : Value::of_bytes(call.arena().copy(parameter_list(function->routine, ", ")));
}

Value function_result(Call call, int64_t oid) {
  const Execution& execution = Execution::of(call.context);
  if (const StoredFunction* stored = stored_function_with_oid(execution.session(), oid))
    return stored->is_procedure ? Value::null()
                                : Value::of_bytes(call.arena().copy(result_of(*stored, execution)));
  const ListedFunction* function = function_with_oid(oid);
  if (function == nullptr) return Value::null();
  const Routine& routine = function->routine;
  return Value::of_bytes(
      call.arena().copy((routine.generator != nullptr ? "SETOF " : "") + declared_name(routine.result)));
}

Value function_is_visible(Call call, int64_t oid) {
  const SessionState& session = Execution::of(call.context).session();
  if (const StoredFunction* stored = stored_function_with_oid(session, oid))
    return Value::of_bool(sql::name_of_function(*session.catalog.schema(), session.search_path(), *stored) ==
                          quote_identifier(stored->name));
  const ListedFunction* function = function_with_oid(oid);
  return function == nullptr ? Value::null() : Value::of_bool(function->space == pg_catalog_id);
}

bool is_in_catalog(Value /*oid*/) { return true; }

// The numbers are PostgreSQL's.
constexpr std::array<std::pair<int64_t, std::string_view>, 4> encodings{
    {{0, "SQL_ASCII"}, {6, "UTF8"}, {8, "LATIN1"}, {24, "WIN1252"}}};

std::string_view encoding_name(int64_t number) {
  for (const auto& [known, name] : encodings) {
    if (known == number) return name;
  }
  unsupported(fmt::format("the encoding with number {}", number));
}

int64_t encoding_number(std::string_view name) {
  for (const auto& [number, known] : encodings) {
    if (absl::AsciiStrToUpper(std::string(name)) == known) return number;
  }
  unsupported(fmt::format("the encoding {}", name));
}

}  // namespace

uint32_t conversion_function(Type type, std::string_view direction) {
  const auto found = listed_functions().by_name.find(conversion_name(type, direction));
  return found == listed_functions().by_name.end() ? 0 : found->second;
}

uint32_t operator_class_of(Type type) {
  const TypeId id = type.is_array ? TypeId::unknown : type.id == TypeId::varchar ? TypeId::text : type.id;
  return first_operator_class_oid + static_cast<uint32_t>(id);
}

uint32_t find_function(std::string_view name, std::optional<std::vector<Type>> arguments) {
  std::vector<uint32_t> found;
  for (auto [entry, end] = listed_functions().by_name.equal_range(name); entry != end; ++entry) {
    if (!arguments || *arguments == function_with_oid(entry->second)->routine.parameters)
      found.push_back(entry->second);
  }
  if (found.size() > 1) fail(sqlstate::ambiguous_function, R"(more than one function named "{}")", name);
  if (!found.empty()) return found.front();
  if (is_postgres_function(name)) unsupported(fmt::format("a reference to the function {}", name));
  fail(sqlstate::undefined_function, R"(function "{}" does not exist)", name);
}

std::optional<std::string> name_of_function(uint32_t oid, bool with_arguments) {
  const ListedFunction* function = function_with_oid(oid);
  if (function == nullptr) return std::nullopt;
  const std::string name = quote_identifier(function->name);
  return with_arguments ? fmt::format("{}({})", name, parameter_list(function->routine, ",")) : name;
}

void fill_functions(RowWriter& writer) {
  constexpr std::array volatilities{"i", "s", "v"};
  for (const auto& [oid, function] : listed_functions().by_oid) {
    const Routine& routine = function.routine;
    std::vector<Value> parameters;
    for (const Type type : routine.parameters) parameters.push_back(Value::of_integer(oid_of(type)));
    writer.add({{"oid", oid},
                {"proname", function.name},
                {"pronamespace", function.space},
                {"proowner", oids::administrator},
                {"prolang", internal_language},
                {"procost", Value::of_floating(1)},
                {"prokind", "f"},
                {"proisstrict", !routine.accepts_nulls},
                {"proretset", routine.generator != nullptr},
                {"provolatile", volatilities.at(static_cast<size_t>(routine.stability))},
                {"proparallel", "s"},
                {"pronargs", parameters.size()},
                {"prorettype", oid_of(routine.result)},
                {"proargtypes", Array::pack(parameters, writer.arena(), 0)},
                {"prosrc", function.name}});
  }
  add_stored_functions(writer);
}

void fill_languages(RowWriter& writer) {
  writer.add({{"oid", internal_language}, {"lanname", "internal"}, {"lanowner", oids::administrator}});
  add_stored_languages(writer);
}

// A type has one order, which is that of all its indexes.
void fill_operator_classes(RowWriter& writer) {
  std::vector<Type> types{all_type_ids().begin(), all_type_ids().end()};
  std::ranges::replace(types, Type(TypeId::varchar), any_enum);
  for (const Type type : types) {
    writer.add({{"oid", operator_class_of(type)},
                {"opcmethod", oids::btree_method},
                {"opcname", fmt::format("{}_ops", type == any_element              ? "array"
                                                  : type.id == TypeId::enumeration ? "enum"
                                                                                   : internal_name(type.id))},
                {"opcnamespace", pg_catalog_id},
                {"opcowner", oids::administrator},
                {"opcintype", oid_of(type)},
                {"opcdefault", true}});
  }
}

void fill_time_zones(RowWriter& writer) {
  const int64_t now = writer.execution().time().transaction_start;
  for (const std::string& name : TimeZone::all_names()) {
    check_for_interrupts(100);
    const std::optional<TimeZone> zone = TimeZone::find(name);
    if (!zone) continue;
    writer.add(
        {{"name", name},
         {"abbrev", zone->abbreviation_at(now)},
         {"utc_offset", Value::of_interval({zone->seconds_east_at(now) * micros_per_second}, writer.arena())},
         {"is_dst", zone->is_summer_at(now)}});
  }
}

Routines builtin_description_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  return {
      {"pg_char_to_encoding", {name}, int4, strict<encoding_number>, stable},
      {"pg_collation_is_visible", {oid}, boolean, strict<is_in_catalog>, stable},
      {"pg_encoding_to_char", {int4}, name, strict<encoding_name>, stable},
      {"pg_function_is_visible", {oid}, boolean, strict<function_is_visible>, stable},
      {"pg_get_function_arguments", {oid}, text, describing<function_arguments<true>>, stable},
      {"pg_get_function_identity_arguments", {oid}, text, describing<function_arguments<false>>, stable},
      {"pg_get_function_result", {oid}, text, describing<function_result>, stable},
      {"pg_opclass_is_visible", {oid}, boolean, strict<is_in_catalog>, stable},
  };
}

}  // namespace spillway::sql::system
