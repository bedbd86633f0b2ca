// The relations of pg_catalog that exist, with the columns that clients are known to read. Those
// about features that Spillway lacks are empty, which is the truth.
#pragma once

#include <span>
#include <string_view>

#include "sql/system/evaluation.h"

namespace spillway::sql::system {

class RowWriter;

// PostgreSQL's own numbers.
namespace oids {
inline constexpr int64_t administrator = 10;
inline constexpr int64_t catalog_schema = 11;
inline constexpr int64_t public_schema = 2200;
inline constexpr int64_t pg_class = 1259;
}  // namespace oids

// The catalog's lists of column numbers count from 0. A modifier, which smallint has no other use
// for, carries that through subqueries.
inline constexpr Type vector_type{TypeId::int2, 0, true};
constexpr int64_t lower_bound_of(Type array) { return array == vector_type ? 0 : 1; }

struct Relation {
  std::vector<ResultColumn> columns() const;
  SharedRows rows(Evaluation& evaluation) const;

  std::string_view name;
  int64_t oid;
  // "name type" pairs. A column that a row leaves out is zero, false or empty, or NULL if its type
  // ends in a question mark.
  std::string_view layout;
  void (*fill)(RowWriter& writer) = nullptr;
};

std::span<const Relation> all_relations();

// `schema` is empty if the name was not qualified.
const Relation* find_relation(std::string_view schema, std::string_view name);
std::string_view find_view(std::string_view schema, std::string_view name);  // Its SQL, or nothing.
// Also true for a name in a system schema that does not exist here.
bool is_in_catalog(std::string_view schema, std::string_view name);

}  // namespace spillway::sql::system
