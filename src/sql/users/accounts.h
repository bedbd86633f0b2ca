// Reading and changing the roles that CREATE ROLE made (catalog/role.h). They are rows of the engine's first
// tree, so they change with their transaction and survive a failover like any other row. Only those count
// that the signed head covers (seal.h).
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "spillway/transaction.h"
#include "sql/catalog/role.h"
#include "sql/catalog/seal.h"

namespace spillway::sql {

class SessionState;

// For a login, in a transaction of its own, which sees every commit that has its place in the log. The answer
// is confirmed (R5, R6).
Result<std::optional<Role>> find_account(Database& database, const Seal& seal, std::string_view name);
// The role's password, as a PasswordVerifier's text. Empty if it has none, or that has expired.
std::string valid_verifier_of(const Role& role);
// The same for a standby, which knows no roles. Also empty if there is no such role, or it may not log in.
Result<std::string> find_verifier(Database& database, const Seal& seal, std::string_view name);
// Whether a role's open sessions must end with this change of it.
bool ends_sessions(const Role& before, const Role& after);
// On a standby: the user whose sessions must end because of this change, if any.
std::optional<std::string> user_revoked_by(const Seal::RowChange& change);
// As of the statement's snapshot. The built-in ones come first.
std::vector<Role> list_roles(SessionState& session);

// For a name in a statement, which may stand for CURRENT_USER or SESSION_USER. Fails with 42704.
Role role_named(SessionState& session, std::string_view written);
// The same, but it also fails, with 42501, unless the user is a member.
std::string own_role_named(SessionState& session, std::string_view written);
[[noreturn]] void fail_undefined_role(std::string_view name);

// Locks the name, whether or not it is taken. It fails while the user's own rights are being taken away (U2).
std::optional<Role> lock_account(SessionState& session, std::string_view name);
// The same, but the role's own sessions cannot make it wait.
std::optional<Role> lock_account_to_revoke(SessionState& session, const std::string& name);
void put_account(SessionState& session, const Role& role, Revokes revokes);
// For a change that may end the role's sessions. It ends those that are here, and counts a lockout for the others.
void alter_account(SessionState& session, const Role& before, Role after, Revokes revokes);
void erase_account(SessionState& session, std::string_view name);

}  // namespace spillway::sql
