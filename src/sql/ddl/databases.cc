// CREATE DATABASE, DROP DATABASE and renaming one. Each also applies to an alias, and then only to that name.
#include <algorithm>
#include <set>

#include "io/tasks/clock.h"
#include "io/tasks/task.h"
#include "sql/activity/registry.h"
#include "sql/catalog/engine_errors.h"
#include "sql/catalog/stored_catalog.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/types/text_scanner.h"
#include "sql/users/accounts.h"

namespace spillway::sql {

namespace {

// As in PostgreSQL, for clients that have just closed their connections.
constexpr io::Duration patience_with_sessions = std::chrono::seconds(5);

// The options that ask for what every database is like anyway.
constexpr std::pair<std::string_view, std::string_view> harmless_options[] = {
    {"allow_connections", "true"}, {"connection_limit", "-1"},   {"encoding", "unicode"},
    {"encoding", "utf-8"},         {"encoding", "utf8"},         {"is_template", "false"},
    {"lc_collate", "c"},           {"lc_collate", "c.utf-8"},    {"lc_collate", "c.utf8"},
    {"lc_collate", "posix"},       {"locale_provider", "libc"},  {"strategy", "file_copy"},
    {"strategy", "wal_log"},       {"tablespace", "pg_default"}, {"template", "template0"},
    {"template", "template1"},
};

std::optional<CaseRules> rules_of_locale(std::string_view name) {
  if (equals_ignoring_case(name, "c") || equals_ignoring_case(name, "posix")) return CaseRules::ascii;
  if (name.empty() || equals_ignoring_case(name, "c.utf-8") || equals_ignoring_case(name, "c.utf8"))
    return CaseRules::unicode;
  return std::nullopt;
}

struct DatabaseOptions {
  explicit DatabaseOptions(ast::List<ast::Option> options) {
    std::set<std::string_view> seen;
    for (const ast::Option& option : options) {
      if (!seen.insert(option.name).second) fail(sqlstate::syntax_error, "conflicting or redundant options");
      const std::string_view value = option.value.value_or("");  // DEFAULT has none.
      const auto matches = [&](const auto& harmless) {
        return option.name == harmless.first &&
               (!option.value || equals_ignoring_case(value, harmless.second));
      };
      if (option.name == "owner") {
        owner = value;
      } else if (option.name == "alias_of") {
        alias_of = value;
      } else if ((option.name == "lc_ctype" || option.name == "locale") && rules_of_locale(value)) {
        if (option.name == "lc_ctype" || !seen.contains("lc_ctype")) case_rules = *rules_of_locale(value);
      } else if (std::ranges::none_of(harmless_options, matches)) {
        unsupported(fmt::format("CREATE DATABASE with {} {}", option.name, value));
      }
    }
  }

  std::string_view owner;
  std::optional<std::string_view> alias_of;
  CaseRules case_rules = CaseRules::unicode;
};

void claim_database_name(SessionState& session, std::string_view name) {
  if (session.catalog.lock_name(cluster_id, name) == nullptr) return;
  fail(sqlstate::duplicate_database, R"(database "{}" already exists)", name);
}

// For a name that is about to go. Null if it is missing, and may be.
std::shared_ptr<const Object> lock_database(SessionState& session, std::string_view name, bool if_exists) {
  auto entry = lock_named(session, ast::ObjectType::database, {.name = name}, LockMode::alter, if_exists);
  reject(name == main_database_name, fmt::format(R"(dropping or renaming the database "{}")", name));
  return entry;
}

// A session that logs in after this finds its database empty, and can make nothing in it. One whose gateway is cut
// off is not waited for, and ends when it comes back (TK3 in pgwire/trunk/ticket.h).
void await_end_of_sessions(SessionState& session, const std::set<std::string>& names, bool terminates) {
  if (names.contains(session.settings.database()))
    fail(sqlstate::object_in_use, "cannot drop or rename the currently open database");
  const Authority& user = session.rights.authority();
  for (const io::Deadline deadline = io::after(patience_with_sessions);;) {
    auto in_use = names.end();
    or_fail(session.activity.registry().for_each([&](Activity& other) {
      if (!names.contains(other.database())) return;
      in_use = names.find(other.database());
      if (terminates && user.may_stop(other.user()) && !other.is_terminated()) other.terminate_for_good();
    }));
    if (in_use == names.end()) return;
    if (io::now() >= deadline)
      fail(sqlstate::object_in_use, R"(database "{}" is being accessed by other users)", *in_use);
    or_fail(io::sleep_for(std::chrono::milliseconds(10)));
    or_fail(session.transaction.check_interrupt());
  }
}

// Without a new name, they are only removed.
void move_defaults(Transaction& transaction, std::string_view name,
                   std::optional<std::string_view> new_name) {
  for (const auto& [scope, setting] : or_fail(list_defaults(transaction))) {
    if (scope.database != name) continue;
    or_fail(erase_defaults(transaction, scope, [](std::string_view) { return true; }));
    if (new_name) or_fail(put_default(transaction, {scope.user, std::string(*new_name)}, setting));
  }
}

}  // namespace

void create_database(const ast::CreateDatabaseStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const DatabaseOptions options(statement.options);
  if (!options.alias_of) session.block.forbid_block("CREATE DATABASE");
  require_creator_of_databases(session);
  const std::string owner =
      own_role_named(session, options.owner.empty() ? ast::current_role : options.owner);
  claim_database_name(session, statement.name);

  if (!options.alias_of) {
    Catalog& catalog = session.catalog.catalog();
    const ObjectId id = catalog.new_id();
    const auto [entry, public_schema] =
        new_database(id, statement.name, catalog.new_id(), options.case_rules);
    session.catalog.store(entry);
    session.catalog.store(public_schema);
    session.rights.set_first_owner(*entry, owner);
    session.rights.store(AclKey::of(*public_schema), acl_of_public_schema(), Revokes::no);
    return;
  }
  const auto find_database = [&] {
    const auto* entry = execution.schema().find<DatabaseEntry>(cluster_id, *options.alias_of);
    return entry == nullptr ? nullptr : execution.schema().holder_of(entry->database());
  };
  const auto database = session.catalog.lock(find_database, LockMode::shared);
  if (!database) fail(sqlstate::invalid_catalog_name, R"(database "{}" does not exist)", *options.alias_of);
  session.rights.require_owner(*database);
  DatabaseEntry alias;
  initialize(alias, session, cluster_id, statement.name);
  alias.dependencies = {{{alias.id}, {database->id}, DependencyKind::automatic}};
  session.catalog.store(alias);
  session.rights.set_first_owner(alias, owner);
}

void drop_database(const ast::DropDatabaseStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  session.block.forbid_block("DROP DATABASE");
  const auto entry = lock_database(session, statement.name, statement.if_exists);
  if (!entry) return;

  const auto all_names = [&] {
    std::set<std::string> names{entry->name};
    for (const Object* dependent : execution.schema().dependents_of(entry->id)) {
      if (dependent->kind() == ObjectKind::database) names.insert(dependent->name);
    }
    return names;
  };
  // First without the lock, which one of those sessions may hold.
  await_end_of_sessions(session, all_names(), statement.force);
  session.catalog.lock(entry->id, LockMode::exclusive);
  await_end_of_sessions(session, all_names(), statement.force);

  const std::set<std::string> names = all_names();
  const ObjectAddress address{entry->id};
  drop_with_dependents(session, {&address, 1}, /*cascade=*/true, {});
  for (const std::string& name : names) move_defaults(session.transaction, name, std::nullopt);
}

void rename_database(std::string_view old_name, std::string_view new_name, Execution& execution) {
  SessionState& session = execution.session();
  const std::shared_ptr<Object> entry = lock_database(session, old_name, /*if_exists=*/false)->copy();
  require_creator_of_databases(session);
  claim_database_name(session, new_name);
  await_end_of_sessions(session, {entry->name}, /*terminates=*/false);
  session.catalog.lock(entry->id, LockMode::exclusive);
  move_defaults(session.transaction, old_name, new_name);
  entry->name = new_name;
  session.catalog.store(entry);
}

}  // namespace spillway::sql
