#include "sql/users/memberships.h"

#include <algorithm>
#include <set>
#include <string>

#include "sql/executor/session_state.h"
#include "sql/users/accounts.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

// They lie in the member's row, which each change writes again.
constexpr size_t max_memberships = 1000;

void require_admin_option(const Role& group, SessionState& session) {
  if (group.is_superuser || !session.rights.stored().has_admin_option(session.rights.authority(), group.name))
    require_manager_of(group, session);
}

void add_membership(Role& member, const Membership& added, SessionState& session) {
  if (added.role == predefined_role::database_owner)
    fail(sqlstate::invalid_grant_operation, R"(role "{}" cannot have explicit members)", added.role);
  if (session.rights.stored().is_member(added.role, member.name))
    fail(sqlstate::invalid_grant_operation, R"(role "{}" is a member of role "{}")", added.role, member.name);
  const auto known = std::ranges::find(member.memberships, added.role, &Membership::role);
  if (known != member.memberships.end()) {
    if (added.has_admin_option && !known->has_admin_option) *known = added;
    return;
  }
  if (member.memberships.size() == max_memberships)
    fail(sqlstate::program_limit_exceeded, "a role can be a direct member of at most {} roles",
         max_memberships);
  member.memberships.push_back(added);
}

void remove_membership(Role& member, std::string_view group, bool only_option, SessionState& session) {
  const auto known = std::ranges::find(member.memberships, group, &Membership::role);
  if (known == member.memberships.end()) {
    session.notice(NoticeLevel::warning, sqlstate::warning,
                   fmt::format(R"(role "{}" is not a member of role "{}")", member.name, group));
  } else if (only_option) {
    known->has_admin_option = false;
  } else {
    member.memberships.erase(known);
  }
}

}  // namespace

void change_members(const ast::GrantRoleStmt& statement, SessionState& session) {
  const std::string grantor =
      role_named(session, statement.grantor.empty() ? ast::current_role : statement.grantor).name;
  if (statement.is_grant && grantor != session.rights.authority().name &&
      !session.rights.authority().is_superuser)
    fail(sqlstate::insufficient_privilege, "must be superuser to set grantor");
  std::set<std::string> names;
  for (const std::string_view written : statement.grantees) names.insert(role_named(session, written).name);
  std::set<std::string> groups;
  for (const std::string_view written : statement.roles) {
    const Role group = role_named(session, written);
    if (groups.insert(group.name).second) require_admin_option(group, session);
  }

  // Scripts grant new roles to the user that runs them, and the administrator has all anyway.
  names.erase(std::string(administrator_name));
  for (const std::string& name : names) {
    const std::optional<Role> before =
        statement.is_grant ? lock_account(session, name) : lock_account_to_revoke(session, name);
    if (!before) fail_undefined_role(name);
    Role member = *before;
    for (const std::string& group : groups) {
      statement.is_grant ? add_membership(member, {group, grantor, statement.admin_option}, session)
                         : remove_membership(member, group, statement.admin_option, session);
    }
    // A REVOKE that is repeated after 08007 changes nothing, and must wait for the witnesses all the same.
    if (member == *before && statement.is_grant) continue;
    alter_account(session, *before, std::move(member), Revokes{!statement.is_grant});
  }
}

void remove_all_members(std::string_view role, SessionState& session) {
  for (const Role& seen : session.rights.stored().members_of(role)) {
    std::optional<Role> member = lock_account_to_revoke(session, seen.name);
    if (!member) continue;
    std::erase_if(member->memberships, [&](const Membership& each) { return each.role == role; });
    put_account(session, *member, Revokes::yes);
  }
}

}  // namespace spillway::sql
