// DROP of anything but a database, and TRUNCATE.
#include <algorithm>
#include <set>
#include <vector>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/subscription.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/functions.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/partitions.h"
#include "sql/ddl/statements.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/sequences.h"
#include "sql/planner/triggers.h"

namespace spillway::sql {

namespace {

using ast::ObjectType;

void report_missing(const ast::DropStmt& statement, const ast::ObjectName& name, SessionState& session) {
  const std::string message = fmt::format(R"({} "{}" does not exist)", name_of(statement.type), name.name);
  if (statement.if_exists)
    return session.notice(NoticeLevel::notice, sqlstate::successful_completion, message + ", skipping");
  const std::string_view schema = statement.type == ObjectType::schema ? name.name : name.schema;
  if (!schema.empty()) session.search_path().require_namespace(*session.catalog.schema(), schema);
  if (is_function(statement.type)) throw SqlError(sqlstate::undefined_function, message);
  throw SqlError(statement.type == ObjectType::index || is_type(statement.type) ? sqlstate::undefined_object
                                                                                : sqlstate::undefined_table,
                 message);
}

// Fails if it can be dropped only with something else.
ObjectId droppable_id(const Object& holder, std::string_view name) {
  if (const auto* sequence = holder.as<Sequence>(); sequence != nullptr && sequence->is_identity()) {
    fail(sqlstate::dependent_objects_still_exist,
         "cannot drop sequence {} because an identity column requires it", name);
  }
  if (holder.name == name) return holder.id;
  const Index& index = *holder.as<Table>()->find_index(name);
  if (index.inherited_from != ObjectId{})
    fail(sqlstate::dependent_objects_still_exist,
         "cannot drop index {} because an index of its partitioned table requires it", name);
  if (!index.is_constraint()) return index.id;
  fail(sqlstate::dependent_objects_still_exist,
       "cannot drop index {0} because constraint {0} on table {1} requires it", name, holder.name);
}

void begin_truncation(const TableTriggers& triggers, std::span<const std::shared_ptr<const Table>> named,
                      Execution& execution) {
  const auto needs_confining = [&](const std::shared_ptr<const Table>& parent) {
    return OwnerScope::for_cascade(execution.session(), parent.get(), triggers.table()) ==
           OwnerScope::Confined::yes;
  };
  std::optional<OwnerScope> as_owner;
  if (std::ranges::all_of(named, needs_confining))
    as_owner.emplace(execution, triggers.table(), OwnerScope::Confined::yes);
  triggers.begin_statement(execution, TriggerEvent::truncate);
}

// With all that refer to them, if the statement allows that.
std::vector<std::shared_ptr<const Table>> lock_truncated(const ast::TruncateStmt& statement,
                                                         SessionState& session) {
  const Sequences sequences = statement.restart_identity ? Sequences::lock : Sequences::leave;
  std::vector<std::shared_ptr<const Table>> tables;
  std::set<ObjectId> ids;
  for (const ast::ObjectName& name : statement.tables) {
    tables.push_back(lock_table(session, name, LockMode::exclusive, Privileges::truncate, sequences));
    ids.insert(tables.back()->id);
    if (name.is_only && tables.back()->is_partitioned())
      fail(sqlstate::wrong_object_type, "cannot truncate only a partitioned table");
  }
  // CASCADE finds partitions by their copies of a foreign key.
  for (const std::shared_ptr<const Table>& named : std::vector(tables)) {
    const std::shared_ptr<const Schema> schema = session.catalog.schema();
    for (const Table* partition : partitions_of(*schema, *named)) {
      if (!schema->omits(*partition) && ids.insert(partition->id).second)
        tables.push_back(std::static_pointer_cast<const Table>(
            session.catalog.lock(partition->id, LockMode::exclusive, sequences)));
    }
  }
  for (size_t next = 0; next < tables.size(); ++next) {
    const std::shared_ptr<const Schema> schema = session.catalog.schema();
    // SB2 in catalog/subscription.h: the rows come back.
    if (session.search_path().is_replica() && subscription_copying(*schema, *tables[next]) != nullptr)
      continue;
    for (const auto& [child, key] : schema->foreign_keys_to(tables[next]->id)) {
      if (!ids.insert(child->id).second) continue;
      if (!statement.cascade) {
        SqlError error(sqlstate::feature_not_supported,
                       "cannot truncate a table referenced in a foreign key constraint");
        error.detail = fmt::format(R"(Table "{}" references "{}".)", child->name, tables[next]->name);
        error.hint = "Truncate it at the same time, or use TRUNCATE ... CASCADE.";
        throw error;
      }
      session.rights.require(*child, Privileges::truncate);
      // It may have been dropped, or have lost the key, before we had its lock.
      const auto locked = std::static_pointer_cast<const Table>(
          session.catalog.lock(child->id, LockMode::exclusive, sequences));
      if (!locked || std::ranges::count(locked->foreign_keys, key->parent, &ForeignKey::parent) == 0) {
        ids.erase(child->id);
        continue;
      }
      session.notice(NoticeLevel::notice, sqlstate::successful_completion,
                     fmt::format(R"(truncate cascades to table "{}")", locked->name));
      tables.push_back(locked);
    }
  }
  return tables;
}

// If it is an index of a partitioned table.
void add_copies_of(ObjectId id, const Schema& schema, std::vector<ObjectAddress>& targets) {
  for (const Table* partition : partitions_of(schema, *schema.owner_of(id))) {
    if (const Index* copy = inherited_copy(partition->indexes, id)) targets.push_back({copy->id});
  }
}

void remove_index(SessionState& session, ObjectId id) {
  const Table* holder = session.catalog.schema()->owner_of(id);
  if (holder == nullptr || std::ranges::count(holder->indexes, id, &Index::id) == 0)
    fail(sqlstate::data_corrupted, "an index has the id of another object");
  Table table = *holder;
  require_no_open_query(session, table);
  const auto index = std::ranges::find(table.indexes, id, &Index::id);
  or_fail(session.transaction.drop_tree(index->tree));
  table.indexes.erase(index);
  table.set_comment({id}, {});
  session.catalog.store(std::move(table));
}

}  // namespace

void drop_objects(const ast::DropStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  if (statement.concurrently) session.block.forbid_block("DROP INDEX CONCURRENTLY");

  std::vector<ObjectAddress> targets;
  std::string what;
  for (const ast::ObjectName& name : statement.objects) {
    const auto holder =
        try_lock_to_drop(session, statement.type, name,
                         statement.type == ObjectType::table ? Sequences::lock : Sequences::leave);
    if (!holder) {
      report_missing(statement, name, session);
      continue;
    }
    require_type(*holder, name.name, statement.type);
    what =
        targets.empty() ? fmt::format("{} {}", name_of(statement.type), name.name) : "one of these objects";
    targets.push_back({droppable_id(*holder, name.name)});
    if (statement.type == ObjectType::index) add_copies_of(targets.back().id, execution.schema(), targets);
  }
  std::ranges::sort(targets);
  targets.erase(std::unique(targets.begin(), targets.end()), targets.end());

  if (statement.type == ObjectType::index) {
    for (const ObjectAddress index : targets) remove_index(session, index.id);
  }
  drop_with_dependents(session, targets, statement.cascade, what);
}

void truncate_tables(const ast::TruncateStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  const std::vector<std::shared_ptr<const Table>> tables = lock_truncated(statement, session);
  DefinitionPlanner scratch(session);
  std::vector<std::shared_ptr<const TableTriggers>> triggers;
  for (const std::shared_ptr<const Table>& table : tables) {
    scratch.plan.written_tables.push_back(table->lock_tree());
    if (auto planned = plan_triggers(*table, {{TriggerEvent::truncate}}, {}, scratch.planner))
      triggers.push_back(std::move(planned));
  }
  {
    // No trigger may change the definitions that we have read.
    const TransactionBlock::Use use(session.block, &scratch.plan);
    for (const auto& each : triggers)
      begin_truncation(*each, std::span(tables).first(statement.tables.size()), execution);
  }
  for (const std::shared_ptr<const Table>& table : tables) {
    require_no_open_query(session, *table);
    for (const TreeId tree : table->trees()) or_fail(session.transaction.truncate_tree(tree));
    outdate_snapshots_of_whole(*table, session);
    session.block.note_write(table->lock_tree());
    if (const auto published = PublishedTable::of(*session.catalog.schema(), *table))
      session.block.captured_changes(session).add_truncation(*published, statement.cascade,
                                                             statement.restart_identity);
    if (!statement.restart_identity) continue;

    const std::shared_ptr<const Schema> schema = session.catalog.schema();
    for (const Sequence* owned : schema->sequences_of(table->id)) {
      session.rights.require_owner(*owned);
      Sequence sequence = *owned;
      replace_counter(sequence, {sequence.start}, session.catalog.catalog());
      session.catalog.store(std::move(sequence));
    }
  }
  session.block.finish_statement(execution);  // While the triggers' plan lives.
}

}  // namespace spillway::sql
