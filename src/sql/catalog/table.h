// The definition of a table, with all that belongs to it.
//   T1. Its defaults and checks name relations by id (references.h).
//   T2. The lock on lock_tree() stands for the whole table, its indexes included. A partitioned table and its
//       partitions have one such lock between them.
//   T3. A column keeps its number, and no other ever gets it. Drivers cache a column's name by that number,
//       and would otherwise write to the column that had moved up.
//   T4. A partitioned table holds no rows, so its trees stay empty. Each of its partitions has its columns,
//       in the same positions, and a copy of each of its constraints and valid indexes.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "spillway/keys.h"
#include "sql/catalog/object.h"
#include "sql/catalog/stored_view.h"
#include "sql/catalog/trigger.h"
#include "sql/types/type.h"

namespace spillway::sql {

class Counter;

inline constexpr size_t max_columns = 1600;
inline constexpr size_t max_column_number = INT16_MAX;

enum class Identity : uint8_t { none, always, by_default };

struct Column {
  std::string name;
  Type type;
  bool not_null = false;
  std::string default_text;  // SQL; empty if there is no default, and for an identity column.
  Identity identity = Identity::none;
  ObjectId identity_sequence{};
  ObjectId domain{};          // Zero unless it was declared with one.
  bool is_generated = false;  // Then `default_text` computes it from the other columns.
  // After an upgrade. See RU5 and RU3 in repair/rule_upgrade.h.
  bool is_outdated = false;
  bool is_unchecked = false;
};

// A place in the value of a stored row (sql/rows/row_format.h).
struct RowField {
  static constexpr uint16_t no_column = UINT16_MAX;

  bool operator==(const RowField&) const = default;

  uint16_t column = no_column;  // A position in Table::columns, unless that column was dropped.
  Type type;                    // The column's when the field was made.
  bool is_nullable = false;
  bool is_retired = false;  // New rows leave it blank: its column was dropped, or has a later field.
  // What it holds in rows that end before it. Empty if there are none, or if they have an earlier field for
  // it.
  std::string backfill;
};

// One part of an index's key: a column, or an expression over the row.
struct IndexColumn {
  static constexpr uint16_t computed = UINT16_MAX;

  bool operator==(const IndexColumn&) const = default;
  bool is_computed() const { return !expression.empty(); }

  uint16_t column = 0;  // A position in Table::columns, or `computed`.
  bool descending = false;
  bool nulls_first = false;
  bool is_nullable = false;     // The keys have room for NULL. That stays so if the column becomes NOT NULL.
  std::string expression = {};  // SQL.
  Type type = {};               // Of the expression.
  std::string operator_class = {};  // Only shown.
};

enum class IndexKind : uint8_t { primary_key, unique_constraint, unique, plain };

struct Index {
  bool is_primary() const { return kind == IndexKind::primary_key; }
  bool is_unique() const { return kind != IndexKind::plain; }
  // One of another method, such as GIN, has a name and a definition but no entries.
  bool is_built() const { return method == "btree" || method == "hash"; }
  // Whether every row has an entry, whose key holds just columns.
  bool is_simple() const {
    return predicate.empty() && is_built() && std::ranges::none_of(columns, &IndexColumn::is_computed);
  }
  bool is_constraint() const { return is_primary() || kind == IndexKind::unique_constraint; }

  ObjectId id{};
  std::string name;  // Also that of its constraint.
  IndexKind kind = IndexKind::plain;
  TreeId tree{};  // For the primary key, the table's own.
  std::vector<IndexColumn> columns;
  std::string predicate = {};           // SQL. Empty unless the index is partial.
  std::vector<uint16_t> included = {};  // Positions. They are only shown, since every scan fetches the row.
  std::string method = "btree";
  ObjectId inherited_from{};  // In a partition: the partitioned table's, of which it is the copy (T4).
  bool is_valid = true;       // Otherwise it is a partitioned table's, and a partition may lack its copy.
  // Otherwise it was found to disagree with its table. Until it is built anew no search uses it, and whatever
  // needs its word on a key fails.
  bool is_sound = true;
  bool equates_nulls = false;  // NULLS NOT DISTINCT.
};

struct Check {
  ObjectId id{};
  std::string name;
  std::string text;           // SQL.
  bool is_valid = true;       // Otherwise it was added as NOT VALID, and older rows may break it.
  ObjectId inherited_from{};  // As for an index.
};

// The letters are those of pg_constraint.
enum class ReferentialRule : char {
  no_action = 'a',
  restrict = 'r',
  cascade = 'c',
  set_null = 'n',
  set_default = 'd'
};

// It belongs to the child, the table that refers to the other.
struct ForeignKey {
  bool operator==(const ForeignKey&) const = default;

  ObjectId id{};
  std::string name;
  std::vector<int16_t> columns;  // By their numbers (T3), as are the parent's.
  ObjectId parent{};
  std::vector<int16_t> parent_columns;
  ObjectId parent_index{};  // A simple unique one, on just those columns.
  ReferentialRule on_update = ReferentialRule::no_action;
  ReferentialRule on_delete = ReferentialRule::no_action;
  bool matches_full = false;
  bool is_deferrable = false;
  bool is_initially_deferred = false;
  bool is_valid = true;       // As for a check.
  ObjectId inherited_from{};  // As for an index.
  // The places in `columns` that ON DELETE SET NULL or SET DEFAULT has named. Empty for all.
  std::vector<uint16_t> set_on_delete = {};
};

// DO INSTEAD NOTHING, the only kind that there is.
struct Rule {
  bool operator==(const Rule&) const = default;

  ObjectId id{};
  std::string name;
  TriggerEvent event = TriggerEvent::update;
};

// The letters are those of pg_partitioned_table.
enum class PartitionStrategy : char { none = 0, range = 'r', list = 'l' };

struct PartitionKey {
  PartitionStrategy strategy = PartitionStrategy::none;
  std::vector<int16_t> columns;  // By their numbers (T3).
};

// One value in FOR VALUES. The numbers are stored.
struct BoundValue {
  enum class Kind : uint8_t { minimum, value, maximum, null };

  Kind kind = Kind::value;
  std::string key;   // As in a primary key (sql/rows/key_format.h).
  std::string text;  // As a client in UTC sees it.
};

// What makes a table a partition.
struct PartitionBound {
  bool is_default() const { return from.empty() && listed.empty(); }

  ObjectId table{};  // The partitioned one. It keeps its tree for good.
  TreeId table_tree{};
  std::vector<BoundValue> from;  // These two have one for each column of the key.
  std::vector<BoundValue> to;
  std::vector<BoundValue> listed;
  bool is_leaving = false;  // PD3 in ddl/partitions.h.
};

enum class OnCommit : uint8_t { preserve_rows, delete_rows, drop };

struct Table final : ObjectOfKind<Table, ObjectKind::table, Object> {
  std::vector<std::string_view> names() const override;
  std::vector<ObjectId> ids() const override;
  size_t bytes() const override;
  // The same without the room that its columns and checks would need for longer names, or have to spare.
  size_t bytes_held() const;

  std::optional<size_t> find_column(std::string_view column_name) const;
  // What clients know a column by (T3). Everything else goes by its position in `columns`.
  int16_t number_of_column(size_t position) const;
  std::optional<size_t> position_of_column(int16_t number) const;
  size_t last_column_number() const { return columns.size() + dropped_numbers.size(); }
  const Index* find_index(std::string_view index_name) const;
  const Index* primary_key() const {
    return !indexes.empty() && indexes.front().is_primary() ? &indexes.front() : nullptr;
  }
  // Its own and those of its secondary indexes.
  std::vector<TreeId> trees() const;
  bool ignores(TriggerEvent event) const { return std::ranges::count(rules, event, &Rule::event) > 0; }
  bool is_partitioned() const { return partition_key.strategy != PartitionStrategy::none; }
  bool is_partition() const { return partition_of.table != ObjectId{}; }
  TreeId lock_tree() const { return is_partition() ? partition_of.table_tree : tree; }

  TreeId tree{};
  std::vector<Column> columns;
  std::vector<int16_t> dropped_numbers;  // Of the columns that it once had, ascending.
  std::vector<RowField> fields;
  std::vector<Index> indexes;  // The primary key, if there is one, comes first.
  std::vector<Check> checks;   // By name, the order in which they are tried.
  std::vector<ForeignKey> foreign_keys;
  std::vector<Trigger> triggers;  // By name, the order in which they fire.
  // One whose trigger has been dropped means nothing.
  std::vector<InheritedTrigger> inherited_triggers;
  std::vector<Rule> rules;
  std::shared_ptr<const StoredView> definition;  // Only of a materialized view. It has the table's id.
  bool is_populated = true;
  PartitionKey partition_key;
  PartitionBound partition_of;
  bool has_full_identity = false;                // REPLICA IDENTITY FULL.
  bool is_unlogged = false;                      // It only keeps FOR ALL TABLES from publishing it.
  OnCommit on_commit = OnCommit::preserve_rows;  // Only of a temporary one, so it is not stored.
  std::shared_ptr<Counter> row_ids;              // Gives the keys of a table without a primary key.
  // Whether this process has changed the primary key of any row (operators/row_lock.h).
  std::shared_ptr<std::atomic<bool>> has_moved_rows = std::make_shared<std::atomic<bool>>(false);
  // Whether this process has ever run FOR SHARE or FOR KEY SHARE on it (executor/row_shares.h).
  std::shared_ptr<std::atomic<bool>> has_shared_rows = std::make_shared<std::atomic<bool>>(false);
  // Whoever gives one of its rows a child holds this in mode `write`, so that LOCK IN EXCLUSIVE MODE can
  // wait.
  ExternalLock new_children;
};

// Calls `visit` for the SQL of each of its expressions, and of its predicate.
template <typename MaybeConstIndex, typename Visit>
void for_each_text_of(MaybeConstIndex& index, Visit visit) {
  for (auto& part : index.columns) {
    if (part.is_computed()) visit(part.expression);
  }
  if (!index.predicate.empty()) visit(index.predicate);
}

inline Type type_of(const Table& table, const IndexColumn& part) {
  return part.is_computed() ? part.type : table.columns[part.column].type;
}

// Whether a plan for the one writes the right rows into the other.
bool differ_only_in_names(const Table& one, const Table& other);
// Whether a text that named the old one and its columns, also by their positions, still means those.
bool has_kept_names(const Table& old, const Table& now);

// As a new table has them: one for each column that cannot be read back from the row's key.
std::vector<RowField> fresh_fields(const Table& table);
RowField fresh_field(const Table& table, uint16_t column);

// Null unless it is a view, materialized or not.
inline const StoredView* view_in(const Object& object) {
  const auto* table = object.as<Table>();
  return table != nullptr ? table->definition.get() : object.as<StoredView>();
}

}  // namespace spillway::sql
