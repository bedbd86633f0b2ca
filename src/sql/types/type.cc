#include "sql/types/type.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/types/error.h"
#include "sql/types/numeric.h"

namespace spillway::sql {
namespace {

using enum TypeId;

struct TypeFacts {
  TypeId id;
  uint32_t array_oid;
  int16_t size;
  TypeCategory category;
  std::string_view internal_name;
  std::string_view sql_name;
};

constexpr auto types = std::to_array<TypeFacts>({
    {int4, 1007, 4, TypeCategory::number, "int4", "integer"},
    {int8, 1016, 8, TypeCategory::number, "int8", "bigint"},
    {text, 1009, -1, TypeCategory::string, "text", "text"},
    {varchar, 1015, -1, TypeCategory::string, "varchar", "character varying"},
    {numeric, 1231, -1, TypeCategory::number, "numeric", "numeric"},
    {int2, 1005, 2, TypeCategory::number, "int2", "smallint"},
    {TypeId::boolean, 1000, 1, TypeCategory::boolean, "bool", "boolean"},
    {bytea, 1001, -1, TypeCategory::other, "bytea", "bytea"},
    {bpchar, 1014, -1, TypeCategory::string, "bpchar", "character"},
    {date, 1182, 4, TypeCategory::date_time, "date", "date"},
    {float8, 1022, 8, TypeCategory::number, "float8", "double precision"},
    {interval, 1187, 16, TypeCategory::timespan, "interval", "interval"},
    {TypeId::name, 1003, 64, TypeCategory::string, "name", "name"},
    {TypeId::oid, 1028, 4, TypeCategory::number, "oid", "oid"},
    {timestamp, 1115, 8, TypeCategory::date_time, "timestamp", "timestamp without time zone"},
    {timestamp_tz, 1185, 8, TypeCategory::date_time, "timestamptz", "timestamp with time zone"},
    {single_char, 1002, 1, TypeCategory::string, "char", "\"char\""},
    {uuid, 2951, 16, TypeCategory::other, "uuid", "uuid"},
    {regclass, 2210, 4, TypeCategory::number, "regclass", "regclass"},
    {regtype, 2211, 4, TypeCategory::number, "regtype", "regtype"},
    {regnamespace, 4090, 4, TypeCategory::number, "regnamespace", "regnamespace"},
    {regproc, 1008, 4, TypeCategory::number, "regproc", "regproc"},
    {record, 2287, -1, TypeCategory::other, "record", "record"},
    {unknown, 705, -2, TypeCategory::other, "unknown", "unknown"},
});

constexpr uint32_t int2_vector_oid = 22;
constexpr uint32_t oid_vector_oid = 30;

// Types that PostgreSQL has and we lack get a different error from types that nobody has.
constexpr auto missing_types = std::to_array<std::string_view>({"aclitem",
                                                                "bit",
                                                                "box",
                                                                "cid",
                                                                "cidr",
                                                                "circle",
                                                                "datemultirange",
                                                                "daterange",
                                                                "float4",
                                                                "inet",
                                                                "int2vector",
                                                                "int4multirange",
                                                                "int4range",
                                                                "int8multirange",
                                                                "int8range",
                                                                "json",
                                                                "jsonb",
                                                                "jsonpath",
                                                                "line",
                                                                "lseg",
                                                                "macaddr",
                                                                "macaddr8",
                                                                "money",
                                                                "nummultirange",
                                                                "numrange",
                                                                "oidvector",
                                                                "path",
                                                                "pg_lsn",
                                                                "pg_snapshot",
                                                                "point",
                                                                "polygon",
                                                                "record",
                                                                "refcursor",
                                                                "regcollation",
                                                                "regconfig",
                                                                "regdictionary",
                                                                "regoper",
                                                                "regoperator",
                                                                "regprocedure",
                                                                "regrole",
                                                                "tid",
                                                                "time",
                                                                "timetz",
                                                                "tsmultirange",
                                                                "tsquery",
                                                                "tsrange",
                                                                "tstzmultirange",
                                                                "tstzrange",
                                                                "tsvector",
                                                                "txid_snapshot",
                                                                "unknown",
                                                                "varbit",
                                                                "void",
                                                                "xid",
                                                                "xid8",
                                                                "xml"});

const TypeFacts& facts_of(TypeId id) {
  const auto* found = std::ranges::find(types, id, &TypeFacts::id);
  CHECK(found != types.end());
  return *found;
}

int32_t only_modifier(std::span<const int32_t> modifiers) {
  if (modifiers.size() != 1) fail(sqlstate::invalid_parameter_value, "invalid type modifier");
  return modifiers[0];
}

int32_t length_modifier(std::string_view name, int32_t length) {
  constexpr int32_t longest = 10 * 1024 * 1024;
  if (length < 1 || length > longest) {
    fail(sqlstate::invalid_parameter_value, "length for type {} must be between 1 and {}", name, longest);
  }
  return length + modifier_bias;
}

int32_t numeric_modifier(std::span<const int32_t> modifiers) {
  const int32_t precision = modifiers[0];
  const int32_t scale = modifiers.size() > 1 ? modifiers[1] : 0;
  const auto beyond_postgres = [](int32_t number) { return std::abs(int64_t{number}) > Numeric::max_scale; };
  if (modifiers.size() > 2 || precision < 1 || beyond_postgres(precision) || beyond_postgres(scale)) {
    fail(sqlstate::invalid_parameter_value, "invalid NUMERIC type modifier");
  }
  if (precision > Numeric::max_digits) unsupported("a NUMERIC precision above 38");
  if (scale < 0) unsupported("a negative NUMERIC scale");
  return ((precision << 16) | scale) + modifier_bias;
}

int32_t encode_modifier(TypeId id, std::span<const int32_t> modifiers) {
  constexpr int32_t max_decimals = 6;
  switch (id) {
    case bpchar:
      return length_modifier("char", only_modifier(modifiers));
    case varchar:
      return length_modifier("varchar", only_modifier(modifiers));
    case numeric:
      return numeric_modifier(modifiers);
    case timestamp:
    case timestamp_tz:
      if (only_modifier(modifiers) < 0) {
        fail(sqlstate::invalid_parameter_value, "precision must not be negative");
      }
      return std::min(modifiers[0], max_decimals);
    case interval:
      unsupported("an interval with fields or a precision");
    default:
      fail(sqlstate::syntax_error, "type modifier is not allowed for type \"{}\"", internal_name(id));
  }
}

}  // namespace

std::vector<TypeId> all_type_ids() {
  std::vector<TypeId> ids;
  for (const TypeFacts& facts : types) ids.push_back(facts.id);
  return ids;
}

uint32_t oid_of(Type type) {
  if (is_vector(type)) return type == int2_vector ? int2_vector_oid : oid_vector_oid;
  return type.is_array ? facts_of(type.id).array_oid : static_cast<uint32_t>(type.id);
}

std::optional<Type> type_with_oid(uint32_t oid) {
  for (const TypeFacts& facts : types) {
    if (oid == static_cast<uint32_t>(facts.id)) return Type(facts.id);
    if (oid == facts.array_oid) return Type(facts.id).array();
  }
  return std::nullopt;
}

int16_t declared_size(Type type) { return type.is_array ? int16_t{-1} : facts_of(type.id).size; }

std::string_view internal_name(TypeId id) { return facts_of(id).internal_name; }

std::string to_string(Type type) {
  if (is_vector(type)) return fmt::format("{}vector", internal_name(type.id));
  if (type.is_array) return to_string(type.element()) + "[]";
  const std::string_view name = facts_of(type.id).sql_name;
  if (reported_modifier(type) == Type::no_modifier) return std::string(name);
  if (type.id == numeric) return fmt::format("numeric({},{})", numeric_precision(type), numeric_scale(type));
  if (category_of(type) == TypeCategory::string) return fmt::format("{}({})", name, maximum_length(type));
  return fmt::format("timestamp({}){}", type.modifier, name.substr(name.find(' ')));
}

std::string to_string_as_cast(Type type) {
  if (type.id != bpchar || type.modifier != Type::no_modifier) return to_string(type);
  return type.is_array ? "bpchar[]" : "bpchar";
}

Type type_named(std::string_view name, std::span<const int32_t> modifiers) {
  if (std::ranges::count(missing_types, name) > 0) unsupported(fmt::format("type {}", name));
  const auto* found = std::ranges::find(types, name, &TypeFacts::internal_name);
  if (found == types.end()) fail(sqlstate::undefined_object, "type \"{}\" does not exist", name);
  return {found->id, modifiers.empty() ? Type::no_modifier : encode_modifier(found->id, modifiers)};
}

TypeCategory category_of(Type type) {
  return type.is_array ? TypeCategory::other : facts_of(type.id).category;
}

bool is_preferred(Type type) {
  return type.is(TypeId::boolean) || type.is(text) || type.is(float8) || type.is(TypeId::oid) ||
         type.is(timestamp_tz) || type.is(interval);
}

}  // namespace spillway::sql
