// A materialized view is a table that has the definition of a view, and that only REFRESH writes.
#include <absl/cleanup/cleanup.h>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/references.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/function_runner.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/session_state.h"

namespace spillway::sql {
namespace {

// An INSERT into a materialized view takes its rows from the definition, as that was bound.
uint64_t fill_materialized_view(const Table& view, Execution& execution) {
  SessionState& session = execution.session();
  OwnerScope as_owner(execution, view, OwnerScope::Confined::yes);
  as_owner.withhold_powers_from(view);
  StoredFunction filler;
  filler.name = view.name;
  filler.result.type = TypeId::int8;
  filler.body = fmt::format(R"(DECLARE n pg_catalog.int8; view pg_catalog.regclass = {}::pg_catalog.oid; BEGIN
      EXECUTE 'DELETE FROM ' || view;
      EXECUTE 'INSERT INTO ' || view || ' DEFAULT VALUES';
      GET DIAGNOSTICS n = ROW_COUNT; RETURN n; END)",
                            static_cast<uint32_t>(view.id));
  const absl::Cleanup end = [&, outer = std::exchange(session.refreshed_view, view.id)] {
    session.refreshed_view = outer;
  };
  Arena arena;
  return session.functions().call({filler, {}, &execution}, arena).integer();
}

class CreateMaterializedView final : public Command {
 public:
  explicit CreateMaterializedView(const ast::CreateMaterializedViewStmt& statement) : statement_(statement) {}

  Completion run(Execution& execution, RowSink& /*rows*/) const override {
    SessionState& session = execution.session();
    session.catalog.begin_ddl();
    const ast::ObjectName& name = statement_.definition.view;
    const ObjectId name_space = lock_target_namespace(session, name.schema);
    reject(is_temporary(name_space), "a temporary materialized view");
    if (!claim_name(session, name_space, name.name, statement_.if_not_exists))
      return {"CREATE MATERIALIZED VIEW"};
    auto definition = std::make_shared<const StoredView>(
        define_view(statement_.definition, execution, [&](StoredView& view, const Plan&) {
          TableDraft draft(execution, name_space, name.name);
          for (const ViewColumn& column : view.columns) draft.add_plain_column(column.name, column.type, {});
          view.id = draft.table().id;
          view.parent = name_space;
          view.name = name.name;
          draft.create();
        }));
    Table table = *session.catalog.schema()->table(definition->id);
    table.definition = std::move(definition);
    table.is_populated = statement_.with_data;
    record_dependencies(table);
    session.catalog.store(Table(table));
    if (!statement_.with_data) return {"CREATE MATERIALIZED VIEW"};
    return {"SELECT", fill_materialized_view(table, execution)};
  }

 private:
  const ast::CreateMaterializedViewStmt& statement_;
};

class RefusalOfUnpopulated final : public Command {
 public:
  RefusalOfUnpopulated(const Table& view, ResultColumns columns) : Command(std::move(columns)), view_(view) {}

  Completion run(Execution& /*execution*/, RowSink& /*rows*/) const override {
    fail(sqlstate::object_not_in_prerequisite_state, R"(materialized view "{}" has not been populated)",
         view_.name);
  }

 private:
  const Table& view_;
};

}  // namespace

// CONCURRENTLY replaces the rows as any writer would, so readers go on seeing the old ones.
void refresh_view(const ast::RefreshStmt& statement, Execution& execution) {
  SessionState& session = execution.session();
  session.catalog.begin_ddl();
  const auto holder = lock_named(session, ast::ObjectType::materialized_view, statement.view,
                                 statement.concurrently ? LockMode::alter : LockMode::exclusive);
  reject(type_of(*holder, statement.view.name) != ast::ObjectType::materialized_view,
         "REFRESH of anything but a materialized view");
  Table view = *holder->as<Table>();
  require_no_open_query(session, view);
  if (statement.concurrently) {
    reject(!view.is_populated, "CONCURRENTLY for a materialized view that is not populated");
    if (!statement.with_data)
      fail(sqlstate::syntax_error, "CONCURRENTLY and WITH NO DATA cannot be used together");
    if (std::ranges::none_of(view.indexes,
                             [](const Index& index) { return index.is_unique() && index.is_simple(); }))
      fail(sqlstate::object_not_in_prerequisite_state,
           R"(cannot refresh materialized view "{}" concurrently without a unique index)", view.name);
  } else {
    for (const TreeId tree : view.trees()) or_fail(session.transaction.truncate_tree(tree));
  }
  if (std::exchange(view.is_populated, statement.with_data) != statement.with_data)
    session.catalog.store(Table(view));
  if (statement.with_data) fill_materialized_view(view, execution);
}

std::unique_ptr<Command> plan_create_materialized_view(const ast::CreateMaterializedViewStmt& statement,
                                                       Planner& planner) {
  check_storage_options(statement.storage_options);
  planner.plan().writes_as = "CREATE MATERIALIZED VIEW";
  planner.plan().is_query = planner.plan().calls_functions = true;
  return std::make_unique<CreateMaterializedView>(statement);
}

std::unique_ptr<Command> plan_refusal_of_unpopulated(const Table& view, ResultColumns columns) {
  return std::make_unique<RefusalOfUnpopulated>(view, std::move(columns));
}

}  // namespace spillway::sql
