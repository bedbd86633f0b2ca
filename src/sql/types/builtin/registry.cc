#include "sql/types/builtin/registry.h"

#include <array>

#include "base/check.h"
#include "sql/types/builtin/common.h"

namespace spillway::sql {
namespace {

// It has no default, so that a TypeId without a descriptor fails to compile.
constexpr const TypeDescriptor* find_descriptor(TypeId id) {
  switch (id) {
    case TypeId::bit:
      return &bit_descriptor;
    case TypeId::boolean:
      return &boolean_descriptor;
    case TypeId::bpchar:
      return &bpchar_descriptor;
    case TypeId::bytea:
      return &bytea_descriptor;
    case TypeId::date:
      return &date_descriptor;
    case TypeId::float8:
      return &float8_descriptor;
    case TypeId::cidr:
      return &cidr_descriptor;
    case TypeId::enumeration:
      return &enumeration_descriptor;
    case TypeId::float4:
      return &float4_descriptor;
    case TypeId::inet:
      return &inet_descriptor;
    case TypeId::int2:
      return &int2_descriptor;
    case TypeId::int4:
      return &int4_descriptor;
    case TypeId::int8:
      return &int8_descriptor;
    case TypeId::interval:
      return &interval_descriptor;
    case TypeId::json:
      return &json_descriptor;
    case TypeId::jsonb:
      return &jsonb_descriptor;
    case TypeId::jsonpath:
      return &jsonpath_descriptor;
    case TypeId::name:
      return &name_descriptor;
    case TypeId::numeric:
      return &numeric_descriptor;
    case TypeId::oid:
      return &oid_descriptor;
    case TypeId::record:
      return &record_descriptor;
    case TypeId::refcursor:
      return &refcursor_descriptor;
    case TypeId::regclass:
      return &regclass_descriptor;
    case TypeId::regnamespace:
      return &regnamespace_descriptor;
    case TypeId::regproc:
      return &regproc_descriptor;
    case TypeId::regoper:
      return &regoper_descriptor;
    case TypeId::pg_lsn:
      return &pg_lsn_descriptor;
    case TypeId::regoperator:
      return &regoperator_descriptor;
    case TypeId::regprocedure:
      return &regprocedure_descriptor;
    case TypeId::regrole:
      return &regrole_descriptor;
    case TypeId::void_type:
      return &void_descriptor;
    case TypeId::regtype:
      return &regtype_descriptor;
    case TypeId::single_char:
      return &single_char_descriptor;
    case TypeId::text:
      return &text_descriptor;
    case TypeId::tid:
      return &tid_descriptor;
    case TypeId::time_of_day:
      return &time_of_day_descriptor;
    case TypeId::timestamp:
      return &timestamp_descriptor;
    case TypeId::timestamp_tz:
      return &timestamp_tz_descriptor;
    case TypeId::unknown:
      return &unknown_descriptor;
    case TypeId::uuid:
      return &uuid_descriptor;
    case TypeId::varbit:
      return &varbit_descriptor;
    case TypeId::varchar:
      return &varchar_descriptor;
    case TypeId::pg_snapshot:
      return &pg_snapshot_descriptor;
    case TypeId::txid_snapshot:
      return &txid_snapshot_descriptor;
    case TypeId::xid8:
      return &xid8_descriptor;
  }
  return nullptr;
}

template <typename Visit>
constexpr void for_each_type_id(Visit visit) {
  for (uint16_t oid = 0; oid < first_user_oid; ++oid) {
    if (find_descriptor(TypeId{oid}) != nullptr && TypeId{oid} != TypeId::enumeration &&
        TypeId{oid} != TypeId::tid)
      visit(TypeId{oid});
  }
}

constexpr size_t type_count = [] {
  size_t count = 0;
  for_each_type_id([&](TypeId) { ++count; });
  return count;
}();

constexpr auto type_ids = [] {
  std::array<TypeId, type_count> ids{};
  size_t next = 0;
  for_each_type_id([&](TypeId id) { ids.at(next++) = id; });
  return ids;
}();

}  // namespace

std::span<const TypeId> all_type_ids() { return type_ids; }

const TypeDescriptor& descriptor_of(TypeId id) {
  const TypeDescriptor* descriptor = find_descriptor(id);
  CHECK(descriptor != nullptr);
  return *descriptor;
}

const TypeOrder& order_of(Type type) { return type.is_array ? array_order : descriptor_of(type.id).order; }

}  // namespace spillway::sql
