// SearchPath is the setting search_path, cut down to the schemas that exist.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace spillway::sql {

// PostgreSQL's own word for a schema, since a Schema is the set of our tables.
enum class Namespace : uint8_t { public_schema, pg_catalog, information_schema };

std::string_view name_of(Namespace space);
std::optional<Namespace> namespace_named(std::string_view name);

class SearchPath {
 public:
  SearchPath() = default;  // Just public.
  explicit SearchPath(std::string_view setting);

  // As the setting lists them. The first is the current schema, in which tables are created.
  std::span<const Namespace> listed() const { return searched().subspan(has_implicit_catalog_ ? 1 : 0); }
  // With pg_catalog in front, unless the setting gives it a place.
  std::span<const Namespace> searched() const { return {order_.data(), size_}; }

  // Where a relation with this qualifier, which may be empty, is found. `holds` says whether a
  // namespace has a relation of that name.
  template <typename Predicate>
  std::optional<Namespace> resolve(std::string_view qualifier, Predicate holds) const {
    if (!qualifier.empty()) {
      const std::optional<Namespace> named = namespace_named(qualifier);
      return named && holds(*named) ? named : std::nullopt;
    }
    for (const Namespace space : searched()) {
      if (holds(space)) return space;
    }
    return std::nullopt;
  }

  // Whether a name with this qualifier may mean one of the user's tables.
  bool reaches_public(std::string_view qualifier) const {
    return resolve(qualifier, [](Namespace space) { return space == Namespace::public_schema; }).has_value();
  }

  friend bool operator==(const SearchPath&, const SearchPath&) = default;

 private:
  std::array<Namespace, 3> order_ = {Namespace::pg_catalog, Namespace::public_schema};
  uint8_t size_ = 2;
  bool has_implicit_catalog_ = true;
};

}  // namespace spillway::sql
