#include "sql/ddl/owners.h"

#include <algorithm>
#include <set>
#include <vector>

#include "sql/ddl/dependents.h"
#include "sql/ddl/grants.h"
#include "sql/ddl/lookup.h"
#include "sql/users/accounts.h"

namespace spillway::sql {
namespace {

void store_owner(const Object& object, const std::string& successor, SessionState& session) {
  Acl acl = session.rights.lock_acl_of(object);
  acl.change_owner(successor);
  session.rights.store(AclKey::of(object), acl, Revokes::yes);
}

// Nobody may make another role the owner of what that role could not have created.
void require_right_to_give(const Object& object, const std::string& successor, SessionState& session) {
  SessionRights& rights = session.rights;
  if (rights.authority().is_superuser) return;
  own_role_named(session, successor);
  const Object* parent = session.catalog.schema()->holder_of(object.parent);
  if (parent == nullptr) {
    require_creator_of_databases(session);
  } else if (object.kind() == ObjectKind::name_space) {
    rights.require(*parent, Privileges::create);
  } else if (!overlap(
                 rights.authority_of(successor).privileges(rights.acl_of(*parent), Securable::name_space),
                 Privileges::create)) {
    fail_permission_denied(*parent);
  }
}

std::set<std::string> roles_to_clear(ast::Identifiers written, SessionState& session) {
  std::set<std::string> roles;
  for (const std::string_view each : written) roles.insert(role_named(session, each).name);
  for (const std::string& role : roles) {
    if (!session.rights.authority().has(role))
      fail(sqlstate::insufficient_privilege, R"(permission denied for the objects of role "{}")", role);
    if (role == administrator_name || is_predefined_role(role)) {
      fail(sqlstate::dependent_objects_still_exist,
           R"(the objects of role "{}" are required by the database system)", role);
    }
  }
  return roles;
}

// Null unless the role still owns it.
std::shared_ptr<const Object> lock_if_owned(ObjectId id, const std::string& role, SessionState& session) {
  const auto find = [&] {
    const Object* object = session.find_holder(id);
    return object != nullptr && session.rights.owner_of(*object) == role ? object : nullptr;
  };
  return session.catalog.lock(find, LockMode::exclusive, Sequences::lock);
}

// As far as the user may. `seen` is the list as it was before the lock.
void revoke_everything(const Object& object, const AclKey& key, const Acl& seen, const std::string& role,
                       SessionState& session) {
  const auto concerns_role = [&](const Grant& grant) {
    return grant.grantee == role || grant.grantor == role;
  };
  const auto can_go = [&](const Acl& acl, const Grant& grant) {
    return concerns_role(grant) && may_revoke(acl, grant, session);
  };
  const auto can_go_now = [&](const Grant& grant) { return can_go(seen, grant); };
  // One who can change nothing must not get the lock, with which it could hold up a REVOKE.
  const bool may_change = key.future_owner == role || std::ranges::any_of(seen.grants, can_go_now);
  if (!may_change) {
    return session.notice(NoticeLevel::warning, sqlstate::privilege_not_revoked,
                          fmt::format(R"(no privileges could be revoked for "{}")", object.name));
  }
  std::optional<Acl> acl = session.rights.lock(key);
  if (!acl) return;
  if (key.future_owner == role) return session.rights.store(key, std::nullopt, Revokes::yes);
  if (acl->owner == role) return;
  for (const Grant& grant : std::vector(acl->grants)) {
    if (can_go(*acl, grant)) revoke_as_user(*acl, grant, /*cascade=*/true, session);
  }
  session.rights.store(key, acl, Revokes::yes);
}

bool belongs_to_column(const Object& object) {
  return object.kind() == ObjectKind::sequence && !object.dependencies.empty();
}

}  // namespace

void change_owner(const Object& object, const std::string& successor, SessionState& session) {
  const std::string owner = session.rights.owner_of(object);
  if (!session.rights.authority().has(owner)) fail_not_owner(object);
  // A dump says this of each of the administrator's objects, which need no row for it.
  if (owner == successor && !session.rights.stored().find_acl(AclKey::of(object))) return;
  if (owner != successor) {
    reject(belongs_to_column(object), "giving an owned sequence another owner than its table");
    require_right_to_give(object, successor, session);
  }
  store_owner(object, successor, session);
  if (object.kind() == ObjectKind::table) {
    for (const Sequence* sequence : session.catalog.schema()->sequences_of(object.id))
      store_owner(*sequence, successor, session);
  }
}

void reassign_owned(const ast::ReassignOwnedStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const std::set<std::string> roles = roles_to_clear(statement.roles, session);
  const std::string successor = role_named(session, statement.successor).name;
  if (!session.rights.authority().has(successor))
    fail(sqlstate::insufficient_privilege, "permission denied to reassign objects");
  for (const std::string& role : roles) {
    for (const auto& [key, acl] : session.rights.stored().all_acls(role)) {
      const auto object = key.future_kind ? nullptr : lock_if_owned(key.object, role, session);
      if (object && !belongs_to_column(*object)) change_owner(*object, successor, session);
    }
  }
}

void drop_owned(const ast::DropOwnedStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  std::vector<ObjectAddress> targets;
  for (const std::string& role : roles_to_clear(statement.roles, session)) {
    for (const auto& [key, acl] : session.rights.stored().all_acls(role)) {
      session.catalog.refresh();
      const Object* object = session.find_holder(key.object);
      if (object == nullptr) continue;
      if (key.future_kind && object->kind() == ObjectKind::database && object != session.rights.database())
        continue;
      if (key.future_kind || acl.owner != role) {
        revoke_everything(*object, key, acl, role, session);
      } else if (object->kind() != ObjectKind::database && lock_if_owned(key.object, role, session)) {
        targets.push_back({key.object});
      }
    }
  }
  drop_with_dependents(session, targets, statement.cascade, "one of these objects");
}

}  // namespace spillway::sql
