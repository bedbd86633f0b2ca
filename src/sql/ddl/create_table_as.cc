// CREATE TABLE AS and SELECT INTO.

#include "sql/ddl/lookup.h"
#include "sql/ddl/statements.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/writes/table_writer.h"
#include "sql/expression/tree.h"
#include "sql/planner/select.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {

namespace {

class TableFiller final : public RowSink {
 public:
  TableFiller(Execution& execution, const Table& table)
      : writer_(table, {}, {}),
        entries_(execution, table, EntryQueue::Expected::several),
        definitions_(execution.session()),
        evaluate_(execution) {
    // Creating the table may have waited for RENAME VALUE, of which the query's plan knows nothing.
    for (const Column& column : table.columns) {
      values_.push_back(definitions_.planner.binder().assign(
          make_column(values_.size(), column.type, "", definitions_.planner.arena()), column.type,
          column.name));
    }
    execution.session().block.note_write(table.lock_tree());
    writer_.publish_as(PublishedTable::of(*execution.session().catalog.schema(), table));
  }

  void row(std::span<const Value> values) override {
    check_for_interrupts();
    evaluate_.reset();
    evaluate_.context().row = values.data();
    row_.clear();
    for (const Expression* value : values_) row_.push_back(evaluate_(*value));
    writer_.insert(entries_, row_.data());
  }
  void finish() { entries_.flush(); }

 private:
  TableWriter writer_;
  EntryQueue entries_;
  DefinitionPlanner definitions_;
  Evaluation evaluate_;
  std::vector<const Expression*> values_;
  std::vector<Value> row_;
};

class CreateTableAs final : public Command {
 public:
  CreateTableAs(const ast::CreateTableAsStmt& statement, std::unique_ptr<Command> query)
      : statement_(statement), query_(std::move(query)) {}

  Completion run(Execution& execution, RowSink& /*rows*/) const override {
    const std::shared_ptr<const Table> table = create(execution);
    if (!table || !statement_.with_data) return {"CREATE TABLE AS"};
    // The query's plan knows nothing of the table, which its functions must not alter or drop.
    Plan filling;
    filling.tables = filling.written_tables = {table->lock_tree()};
    const TransactionBlock::Use use(execution.session().block, &filling);
    TableFiller filler(execution, *table);
    const Completion completion = query_->run(execution, filler);
    filler.finish();
    return completion;
  }

 private:
  // Null if it exists, and may.
  std::shared_ptr<const Table> create(Execution& execution) const {
    SessionState& session = execution.session();
    session.catalog.begin_ddl();
    const ObjectId name_space = lock_target_namespace(session, statement_.table.schema);
    if (!claim_name(session, name_space, statement_.table.name, statement_.if_not_exists)) return nullptr;

    const std::vector<ResultColumn>& outputs = query_->columns().value();
    if (statement_.columns.size() > outputs.size())
      fail(sqlstate::syntax_error, "too many column names were specified");
    TableDraft draft(execution, name_space, statement_.table.name);
    draft.set_unlogged(statement_.table.is_unlogged);
    draft.set_on_commit(statement_.on_commit);
    for (size_t i = 0; i < outputs.size(); ++i) {
      reject(outputs[i].element_domain != 0, "a column that is an array of a domain");
      require_right_to_use({outputs[i].type, ObjectId{outputs[i].domain}}, execution.session());
      draft.add_plain_column(i < statement_.columns.size() ? statement_.columns[i] : outputs[i].name,
                             outputs[i].type, ObjectId{outputs[i].domain});
    }
    const ObjectId id = draft.table().id;
    draft.create();
    return session.catalog.schema()->table(id);
  }

  const ast::CreateTableAsStmt& statement_;
  const std::unique_ptr<Command> query_;
};

}  // namespace

std::unique_ptr<Command> plan_create_table_as(const ast::CreateTableAsStmt& statement, Planner& planner) {
  check_storage_options(statement.storage_options);
  std::unique_ptr<Command> query = plan_select(*statement.query, planner);
  planner.plan().writes_as = "CREATE TABLE AS";
  return std::make_unique<CreateTableAs>(statement, std::move(query));
}

}  // namespace spillway::sql
