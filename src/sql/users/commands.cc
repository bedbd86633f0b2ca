#include "sql/users/commands.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"
#include "sql/settings/settings.h"
#include "sql/users/accounts.h"

namespace spillway::sql {
namespace {

constexpr std::string_view readers = "pg_read_all_data";
constexpr std::string_view writers = "pg_write_all_data";

class UserCommand final : public Command {
 public:
  UserCommand(std::string_view verb, std::function<void(Execution&)> action)
      : verb_(verb), action_(std::move(action)) {}

  Completion run(Execution& execution, RowSink&) const override {
    action_(execution);
    return {verb_};
  }

 private:
  std::string_view verb_;
  std::function<void(Execution&)> action_;
};

struct Options {
  std::optional<PasswordVerifier> password;
  std::optional<Access> access;
};

std::string name_of(const PgQuery__RoleSpec& role) {
  if (role.roletype != PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING) {
    unsupported("a user that is not given by name");
  }
  return role.rolename;
}

std::vector<std::string> names_of(NodeList roles) {
  std::vector<std::string> names;
  for (const Node* role : roles) names.push_back(name_of(*role->role_spec));
  return names;
}

PasswordVerifier verifier_of(const Node* password) {
  const std::string_view text = password == nullptr ? "" : string_of(*password);
  if (text.empty()) unsupported("a user without a password");
  if (const auto hashed = PasswordVerifier::parse(text)) return *hashed;
  if (text.starts_with("md5") && text.size() == 35) unsupported("an MD5 password hash");
  // Clients normalise other characters (SASLprep) before they hash them, and we would not.
  if (std::ranges::any_of(text, [](char c) { return (c & 0x80) != 0; })) {
    unsupported(R"(a password beyond ASCII that is not hashed (use psql's \password))");
  }
  return PasswordVerifier::of(text);
}

Options options_of(NodeList list) {
  Options options;
  for (const Node* node : list) {
    const std::string_view name = node->def_elem->defname;
    const Node* argument = node->def_elem->arg;
    if (name == "password") {
      options.password = verifier_of(argument);
    } else if (name == "addroleto") {
      for (const std::string& role : names_of(items_of(*argument))) {
        if (role != readers && role != writers) {
          unsupported(fmt::format("a role other than {} and {}", readers, writers));
        }
        if (role == writers) options.access = Access::read_write;
      }
    } else if (name != "canlogin" || !argument->boolean->boolval) {
      unsupported(fmt::format("the role option {}", name));
    }
  }
  return options;
}

void require_administrator(const Execution& execution) {
  if (execution.settings().user().access != Access::administrator) {
    fail(sqlstate::insufficient_privilege, "only the administrator may manage users");
  }
}

std::optional<Account> locked(Execution& execution, std::string_view name) {
  if (name == administrator_name) {
    fail(sqlstate::reserved_name, R"(user "{}" is set in the nodes' configuration, not by SQL)", name);
  }
  return or_fail(lock_account(execution.transaction(), name));
}

Account existing(Execution& execution, std::string_view name) {
  std::optional<Account> account = locked(execution, name);
  if (!account) fail(sqlstate::undefined_object, R"(role "{}" does not exist)", name);
  return *std::move(account);
}

std::unique_ptr<Command> plan_create(const PgQuery__CreateRoleStmt& statement) {
  if (statement.stmt_type != PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER &&
      std::ranges::none_of(nodes(statement.options, statement.n_options), [](const Node* option) {
        return std::string_view(option->def_elem->defname) == "canlogin";
      })) {
    unsupported("a role that cannot log in");
  }
  const Options options = options_of(nodes(statement.options, statement.n_options));
  if (!options.password) unsupported("a user without a password");
  const Account account{{statement.role, options.access.value_or(Access::read_only)}, *options.password};
  if (account.user.name.starts_with("pg_")) {
    fail(sqlstate::reserved_name, R"(role name "{}" is reserved)", account.user.name);
  }

  return std::make_unique<UserCommand>("CREATE ROLE", [=](Execution& execution) {
    require_administrator(execution);
    if (locked(execution, account.user.name)) {
      fail(sqlstate::duplicate_object, R"(role "{}" already exists)", account.user.name);
    }
    or_fail(put_account(execution.transaction(), account));
  });
}

std::unique_ptr<Command> plan_alter(const PgQuery__AlterRoleStmt& statement) {
  const std::string name = name_of(*statement.role);
  const Options options = options_of(nodes(statement.options, statement.n_options));
  return std::make_unique<UserCommand>("ALTER ROLE", [=](Execution& execution) {
    if (name != execution.settings().user().name) require_administrator(execution);
    Account account = existing(execution, name);
    account.password = options.password.value_or(account.password);
    or_fail(put_account(execution.transaction(), account));
  });
}

std::unique_ptr<Command> plan_grant(const PgQuery__GrantRoleStmt& statement) {
  if (statement.n_granted_roles != 1 || statement.granted_roles[0]->access_priv->priv_name != writers ||
      statement.admin_opt || statement.grantor != nullptr) {
    unsupported(fmt::format("granting or revoking anything but {}", writers));
  }
  const std::vector<std::string> names = names_of(nodes(statement.grantee_roles, statement.n_grantee_roles));
  const Access access = statement.is_grant ? Access::read_write : Access::read_only;
  const std::string_view verb = statement.is_grant ? "GRANT ROLE" : "REVOKE ROLE";
  return std::make_unique<UserCommand>(verb, [=](Execution& execution) {
    require_administrator(execution);
    for (const std::string& name : names) {
      Account account = existing(execution, name);
      if (std::exchange(account.user.access, access) == access) continue;
      or_fail(put_account(execution.transaction(), account));
      execution.session().block.note_revocation(name);
    }
  });
}

std::unique_ptr<Command> plan_drop(const PgQuery__DropRoleStmt& statement) {
  const std::vector<std::string> names = names_of(nodes(statement.roles, statement.n_roles));
  const bool may_be_missing = statement.missing_ok;
  return std::make_unique<UserCommand>("DROP ROLE", [=](Execution& execution) {
    require_administrator(execution);
    for (const std::string& name : names) {
      if (may_be_missing && !locked(execution, name)) continue;
      or_fail(erase_account(execution.transaction(), existing(execution, name).user.name));
      execution.session().block.note_revocation(name);
    }
  });
}

}  // namespace

std::unique_ptr<Command> plan_user_statement(const Node& statement, Planner& planner) {
  planner.plan().writes_as = "a change of users";
  switch (statement.node_case) {
    case PG_QUERY__NODE__NODE_CREATE_ROLE_STMT:
      return plan_create(*statement.create_role_stmt);
    case PG_QUERY__NODE__NODE_ALTER_ROLE_STMT:
      return plan_alter(*statement.alter_role_stmt);
    case PG_QUERY__NODE__NODE_GRANT_ROLE_STMT:
      return plan_grant(*statement.grant_role_stmt);
    case PG_QUERY__NODE__NODE_DROP_ROLE_STMT:
      return plan_drop(*statement.drop_role_stmt);
    default:
      unsupported(kind_name(statement));
  }
}

}  // namespace spillway::sql
