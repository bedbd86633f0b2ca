#include "sql/ddl/migration.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/catalog/counter.h"
#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/online/online_build.h"
#include "sql/executor/owner_scope.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "txn/api/database_parts.h"

namespace spillway::sql {
namespace {

// Fields that are no longer used take a little room in every row, until a rewrite drops them.
constexpr size_t most_fields = 2 * max_columns;
constexpr io::Duration patience_with_doubts = std::chrono::seconds(60);

ObjectId primary_key_id(const Table& table) {
  return table.primary_key() == nullptr ? ObjectId{} : table.primary_key()->id;
}

void settle_row_ids(Execution& execution, Table& table) {
  if (table.primary_key() != nullptr) {
    table.row_ids = nullptr;
  } else if (!table.row_ids) {
    table.row_ids = execution.session().catalog.catalog().new_counter(table, 1);
  }
}

// An index whose keys have no room for a NULL that is now allowed has to be built anew.
void settle_index_formats(Table& table) {
  for (Index& index : table.indexes) {
    const auto may_be_null = [&](const IndexColumn& part) {
      return part.is_computed() || !table.columns[part.column].not_null;
    };
    for (const IndexColumn& part : index.columns) {
      if (may_be_null(part) && !part.is_nullable) index.tree = {};
    }
    if (index.tree != TreeId{}) continue;
    for (IndexColumn& part : index.columns) part.is_nullable = may_be_null(part);
  }
}

void create_index_trees(Transaction& transaction, Table& table) {
  for (Index& index : table.indexes) {
    if (index.tree != TreeId{}) continue;
    index.tree = index.is_primary() ? table.tree : or_fail(transaction.create_tree());
    index.is_sound = true;
  }
}

bool sets_a_sequence(const ColumnOrigin& origin) {
  if (origin.value == nullptr) return false;
  bool is_found = false;
  sql::visit(*origin.value, [&](const Expression& node) {
    is_found |= node.kind == ExpressionKind::external && node.name == "setval";
    return true;
  });
  return is_found;
}

class Migration {
 public:
  Migration(Execution& execution, const Alteration& alteration, Table& table)
      : execution_(execution),
        transaction_(execution.transaction()),
        alteration_(alteration),
        table_(table) {}

  void run(Planner& planner) {
    settle_row_ids(execution_, table_);
    if (table_.is_partitioned()) return change_empty_trees();
    if (needs_rewrite()) {
      forget_storage();
    } else {
      adapt_fields();
    }
    settle_index_formats(table_);
    find_unused_trees();
    // Even a RENAME rewrites a table that has too many fields.
    if (!unused_trees_.empty()) require_no_open_query(execution_.session(), old());
    // USING setval('t_id_seq', id) takes the sequence back, so an insert beside it would repeat an id.
    if (std::ranges::any_of(alteration_.origins, sets_a_sequence)) lock();

    RowConversion conversion(execution_, old(), table_, alteration_.origins, planner);
    if (conversion.has_work()) {
      BuildRegistry::Progress progress(execution_.session().catalog.catalog().builds(), subject());
      // No user's function runs here, but a check may call setval or set_config.
      std::optional<OwnerScope> as_owner;
      if (conversion.has_volatile_check()) as_owner.emplace(execution_, old(), OwnerScope::Confined::yes);
      execution_.session().search_path();  // Now, so that the helpers only read it.
      execution_.set_has_helpers(true);
      const absl::Cleanup alone = [this] { execution_.set_has_helpers(false); };
      assign(build_online(execution_, old().lock_tree(), follow_rows(), conversion, alteration_.final_mode,
                          unused_trees_, alteration_.sequences, progress));
    }
    lock();
    if (table_.tree != old().tree) note_rewrite();
    for (const TreeId tree : unused_trees_) or_fail(transaction_.drop_tree(tree));
  }

 private:
  const Table& old() const { return alteration_.old; }
  // A partitioned table has no rows to convert, and its partitions know it by its tree.
  void change_empty_trees() {
    table_.tree = old().tree;
    table_.fields = fresh_fields(table_);
    settle_index_formats(table_);
    create_index_trees(transaction_, table_);
    find_unused_trees();
    lock();
    for (const TreeId tree : unused_trees_) or_fail(transaction_.drop_tree(tree));
    if (alteration_.salvaged_rows == nullptr) return;
    follow_rows();  // That closes the feed.
    or_fail(transaction_.truncate_tree(table_.tree));
  }

  void lock() {
    or_fail(transaction_.lock_tree_before_dropping(old().lock_tree(), alteration_.final_mode, unused_trees_,
                                                   alteration_.sequences));
  }

  void note_rewrite() {
    using enum txn::Doubts::RewriteKind;
    CatalogView& catalog = execution_.session().catalog;
    catalog.note_rewrite(old().tree, table_.tree);
    const auto kind = alteration_.salvaged_rows != nullptr ? repair : keeps_keys() ? same_keys : other_keys;
    or_fail(txn::DatabaseParts::engine_of(catalog.catalog().database())
                .doubts()
                .note_rewrite(old().tree, table_.tree, kind, io::after(patience_with_doubts)));
  }

  bool keeps_keys() const {
    if (table_.primary_key() == nullptr || primary_key_id(old()) != primary_key_id(table_)) return false;
    return std::ranges::all_of(table_.primary_key()->columns, [&](const IndexColumn& part) {
      const ColumnOrigin& origin = alteration_.origins[part.column];
      return origin.column && origin.value == nullptr &&
             old().columns[*origin.column].type == table_.columns[part.column].type;
    });
  }

  ChangeFeed follow_rows() {
    if (alteration_.salvaged_rows != nullptr) return std::move(*alteration_.salvaged_rows);
    return or_fail(transaction_.follow_tree(old().tree));
  }

  bool any_origin(absl::FunctionRef<bool(const Dependencies&)> test) const {
    return std::ranges::any_of(alteration_.origins, [&](const ColumnOrigin& origin) {
      return origin.value != nullptr && test(origin.value->depends_on);
    });
  }

  bool needs_rewrite() const {
    const auto is_converted = [](const ColumnOrigin& origin) {
      return origin.column && origin.value != nullptr;
    };
    return table_.tree == TreeId{} || primary_key_id(old()) != primary_key_id(table_) ||
           std::ranges::any_of(alteration_.origins, is_converted) ||
           any_origin([](const Dependencies& uses) { return uses.is_volatile || uses.columns; }) ||
           old().fields.size() > most_fields;
  }

  void forget_storage() {
    table_.tree = {};
    for (Index& index : table_.indexes) index.tree = {};
    table_.fields = fresh_fields(table_);
  }

  // The rows stay as they are, so fields may only be retired and appended (W2 in sql/rows/row_format.h).
  void adapt_fields() {
    const std::span<const ColumnOrigin> origins = alteration_.origins;
    std::vector<RowField> appended;
    table_.fields = old().fields;
    for (RowField& field : table_.fields) {
      const auto origin = std::ranges::find(origins, field.column, &ColumnOrigin::column);
      if (origin == origins.end()) {
        field = {.type = field.type, .is_nullable = field.is_nullable, .is_retired = true};
        continue;
      }
      field.column = static_cast<uint16_t>(origin - origins.begin());
      if (field.is_retired || can_hold(field, table_.columns[field.column])) continue;
      field.is_retired = true;
      appended.push_back(fresh_field(table_, field.column));
    }
    Plan altering;  // A default's function must not change the table's definition meanwhile.
    altering.tables = altering.written_tables = {old().lock_tree()};
    const TransactionBlock::Use use(execution_.session().block, &altering);
    Evaluation evaluate(execution_);
    for (size_t position = 0; position < origins.size(); ++position) {
      if (origins[position].column) continue;
      RowField& field = appended.emplace_back(fresh_field(table_, static_cast<uint16_t>(position)));
      const Value value = evaluate(*origins[position].value);
      // Only an empty table can get a NOT NULL column without a default. But an older snapshot may still see
      // rows in it, and they need a value too.
      field.is_nullable |= value.is_null();
      field.backfill = stored_form(field, value);
    }
    table_.fields.insert(table_.fields.end(), appended.begin(), appended.end());
  }

  BuildSubject subject() const {
    const auto built = std::ranges::find(table_.indexes, TreeId{}, &Index::tree);
    return {execution_.session().backend_id(), execution_.settings().user().name,
            std::string(alteration_.command), table_.id,
            built == table_.indexes.end() ? ObjectId{} : built->id};
  }

  // In the order of RowConversion's targets.
  void assign(std::span<const TreeId> trees) {
    auto next = trees.begin();
    if (table_.tree == TreeId{}) table_.tree = *next++;
    for (Index& index : table_.indexes) {
      if (index.tree != TreeId{}) continue;
      index.tree = index.is_primary() ? table_.tree : *next++;
      index.is_sound = true;
    }
  }

  void find_unused_trees() {
    const std::vector<TreeId> kept = table_.trees();
    unused_trees_ = old().trees();
    std::erase_if(unused_trees_, [&](TreeId tree) { return std::ranges::count(kept, tree) > 0; });
  }

  Execution& execution_;
  Transaction& transaction_;
  const Alteration& alteration_;
  Table& table_;
  std::vector<TreeId> unused_trees_;  // Of the old table.
};

}  // namespace

void create_storage(Execution& execution, Table& table) {
  settle_row_ids(execution, table);
  settle_index_formats(table);
  table.fields = fresh_fields(table);
  table.tree = or_fail(execution.transaction().create_tree());
  create_index_trees(execution.transaction(), table);
}

void migrate(Execution& execution, const Alteration& alteration, Table& table, Planner& planner) {
  Migration(execution, alteration, table).run(planner);
}

}  // namespace spillway::sql
