#include "sql/catalog/acl.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "sql/catalog/record_fields.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

auto place_of_grant(std::vector<Grant>& grants, const Grant& wanted) {
  check_for_interrupts(static_cast<int32_t>(grants.size() / 10 + 1));
  return std::ranges::find_if(grants, [&](const Grant& grant) {
    return grant.column == wanted.column && grant.grantee == wanted.grantee &&
           grant.grantor == wanted.grantor;
  });
}

Privileges grant_options_of(const Acl& acl, std::string_view role, int16_t column, RoleTest has_role) {
  if (has_role(role, acl.owner)) return Privileges::all;
  Privileges options = Privileges::none;
  for (const Grant& grant : acl.grants) {
    if (grant.column == column && grant.options != Privileges::none && has_role(role, grant.grantee))
      options = options | grant.options;
  }
  return options;
}

}  // namespace

Privileges privilege_named(std::string_view keyword) {
  const std::string upper = absl::AsciiStrToUpper(std::string(keyword));
  for (const PrivilegeName& name : privilege_names) {
    if (upper == name.keyword) return name.privilege;
  }
  return upper == "TEMP" ? Privileges::temporary : Privileges::none;
}

Securable securable_of(const Object& object) {
  switch (object.kind()) {
    case ObjectKind::database:
      return Securable::database;
    case ObjectKind::name_space:
      return Securable::name_space;
    case ObjectKind::table:
    case ObjectKind::view:
      return Securable::relation;
    case ObjectKind::sequence:
      return Securable::sequence;
    case ObjectKind::type:
      return Securable::type;
    default:
      return Securable::function;
  }
}

Privileges privileges_on(Securable kind) {
  using enum Privileges;
  switch (kind) {
    case Securable::relation:
      return column_privileges | delete_rows | truncate | trigger;
    case Securable::sequence:
      return select | update | usage;
    case Securable::function:
      return execute;
    case Securable::type:
      return usage;
    case Securable::name_space:
      return usage | create;
    case Securable::database:
      return create | temporary | connect;
  }
  UNREACHABLE();
}

Acl Acl::initial(Securable kind, std::string_view owner) {
  Acl acl{std::string(owner)};
  if (kind == Securable::function || kind == Securable::type || kind == Securable::database)
    acl.grants.push_back({std::string(every_role), acl.owner, privileges_on(kind) - Privileges::create});
  acl.grants.push_back({acl.owner, acl.owner, privileges_on(kind)});
  return acl;
}

std::optional<Acl> Acl::decode(Bytes row) {
  using namespace record_fields;
  Decoder in(row);
  const auto get_grant = [](Decoder& from) {
    return Grant{get_string(from), get_string(from), from.get<Privileges>(), from.get<Privileges>(),
                 from.get<int16_t>()};
  };
  Acl acl{get_string(in), get_list(in, get_grant), get_flag(in)};
  return in.ok() && in.at_end() ? std::optional(std::move(acl)) : std::nullopt;
}

std::string Acl::encode() const {
  std::string row;
  Encoder out(row);
  out.put_sized(owner).put(static_cast<uint32_t>(grants.size()));
  for (const auto& [grantee, grantor, privileges, options, column] : grants)
    out.put_sized(grantee).put_sized(grantor).put(privileges).put(options).put(column);
  out.put<uint8_t>(is_initial);
  return row;
}

bool Acl::mentions(std::string_view role) const {
  return owner == role || std::ranges::any_of(grants, [&](const Grant& grant) {
           return grant.grantee == role || grant.grantor == role;
         });
}

void Acl::merge(const Grant& grant) {
  CHECK(grant.options - grant.privileges == Privileges::none);  // AL2.
  if (grant.privileges == Privileges::none) return;             // AL1.
  const auto place = place_of_grant(grants, grant);
  if (place == grants.end()) return grants.push_back(grant);
  place->privileges = place->privileges | grant.privileges;
  place->options = place->options | grant.options;
}

// Were options to go round in a circle, they would keep each other alive after the owner had revoked them.
void Acl::add(const Grant& grant, RoleTest has_role) {
  if (grant.options != Privileges::none && grant.grantor != owner) {
    Acl without = *this;
    for (const Grant& held : grants) {
      if (held.grantee == grant.grantee) without.revoke(held, /*cascade=*/true, has_role);
    }
    if (grant.options - grant_options_of(without, grant.grantor, grant.column, has_role) != Privileges::none)
      fail(sqlstate::invalid_grant_operation, "grant options cannot be granted back to your own grantor");
  }
  merge(grant);
}

void Acl::revoke(const Grant& grant, bool cascade, RoleTest has_role) {
  for (std::vector<Grant> pending{grant}; !pending.empty();) {
    const Grant taken = std::move(pending.back());
    pending.pop_back();
    const auto place = place_of_grant(grants, taken);
    if (place == grants.end()) continue;
    Privileges lost_options = place->options & (taken.privileges | taken.options);
    place->privileges = place->privileges - taken.privileges;
    place->options = place->options - lost_options;
    if (place->privileges == Privileges::none) grants.erase(place);

    if (lost_options == Privileges::none) continue;
    lost_options = lost_options - grant_options_of(*this, taken.grantee, taken.column, has_role);
    for (const Grant& passed : grants) {
      if (passed.column != taken.column || passed.grantor != taken.grantee ||
          !overlap(passed.privileges, lost_options))
        continue;
      if (!cascade) fail(sqlstate::dependent_objects_still_exist, "dependent privileges exist; use CASCADE");
      pending.push_back({passed.grantee, passed.grantor, lost_options, lost_options, passed.column});
    }
  }
}

void Acl::change_owner(std::string_view successor) {
  for (Grant& grant : std::exchange(grants, {})) {
    if (grant.grantee == owner) grant.grantee = successor;
    if (grant.grantor == owner) grant.grantor = successor;
    merge(grant);
  }
  owner = successor;
}

}  // namespace spillway::sql
