#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace spillway::sql {

// The one user that is configured rather than stored, so that no statement and no restore can lock
// the operator out.
inline constexpr std::string_view administrator_name = "spillway";

// The most that a user could do when it logged in. That decides its share of memory, disk and connections.
enum class Access : uint8_t { read_only, read_write, administrator };

// What clients see as the OID of a role. It follows from the name, so it is the same on every node.
// Two names can give the same number, so it must not decide what a user may do.
enum class UserId : uint32_t {};

// Tells the passwords of one role apart. It is a hash of the salted verifier.
enum class PasswordId : size_t { none };

// Who has logged in. What it may do is decided by its role (catalog/rights.h).
struct User {
  UserId id() const {
    if (name == administrator_name) return UserId{10};  // That of PostgreSQL's first superuser.
    uint32_t hash = 0x811c9dc5;
    for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x01000193;
    return UserId{hash >> 2 | uint32_t{1} << 30};
  }
  bool is_administrator() const { return access == Access::administrator; }

  friend bool operator==(const User&, const User&) = default;

  std::string name;
  Access access = Access::read_only;
  bool is_superuser = is_administrator();
  int32_t connection_limit = -1;           // None.
  PasswordId password = PasswordId::none;  // That with which it has logged in, if that is stored.
};

}  // namespace spillway::sql
