#pragma once

#include <cstdint>
#include <string>

namespace spillway::sql {

// Each level includes those before it. Only the administrator manages users.
enum class Access : uint8_t { read_only, read_write, administrator };

struct User {
  std::string name;
  Access access = Access::read_only;
};

}  // namespace spillway::sql
