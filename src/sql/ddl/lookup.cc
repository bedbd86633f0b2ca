#include "sql/ddl/lookup.h"

#include "sql/catalog/engine_errors.h"
#include "sql/planner/planner.h"

namespace spillway::sql {

std::shared_ptr<const Table> lock_owner(SessionState& session, std::string_view schema, std::string_view name,
                                        LockMode mode, Sequences sequences) {
  if (!session.settings.search_path().reaches_public(schema)) return nullptr;
  return sequences == Sequences::lock ? session.catalog.lock_owner_and_sequences(name)
                                      : session.catalog.lock_owner(name, mode);
}

void require_no_open_query(SessionState& session, const Table& table) {
  if (!session.cursors.any_reads(table.tree) && !session.block.portals().any_reads(table.tree)) return;
  fail(sqlstate::object_in_use, R"(table "{}" is being used by active queries in this session)", table.name);
}

std::shared_ptr<const Table> lock_table(SessionState& session, const ast::ObjectName& name, LockMode mode,
                                        bool may_be_missing, Sequences sequences) {
  std::shared_ptr<const Table> table = lock_owner(session, name.schema, name.name, mode, sequences);
  if (table && table->name != name.name) fail_not_a_table(name.name);
  if (!table && !may_be_missing) fail_undefined_table(name);
  return table;
}

bool claim_or_skip(SessionState& session, std::string_view name) {
  session.catalog.refresh();
  if (session.catalog.schema()->owner_of(name) == nullptr && !session.catalog.lock_name(name)) return true;
  session.notice(NoticeLevel::notice, sqlstate::duplicate_table,
                 fmt::format(R"(relation "{}" already exists, skipping)", name));
  return false;
}

void drop_tree_unless_lost(SessionState& session, TreeId tree) {
  const Status dropped = session.transaction.drop_tree(tree);
  if (!dropped.is(Code::not_found)) or_fail(dropped);
}

void fail_not_a_table(std::string_view name) {
  fail(sqlstate::wrong_object_type, R"("{}" is not a table)", name);
}

}  // namespace spillway::sql
