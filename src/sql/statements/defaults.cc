#include "sql/statements/defaults.h"

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/setting_defaults.h"
#include "sql/ddl/lookup.h"
#include "sql/executor/action.h"
#include "sql/statements/set_and_show.h"
#include "sql/users/commands.h"

namespace spillway::sql {
namespace {

using Target = ast::SetDefaultStmt::Target;

std::string_view tag_of(Target target) {
  if (target == Target::system) return "ALTER SYSTEM";
  return target == Target::database ? "ALTER DATABASE" : "ALTER ROLE";
}

void check_role(std::string_view role, Execution& execution) {
  const User& user = execution.settings().user();
  if (!user.is_administrator() && role != user.name) {
    fail(sqlstate::insufficient_privilege, "only the administrator may set the defaults of others");
  }
  if (role.empty() || role == administrator_name) return;
  // The lock keeps a DROP ROLE from leaving these defaults to the next user of that name.
  if (!lock_account_for_change(execution, role)) {
    fail(sqlstate::undefined_object, R"(role "{}" does not exist)", role);
  }
}

void set_default(const ast::SetDefaultStmt& statement, Execution& execution) {
  if (statement.target == Target::system) execution.session().block.forbid_block("ALTER SYSTEM");
  check_role(statement.role, execution);
  if (!statement.database.empty()) {
    // The lock keeps a DROP DATABASE from leaving these defaults to the next database of that name.
    lock_named(execution.session(), ast::ObjectType::database, {.name = statement.database},
               LockMode::shared);
  }
  const DefaultsScope scope{std::string(statement.role), std::string(statement.database),
                            statement.target == Target::system};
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
        return settings.user().is_administrator() || is_custom_name(old) ||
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
