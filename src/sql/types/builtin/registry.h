// The descriptors that the files of this folder define. Others find them through descriptor_of().
#pragma once

#include "sql/types/descriptor.h"

namespace spillway::sql {

extern const TypeDescriptor bit_descriptor;
extern const TypeDescriptor boolean_descriptor;
extern const TypeDescriptor bpchar_descriptor;
extern const TypeDescriptor bytea_descriptor;
extern const TypeDescriptor cidr_descriptor;
extern const TypeDescriptor date_descriptor;
extern const TypeDescriptor enumeration_descriptor;
extern const TypeDescriptor float4_descriptor;
extern const TypeDescriptor float8_descriptor;
extern const TypeDescriptor inet_descriptor;
extern const TypeDescriptor int2_descriptor;
extern const TypeDescriptor int4_descriptor;
extern const TypeDescriptor int8_descriptor;
extern const TypeDescriptor interval_descriptor;
extern const TypeDescriptor json_descriptor;
extern const TypeDescriptor jsonb_descriptor;
extern const TypeDescriptor jsonpath_descriptor;
extern const TypeDescriptor name_descriptor;
extern const TypeDescriptor numeric_descriptor;
extern const TypeDescriptor oid_descriptor;
extern const TypeDescriptor pg_lsn_descriptor;
extern const TypeDescriptor record_descriptor;
extern const TypeDescriptor refcursor_descriptor;
extern const TypeDescriptor regclass_descriptor;
extern const TypeDescriptor regnamespace_descriptor;
extern const TypeDescriptor regproc_descriptor;
extern const TypeDescriptor regoper_descriptor;
extern const TypeDescriptor regoperator_descriptor;
extern const TypeDescriptor regprocedure_descriptor;
extern const TypeDescriptor regrole_descriptor;
extern const TypeDescriptor void_descriptor;
extern const TypeDescriptor regtype_descriptor;
extern const TypeDescriptor single_char_descriptor;
extern const TypeDescriptor text_descriptor;
extern const TypeDescriptor tid_descriptor;
extern const TypeDescriptor time_of_day_descriptor;
extern const TypeDescriptor timestamp_descriptor;
extern const TypeDescriptor timestamp_tz_descriptor;
extern const TypeDescriptor unknown_descriptor;
extern const TypeDescriptor uuid_descriptor;
extern const TypeDescriptor varbit_descriptor;
extern const TypeDescriptor varchar_descriptor;
extern const TypeDescriptor pg_snapshot_descriptor;
extern const TypeDescriptor txid_snapshot_descriptor;
extern const TypeDescriptor xid8_descriptor;

}  // namespace spillway::sql
