#include "sql/ddl/grants.h"

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <set>

#include "sql/ddl/lookup.h"
#include "sql/planner/system_relations.h"
#include "sql/users/accounts.h"

namespace spillway::sql {
namespace {

using GrantTarget = ast::GrantStmt::Target;

Securable securable_of(GrantTarget target) {
  using enum Securable;
  return std::array{relation, sequence, name_space, database, type, type, function, function, function}.at(
      static_cast<size_t>(target));
}

// What a statement grants or revokes, and to or from whom.
class GrantRequest {
 public:
  GrantRequest(const ast::GrantStmt& statement, Privileges valid, SessionState& session)
      : statement_(statement),
        session_(session),
        on_whole_(statement.privileges.empty() ? valid : Privileges::none) {
    if (!statement.grantor.empty())
      reject(role_named(session, statement.grantor).name != session.rights.authority().name,
             "a grantor other than the current user");
    std::set<std::string> seen;
    for (const std::string_view written : statement.grantees) {
      std::string name =
          written == ast::public_role ? std::string(every_role) : role_named(session, written).name;
      if (seen.insert(name).second) grantees_.push_back(std::move(name));
    }
    for (const auto& [name, columns] : statement.privileges) {
      const Privileges named = name.empty() ? column_privileges : privilege_named(name);
      if (named == Privileges::none)
        fail(sqlstate::syntax_error, R"(unrecognized privilege type "{}")", name);
      if (!overlap(named, columns.empty() ? valid : column_privileges))
        fail(sqlstate::invalid_grant_operation, "invalid privilege type {} for this kind of object", name);
      if (columns.empty()) on_whole_ = on_whole_ | named;
      for (const std::string_view column : columns) on_columns_[column] = on_columns_[column] | named;
    }
    if (has_columns() && statement.target != GrantTarget::table)
      fail(sqlstate::invalid_grant_operation, "column privileges are only valid for relations");
  }

  bool has_columns() const { return !on_columns_.empty(); }

  void apply_to(const Object& object) {
    // One who can change nothing must not get the lock, with which it could hold up a REVOKE.
    Acl before = session_.rights.acl_of(object);
    const bool may_change =
        session_.rights.authority().grant_options(before, Authority::any_column) != Privileges::none;
    if (may_change) before = session_.rights.lock_acl_of(object);
    Acl acl = before;
    if (on_whole_ != Privileges::none) {
      const Privileges wanted = on_whole_ & privileges_on(sql::securable_of(object));
      if (!statement_.privileges.empty() && wanted != on_whole_ && object.kind() != ObjectKind::sequence)
        fail(sqlstate::invalid_grant_operation, "invalid privilege type USAGE for table");
      apply(acl, permitted_part(object, before, 0, wanted, /*warns=*/true));
      acl.is_initial = false;
    }
    for (const auto& [column, wanted] : wanted_on_columns_of(object))
      apply(acl, permitted_part(object, before, column, wanted, /*warns=*/has_columns()));
    // A REVOKE that is repeated after 08007 changes nothing, and must wait for the witnesses all the same.
    if (may_change && (acl != before || !statement_.is_grant))
      session_.rights.store(AclKey::of(object), acl, Revokes{!statement_.is_grant});
  }

  // In a schema they add to those of the database, which replace the usual ones.
  void apply_to_defaults(const AclKey& key, bool is_in_schema) {
    const Acl usual = is_in_schema ? Acl{key.future_owner} : Acl::initial(*key.future_kind, key.future_owner);
    Acl acl = session_.rights.lock(key).value_or(usual);
    apply(acl, {.grantor = key.future_owner, .privileges = on_whole_});
    const bool is_usual = std::ranges::is_permutation(acl.grants, usual.grants);
    session_.rights.store(key, is_usual ? std::nullopt : std::optional(acl), Revokes{!statement_.is_grant});
  }

 private:
  // What is revoked from a table is also revoked from each of its columns.
  std::map<int16_t, Privileges> wanted_on_columns_of(const Object& object) const {
    std::map<int16_t, Privileges> wanted;
    if (sql::securable_of(object) != Securable::relation) {
      reject(has_columns(), "a privilege on a column of a sequence");
      return wanted;
    }
    const std::map<std::string, int16_t, std::less<>> numbers = column_numbers_of(object);
    if (!statement_.is_grant && overlap(on_whole_, column_privileges)) {
      for (const auto& [name, number] : numbers) wanted[number] = on_whole_ & column_privileges;
    }
    for (const auto& [name, privileges] : on_columns_) {
      const auto found = numbers.find(name);
      if (found == numbers.end())
        fail(sqlstate::undefined_column, R"(column "{}" of relation "{}" does not exist)", name, object.name);
      wanted[found->second] = wanted[found->second] | privileges;
    }
    return wanted;
  }

  void require_any_right(const Object& object, const Acl& acl, int16_t column) const {
    const Authority& user = session_.rights.authority();
    const Privileges counted =
        column == 0 || column == Authority::any_column ? Privileges::all : column_privileges;
    if (!user.has(acl.owner) && !overlap(user.privileges(acl, sql::securable_of(object), column), counted))
      fail_permission_denied(object);
  }

  // The user acts as that one of its roles which may pass on the most.
  Grant permitted_part(const Object& object, const Acl& acl, int16_t column, Privileges wanted,
                       bool warns) const {
    check_for_interrupts(static_cast<int32_t>(acl.grants.size()));
    const Authority& user = session_.rights.authority();
    if (user.is_superuser) return {.grantor = acl.owner, .privileges = wanted, .column = column};
    std::map<size_t, Grant> by_rank;
    const auto consider = [&](const std::string& role, Privileges options) {
      if (!user.has(role)) return;
      Grant& part = by_rank[user.inherited.at(role)];
      part = {.grantor = role, .privileges = part.privileges | (options & wanted), .column = column};
    };
    consider(acl.owner, Privileges::all);
    for (const Grant& grant : acl.grants) {
      if (grant.column == 0 || grant.column == column) consider(grant.grantee, grant.options);
    }
    Grant best;
    const auto count = [](const Grant& part) {
      return std::popcount(static_cast<uint16_t>(part.privileges));
    };
    for (const auto& [rank, part] : by_rank) {
      if (count(part) > count(best)) best = part;
    }
    if (best.privileges == Privileges::none) require_any_right(object, acl, column);
    if (warns && best.privileges != wanted &&
        (best.privileges == Privileges::none || !statement_.privileges.empty())) {
      session_.notice(
          NoticeLevel::warning,
          statement_.is_grant ? sqlstate::privilege_not_granted : sqlstate::privilege_not_revoked,
          fmt::format(R"({} privileges {} for "{}")", best.privileges == Privileges::none ? "no" : "not all",
                      statement_.is_grant ? "were granted" : "could be revoked", object.name));
    }
    return best;
  }

  void apply(Acl& acl, Grant grant) {
    if (statement_.grant_option) grant.options = grant.privileges;
    if (statement_.grant_option && !statement_.is_grant) grant.privileges = Privileges::none;
    for (const std::string& grantee : grantees_) {
      grant.grantee = grantee;
      if (!statement_.is_grant) {
        if (grant.grantor.empty()) continue;  // The user may revoke none of it.
        revoke_as_user(acl, grant, statement_.cascade, session_);
      } else if (statement_.grant_option && grantee == every_role) {
        fail(sqlstate::invalid_grant_operation, "grant options can only be granted to roles");
      } else {
        acl.add(grant, RoleInheritance{session_});
      }
    }
  }

  const ast::GrantStmt& statement_;
  SessionState& session_;
  std::vector<std::string> grantees_;
  Privileges on_whole_;
  std::map<std::string_view, Privileges> on_columns_;
};

bool is_target_of(GrantTarget target, const Object& object) {
  if (const auto* function = object.as<StoredFunction>();
      function != nullptr && target != GrantTarget::routine)
    return target == (function->is_procedure ? GrantTarget::procedure : GrantTarget::function);
  return sql::securable_of(object) == securable_of(target);
}

std::vector<std::shared_ptr<const Object>> find_targets(const ast::GrantStmt& statement,
                                                        SessionState& session) {
  using enum ast::ObjectType;
  std::vector<std::shared_ptr<const Object>> targets;
  for (const ast::ObjectName& name : statement.objects) {
    const ast::ObjectType wanted =
        std::array{table, sequence, schema, database, type, domain, function, procedure, routine}.at(
            static_cast<size_t>(statement.target));
    std::shared_ptr<const Object> found = require_named(session, wanted, name);
    const ast::ObjectType actual = type_of(*found, name.name);
    if (wanted == table ? actual == ast::ObjectType::index : wanted != function || actual != aggregate)
      require_type(*found, name.name, wanted);
    if (const auto* entry = found->as<DatabaseEntry>())
      found = session.catalog.schema()->object(entry->database());
    targets.push_back(std::move(found));
  }
  for (const std::string_view name : statement.schemas) {
    const ObjectId space = require_named(session, schema, {.name = name})->id;
    session.require_usage_of(name);
    for (const Object* object : session.catalog.schema()->members_of(space)) {
      if (is_target_of(statement.target, *object))
        targets.push_back(session.catalog.schema()->object(object->id));
    }
  }
  return targets;
}

}  // namespace

bool RoleInheritance::operator()(std::string_view member, std::string_view role) const {
  return member == role || session.rights.authority_of(member).has(role);
}

bool may_revoke(const Acl& acl, const Grant& grant, SessionState& session) {
  const Authority& user = session.rights.authority();
  return user.may_become(grant.grantor) || user.has(acl.owner);
}

void revoke_as_user(Acl& acl, const Grant& grant, bool cascade, SessionState& session) {
  if (!may_revoke(acl, grant, session))
    fail(sqlstate::insufficient_privilege, R"(permission denied to revoke what "{}" has granted)",
         grant.grantor);
  acl.revoke(grant, cascade, RoleInheritance{session});
}

void change_privileges(const ast::GrantStmt& statement, Execution& execution) {
  const std::vector<std::shared_ptr<const Object>> targets = find_targets(statement, execution.session());
  // ON TABLE also takes sequences.
  const Privileges valid = privileges_on(securable_of(statement.target)) |
                           (statement.target == GrantTarget::table ? Privileges::usage : Privileges::none);
  GrantRequest request(statement, valid, execution.session());
  std::set<ObjectId> done;
  for (const std::shared_ptr<const Object>& target : targets) {
    if (done.insert(target->id).second) request.apply_to(*target);
  }
}

void change_default_privileges(const ast::DefaultPrivilegesStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  std::map<std::string_view, ast::Identifiers> lists;
  for (const ast::Option& option : statement.options) {
    if (!lists.emplace(option.name, option.names).second)
      fail(sqlstate::syntax_error, "conflicting or redundant options");
  }
  lists.try_emplace("roles", &ast::current_role, 1);
  const Securable kind = securable_of(statement.action.target);
  GrantRequest request(statement.action, privileges_on(kind), session);
  if (request.has_columns())
    fail(sqlstate::invalid_grant_operation, "default privileges cannot be set for columns");

  for (const std::string_view written : lists["roles"]) {
    const std::string owner = own_role_named(session, written);
    if (lists["schemas"].empty())
      request.apply_to_defaults({lock_own_database(session), kind, owner}, /*is_in_schema=*/false);
    for (const std::string_view name : lists["schemas"]) {
      const ObjectId space =
          lock_named(session, ast::ObjectType::schema, {.name = name}, LockMode::shared)->id;
      if (kind == Securable::name_space)
        fail(sqlstate::invalid_grant_operation,
             "cannot use IN SCHEMA clause when using GRANT/REVOKE ON SCHEMAS");
      request.apply_to_defaults({space, kind, owner}, /*is_in_schema=*/true);
    }
  }
}

}  // namespace spillway::sql
