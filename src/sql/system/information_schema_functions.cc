#include "sql/expression/strict.h"
#include "sql/system/functions.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

// Each element x of an array, with its position n.
std::optional<Value> numbered_elements(const Expression& call, std::span<const Value> arguments,
                                       uint64_t position, Arena& arena) {
  const Array array(arguments[0]);
  if (position >= array.size()) return std::nullopt;
  return Composite::pack(
      call.type, std::array{array[position], Value::of_integer(static_cast<int64_t>(position) + 1)}, arena);
}

// What information_schema.columns says about a type.
enum class Facet : uint8_t { characters, octets, precision, radix, scale, decimals_of_seconds };

std::optional<int64_t> facet_of(Facet facet, uint32_t oid, int32_t modifier) {
  const Type type = type_with_oid(oid).value_or(Type());
  const Type modified{TypeId::numeric, modifier};
  const auto if_modified = [&](int64_t number) {
    return modifier < 0 ? std::nullopt : std::optional(number);
  };
  if (type.is(TypeId::text) || type.is(TypeId::varchar) || type.is(TypeId::bpchar)) {
    if (facet == Facet::octets) return modifier < 0 ? 1 << 30 : 4 * maximum_length(modified);
    if (facet == Facet::characters) return if_modified(maximum_length(modified));
  } else if (category_of(type) == TypeCategory::bit_string) {
    if (facet == Facet::characters) return if_modified(modifier);
  } else if (type.is(TypeId::numeric)) {
    if (facet == Facet::radix) return 10;
    if (facet == Facet::precision) return if_modified(numeric_precision(modified));
    if (facet == Facet::scale) return if_modified(numeric_scale(modified));
  } else if (is_integer(type) || is_floating(type)) {
    if (facet == Facet::radix) return 2;
    if (facet == Facet::precision)
      return is_integer(type) ? 8 * declared_size(type) : type.is(TypeId::float4) ? 24 : 53;
    if (facet == Facet::scale && is_integer(type)) return 0;
  } else if (facet == Facet::decimals_of_seconds) {
    if (type.is(TypeId::date)) return 0;
    if (category_of(type) == TypeCategory::date_time || type.is(TypeId::interval) ||
        type.is(TypeId::time_of_day))
      return modifier < 0 ? 6 : modifier;
  }
  return std::nullopt;
}

template <Facet facet>
Value type_facet(int64_t oid, int64_t modifier) {
  const std::optional<int64_t> number =
      facet_of(facet, static_cast<uint32_t>(oid), static_cast<int32_t>(modifier));
  return number ? Value::of_integer(*number) : Value::null();
}

}  // namespace

Routines information_schema_routines() {
  using enum TypeId;
  return {
      {"_pg_char_max_length", {oid, int4}, int4, strict<type_facet<Facet::characters>>},
      {"_pg_char_octet_length", {oid, int4}, int4, strict<type_facet<Facet::octets>>},
      {"_pg_datetime_precision", {oid, int4}, int4, strict<type_facet<Facet::decimals_of_seconds>>},
      {.name = "_pg_expandarray",
       .parameters = {any_array},
       .result = record,
       .generator = numbered_elements,
       .outputs = {{"x", any_element}, {"n", int4}}},
      {"_pg_numeric_precision", {oid, int4}, int4, strict<type_facet<Facet::precision>>},
      {"_pg_numeric_precision_radix", {oid, int4}, int4, strict<type_facet<Facet::radix>>},
      {"_pg_numeric_scale", {oid, int4}, int4, strict<type_facet<Facet::scale>>},
  };
}

}  // namespace spillway::sql::system
