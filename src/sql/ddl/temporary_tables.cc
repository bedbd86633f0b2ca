#include "sql/ddl/temporary_tables.h"

#include <vector>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/lookup.h"

namespace spillway::sql {
namespace {

void act_on_commit(SessionState& session) {
  std::vector<ObjectAddress> dropped;
  for (const Object* object : session.catalog.schema()->members_of(temporary_namespace_id)) {
    const auto* table = object->as<Table>();
    if (table == nullptr) continue;
    if (table->on_commit == OnCommit::drop) dropped.push_back({table->id});
    // One that the transaction has not used is still empty.
    if (table->on_commit != OnCommit::delete_rows || !session.transaction.has_locked_tree(table->tree))
      continue;
    for (const auto& [child, key] : session.catalog.schema()->foreign_keys_to(table->id))
      reject(child->on_commit != OnCommit::delete_rows, "this combination of ON COMMIT and a foreign key");
    for (const TreeId tree : table->trees()) or_fail(session.transaction.truncate_tree(tree));
  }
  if (!dropped.empty()) drop_with_dependents(session, dropped, /*cascade=*/true, {});
  // The namespace goes with its last member. Otherwise the session could never again share plans, become
  // dormant or outlive its primary.
  const Schema& schema = *session.catalog.schema();
  if (schema.holder_of(temporary_namespace_id) != nullptr &&
      schema.members_of(temporary_namespace_id).empty())
    session.catalog.remove({&temporary_namespace_id, 1});
}

}  // namespace

bool creates_temporary(SessionState& session, std::string_view qualifier) {
  if (!qualifier.empty()) return qualifier == temporary_namespace_name;
  const std::optional<std::string_view> first_that_exists = session.current_schema();
  for (const std::string& name : session.settings.search_path()) {
    if (name == temporary_namespace_name || name == first_that_exists)
      return name == temporary_namespace_name;
  }
  return false;
}

void prepare_temporary_namespace(SessionState& session) {
  session.rights.require_unconfined("create a temporary object");
  Namespace space;
  space.id = temporary_namespace_id;
  space.parent = lock_own_database(session);
  space.name = temporary_namespace_name;
  session.rights.require(*session.rights.database(), Privileges::temporary);
  if (session.catalog.schema()->holder_of(space.id) == nullptr) session.catalog.store(std::move(space));
  session.block.set_last_step([&session] { act_on_commit(session); });
}

void discard_temporaries(SessionState& session) {
  const ObjectAddress space{temporary_namespace_id};
  if (session.catalog.schema()->holder_of(space.id) != nullptr)
    drop_with_dependents(session, {&space, 1}, /*cascade=*/true, {});
}

}  // namespace spillway::sql
