// The SQL types, with PostgreSQL's names, OIDs and type modifiers.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spillway::sql {

// Each enumerator's number is the type's OID in PostgreSQL, so it is safe to store.
enum class TypeId : uint16_t {
  boolean = 16,
  bytea = 17,
  single_char = 18,  // "char", which PostgreSQL's catalogs use for one-letter codes.
  name = 19,
  int8 = 20,
  int2 = 21,
  int4 = 23,
  regproc = 24,
  text = 25,
  oid = 26,
  tid = 27,  // Of ctid, which here is a row's stored key. It only tells rows apart.
  json = 114,
  cidr = 650,
  float4 = 700,
  float8 = 701,
  unknown = 705,  // A quoted literal, NULL or parameter whose context has not yet given it a type.
  inet = 869,
  bpchar = 1042,  // character(n), which PostgreSQL calls bpchar.
  varchar = 1043,
  date = 1082,
  time_of_day = 1083,
  timestamp = 1114,
  timestamp_tz = 1184,
  interval = 1186,
  bit = 1560,
  varbit = 1562,
  numeric = 1700,
  refcursor = 1790,
  regprocedure = 2202,
  regoper = 2203,
  regoperator = 2204,
  regclass = 2205,
  regtype = 2206,
  record = 2249,
  void_type = 2278,  // What a function gives that has no result. Its one value is empty.
  uuid = 2950,
  txid_snapshot = 2970,
  pg_lsn = 3220,
  enumeration = 3500,  // Any type that CREATE TYPE has made. Its modifier is its own OID.
  jsonb = 3802,
  jsonpath = 4072,
  regnamespace = 4089,
  regrole = 4096,
  pg_snapshot = 5038,
  xid8 = 5069,
};

// Overloads and common types are chosen within a category.
enum class TypeCategory : uint8_t {
  boolean,
  number,
  string,
  date_time,
  timespan,
  network,
  bit_string,
  other
};

constexpr bool lacks_equality(TypeId id) {
  return id == TypeId::json || id == TypeId::jsonpath || id == TypeId::pg_snapshot ||
         id == TypeId::txid_snapshot;
}

// PostgreSQL gives its own objects the OIDs below this one.
inline constexpr uint32_t first_user_oid = 16'384;

struct Type {
  static constexpr int32_t no_modifier = -1;

  constexpr Type() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a TypeId is the type without a modifier.
  constexpr Type(TypeId type_id, int32_t type_modifier = no_modifier, bool array = false)
      : id(type_id), is_array(array), modifier(type_modifier) {}

  constexpr bool is(TypeId other) const { return id == other && !is_array; }
  constexpr Type element() const { return {id, modifier}; }
  constexpr Type array() const { return {id, modifier, true}; }
  // A row of a table, a view or a composite type, or an array of those. The modifier is that object's OID.
  constexpr bool has_named_rows() const {
    return id == TypeId::record && modifier >= int32_t{first_user_oid};
  }
  constexpr Type unmodified() const {
    return {id, id == TypeId::enumeration || has_named_rows() ? modifier : no_modifier, is_array};
  }
  friend constexpr bool operator==(Type, Type) = default;

  TypeId id = TypeId::unknown;
  bool is_array = false;           // Of one dimension.
  int32_t modifier = no_modifier;  // Encoded as in the protocol's RowDescription.
};

// Stands for whatever type a user has defined with that OID, where there is no catalog to say which.
constexpr Type type_to_look_up(uint32_t oid) { return {TypeId::enumeration, static_cast<int32_t>(oid)}; }

// The catalog's lists of numbers, which are arrays that count from 0 and print as "2 1". A modifier,
// for which these element types have no other use, tells them from ordinary arrays.
inline constexpr Type int2_vector{TypeId::int2, 0, true};
inline constexpr Type oid_vector{TypeId::oid, 0, true};
constexpr bool is_vector(Type type) { return type == int2_vector || type == oid_vector; }
constexpr Type element_type(Type array) { return is_vector(array) ? array.id : array.element(); }

// A row type has the OID of its table, view or composite type. That of its array has this bit too.
inline constexpr uint32_t row_array_oid_bit = 1U << 30;

// The built-in ones, in the order of their OIDs.
std::span<const TypeId> all_type_ids();

uint32_t oid_of(Type type);
std::optional<Type> type_with_oid(uint32_t oid);

constexpr int32_t reported_modifier(Type type) {
  const bool is_private = type.id == TypeId::int2 || type.id == TypeId::oid || type.id == TypeId::record ||
                          type.id == TypeId::enumeration;
  return is_private ? Type::no_modifier : type.modifier;
}
// What RowDescription reports as the type's size: its bytes, or -1 if they vary.
int16_t declared_size(Type type);

// "character varying(64)", as PostgreSQL's format_type writes it, and "varchar", as pg_type does.
std::string to_string(Type type);
// The same, but so that a cast to it changes no length: a bare "character" would mean character(1).
std::string to_string_as_cast(Type type);
std::string_view internal_name(TypeId id);

// The type that has this internal name, with the numbers that were written in brackets after it.
Type type_named(std::string_view name, std::span<const int32_t> modifiers = {});

// Whether PostgreSQL has a type of this name, which then hides any of a user.
bool is_builtin_type_name(std::string_view name);

TypeCategory category_of(Type type);
bool is_preferred(Type type);

constexpr bool is_integer(Type type) {
  return type.is(TypeId::int2) || type.is(TypeId::int4) || type.is(TypeId::int8);
}

constexpr bool is_floating(Type type) { return type.is(TypeId::float4) || type.is(TypeId::float8); }
constexpr bool is_json(Type type) { return type.is(TypeId::json) || type.is(TypeId::jsonb); }
constexpr bool is_moment(Type type) {
  return type.is(TypeId::date) || type.is(TypeId::timestamp) || type.is(TypeId::timestamp_tz);
}

// The parts of a modifier, which must be present.
constexpr int32_t modifier_bias = 4;
constexpr int32_t maximum_length(Type string) { return string.modifier - modifier_bias; }
constexpr int32_t numeric_precision(Type type) { return (type.modifier - modifier_bias) >> 16; }
constexpr int32_t numeric_scale(Type type) { return (type.modifier - modifier_bias) & 0xffff; }

}  // namespace spillway::sql
