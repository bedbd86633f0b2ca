#include "sql/executor/system_catalog.h"

#include "sql/catalog/schema.h"

namespace spillway::sql {

std::optional<Namespace> SystemCatalog::namespace_of(std::string_view qualifier, std::string_view name,
                                                     const SearchPath& path, const Schema& tables) const {
  return path.resolve(qualifier, [&](Namespace space) {
    return space == Namespace::public_schema ? tables.owner_of(name) != nullptr
                                             : find_relation(space, name) != nullptr;
  });
}

}  // namespace spillway::sql
