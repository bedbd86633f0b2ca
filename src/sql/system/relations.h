// The relations of pg_catalog that exist, with the columns that clients are known to read. Those
// about features that Spillway lacks are empty, which is the truth.
#pragma once

#include <span>
#include <string_view>

#include "sql/executor/plan.h"
#include "sql/system/evaluation.h"
#include "sql/system/raw_tree.h"

namespace spillway::sql::system {

class RowWriter;

// PostgreSQL's own numbers.
namespace oids {
inline constexpr int64_t administrator = 10;
inline constexpr int64_t catalog_schema = 11;
inline constexpr int64_t public_schema = 2200;
inline constexpr int64_t information_schema = 13000;  // PostgreSQL has no fixed one.
inline constexpr int64_t pg_class = 1259;
}  // namespace oids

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
// Where the search path finds a relation of any kind.
std::optional<Namespace> namespace_of(std::string_view qualifier, std::string_view name,
                                      const SearchPath& path, const Schema& tables);
// The system schema to which a name refers, even if we lack that relation. Empty if it refers to none.
std::string_view catalog_schema_of(const PgQuery__RangeVar& name, const Plan& plan);

}  // namespace spillway::sql::system
