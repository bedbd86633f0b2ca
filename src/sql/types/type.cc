#include "sql/types/type.h"

#include <algorithm>
#include <array>

#include "sql/types/descriptor.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr uint32_t int2_vector_oid = 22;
constexpr uint32_t oid_vector_oid = 30;

// Types that PostgreSQL has and we lack get a different error from types that nobody has.
constexpr auto missing_types = std::to_array<std::string_view>({"aclitem",
                                                                "box",
                                                                "cid",

                                                                "circle",
                                                                "datemultirange",
                                                                "daterange",

                                                                "int2vector",
                                                                "int4multirange",
                                                                "int4range",
                                                                "int8multirange",
                                                                "int8range",
                                                                "line",
                                                                "lseg",
                                                                "macaddr",
                                                                "macaddr8",
                                                                "money",
                                                                "nummultirange",
                                                                "numrange",
                                                                "oidvector",
                                                                "path",

                                                                "point",
                                                                "polygon",
                                                                "record",

                                                                "regcollation",
                                                                "regconfig",
                                                                "regdictionary",
                                                                "tid",

                                                                "timetz",
                                                                "tsmultirange",
                                                                "tsquery",
                                                                "tsrange",
                                                                "tstzmultirange",
                                                                "tstzrange",
                                                                "tsvector",
                                                                "unknown",
                                                                "xid",
                                                                "xml"});

}  // namespace

uint32_t oid_of(Type type) {
  if (type.has_named_rows())
    return static_cast<uint32_t>(type.modifier) | (type.is_array ? row_array_oid_bit : 0);
  if (type.id == TypeId::enumeration) return static_cast<uint32_t>(type.modifier) + (type.is_array ? 1 : 0);
  if (is_vector(type)) return type == int2_vector ? int2_vector_oid : oid_vector_oid;
  return type.is_array ? descriptor_of(type.id).array_oid.value : static_cast<uint32_t>(type.id);
}

std::optional<Type> type_with_oid(uint32_t oid) {
  for (const TypeId id : all_type_ids()) {
    if (oid == static_cast<uint32_t>(id)) return Type(id);
    if (oid == descriptor_of(id).array_oid.value) return Type(id).array();
  }
  return std::nullopt;
}

int16_t declared_size(Type type) {
  return type.is_array ? int16_t{-1} : descriptor_of(type.id).declared_size.value;
}

std::string_view internal_name(TypeId id) { return descriptor_of(id).internal_name.value; }

std::string to_string(Type type) {
  if (is_vector(type)) return fmt::format("{}vector", internal_name(type.id));
  if (type.is_array) return to_string(type.element()) + "[]";
  const std::string_view name = descriptor_of(type.id).sql_name.value;
  if (reported_modifier(type) == Type::no_modifier) return std::string(name);
  return descriptor_of(type.id).modifier.spell(type, name);
}

std::string to_string_as_cast(Type type) {
  if ((type.id != TypeId::bpchar && type.id != TypeId::bit) || type.modifier != Type::no_modifier)
    return to_string(type);
  return fmt::format("{}{}", type.id == TypeId::bit ? "\"bit\"" : "bpchar", type.is_array ? "[]" : "");
}

Type type_named(std::string_view name, std::span<const int32_t> modifiers) {
  if (std::ranges::count(missing_types, name) > 0) unsupported(fmt::format("type {}", name));
  const std::span<const TypeId> ids = all_type_ids();
  const auto found = std::ranges::find(ids, name, internal_name);
  if (found == ids.end()) fail(sqlstate::undefined_object, "type \"{}\" does not exist", name);
  return {*found,
          modifiers.empty() ? Type::no_modifier : descriptor_of(*found).modifier.encode(*found, modifiers)};
}

bool is_builtin_type_name(std::string_view name) {
  return std::ranges::count(missing_types, name) > 0 ||
         std::ranges::count(all_type_ids(), name, internal_name) > 0;
}

TypeCategory category_of(Type type) {
  return type.is_array ? TypeCategory::other : descriptor_of(type.id).category.value;
}

bool is_preferred(Type type) { return !type.is_array && descriptor_of(type.id).is_preferred.value; }

}  // namespace spillway::sql
