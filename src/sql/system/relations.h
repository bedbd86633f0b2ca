// The relations of pg_catalog that exist, with the columns that clients are known to read. Those
// about features that Spillway lacks are empty, which is the truth.
#pragma once

#include <span>

#include "sql/executor/system_catalog.h"

namespace spillway::sql::system {

// PostgreSQL's own numbers.
namespace oids {
inline constexpr int64_t database = 1;
inline constexpr int64_t administrator = 10;
inline constexpr int64_t catalog_schema = 11;
inline constexpr int64_t default_tablespace = 1663;
inline constexpr int64_t public_schema = 2200;
inline constexpr int64_t information_schema = 13000;  // PostgreSQL has no fixed one.
inline constexpr int64_t pg_class = 1259;
}  // namespace oids

int64_t oid_of_namespace(Namespace space);

// The views are among them.
std::span<const SystemRelation> all_relations();

}  // namespace spillway::sql::system
