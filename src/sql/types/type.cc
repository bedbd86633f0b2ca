#include "sql/types/type.h"

#include <algorithm>
#include <array>

#include "base/check.h"
#include "sql/types/error.h"
#include "sql/types/numeric.h"

namespace spillway::sql {
namespace {

using enum TypeId;
using enum TypeCategory;

struct TypeFacts {
  TypeId id;
  uint32_t array_oid;
  int16_t size;
  TypeCategory category;
  std::string_view internal_name;
  std::string_view sql_name;
};

constexpr auto kTypes = std::to_array<TypeFacts>({
    {kInt4, 1007, 4, kNumber, "int4", "integer"},
    {kInt8, 1016, 8, kNumber, "int8", "bigint"},
    {kText, 1009, -1, kString, "text", "text"},
    {kVarchar, 1015, -1, kString, "varchar", "character varying"},
    {kNumeric, 1231, -1, kNumber, "numeric", "numeric"},
    {kInt2, 1005, 2, kNumber, "int2", "smallint"},
    {kBool, 1000, 1, kBoolean, "bool", "boolean"},
    {kBytea, 1001, -1, kOther, "bytea", "bytea"},
    {kChar, 1014, -1, kString, "bpchar", "character"},
    {kDate, 1182, 4, kDateTime, "date", "date"},
    {kFloat8, 1022, 8, kNumber, "float8", "double precision"},
    {kInterval, 1187, 16, kTimespan, "interval", "interval"},
    {kName, 1003, 64, kString, "name", "name"},
    {kOid, 1028, 4, kNumber, "oid", "oid"},
    {kTimestamp, 1115, 8, kDateTime, "timestamp", "timestamp without time zone"},
    {kTimestampTz, 1185, 8, kDateTime, "timestamptz", "timestamp with time zone"},
    {kSingleChar, 1002, 1, kString, "char", "\"char\""},
    {kUuid, 2951, 16, kOther, "uuid", "uuid"},
    {kUnknown, 705, -2, kOther, "unknown", "unknown"},
});

// Types that PostgreSQL has and we lack get a different error from types that nobody has.
constexpr auto kMissingTypes = std::to_array<std::string_view>({"aclitem",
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
                                                                "regclass",
                                                                "regcollation",
                                                                "regconfig",
                                                                "regdictionary",
                                                                "regnamespace",
                                                                "regoper",
                                                                "regoperator",
                                                                "regproc",
                                                                "regprocedure",
                                                                "regrole",
                                                                "regtype",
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
  const auto* found = std::ranges::find(kTypes, id, &TypeFacts::id);
  CHECK(found != kTypes.end());
  return *found;
}

int32_t only_modifier(std::span<const int32_t> modifiers) {
  if (modifiers.size() != 1) fail(sqlstate::kInvalidParameterValue, "invalid type modifier");
  return modifiers[0];
}

int32_t length_modifier(std::string_view name, int32_t length) {
  constexpr int32_t kLongest = 10 * 1024 * 1024;
  if (length < 1 || length > kLongest) {
    fail(sqlstate::kInvalidParameterValue, "length for type {} must be between 1 and {}", name, kLongest);
  }
  return length + kModifierBias;
}

int32_t numeric_modifier(std::span<const int32_t> modifiers) {
  const int32_t precision = modifiers[0];
  const int32_t scale = modifiers.size() > 1 ? modifiers[1] : 0;
  const auto beyond_postgres = [](int32_t number) { return std::abs(int64_t{number}) > Numeric::kMaxScale; };
  if (modifiers.size() > 2 || precision < 1 || beyond_postgres(precision) || beyond_postgres(scale)) {
    fail(sqlstate::kInvalidParameterValue, "invalid NUMERIC type modifier");
  }
  if (precision > Numeric::kMaxDigits) unsupported("a NUMERIC precision above 38");
  if (scale < 0) unsupported("a negative NUMERIC scale");
  return ((precision << 16) | scale) + kModifierBias;
}

int32_t encode_modifier(TypeId id, std::span<const int32_t> modifiers) {
  constexpr int32_t kMostDecimals = 6;
  switch (id) {
    case kChar:
      return length_modifier("char", only_modifier(modifiers));
    case kVarchar:
      return length_modifier("varchar", only_modifier(modifiers));
    case kNumeric:
      return numeric_modifier(modifiers);
    case kTimestamp:
    case kTimestampTz:
      if (only_modifier(modifiers) < 0)
        fail(sqlstate::kInvalidParameterValue, "precision must not be negative");
      return std::min(modifiers[0], kMostDecimals);
    case kInterval:
      unsupported("an interval with fields or a precision");
    default:
      fail(sqlstate::kSyntaxError, "type modifier is not allowed for type \"{}\"", internal_name(id));
  }
}

}  // namespace

std::vector<TypeId> all_type_ids() {
  std::vector<TypeId> ids;
  for (const TypeFacts& facts : kTypes) ids.push_back(facts.id);
  return ids;
}

uint32_t oid_of(Type type) {
  return type.is_array ? facts_of(type.id).array_oid : static_cast<uint32_t>(type.id);
}

std::optional<Type> type_with_oid(uint32_t oid) {
  for (const TypeFacts& facts : kTypes) {
    if (oid == static_cast<uint32_t>(facts.id)) return Type(facts.id);
    if (oid == facts.array_oid) return Type(facts.id).array();
  }
  return std::nullopt;
}

int16_t declared_size(Type type) { return type.is_array ? int16_t{-1} : facts_of(type.id).size; }

std::string_view internal_name(TypeId id) { return facts_of(id).internal_name; }

std::string to_string(Type type) {
  if (type.is_array) return to_string(type.element()) + "[]";
  const std::string_view name = facts_of(type.id).sql_name;
  if (type.modifier == Type::kNoModifier) return std::string(name);
  if (type.id == kNumeric) return fmt::format("numeric({},{})", numeric_precision(type), numeric_scale(type));
  if (category_of(type) == kString) return fmt::format("{}({})", name, maximum_length(type));
  return fmt::format("timestamp({}){}", type.modifier, name.substr(name.find(' ')));
}

Type type_named(std::string_view name, std::span<const int32_t> modifiers) {
  if (std::ranges::count(kMissingTypes, name) > 0) unsupported(fmt::format("type {}", name));
  const auto* found = std::ranges::find(kTypes, name, &TypeFacts::internal_name);
  if (found == kTypes.end()) fail(sqlstate::kUndefinedObject, "type \"{}\" does not exist", name);
  return {found->id, modifiers.empty() ? Type::kNoModifier : encode_modifier(found->id, modifiers)};
}

TypeCategory category_of(Type type) { return type.is_array ? kOther : facts_of(type.id).category; }

bool is_preferred(Type type) {
  return type.is(kBool) || type.is(kText) || type.is(kFloat8) || type.is(kOid) || type.is(kTimestampTz) ||
         type.is(kInterval);
}

}  // namespace spillway::sql
