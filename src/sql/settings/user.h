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

struct User {
  std::string name;
  Access access = Access::read_only;
};

}  // namespace spillway::sql
