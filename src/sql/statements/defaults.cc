#include "sql/statements/defaults.h"

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/setting_defaults.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/action.h"
#include "sql/parser/set_values.h"
#include "sql/statements/set_and_show.h"
#include "sql/users/accounts.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

using Target = ast::SetDefaultStmt::Target;

std::string_view tag_of(Target target) {
  if (target == Target::system) return "ALTER SYSTEM";
  return target == Target::database ? "ALTER DATABASE" : "ALTER ROLE";
}

// Gives the name of the role, or nothing for all.
std::string check_role(const ast::SetDefaultStmt& statement, SessionState& session) {
  const Authority& user = session.rights.authority();
  if (statement.role.empty()) {
    if (!statement.database.empty()) {
      session.rights.require_owner(
          *require_named(session, ast::ObjectType::database, {.name = statement.database}));
    } else if (!user.is_superuser) {
      fail(sqlstate::insufficient_privilege, "must be superuser to set the defaults of everybody");
    }
    return {};
  }
  const Role role = role_named(session, statement.role);
  if (role.name != user.name || !user.has(role.name)) require_manager_of(role, session);
  // The lock keeps a DROP ROLE from leaving these defaults to the next user of that name.
  if (role.name != administrator_name && !lock_account(session, role.name)) fail_undefined_role(role.name);
  return role.name;
}

void set_default(const ast::SetDefaultStmt& statement, Execution& execution) {
  if (statement.target == Target::system) execution.session().block.forbid_block("ALTER SYSTEM");
  const std::string role = check_role(statement, execution.session());
  if (!statement.database.empty()) {
    // The lock keeps a DROP DATABASE from leaving these defaults to the next database of that name.
    lock_named(execution.session(), ast::ObjectType::database, {.name = statement.database},
               LockMode::shared);
  }
  const DefaultsScope scope{role, std::string(statement.database), statement.target == Target::system};
  const ast::SetStmt& change = statement.setting;
  const Settings& settings = execution.settings();

  const auto store = [&](std::string_view value) {
    const SettingDefault checked = settings.checked_default(change.name, value);
    or_fail(put_default(execution.transaction(), scope, checked));
  };
  using enum ast::SetStmt::Kind;
  switch (change.kind) {
    case to_value:
      return store(value_of(change));
    case from_current:
      return store(settings.show(change.name));
    case to_default:
    case reset: {
      const std::string name = settings.checked_default(change.name, std::nullopt).name;
      return or_fail(
          erase_defaults(execution.transaction(), scope, [&](std::string_view old) { return old == name; }));
    }
    case reset_all:
      return or_fail(erase_defaults(execution.transaction(), scope, [&](std::string_view old) {
        const Parameter* parameter = find_parameter(old);
        return execution.session().rights.authority().is_superuser || is_custom_name(old) ||
               (parameter != nullptr && !parameter->is_privileged);
      }));
    case transaction:
    case snapshot:
    case session_characteristics:
      unsupported("a default for the modes of a transaction, other than by their parameters");
  }
}

}  // namespace

std::unique_ptr<Command> plan_set_default(const ast::SetDefaultStmt& statement, Planner& planner) {
  const std::string_view tag = tag_of(statement.target);
  planner.plan().writes_as = tag;
  return make_action(tag, [&statement](Execution& execution) { set_default(statement, execution); });
}

}  // namespace spillway::sql
