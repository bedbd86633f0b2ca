#include "sql/ddl/publications.h"

#include <algorithm>
#include <memory>
#include <set>
#include <string>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/catalog/search_path.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/owners.h"
#include "sql/executor/session_state.h"
#include "sql/planner/table_rules.h"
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
// does it wait for all in turn. It lets go of the locks that `change` takes too, since a schema change that
// it waits for will need its table to itself.
Publication change_without_writers(const Publication& old, absl::FunctionRef<void(Publication&)> change,
                                   SessionState& session) {
  const auto is_busy = [&](const Table* table) {
    const Status locked =
        session.transaction.lock_tree(table->lock_tree(), LockMode::sole_writer, LockWait::no_wait);
    if (!locked.is(Code::lock_unavailable) && !locked.is(Code::not_found)) or_fail(locked);
    return locked.is(Code::lock_unavailable);
  };
  constexpr int most_attempts = 16;
  const Savepoint before = or_fail(session.transaction.savepoint());
  for (int attempt = 0;; ++attempt) {
    Publication changed = old;
    change(changed);
    const std::shared_ptr<const Schema> schema = session.catalog.schema();
    const std::vector<const Table*> tables = tables_published_differently(*schema, &old, &changed);
    if (const auto busy = std::ranges::find_if(tables, is_busy);
        busy != tables.end() && attempt < most_attempts) {
      or_fail(session.transaction.rollback_to(before));
      session.catalog.lock((*busy)->id, LockMode::sole_writer);
      continue;
    }
    or_fail(session.transaction.release(before));
    for (const Table* table : tables) session.catalog.lock(table->id, LockMode::sole_writer);
    return changed;
  }
}

ColumnList column_list_of(const Table& table, ast::Identifiers names) {
  std::set<int16_t> numbers;
  for (const std::string_view name : names) {
    if (is_system_column(name))
      fail(sqlstate::invalid_column_reference, R"(cannot use system column "{}" in publication column list)",
           name);
    const size_t position = target_column(table, name);
    if (table.columns[position].is_generated)
      fail(sqlstate::invalid_column_reference,
           R"(cannot use generated column "{}" in publication column list)", name);
    if (!numbers.insert(table.number_of_column(position)).second)
      fail(sqlstate::duplicate_object, R"(duplicate column "{}" in publication column list)", name);
  }
  return {table.id, {numbers.begin(), numbers.end()}};
}

// By PU2 such a list would hold no column back.
void require_no_idle_list(const Publication& publication, const Publication* old, const Schema& schema) {
  for (const ColumnList& list : publication.column_lists) {
    const auto* table = schema.find<Table>(list.table);
    if (publication.via_root || table == nullptr || !table->is_partitioned()) continue;
    SqlError error(
        sqlstate::invalid_parameter_value,
        old != nullptr && old->via_root
            ? fmt::format(
                  R"(cannot set parameter "publish_via_partition_root" to false for publication "{}")",
                  publication.name)
            : fmt::format(R"(cannot use column list for relation "{}.{}" in publication "{}")",
                          name_of_namespace(schema, table->parent), table->name, publication.name));
    error.detail =
        "Column lists cannot be specified for partitioned tables when publish_via_partition_root is false.";
    throw error;
  }
}

void change_published_tables(Publication& publication, const ast::PublicationStmt& statement,
                             SessionState& session) {
  if (statement.tables.empty()) return;
  if (publication.has_all_tables)
    fail(sqlstate::object_not_in_prerequisite_state, R"(publication "{}" is defined as FOR ALL TABLES)",
         publication.name);
  if (statement.action == PublicationAction::set) {
    publication.tables.clear();
    publication.column_lists.clear();
  }
  for (const auto& [name, columns] : statement.tables) {
    const std::shared_ptr<const Table> table = lock_table(session, name, LockMode::shared);
    const bool has_list = !columns.empty() || !publication.columns_of(table->id).empty();
    const bool was_listed = publication.remove(table->id);
    if (statement.action == PublicationAction::drop_tables) {
      if (!columns.empty())
        fail(sqlstate::syntax_error, "column list must not be specified in ALTER PUBLICATION ... DROP");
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
    if (was_listed && has_list)
      fail(sqlstate::duplicate_object, R"(conflicting or redundant column lists for table "{}")",
           table->name);
    publication.tables.push_back(table->id);
    if (!columns.empty()) publication.column_lists.push_back(column_list_of(*table, columns));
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

bool lists_column(const Publication& publication, ObjectAddress column) {
  return std::ranges::binary_search(publication.columns_of(column.id), column.column);
}

}  // namespace

void unpublish_with_column(SessionState& session, ObjectAddress column, bool cascade, std::string_view what) {
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  for (const Publication* seen : publications_of(*schema, session.database())) {
    if (!lists_column(*seen, column)) continue;
    const std::string dependent =
        fmt::format("publication of table {} in publication {}", schema->table(column.id)->name, seen->name);
    if (!cascade) {
      SqlError error = refusal_to_drop(what);
      error.detail = fmt::format("{} depends on {}", dependent, what);
      error.hint = hint_to_cascade;
      throw error;
    }
    // While we wait, it may be dropped or changed.
    const auto old =
        std::static_pointer_cast<const Publication>(session.catalog.lock(seen->id, LockMode::exclusive));
    if (!old || !lists_column(*old, column)) continue;
    session.notice(NoticeLevel::notice, sqlstate::successful_completion, "drop cascades to " + dependent);
    session.catalog.store(change_without_writers(
        *old, [&](Publication& publication) { publication.remove(column.id); }, session));
  }
}

void require_no_publication_of(const Schema& schema, ObjectId database, ObjectAddress column) {
  for (const Publication* publication : publications_of(schema, database)) {
    if (!lists_column(*publication, column)) continue;
    SqlError error(sqlstate::feature_not_supported, "cannot alter type of a column used by a publication");
    error.detail = fmt::format("publication {} lists the column", publication->name);
    throw error;
  }
}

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
      const auto change = [&](Publication& publication) {
        set_publication_options(publication, statement.options, execution);
        change_published_tables(publication, statement, session);
        require_no_idle_list(publication, old.get(), *session.catalog.schema());
      };
      Publication publication = is_new ? new_publication(statement, database, session)
                                       : change_without_writers(*old, change, session);
      if (is_new) {
        change(publication);
        session.block.captured_changes(session).note_new(publication);
      }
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
