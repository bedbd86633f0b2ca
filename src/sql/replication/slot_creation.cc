#include "sql/replication/slot_creation.h"

#include <algorithm>
#include <memory>
#include <set>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/publication.h"
#include "sql/executor/workspace.h"
#include "txn/api/outbox.h"
#include "txn/outcomes/recording.h"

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
// start. Nor must one that has captured for a dropped publication, whose name may have been used again.
void await_writers_of_published_tables(SessionState& session, ObjectId database) {
  session.catalog.refresh();
  or_fail(session.transaction.confirm());  // Every later statement then knows the publications.
  await_makers_of_tables(session, database);
  const Publication dropped = session.workspace.replication_slots().dropped_publications(database);
  std::vector<const Publication*> publications = publications_of(*session.catalog.schema(), database);
  publications.push_back(&dropped);
  std::set<TreeId> trees;
  for (const Publication* publication : publications) {
    for (const Table* table : tables_published_differently(*session.catalog.schema(), nullptr, publication))
      trees.insert(table->lock_tree());
  }
  for (const TreeId tree : trees) or_fail(txn::Outbox::await_writers(session.transaction, tree));
}

}  // namespace

void require_right_to_replicate(SessionState& session) {
  reject(session.settings.show("in_hot_standby") == "on", "replication from a standby");
  const Authority& authority = session.rights.authority_to("use replication slots");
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
  if (txn::Outbox::has_written(session.transaction) || session.block.has_additions())
    fail(sqlstate::active_sql_transaction,
         "cannot create a replication slot in a transaction that has written");
  session.workspace.replication_slots().require_reachable_log();
  await_writers_of_published_tables(session, *database);
  or_fail(txn::record_outcome_now(session.transaction));

  SlotStart start;
  start.position = session.workspace.replication_slots().create(
      {.name = std::string(name), .database = *database, .is_temporary = claim != nullptr, .claim = claim},
      [&] { start.view.emplace(or_fail(session.transaction.view(ViewPurpose::locking))); });
  return start;
}

}  // namespace spillway::sql
