#include "sql/users/commands.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/setting_defaults.h"
#include "sql/executor/action.h"
#include "sql/executor/session_state.h"
#include "sql/types/datetime.h"
#include "sql/types/interrupts.h"
#include "sql/users/accounts.h"
#include "sql/users/memberships.h"
#include "sql/users/password.h"

namespace spillway::sql {
namespace {

constexpr std::pair<std::string_view, bool Role::*> role_attributes[] = {
    {"superuser", &Role::is_superuser},
    {"inherit", &Role::inherits},
    {"createrole", &Role::creates_roles},
    {"createdb", &Role::creates_databases},
    {"canlogin", &Role::can_log_in},
    {"isreplication", &Role::replicates},
    {"bypassrls", &Role::bypasses_row_security}};

void check_password(std::string_view text) {
  // Each attempt to log in holds copies of the salt, and needs no password.
  constexpr size_t max_salt_bytes = 1024;
  if (const auto hashed = PasswordVerifier::parse(text)) {
    if (hashed->salt.size() <= max_salt_bytes) return;
    fail(sqlstate::program_limit_exceeded, "the salt of a password may have {} bytes", max_salt_bytes);
  }
  if (text.starts_with("md5") && text.size() == 35) unsupported("an MD5 password hash");
  // SASLprep cannot be interrupted.
  constexpr size_t longest_to_normalise = 1024;
  if (text.size() > longest_to_normalise &&
      std::ranges::any_of(text, [](char c) { return (c & 0x80) != 0; })) {
    fail(sqlstate::program_limit_exceeded, "a password beyond ASCII may have {} bytes", longest_to_normalise);
  }
}

// Hashing takes milliseconds, so it comes after the rights have been checked.
PasswordVerifier verifier_of(std::string_view text) {
  if (const auto hashed = PasswordVerifier::parse(text)) return *hashed;
  give_way_before_long_step();
  return PasswordVerifier::of(text);
}

void check_role_options(ast::List<ast::Option> options) {
  std::set<std::string_view> seen;
  for (const ast::Option& option : options) {
    if (!seen.insert(option.name).second) fail(sqlstate::syntax_error, "conflicting or redundant options");
    if (option.name == "password") check_password(option.value.value_or(""));
  }
}

bool has_option(ast::List<ast::Option> options, std::string_view name) {
  return std::ranges::count(options, name, &ast::Option::name) > 0;
}

void require_right_to_set(ast::List<ast::Option> options, const Role& role, SessionState& session) {
  const Authority& user = session.rights.authority();
  if (role.name == session.settings.user().name && has_option(options, "password"))
    session.rights.require_current_login();
  const bool is_own = user.name == role.name && user.has(role.name);
  if (is_own && options.size() == 1 && has_option(options, "password"))
    return session.rights.require_current_login();
  require_manager_of(role, session);
  const auto is_for_superusers = [](const ast::Option& option) {
    return (option.name == "superuser" || option.name == "isreplication" || option.name == "bypassrls") &&
           option.value == "true";
  };
  if (!user.is_superuser && (role.replicates || std::ranges::any_of(options, is_for_superusers)))
    fail(sqlstate::insufficient_privilege, "must be superuser for SUPERUSER, REPLICATION or BYPASSRLS");
}

void set_attributes(Role& role, ast::List<ast::Option> options, const TimeContext& time) {
  for (const ast::Option& option : options) {
    const std::string_view value = option.value.value_or("");
    for (const auto& [name, attribute] : role_attributes) {
      if (option.name == name) role.*attribute = value == "true";
    }
    if (option.name == "password") role.password = value.empty() ? "" : verifier_of(value).to_string();
    if (option.name == "validUntil") role.valid_until = parse_timestamp_with_zone(value, time);
    if (option.name == "connectionlimit") role.connection_limit = std::stoi(std::string(value));
  }
  if (role.connection_limit < -1)
    fail(sqlstate::invalid_parameter_value, "invalid connection limit: {}", role.connection_limit);
}

void create_role(const ast::CreateRoleStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  Role role{.name = std::string(statement.role),
            .can_log_in = statement.is_user,
            .created_at = session.clock_timestamp()};
  require_manager_of(role, session);
  require_right_to_set(statement.options, role, session);
  if (lock_account(session, role.name))
    fail(sqlstate::duplicate_object, R"(role "{}" already exists)", role.name);
  set_attributes(role, statement.options, execution.time());
  put_account(session, role, Revokes::no);

  const ast::Identifiers itself{&statement.role, 1};
  for (const ast::Option& option : statement.options) {
    if (option.name == "addroleto") change_members({option.names, itself, /*is_grant=*/true}, session);
    if (option.name == "rolemembers" || option.name == "adminmembers")
      change_members({itself, option.names, /*is_grant=*/true, option.name == "adminmembers"}, session);
  }
}

void alter_role(const ast::AlterRoleStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  // Before the lock too, since taking that may end the role's sessions.
  const Role seen = role_named(session, statement.role);
  require_right_to_set(statement.options, seen, session);
  const std::optional<Role> before = lock_account_to_revoke(session, seen.name);
  if (!before) fail_undefined_role(seen.name);
  require_right_to_set(statement.options, *before, session);

  Role role = *before;
  set_attributes(role, statement.options, execution.time());
  alter_account(session, *before, role, Revokes::yes);
  if (role.password != before->password) session.rights.note_new_password(role);
}

void require_nothing_left_to(const std::string& role, SessionState& session) {
  constexpr size_t most_listed = 100;
  const std::vector<StoredAcl> mentions = session.rights.stored().all_acls(role);
  session.transaction.depend_on(session.catalog.catalog().latest().position);
  session.catalog.refresh();
  std::vector<std::string> lines;
  for (const auto& [key, acl] : mentions) {
    const Object* object = session.catalog.schema()->holder_of(key.object);
    if (object == nullptr) {
      session.rights.store(key, std::nullopt, Revokes::no);
    } else if (lines.size() < most_listed) {
      lines.push_back(fmt::format("{} {} {}",
                                  key.future_kind     ? "default privileges in"
                                  : acl.owner == role ? "owner of"
                                                      : "privileges for",
                                  name_of(object->kind()), object->name));
    }
  }
  if (lines.empty()) return;
  SqlError error(sqlstate::dependent_objects_still_exist,
                 fmt::format(R"(role "{}" cannot be dropped because some objects depend on it)", role));
  error.detail = fmt::format("{}", fmt::join(lines, "\n"));
  error.hint =
      "Run REASSIGN OWNED and DROP OWNED in each database. ALTER ROLE ... NOLOGIN locks it out at once.";
  throw error;
}

void drop_roles(const ast::DropRoleStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  for (const std::string_view written : statement.roles) {
    const std::string name(written);
    require_manager_of(session.rights.stored().find_role(name).value_or(Role()), session);
    if (name == ast::current_role || name == ast::session_role || name == ast::public_role)
      fail(sqlstate::invalid_parameter_value, "cannot use special role specifier in DROP ROLE");
    const std::optional<Role> role = lock_account_to_revoke(session, name);
    if (!role) {
      if (!statement.if_exists) fail_undefined_role(name);
      erase_account(session, name);  // That is a conflict if the user is missing only from the snapshot.
      continue;
    }
    require_manager_of(*role, session);
    if (name == session.rights.authority().name || name == session.rights.session_user())
      fail(sqlstate::object_in_use, "current user cannot be dropped");
    require_nothing_left_to(name, session);
    remove_all_members(name, session);
    erase_account(session, name);
    or_fail(erase_defaults_of_user(session.transaction, name));
    session.block.revoked_users().add(name);
  }
}

template <typename Parsed>
std::unique_ptr<Command> change_roles(std::string_view tag, void (*run)(const Parsed&, Execution&),
                                      const Parsed& statement, Planner& planner) {
  planner.plan().writes_as = tag;
  return make_action(tag, [run, &statement](Execution& execution) { run(statement, execution); });
}

void grant_roles(const ast::GrantRoleStmt& statement, Execution& execution) {
  change_members(statement, execution.session());
}

}  // namespace

void require_manager_of(const Role& role, SessionState& session) {
  const Authority& user = session.rights.authority();
  if (!user.creates_roles) fail(sqlstate::insufficient_privilege, "permission denied to manage roles");
  if (role.is_superuser && !user.is_superuser)
    fail(sqlstate::insufficient_privilege, "must be superuser to alter superusers");
}

std::unique_ptr<Command> plan_user_statement(const ast::CreateRoleStmt& statement, Planner& planner) {
  check_role_options(statement.options);
  return change_roles("CREATE ROLE", create_role, statement, planner);
}

std::unique_ptr<Command> plan_user_statement(const ast::AlterRoleStmt& statement, Planner& planner) {
  check_role_options(statement.options);
  return change_roles("ALTER ROLE", alter_role, statement, planner);
}

std::unique_ptr<Command> plan_user_statement(const ast::GrantRoleStmt& statement, Planner& planner) {
  const std::string_view tag = statement.is_grant ? "GRANT ROLE" : "REVOKE ROLE";
  return change_roles(statement.alters_group ? "ALTER ROLE" : tag, grant_roles, statement, planner);
}

std::unique_ptr<Command> plan_user_statement(const ast::DropRoleStmt& statement, Planner& planner) {
  return change_roles("DROP ROLE", drop_roles, statement, planner);
}

}  // namespace spillway::sql
