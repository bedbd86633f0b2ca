// SystemCatalog is pg_catalog and information_schema, as the planner and the executor see them. Their
// contents are declared in sql/system, which lies above both. It is immutable, and any thread may call it.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/search_path.h"
#include "sql/executor/execution.h"
#include "sql/expression/binding/routine.h"
#include "sql/types/error.h"

namespace spillway::sql {

// A view, or a relation whose rows are computed when a statement reads it.
struct SystemRelation {
  bool is_view() const { return !view_text.empty(); }

  ObjectId space;
  std::string_view name;
  uint32_t oid;
  std::string_view view_text = {};  // A SELECT, in which a name without a schema is one of pg_catalog's.
  std::vector<ResultColumn> columns = {};
  std::function<void(Execution&, RowSink&)> fill = {};
};

// Whether find_object() has failed because the name means no one object.
bool is_for_missing_object(const SqlError& error);

enum class NeedsUsage : bool { no, yes };  // On the schema that a name is qualified with.

class SystemCatalog {
 public:
  virtual ~SystemCatalog() = default;

  // Null if there is none.
  virtual const SystemRelation* find_relation(ObjectId space, std::string_view name) const = 0;
  // The functions that read the catalog or the server's state. The built-in ones are not among them.
  virtual std::span<const Routine> routines_named(ObjectId space, std::string_view name) const = 0;

  // As in FunctionHost.
  virtual uint32_t find_object(SessionState& session, TypeId kind, std::string_view name,
                               NeedsUsage usage) const = 0;
  virtual std::string object_name(SessionState& session, TypeId kind, uint32_t oid) const = 0;

  // Where the search path finds a relation of any kind. `qualifier` may be empty.
  std::optional<ObjectId> namespace_of(std::string_view qualifier, std::string_view name,
                                       const SearchPath& path, const Schema& schema) const;
};

}  // namespace spillway::sql
