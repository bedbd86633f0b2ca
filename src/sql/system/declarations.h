// What relations.cc makes its list from. Each relation has the columns that it has in PostgreSQL 15, with
// text or oid in place of a type that we lack.
#pragma once

#include <span>
#include <string_view>

#include "sql/catalog/object.h"

namespace spillway::sql::system {

class RowWriter;

struct ComputedRelation {
  std::string_view name;
  uint32_t oid;
  std::string_view layout;                    // See RowLayout.
  void (*fill)(RowWriter& writer) = nullptr;  // Null if it has no rows.
  ObjectId space = pg_catalog_id;
};

struct DeclaredView {
  std::string_view name;
  std::string_view text;
};

std::span<const ComputedRelation> filled_relations();
// Those about what Spillway lacks, such as policies. Operators, casts and aggregates are built in, and not
// listed.
std::span<const ComputedRelation> empty_relations();
std::span<const DeclaredView> catalog_views();
std::span<const DeclaredView> information_schema_views();
std::span<const DeclaredView> privilege_views();  // Also of information_schema.

}  // namespace spillway::sql::system
