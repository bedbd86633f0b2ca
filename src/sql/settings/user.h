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
// Two names can give the same number, so it must not decide what a user may do.
enum class UserId : uint32_t {};

// What a user may do to the sessions of others. Each is membership of the role of PostgreSQL's that has this
// name.
enum class Privilege : uint8_t { pg_read_all_stats = 1, pg_monitor = 2, pg_signal_backend = 4 };

struct User {
  UserId id() const {
    if (name == administrator_name) return UserId{10};  // That of PostgreSQL's first superuser.
    uint32_t hash = 0x811c9dc5;
    for (const char byte : name) hash = (hash ^ static_cast<uint8_t>(byte)) * 0x01000193;
    return UserId{hash >> 2 | uint32_t{1} << 30};
  }
  bool is_administrator() const { return access == Access::administrator; }
  bool has(Privilege privilege) const { return (privileges & static_cast<uint8_t>(privilege)) != 0; }
  void set(Privilege privilege, bool is_granted) {
    if (has(privilege) != is_granted) privileges ^= static_cast<uint8_t>(privilege);
  }

  // Whether it may see that user's statements, and whether it may cancel them or end their sessions.
  bool may_watch(std::string_view other_name) const {
    return is_administrator() || other_name == name || has(Privilege::pg_read_all_stats) ||
           has(Privilege::pg_monitor);
  }
  bool may_stop(const User& other) const {
    if (is_administrator()) return true;
    return !other.is_administrator() && (other.name == name || has(Privilege::pg_signal_backend));
  }

  friend bool operator==(const User&, const User&) = default;

  std::string name;
  Access access = Access::read_only;
  uint8_t privileges = 0;
};

}  // namespace spillway::sql
