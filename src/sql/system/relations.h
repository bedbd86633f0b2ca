// The relations of pg_catalog and information_schema. declarations.h says what they are made from.
#pragma once

#include <span>

#include "sql/catalog/user_type.h"
#include "sql/executor/system_catalog.h"

namespace spillway::sql::system {

// PostgreSQL's own numbers.
namespace oids {
inline constexpr int64_t administrator = 10;
inline constexpr int64_t default_tablespace = 1663;
inline constexpr int64_t pg_class = 1259;
inline constexpr int64_t pg_constraint = 2606;
inline constexpr int64_t pg_database = 1262;
inline constexpr int64_t pg_namespace = 2615;
inline constexpr int64_t pg_attrdef = 2604;
inline constexpr int64_t pg_rewrite = 2618;
inline constexpr int64_t pg_type = 1247;
inline constexpr int64_t pg_proc = 1255;
inline constexpr int64_t pg_trigger = 2620;
inline constexpr int64_t trigger_type = 2279;
inline constexpr std::pair<uint32_t, const char*> pseudo_types[] = {
    {trigger_type, "trigger"},
    {DeclaredType::any_element_oid, "anyelement"},
    {DeclaredType::any_array_oid, "anyarray"}};
inline constexpr int64_t btree_method = 403;
// From here on, a relation of the catalog is shown as a view, which it is in PostgreSQL.
inline constexpr uint32_t first_view = 12000;
}  // namespace oids

// The views are among them.
std::span<const SystemRelation> all_relations();
const std::vector<ResultColumn>& columns_of(const SystemRelation& relation, const SessionState& session);

}  // namespace spillway::sql::system
