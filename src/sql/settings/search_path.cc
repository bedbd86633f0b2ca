#include "sql/settings/search_path.h"

#include <algorithm>
#include <vector>

#include "sql/settings/parameters.h"

namespace spillway::sql {
namespace {

constexpr std::array<std::string_view, 3> namespace_names = {"public", "pg_catalog", "information_schema"};

}  // namespace

std::string_view name_of(Namespace space) { return namespace_names[static_cast<size_t>(space)]; }

std::optional<Namespace> namespace_named(std::string_view name) {
  const auto* found = std::ranges::find(namespace_names, name);
  if (found == namespace_names.end()) return std::nullopt;
  return static_cast<Namespace>(found - namespace_names.begin());
}

SearchPath::SearchPath(std::string_view setting) : order_{} {
  std::vector<Namespace> order;
  for (const std::string& name : list_setting(setting)) {
    const std::optional<Namespace> space = namespace_named(name);
    if (space && std::ranges::count(order, *space) == 0) order.push_back(*space);
  }
  has_implicit_catalog_ = std::ranges::count(order, Namespace::pg_catalog) == 0;
  if (has_implicit_catalog_) order.insert(order.begin(), Namespace::pg_catalog);
  std::ranges::copy(order, order_.begin());
  size_ = static_cast<uint8_t>(order.size());
}

}  // namespace spillway::sql
