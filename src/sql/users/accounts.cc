#include "sql/users/accounts.h"

#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"
#include "sql/parser/ast/privileges.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

Result<std::optional<Role>> decode_account(std::string_view name, std::optional<Bytes> row) {
  if (!row) return std::optional<Role>();
  if (std::optional<Role> role = Role::decode(name, *row)) return role;
  return error(Code::corrupt, "the record of a user is damaged");
}

Seal& seal_of(SessionState& session) { return session.catalog.catalog().seal(); }

void require_stored_role(std::string_view name) {
  if (name == administrator_name)
    fail(sqlstate::reserved_name, R"(user "{}" is set in the nodes' configuration, not by SQL)", name);
  if (is_predefined_role(name)) fail(sqlstate::reserved_name, R"(role name "{}" is reserved)", name);
}

}  // namespace

Result<std::optional<Role>> find_account(Database& database, const Seal& seal, std::string_view name) {
  Transaction transaction(database);
  RETURN_IF_ERROR(transaction.begin({.isolation = Isolation::read_committed, .read_only = true}));
  ASSIGN_OR_RETURN(const std::optional<std::string> row, seal.get_latest(transaction, Role::key_of(name)));
  return decode_account(name, row);
}

std::string valid_verifier_of(const Role& role) {
  return role.valid_until && *role.valid_until < timestamp_of(io::wall_time()) ? "" : role.password;
}

Result<std::string> find_verifier(Database& database, const Seal& seal, std::string_view name) {
  ASSIGN_OR_RETURN(const std::optional<Role> role, find_account(database, seal, name));
  return role && role->can_log_in ? valid_verifier_of(*role) : "";
}

bool ends_sessions(const Role& before, const Role& after) {
  return before.lockouts != after.lockouts || (before.can_log_in && !after.can_log_in) ||
         (before.is_superuser && !after.is_superuser) ||
         (before.is_direct_member_of(predefined_role::write_all_data) &&
          !after.is_direct_member_of(predefined_role::write_all_data));
}

// Another password counts too, since the row does not tell that from a drop and a new user of the same name.
std::optional<std::string> user_revoked_by(const Seal::RowChange& change) {
  if (!change.key.starts_with(account_keys.begin)) return std::nullopt;
  const std::string name = change.key.substr(account_keys.begin.size());
  const std::optional<Role> before = Role::decode(name, change.before);
  const std::optional<Role> after = change.after ? Role::decode(name, *change.after) : std::nullopt;
  const bool stays =
      before && after && before->password == after->password && !ends_sessions(*before, *after);
  return stays ? std::nullopt : std::optional(name);
}

std::vector<Role> list_roles(SessionState& session) {
  const View view = or_fail(session.transaction.view());
  Cursor cursor = or_fail(view.scan(first_tree, account_keys));
  std::vector<Role> roles(built_in_roles().begin(), built_in_roles().end());
  while (or_fail(cursor.next())) {
    if (!seal_of(session).is_listed(session.block.sealed_changes(), cursor.key(), cursor.value())) continue;
    roles.push_back(
        or_fail(decode_account(cursor.key().substr(account_keys.begin.size()), cursor.value())).value());
  }
  return roles;
}

Role role_named(SessionState& session, std::string_view written) {
  check_for_interrupts();
  const std::string_view name = written == ast::current_role
                                    ? std::string_view(session.rights.authority().name)
                                : written == ast::session_role ? session.rights.session_user()
                                                               : written;
  std::optional<Role> role = session.rights.stored().find_role(name);
  if (!role) fail_undefined_role(name);
  return *std::move(role);
}

std::string own_role_named(SessionState& session, std::string_view written) {
  std::string name = role_named(session, written).name;
  if (session.rights.authority().may_become(name)) return name;
  fail(sqlstate::insufficient_privilege, R"(must be member of role "{}")", name);
}

void fail_undefined_role(std::string_view name) {
  fail(sqlstate::undefined_object, R"(role "{}" does not exist)", name);
}

std::optional<Role> lock_account(SessionState& session, std::string_view name) {
  check_for_interrupts();
  require_stored_role(name);
  const User& user = session.settings.user();
  if (!user.is_administrator()) {
    session.block.revoked_users().claim_account(user.name);
    if (session.catalog.catalog().revocations().is_pending(user.name))
      fail(sqlstate::lock_not_available, R"(the administrator is changing the rights of user "{}")",
           user.name);
  }
  const std::optional<std::string> row = or_fail(seal_of(session).get_for_update(
      session.transaction, session.block.sealed_changes(), Role::key_of(name)));
  return or_fail(decode_account(name, row));
}

// U2. Otherwise `BEGIN; ALTER USER thief PASSWORD ...` would keep DROP USER thief waiting for ever. So
// if the account is locked and the user may be in the way, its sessions are ended. Those that it opens
// meanwhile cannot ask for the lock.
std::optional<Role> lock_account_to_revoke(SessionState& session, const std::string& name) {
  require_stored_role(name);
  if (name == session.settings.user().name) return lock_account(session, name);
  Revocations& revocations = session.catalog.catalog().revocations();
  const Revocations::Pending pending(revocations, name);
  const Status tried = session.transaction.lock_key(first_tree, Role::key_of(name), LockWait::no_wait);
  if (!tried.is(Code::lock_unavailable)) {
    or_fail(tried);
  } else if (revocations.is_claimed(name)) {
    revocations.announce(name);
  }
  return lock_account(session, name);
}

void put_account(SessionState& session, const Role& role, Revokes revokes) {
  or_fail(seal_of(session).write(session.transaction, session.block.sealed_changes(), Role::key_of(role.name),
                                 role.encode(), revokes));
}

void alter_account(SessionState& session, const Role& before, Role after, Revokes revokes) {
  const bool locks_out = ends_sessions(before, after);
  if (locks_out) ++after.lockouts;
  put_account(session, after, revokes);
  if (locks_out) session.block.revoked_users().add(after.name);
}

void erase_account(SessionState& session, std::string_view name) {
  or_fail(seal_of(session).write(session.transaction, session.block.sealed_changes(), Role::key_of(name),
                                 std::nullopt, Revokes::yes));
}

}  // namespace spillway::sql
