#include "sql/ddl/migration.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/sorter.h"
#include "sql/executor/session_state.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/index_format.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

using RowVisitor = absl::FunctionRef<void(Bytes key, Value* row)>;

// The row has room for `width` columns.
void for_each_row(Execution& execution, const Table& table, size_t width, RowVisitor visit_row) {
  const RowReader reader(table);
  std::vector<Value> row(width);
  Cursor cursor = or_fail(execution.transaction().scan_for_update(table.tree));
  while (or_fail(cursor.next())) {
    check_for_interrupts();
    reader.read(cursor.key(), cursor.value(), row.data());
    visit_row(cursor.key(), row.data());
  }
}

// `index` is what two records with one key would violate.
void fill_tree(Execution& execution, TreeId tree, Sorter& sorter, const Table& table, const Index* index) {
  std::string previous;
  for (sorter.finish(); sorter.next();) {
    const auto& [key, value] = sorter.record();
    if (key == previous) {
      SqlError error(sqlstate::unique_violation,
                     fmt::format(R"(could not create unique index "{}")", index->name));
      error.table = table.name;
      error.constraint = index->name;
      throw error;
    }
    or_fail(execution.transaction().put(tree, key, value));
    previous = key;
  }
}

bool snapshot_shows_latest_rows(Execution& execution, const Table& table) {
  if (execution.session().block.options().isolation == Isolation::read_committed) return true;
  Cursor latest = or_fail(execution.transaction().scan_for_update(table.tree));
  Cursor seen = or_fail(execution.transaction().scan(table.tree));
  while (true) {
    check_for_interrupts();
    const bool has_row = or_fail(latest.next());
    Result<bool> sees_row = seen.next();
    if (sees_row.status().is(Code::conflict) || or_fail(std::move(sees_row)) != has_row) return false;
    if (!has_row) return true;
    if (seen.key() != latest.key() || seen.value() != latest.value()) return false;
  }
}

void build_index(Execution& execution, const Table& table, Index& index) {
  index.tree = or_fail(execution.transaction().create_tree());
  Sorter sorter(execution);
  std::string index_key;
  for_each_row(execution, table, table.columns.size(), [&](Bytes key, const Value* row) {
    encode_index_key(table, index, row, key, index_key);
    sorter.add(index_key, index_value(index, key));
  });
  fill_tree(execution, index.tree, sorter, table, &index);
  if (!snapshot_shows_latest_rows(execution, table)) {
    execution.session().block.note_index_ahead_of_snapshot(index.tree);
  }
}

class Migration {
 public:
  Migration(Execution& execution, const Table& old, Table& table, Planner& planner)
      : execution_(execution), old_(old), table_(table), writer_(plan_writer(table, planner)) {
    for (const Column& column : added_columns()) defaults_.push_back(plan_default(column, planner));
  }

  void run() {
    const bool gains_key = old_.primary_key() == nullptr && table_.primary_key() != nullptr;
    if (gains_key || std::ranges::any_of(
                         defaults_, [](const Expression* value) { return value->depends_on.is_volatile; })) {
      return rewrite();
    }
    const bool lacks_values = !set_backfills();
    if (lacks_values || table_.checks.size() > old_.checks.size()) {
      for_each_extended_row(
          [&](Bytes /*key*/, const Value* row) { writer_.check_constraints(execution_, row); });
    }
  }

 private:
  std::span<Column> added_columns() { return std::span(table_.columns).subspan(old_.columns.size()); }

  // False if a column that must not be NULL gets none, which only an empty table can bear.
  bool set_backfills() {
    Evaluation evaluate(execution_);
    bool all_set = true;
    auto value = defaults_.begin();
    for (Column& column : added_columns()) {
      const Value backfill = evaluate(**value++);
      all_set &= !backfill.is_null() || !column.not_null;
      column.backfill = stored_form(column, backfill);
    }
    return all_set;
  }

  void for_each_extended_row(RowVisitor visit_row) {
    Evaluation evaluate(execution_);
    for_each_row(execution_, old_, table_.columns.size(), [&](Bytes key, Value* row) {
      evaluate.reset();
      for (size_t i = 0; i < defaults_.size(); ++i) row[old_.columns.size() + i] = evaluate(*defaults_[i]);
      visit_row(key, row);
    });
  }

  void rewrite() {
    Sorter sorter(execution_);
    const RowBuffers& encoded = execution_.buffers();
    for_each_extended_row([&](Bytes /*key*/, const Value* row) {
      writer_.encode_new(execution_, row);
      if (table_.primary_key() != nullptr) check_key_size(*table_.primary_key(), encoded.key);
      sorter.add(encoded.key, encoded.value);
    });
    table_.tree = or_fail(execution_.transaction().create_tree());
    fill_tree(execution_, table_.tree, sorter, table_, table_.primary_key());
    drop_trees(execution_.transaction(), old_);
    for (Index& index : table_.indexes) index.tree = {};
    for (Column& column : table_.columns) column.backfill.clear();
  }

  Execution& execution_;
  const Table& old_;
  Table& table_;
  TableWriter writer_;
  std::vector<const Expression*> defaults_;
};

}  // namespace

void migrate(Execution& execution, const Table* old, Table& table, Planner& planner) {
  if (table.primary_key() != nullptr) {
    table.row_ids = nullptr;
  } else if (!table.row_ids) {
    table.row_ids = execution.session().catalog.catalog().new_counter(1);
  }
  if (old == nullptr) {
    table.tree = or_fail(execution.transaction().create_tree());
  } else {
    Migration(execution, *old, table, planner).run();
  }
  for (Index& index : table.indexes) {
    if (index.is_primary()) index.tree = table.tree;
    if (index.tree == TreeId{}) build_index(execution, table, index);
  }
}

void drop_trees(Transaction& transaction, const Table& table) {
  or_fail(transaction.drop_tree(table.tree));
  for (const Index& index : table.indexes) {
    if (!index.is_primary()) or_fail(transaction.drop_tree(index.tree));
  }
}

}  // namespace spillway::sql
