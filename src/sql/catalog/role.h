// A role: a user, a group, or both. Those that CREATE ROLE made are sealed rows (seal.h). The administrator
// and the predefined ones are not stored, and cannot be changed.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "sql/settings/user.h"

namespace spillway::sql {

namespace predefined_role {
inline constexpr std::string_view database_owner = "pg_database_owner";
inline constexpr std::string_view read_all_data = "pg_read_all_data";
inline constexpr std::string_view write_all_data = "pg_write_all_data";
inline constexpr std::string_view monitor = "pg_monitor";
inline constexpr std::string_view read_all_stats = "pg_read_all_stats";
inline constexpr std::string_view signal_backend = "pg_signal_backend";
}  // namespace predefined_role

inline bool is_predefined_role(std::string_view name) { return name.starts_with("pg_"); }

struct Membership {
  bool operator==(const Membership&) const = default;

  std::string role;
  std::string grantor;
  bool has_admin_option = false;
};

struct Role {
  static std::string key_of(std::string_view name);
  static std::optional<Role> decode(std::string_view name, Bytes row);
  std::string encode() const;

  bool operator==(const Role&) const = default;
  bool is_direct_member_of(std::string_view role) const;
  PasswordId password_id() const { return PasswordId{std::hash<std::string>()(password) | 1}; }

  std::string name;
  bool is_superuser = false;
  bool inherits = true;
  bool creates_roles = false;
  bool creates_databases = false;
  bool can_log_in = false;
  bool replicates = false;
  bool bypasses_row_security = false;   // Only shown.
  bool awaits_upgrade = false;          // See role_upgrade.h.
  bool has_confined_functions = false;  // Likewise.
  int32_t connection_limit = -1;
  std::optional<int64_t> valid_until = {};  // A timestamptz, at which the password expires.
  int64_t created_at = 0;                   // A timestamptz. Zero for a role from before 0.4.0.
  uint64_t lockouts = 0;                    // How many changes of it have ended its sessions.
  std::string password = {};                // A PasswordVerifier, or empty.
  std::vector<Membership> memberships = {};
};

// The administrator comes first.
std::span<const Role> built_in_roles();
// As UserId. Zero for PUBLIC.
uint32_t oid_of_role(std::string_view name);

}  // namespace spillway::sql
