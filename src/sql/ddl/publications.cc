#include "sql/ddl/publications.h"

#include <algorithm>
#include <memory>
#include <string>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/owners.h"
#include "sql/executor/session_state.h"
#include "sql/settings/parameters.h"
#include "sql/types/codecs/codec.h"
#include "sql/users/accounts.h"

namespace spillway::sql {
namespace {

using PublicationAction = ast::PublicationStmt::Action;

void set_publication_options(Publication& publication, ast::List<ast::Option> options, Execution& execution) {
  for (const ast::Option& option : options) {
    if (option.name == "publish_via_partition_root") {
      Arena arena;
      publication.via_root =
          parse_text(TypeId::boolean, option.value.value_or("true"), execution.time(), arena).boolean();
      continue;
    }
    if (option.name != "publish" || !option.value)
      fail(sqlstate::syntax_error, R"(unrecognized publication parameter: "{}")", option.name);
    publication.actions.clear();
    for (const std::string& action : list_setting(*option.value)) {
      if (action != "insert" && action != "update" && action != "delete" && action != "truncate")
        fail(sqlstate::syntax_error, R"(unrecognized value for publication option "publish": "{}")", action);
      const auto letter = static_cast<char>(action.front() - 'a' + 'A');
      if (publication.actions.find(letter) == std::string::npos) publication.actions += letter;
    }
  }
}

// GA2 in sql/executor/publication_gaps.h. Waiting for one table while holding another could catch a payment
// in a deadlock. So it lets go, and begins again with the table that was busy. Only if that keeps failing
// does it wait for all in turn.
void exclude_writers(const Publication& old, const Publication& changed, SessionState& session) {
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  const std::vector<const Table*> tables = tables_published_differently(*schema, &old, &changed);
  const auto is_busy = [&](const Table* table) {
    const Status locked =
        session.transaction.lock_tree(table->lock_tree(), LockMode::sole_writer, LockWait::no_wait);
    if (!locked.is(Code::lock_unavailable) && !locked.is(Code::not_found)) or_fail(locked);
    return locked.is(Code::lock_unavailable);
  };
  constexpr int most_attempts = 16;
  const Savepoint before = or_fail(session.transaction.savepoint());
  for (int attempt = 0; attempt < most_attempts; ++attempt) {
    const auto busy = std::ranges::find_if(tables, is_busy);
    if (busy == tables.end()) break;
    or_fail(session.transaction.rollback_to(before));
    session.catalog.lock((*busy)->id, LockMode::sole_writer);
  }
  or_fail(session.transaction.release(before));
  for (const Table* table : tables) session.catalog.lock(table->id, LockMode::sole_writer);
}

void change_published_tables(Publication& publication, const ast::PublicationStmt& statement,
                             SessionState& session) {
  if (statement.tables.empty()) return;
  if (publication.has_all_tables)
    fail(sqlstate::object_not_in_prerequisite_state, R"(publication "{}" is defined as FOR ALL TABLES)",
         publication.name);
  if (statement.action == PublicationAction::set) publication.tables.clear();
  for (const ast::ObjectName& name : statement.tables) {
    const std::shared_ptr<const Table> table = lock_table(session, name, LockMode::shared);
    const bool was_listed = std::erase(publication.tables, table->id) > 0;
    if (statement.action == PublicationAction::drop_tables) {
      if (!was_listed)
        fail(sqlstate::undefined_object, R"(relation "{}" is not part of the publication)", table->name);
      continue;
    }
    session.rights.require_owner(*table);
    if (is_temporary(table->id))
      fail(sqlstate::invalid_parameter_value, R"(cannot add relation "{}" to publication)", table->name);
    if (was_listed && statement.action == PublicationAction::add_tables)
      fail(sqlstate::duplicate_object, R"(relation "{}" is already member of publication "{}")", table->name,
           publication.name);
    publication.tables.push_back(table->id);
  }
}

Publication new_publication(const ast::PublicationStmt& statement, ObjectId database, SessionState& session) {
  const std::string_view name = statement.names.front();
  const std::shared_ptr<const Object> entry = session.catalog.lock(database, LockMode::shared);
  if (!entry)
    fail(sqlstate::invalid_catalog_name, R"(database "{}" has been dropped)", session.settings.database());
  session.rights.require(*entry, Privileges::create);
  if (statement.all_tables && !session.rights.authority().is_superuser)
    fail(sqlstate::insufficient_privilege, "must be superuser to create FOR ALL TABLES publication");
  Publication made;
  made.key = Publication::key_of(name);
  if (session.catalog.lock_name(database, made.key) != nullptr)
    fail(sqlstate::duplicate_object, R"(publication "{}" already exists)", name);
  initialize(made, session, database, name);
  made.has_all_tables = statement.all_tables;
  return made;
}

// Null if there is none, and the statement allows that.
std::shared_ptr<const Publication> lock_publication(std::string_view name, bool if_exists, ObjectId database,
                                                    SessionState& session) {
  const auto find = [&]() -> const Object* {
    const Publication* found = find_publication(*session.catalog.schema(), database, name);
    if (found != nullptr) session.rights.require_owner(*found);
    return found;
  };
  if (const auto locked = session.catalog.lock(find, LockMode::exclusive))
    return std::static_pointer_cast<const Publication>(locked);
  const std::string message = fmt::format(R"(publication "{}" does not exist)", name);
  if (!if_exists) throw SqlError(sqlstate::undefined_object, message);
  session.notice(NoticeLevel::notice, sqlstate::successful_completion, message + ", skipping");
  return nullptr;
}

}  // namespace

void change_publication(const ast::PublicationStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const ObjectId database = session.search_path().database().value_or(ObjectId{});
  for (const std::string_view name : statement.names) {
    const bool is_new = statement.action == PublicationAction::create;
    const auto old = is_new ? nullptr : lock_publication(name, statement.if_exists, database, session);
    if (statement.action == PublicationAction::drop) {
      if (!old) continue;
      session.block.captured_changes(session).gaps().note_own_drop(*old);
      session.catalog.remove({&old->id, 1});
    } else if (statement.action == PublicationAction::set_owner) {
      change_owner(*old, role_named(session, statement.owner).name, session);
    } else {
      Publication publication = is_new ? new_publication(statement, database, session) : *old;
      set_publication_options(publication, statement.options, execution);
      change_published_tables(publication, statement, session);
      if (old) exclude_writers(*old, publication, session);
      if (is_new) session.block.captured_changes(session).note_new(publication);
      session.catalog.store(std::move(publication));
    }
  }
}

void set_replica_identity(const ast::ReplicaIdentityStmt& statement, Execution& execution) {
  const auto holder = lock_named(execution.session(), ast::ObjectType::table, statement.table,
                                 LockMode::exclusive, statement.if_exists);
  if (!holder) return;
  require_type(*holder, statement.table.name, ast::ObjectType::table);
  Table table = *holder->as<Table>();
  table.has_full_identity = statement.is_full;
  execution.session().catalog.store(std::move(table));
}

}  // namespace spillway::sql
