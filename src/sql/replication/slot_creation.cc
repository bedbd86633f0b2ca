#include "sql/replication/slot_creation.h"

#include <algorithm>
#include <memory>
#include <set>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/executor/workspace.h"
#include "txn/api/outbox.h"

namespace spillway::sql {
namespace {

void await_holders(SessionState& session, ObjectId object, LockMode mode) {
  const Savepoint before = or_fail(session.transaction.savepoint());
  session.catalog.lock(object, mode);
  or_fail(session.transaction.rollback_to(before));
  or_fail(session.transaction.release(before));
}

// Nobody else sees such a table yet, but its maker holds its schema, or the database if it has made that too.
void await_makers_of_tables(SessionState& session, ObjectId database) {
  const std::shared_ptr<const Schema> schema = session.catalog.schema();
  if (std::ranges::none_of(publications_of(*schema, database), &Publication::has_all_tables)) return;
  await_holders(session, database, LockMode::exclusive);
  for (const Object* object : schema->objects_in(database)) {
    if (object->as<Namespace>() != nullptr && !is_temporary(object->id))
      await_holders(session, object->id, LockMode::exclusive);
  }
  session.catalog.refresh();
}

// One that began before its table was published has captured nothing, and must not commit after the slot's
// start. The tables are taken one at a time, so that no payment is caught in a deadlock.
void await_writers_of_published_tables(SessionState& session, ObjectId database) {
  session.catalog.refresh();
  or_fail(session.transaction.confirm());  // Every later statement then knows the publications.
  await_makers_of_tables(session, database);
  std::set<ObjectId> tables;
  for (const Publication* publication : publications_of(*session.catalog.schema(), database)) {
    for (const Table* table : tables_published_differently(*session.catalog.schema(), nullptr, publication))
      tables.insert(table->is_partition() ? table->partition_of.table : table->id);
  }
  for (const ObjectId table : tables) await_holders(session, table, LockMode::sole_writer);
}

}  // namespace

void require_right_to_replicate(SessionState& session) {
  reject(session.settings.show("in_hot_standby") == "on", "replication from a standby");
  const Authority& authority = session.rights.authority();
  if (authority.is_superuser) return;
  const std::optional<Role> role = session.rights.stored().find_role(authority.name);
  if (!role || !role->replicates)
    fail(sqlstate::insufficient_privilege, "must be superuser or replication role to use replication slots");
}

SlotStart create_slot(SessionState& session, std::string_view name, std::string_view plugin,
                      const ReplicationSlot::Claim& claim) {
  require_right_to_replicate(session);
  if (plugin != "pgoutput") unsupported(fmt::format("the output plugin {}", plugin));
  const std::optional<ObjectId> database = session.search_path().database();
  if (!database)
    fail(sqlstate::invalid_catalog_name, R"(database "{}" has been dropped)", session.settings.database());
  // It would not wait for itself, nor would others capture for a publication that it has yet to commit.
  if (txn::Outbox::has_written(session.transaction))
    fail(sqlstate::active_sql_transaction,
         "cannot create a replication slot in a transaction that has written");
  session.workspace.replication_slots().require_reachable_log();
  await_writers_of_published_tables(session, *database);

  SlotStart start;
  start.position = session.workspace.replication_slots().create(
      {.name = std::string(name), .database = *database, .is_temporary = claim != nullptr, .claim = claim},
      [&] { start.view.emplace(or_fail(session.transaction.view(ViewPurpose::locking))); });
  return start;
}

}  // namespace spillway::sql
