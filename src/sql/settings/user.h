#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace spillway::sql {

// The one user that is configured rather than stored, so that no statement and no restore can lock
// the operator out. It owns every table.
inline constexpr std::string_view administrator_name = "spillway";

// Each level includes those before it. Only the administrator manages users.
enum class Access : uint8_t { read_only, read_write, administrator };

// What clients see as the OID of a role. It follows from the name, so it is the same on every node.
enum class UserId : uint32_t {};

struct User {
  UserId id() const {
    if (name == administrator_name) return UserId{10};  // That of PostgreSQL's first superuser.
    uint32_t hash = 0x811c9dc5;
    for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x01000193;
    return UserId{hash >> 2 | uint32_t{1} << 30};
  }
  bool is_administrator() const { return access == Access::administrator; }

  std::string name;
  Access access = Access::read_only;
};

}  // namespace spillway::sql
