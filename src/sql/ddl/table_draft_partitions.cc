// The methods of TableDraft that partition a table, and that keep a partition in line with its table (T4).
#include <algorithm>
#include <tuple>
#include <utility>

#include "sql/catalog/partitions.h"
#include "sql/catalog/references.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/session_state.h"
#include "sql/parser/deparse.h"
#include "sql/planner/indexes.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

constexpr size_t max_partition_columns = 32;

template <typename Part>
bool has_part_with_id(const std::vector<Part>& parts, ObjectId id) {
  return std::ranges::count(parts, id, &Part::id) > 0;
}

}  // namespace

void TableDraft::set_partition_key(const ast::PartitionKeyDef& key) {
  if (key.columns.size() > max_partition_columns)
    fail(sqlstate::too_many_columns, "cannot partition using more than {} columns", max_partition_columns);
  if (key.is_list && key.columns.size() > 1)
    fail(sqlstate::invalid_object_definition,
         R"(cannot use "list" partition strategy with more than one column)");
  table_.partition_key.strategy = key.is_list ? PartitionStrategy::list : PartitionStrategy::range;
  for (const std::string_view name : key.columns) {
    const std::optional<size_t> position = table_.find_column(name);
    if (!position)
      fail(sqlstate::undefined_column, R"(column "{}" named in partition key does not exist)", name);
    Index ordered{.columns = {{static_cast<uint16_t>(*position)}}};
    settle_key_types(ordered);
    table_.partition_key.columns.push_back(table_.number_of_column(*position));
  }
}

// Each partition enforces a unique index by itself, so equal keys must meet in one.
void TableDraft::require_partition_key_in(const Index& index) const {
  for (const uint16_t column : partition_columns(table_)) {
    if (!index.is_unique() || std::ranges::count(index.columns, column, &IndexColumn::column) > 0) continue;
    SqlError error(sqlstate::feature_not_supported,
                   "unique constraint on partitioned table must include all partitioning columns");
    error.detail =
        fmt::format(R"({} constraint on table "{}" lacks column "{}" which is part of the partition key.)",
                    index.is_primary() ? "PRIMARY KEY" : "UNIQUE", table_.name, table_.columns[column].name);
    throw error;
  }
}

void TableDraft::require_outside_partition_key(size_t position, std::string_view verb) const {
  if (std::ranges::count(partition_columns(table_), position) == 0) return;
  fail(sqlstate::invalid_table_definition,
       R"(cannot {} column "{}" because it is part of the partition key of relation "{}")", verb,
       table_.columns[position].name, table_.name);
}

// As in PostgreSQL 15, an identity is the table's alone.
void TableDraft::inherit_column(const Column& column) {
  make_room_for(column.name);
  Column& copy = table_.columns.emplace_back(column);
  copy.identity = Identity::none;
  copy.identity_sequence = {};
  copy.is_outdated = copy.is_unchecked = false;
  if (old_)
    origins_.push_back({.value = copy.is_generated ? generated_from_old_row(origins_.size())
                                                   : plan_default(copy, planner_)});
}

void TableDraft::add_column_options(const ast::ColumnDef& options) {
  reject(options.identity != nullptr, "an identity column in a partition");
  const size_t position = target_column(table_, options.name);
  reject(options.is_generated || (options.default_value != nullptr && table_.columns[position].is_generated),
         "a partition's own expression for a generated column");
  table_.columns[position].not_null |= options.not_null.value_or(false);
  if (options.default_value != nullptr) defaults_.emplace_back(position, options.default_value);
  for (const ast::ConstraintDef& constraint : options.constraints) add_constraint(constraint);
}

void TableDraft::attach_to(const Table& whole, const PartitionBound& bound) {
  table_.partition_of = bound;
  const auto is_generated_alike = [&](const Column& own, const Column& column) {
    return !own.is_generated || mean_the_same(own.default_text, column.default_text);
  };
  reject(!std::ranges::equal(table_.columns, whole.columns, is_generated_alike),
         "a partition's own expression for a generated column");
  for (const Check& check : old_ ? whole.checks : std::vector<Check>()) {
    const auto own = std::ranges::find(table_.checks, check.name, &Check::name);
    if (own == table_.checks.end())
      fail(sqlstate::datatype_mismatch, R"(child table is missing constraint "{}")", check.name);
    if (!mean_the_same(own->text, check.text))
      fail(sqlstate::datatype_mismatch,
           R"(child table "{}" has different definition for check constraint "{}")", table_.name, check.name);
  }
  inherit_parts(whole, Table());
}

void TableDraft::detach() {
  table_.partition_of = {};
  table_.inherited_triggers.clear();
  for (Index& index : table_.indexes) index.inherited_from = {};
  for (Check& check : table_.checks) check.inherited_from = {};
  for (ForeignKey& key : table_.foreign_keys) key.inherited_from = {};
}

void TableDraft::drop_copies_missing_in(const Table& whole, bool cascade) {
  const std::vector<ObjectId> kept = whole.ids();
  const auto goes = [&](const auto& part) {
    return part.inherited_from != ObjectId{} && std::ranges::count(kept, part.inherited_from) == 0;
  };
  for (const Index& index : table_.indexes) {
    if (goes(index))
      dropped_.push_back(
          {{index.id}, cascade, fmt::format("constraint {} on table {}", index.name, table_.name)});
  }
  std::erase_if(table_.indexes, goes);
  std::erase_if(table_.checks, goes);
  std::erase_if(table_.foreign_keys, goes);
}

void TableDraft::inherit_parts(const Table& whole, const Table& before) {
  for (const Check& check : whole.checks) inherit_check(check);
  for (const Index& index : whole.indexes) {
    if (!has_part_with_id(before.indexes, index.id)) inherit_index(index);
  }
  for (const ForeignKey& key : whole.foreign_keys) {
    if (!has_part_with_id(before.foreign_keys, key.id)) inherit_foreign_key(key, whole);
    ForeignKey* const copy = inherited_copy(table_.foreign_keys, key.id);
    if (key.is_valid && copy != nullptr && !std::exchange(copy->is_valid, true))
      unchecked_keys_.push_back(copy->id);
  }
}

void TableDraft::inherit_check(const Check& check) {
  Check* copy = inherited_copy(table_.checks, check.id);
  const auto namesake = std::ranges::find(table_.checks, check.name, &Check::name);
  if (copy == nullptr && namesake != table_.checks.end() && mean_the_same(namesake->text, check.text))
    copy = &*namesake;
  if ((copy == nullptr || copy->name != check.name) && has_constraint(check.name))
    fail_duplicate_constraint(check.name);
  if (copy == nullptr) {
    copy = &table_.checks.emplace_back(check);
    copy->id = execution_.session().catalog.catalog().new_id();
    copy->text = requalified(copy->text, table_);
  }
  copy->name = check.name;
  copy->is_valid |= check.is_valid || !old_;
  copy->inherited_from = check.id;
}

void TableDraft::inherit_index(const Index& index) {
  for (Index& own : table_.indexes) {
    if (own.inherited_from != ObjectId{} || !can_stand_for(own, index)) continue;
    own.inherited_from = index.id;
    return;
  }
  Index copy = index;
  copy.inherited_from = index.id;
  copy_index(std::move(copy), table_);
}

// Its columns are given by their positions in `original`.
void TableDraft::copy_index(Index copy, const Table& original) {
  if (copy.is_primary()) require_no_primary_key();
  const auto move_over = [&](uint16_t& position) {
    if (position != IndexColumn::computed)
      position = static_cast<uint16_t>(target_column(table_, original.columns[position].name));
  };
  std::ranges::for_each(copy.columns, move_over, &IndexColumn::column);
  std::ranges::for_each(copy.included, move_over);
  copy.name.clear();
  copy.tree = {};
  for_each_text_of(copy, [&](std::string& text) { text = requalified(text, table_); });
  std::vector<std::string> names;
  for (const IndexColumn& part : copy.columns)
    names.push_back(part.is_computed() ? name_of_index_key(StoredExpression(part.expression).node())
                                       : table_.columns[part.column].name);
  insert_index(std::move(copy), std::move(names));
}

// The referenced table is not locked. Those of its writers who look for children hold the lock of the
// partitioned table, for the sake of the key that is being copied.
void TableDraft::inherit_foreign_key(const ForeignKey& key, const Table& whole) {
  ForeignKey copy = key;
  for (int16_t& number : copy.columns)
    number = table_.number_of_column(whole.position_of_column(number).value());
  const auto is_alike = [&](ForeignKey own) {
    std::tie(own.id, own.name) = std::tie(copy.id, copy.name);
    return own == copy;
  };
  if (const auto own = std::ranges::find_if(table_.foreign_keys, is_alike);
      own != table_.foreign_keys.end()) {
    own->inherited_from = key.id;
    return;
  }
  copy.id = execution_.session().catalog.catalog().new_id();
  copy.inherited_from = key.id;
  if (has_constraint(copy.name))
    copy.name = choose_name(table_.columns[table_.position_of_column(copy.columns.front()).value()].name,
                            "fkey", false);
  if (old_) unchecked_keys_.push_back(copy.id);
  table_.foreign_keys.push_back(std::move(copy));
}

void TableDraft::attach_index(std::string_view name, const Table& whole, const Index& index) {
  Index& own = *std::ranges::find(table_.indexes, name, &Index::name);
  if (own.inherited_from == index.id) return;
  const auto refuse_if = [&](bool is_refused, SqlState state, std::string detail) {
    if (!is_refused) return;
    SqlError error(state,
                   fmt::format(R"(cannot attach index "{}" as a partition of index "{}")", name, index.name));
    error.detail = std::move(detail);
    throw error;
  };
  refuse_if(inherited_copy(table_.indexes, index.id) != nullptr, sqlstate::object_not_in_prerequisite_state,
            fmt::format(R"(Another index is already attached for partition "{}".)", table_.name));
  refuse_if(own.inherited_from != ObjectId{}, sqlstate::object_not_in_prerequisite_state,
            fmt::format(R"(Index "{}" is already attached to another index.)", name));
  refuse_if(table_.partition_of.table != whole.id, sqlstate::object_not_in_prerequisite_state,
            fmt::format(R"(Index "{}" is not an index on any partition of table "{}".)", name, whole.name));
  refuse_if(!can_stand_for(own, index), sqlstate::invalid_object_definition,
            "The index definitions do not match.");
  own.inherited_from = index.id;
}

bool TableDraft::can_stand_for(const Index& own, const Index& index) {
  const auto is_same_part = [&](const IndexColumn& one, const IndexColumn& other) {
    return one.column == other.column && mean_the_same(one.expression, other.expression);
  };
  const bool fits_kind =
      own.kind == index.kind || (index.kind == IndexKind::unique && own.kind == IndexKind::unique_constraint);
  return fits_kind && own.is_sound && own.method == index.method &&
         own.equates_nulls == index.equates_nulls && own.included == index.included &&
         std::ranges::equal(own.columns, index.columns, is_same_part) &&
         mean_the_same(own.predicate, index.predicate);
}

// Either may be empty. pg_dump spells out what a user leaves unsaid, so the texts may differ.
bool TableDraft::mean_the_same(const std::string& own_text, std::string text) {
  if (own_text.empty() || text.empty() || own_text == text) return own_text == text;
  text = requalified(text, table_);
  const auto bound = [&](const std::string& stored) {
    return planner_.fold(bind_over_row(StoredExpression(stored).node(), table_, planner_));
  };
  return matches_index_expression(*bound(own_text), *bound(text), 0);
}

}  // namespace spillway::sql
