#include "sql/catalog/role.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/codec.h"
#include "base/formats.h"
#include "base/memory_account.h"
#include "sql/catalog/record_fields.h"
#include "sql/catalog/seal.h"
#include "sql/settings/user.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// No user of 0.2.0 has one of these as its first byte.
constexpr uint8_t role_format = formats::role.version;
// That of 0.4.0, without the count of lockouts.
constexpr uint8_t second_role_format = 0x0e;
// That of 0.3.0. Its last flag meant something else, and each membership had one more.
constexpr uint8_t first_role_format = 0x0f;

constexpr std::array role_flags = {&Role::is_superuser,          &Role::inherits,      &Role::creates_roles,
                                   &Role::creates_databases,     &Role::can_log_in,    &Role::replicates,
                                   &Role::bypasses_row_security, &Role::awaits_upgrade};

constexpr std::pair<std::string_view, uint32_t> predefined_role_oids[] = {
    {predefined_role::database_owner, 6171}, {predefined_role::read_all_data, 6181},
    {predefined_role::write_all_data, 6182}, {predefined_role::monitor, 3373},
    {predefined_role::read_all_stats, 3375}, {predefined_role::signal_backend, 4200}};

// Up to 0.2.0, a user was a byte of rights and a password.
std::optional<Role> decode_old_user(std::string_view name, uint8_t rights, Bytes password) {
  constexpr std::pair<uint8_t, std::string_view> bits[] = {{0x00, predefined_role::read_all_data},
                                                           {0x01, predefined_role::write_all_data},
                                                           {0x10, predefined_role::read_all_stats},
                                                           {0x20, predefined_role::monitor},
                                                           {0x40, predefined_role::signal_backend}};
  if ((rights & 0x0f) > 1) return std::nullopt;
  Role user{.name = std::string(name),
            .can_log_in = true,
            .awaits_upgrade = (rights & 0x01) != 0,
            .has_confined_functions = (rights & 0x01) != 0,
            .password = std::string(password)};
  for (const auto& [bit, role] : bits) {
    if ((rights & bit) == bit)
      user.memberships.push_back({std::string(role), std::string(administrator_name)});
  }
  return user;
}

}  // namespace

// A longer name can come only from a startup message or a setting. Cut here, it still matches no role.
std::string Role::key_of(std::string_view name) {
  return std::string(account_keys.begin).append(name.substr(0, max_name_bytes + 1));
}

std::optional<Role> Role::decode(std::string_view name, Bytes row) {
  using namespace record_fields;
  Decoder in(row);
  const auto first = in.get<uint8_t>();
  if (first != role_format && first != second_role_format && first != first_role_format)
    return decode_old_user(name, first, in.rest());
  Role role{std::string(name)};
  for (const auto flag : role_flags) role.*flag = get_flag(in);
  role.connection_limit = in.get<int32_t>();
  if (get_flag(in)) role.valid_until = in.get<int64_t>();
  role.memberships = get_list(in, [&](Decoder& from) {
    Membership membership{get_string(from), get_string(from), get_flag(from)};
    if (first == first_role_format) get_flag(from);
    return membership;
  });
  if (first == first_role_format)
    role.awaits_upgrade = role.is_direct_member_of(predefined_role::write_all_data);
  role.has_confined_functions = first == first_role_format ? role.awaits_upgrade : get_flag(in);
  if (first != first_role_format) role.created_at = in.get<int64_t>();
  if (first == role_format) role.lockouts = in.get<uint64_t>();
  role.password = in.rest();
  return in.ok() ? std::optional(std::move(role)) : std::nullopt;
}

std::string Role::encode() const {
  std::string row;
  Encoder out(row);
  out.put(role_format);
  for (const auto flag : role_flags) out.put<uint8_t>(this->*flag);
  out.put(connection_limit).put<uint8_t>(valid_until.has_value());
  if (valid_until) out.put(*valid_until);
  out.put(static_cast<uint32_t>(memberships.size()));
  for (const auto& [role, grantor, has_admin_option] : memberships)
    out.put_sized(role).put_sized(grantor).put<uint8_t>(has_admin_option);
  out.put<uint8_t>(has_confined_functions).put(created_at).put(lockouts).put_raw(password);
  return row;
}

bool Role::is_direct_member_of(std::string_view role) const {
  return std::ranges::count(memberships, role, &Membership::role) > 0;
}

std::span<const Role> built_in_roles() {
  static const std::vector<Role> all = [] {
    const ChargedTo nobody(nullptr);  // They outlive the connection that happens to need them first.
    Role administrator{std::string(administrator_name)};
    for (const auto flag : role_flags) administrator.*flag = flag != &Role::awaits_upgrade;
    std::vector<Role> roles{administrator};
    for (const auto& [name, oid] : predefined_role_oids) {
      roles.push_back({std::string(name)});
      if (name == predefined_role::monitor)
        roles.back().memberships = {{std::string(predefined_role::read_all_stats), administrator.name}};
    }
    return roles;
  }();
  return all;
}

uint32_t oid_of_role(std::string_view name) {
  for (const auto& [predefined, oid] : predefined_role_oids) {
    if (name == predefined) return oid;
  }
  return name.empty() ? 0 : static_cast<uint32_t>(User{std::string(name)}.id());
}

}  // namespace spillway::sql
