// The methods of TableDraft that add foreign keys, and check the rows against them.
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "sql/catalog/engine_errors.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/executor/foreign_key_checks.h"
#include "sql/executor/session_state.h"
#include "sql/expression/casts.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

std::vector<int16_t> numbers_of(const Table& table, std::span<const uint16_t> positions) {
  std::vector<int16_t> numbers;
  for (const uint16_t position : positions) numbers.push_back(table.number_of_column(position));
  return numbers;
}

// Without any columns it is the primary key, whose columns it then gives.
const Index& find_referenced_index(const Table& parent, std::vector<uint16_t>& columns) {
  if (columns.empty()) {
    if (parent.primary_key() == nullptr)
      fail(sqlstate::undefined_object, R"(there is no primary key for referenced table "{}")", parent.name);
    for (const IndexColumn& part : parent.primary_key()->columns) columns.push_back(part.column);
  }
  const bool repeats = std::set(columns.begin(), columns.end()).size() < columns.size();
  for (const Index& index : parent.indexes) {
    if (index.is_unique() && index.is_simple() && !repeats &&
        std::ranges::is_permutation(index.columns, columns, {}, &IndexColumn::column))
      return index;
  }
  fail(sqlstate::invalid_foreign_key,
       R"(there is no unique constraint matching given keys for referenced table "{}")", parent.name);
}

void require_comparable(const Table& child, const ForeignKey& key, const Table& parent) {
  for (size_t i = 0; i < key.columns.size(); ++i) {
    const Type own = child.columns[child.position_of_column(key.columns[i]).value()].type;
    const Type other = parent.columns[parent.position_of_column(key.parent_columns[i]).value()].type;
    if (can_refer(own, other)) continue;
    const std::string types =
        fmt::format("{} to {}", to_string(own.unmodified()), to_string(other.unmodified()));
    reject(can_cast(own, other, Coercion::implicit) || (is_moment(own) && is_moment(other)) ||
               (is_floating(own) && is_floating(other)),
           "a foreign key from " + types);
    fail(sqlstate::datatype_mismatch,
         R"(foreign key constraint "{}" cannot be implemented: it would refer from {})", key.name, types);
  }
}

bool assigns_to_child(const ForeignKey& key) {
  const auto resets = [](ReferentialRule rule) {
    return rule == ReferentialRule::set_null || rule == ReferentialRule::set_default;
  };
  return key.on_update == ReferentialRule::cascade || resets(key.on_update) || resets(key.on_delete);
}

}  // namespace

void TableDraft::add_foreign_key(const ast::ConstraintDef& constraint) {
  const ast::ReferenceDef& written = *constraint.reference;
  if (has_constraint(constraint.name)) fail_duplicate_constraint(constraint.name);
  const std::shared_ptr<const Table> other = lock_parent(written.parent);
  const Table& parent = other ? *other : table_;
  reject(parent.is_partitioned(), "a foreign key that refers to a partitioned table");
  const std::vector<uint16_t> columns = positions_of(constraint.columns);
  std::vector<uint16_t> parent_columns;
  for (const std::string_view name : written.columns)
    parent_columns.push_back(static_cast<uint16_t>(target_column(parent, name)));
  const Index& index = find_referenced_index(parent, parent_columns);
  if (other) {
    execution_.session().rights.require({other.get(), Privileges::references, nullptr,
                                         Requirement::Columns::listed, numbers_of(parent, parent_columns)});
  }
  if (columns.size() != parent_columns.size())
    fail(sqlstate::invalid_foreign_key,
         "number of referencing and referenced columns for foreign key disagree");
  reject(std::set(columns.begin(), columns.end()).size() < columns.size(),
         "a foreign key that has a column twice");

  ForeignKey key{
      .id = execution_.session().catalog.new_id(table_.parent),
      .name = constraint.name.empty()
                  ? choose_name(fmt::format("{}", fmt::join(constraint.columns, "_")), "fkey", false)
                  : std::string(constraint.name),
      .columns = numbers_of(table_, columns),
      .parent = parent.id,
      .parent_columns = numbers_of(parent, parent_columns),
      .parent_index = index.id,
      .on_update = static_cast<ReferentialRule>(written.on_update),
      .on_delete = static_cast<ReferentialRule>(written.on_delete),
      .matches_full = written.matches_full,
      .is_deferrable = constraint.is_deferrable,
      .is_initially_deferred = constraint.is_initially_deferred,
      .is_valid = !constraint.not_valid || !old_};
  for (const uint16_t column : positions_of(written.set_on_delete)) {
    const auto place = std::ranges::find(columns, column);
    if (place == columns.end())
      fail(sqlstate::invalid_column_reference,
           R"(column "{}" referenced in ON DELETE SET action must be part of foreign key)",
           table_.columns[column].name);
    key.set_on_delete.push_back(static_cast<uint16_t>(place - columns.begin()));
  }
  const auto is_generated = [&](uint16_t column) { return table_.columns[column].is_generated; };
  if (assigns_to_child(key) && std::ranges::any_of(columns, is_generated))
    fail(sqlstate::syntax_error, "the action of a foreign key cannot set a generated column");
  require_comparable(table_, key, parent);
  if (key.is_valid && old_) unchecked_keys_.push_back(key.id);
  table_.foreign_keys.push_back(std::move(key));
}

// The parent's writers have to leave, since their plans hold the old timing.
void TableDraft::set_deferrable(const ast::SetDeferrable& change) {
  if (!has_constraint(change.constraint)) fail_undefined_constraint(change.constraint);
  const auto key = std::ranges::find(table_.foreign_keys, change.constraint, &ForeignKey::name);
  if (key == table_.foreign_keys.end())
    fail(sqlstate::wrong_object_type, R"(constraint "{}" of relation "{}" is not a foreign key constraint)",
         change.constraint, table_.name);
  execution_.session().catalog.lock(key->parent, LockMode::sole_writer);
  key->is_deferrable = change.is_deferrable;
  key->is_initially_deferred = change.is_initially_deferred;
}

// Null if it is this table. Its writers have to leave, since their plans do not know of the new child.
std::shared_ptr<const Table> TableDraft::lock_parent(const ast::ObjectName& name) {
  SessionState& session = execution_.session();
  if (!old_ && name.name == table_.name) {
    const std::string_view own_schema = name_of_namespace(execution_.schema(), table_.parent);
    const bool is_found_first = is_temporary(table_.id) || session.current_schema() == own_schema ||
                                !session.namespace_of({}, name.name);
    if (name.schema.empty() ? is_found_first : name.schema == own_schema) return nullptr;
  }
  std::shared_ptr<const Table> parent =
      lock_table(session, name, LockMode::sole_writer, Privileges::references);
  return parent->id == table_.id ? nullptr : parent;
}

// If the statement leaves the rows as they are, readers need not wait for the check. For a key that is
// already enforced, nor need writers.
void TableDraft::validate_before_locking() {
  if (!dropped_.empty() || !retyped_columns_.empty() || table_.columns.size() != old_->columns.size()) return;
  CatalogView& catalog = execution_.session().catalog;
  std::erase_if(unchecked_keys_, [&](ObjectId id) {
    const ForeignKey& key = *std::ranges::find(table_.foreign_keys, id, &ForeignKey::id);
    const auto parent = std::static_pointer_cast<const Table>(catalog.lock(key.parent, LockMode::shared));
    if (!parent || std::ranges::count(parent->indexes, key.parent_index, &Index::id) == 0) return false;
    if (std::ranges::count(old_->foreign_keys, id, &ForeignKey::id) == 0)
      or_fail(execution_.transaction().lock_tree(old_->lock_tree(), LockMode::sole_writer));
    validate_reference({*old_, key, parent.get()}, execution_);
    return true;
  });
}

// The table has been stored, and is locked exclusively.
void TableDraft::settle_foreign_keys(ObjectId id) {
  if (unchecked_keys_.empty() && retyped_columns_.empty()) return;
  CatalogView& catalog = execution_.session().catalog;
  const std::shared_ptr<const Schema> before = catalog.schema();
  // By a forged dependency, it may have gone with one of its own columns.
  if (before->find<Table>(id) == nullptr)
    fail(sqlstate::data_corrupted, "the definition of the table is damaged");
  const Table& table = *before->find<Table>(id);
  std::vector<std::pair<const Table*, const ForeignKey*>> keys = before->foreign_keys_to(id);
  for (const ForeignKey& key : table.foreign_keys) keys.emplace_back(&table, &key);

  for (const auto& [holder, known] : keys) {
    const auto is_retyped = [&](ObjectId of, std::span<const int16_t> numbers) {
      return std::ranges::any_of(numbers, [&](int16_t number) {
        return std::ranges::count(retyped_columns_, ObjectAddress{of, number}) > 0;
      });
    };
    const bool has_new_type =
        is_retyped(holder->id, known->columns) || is_retyped(known->parent, known->parent_columns);
    const bool is_unchecked = std::ranges::count(unchecked_keys_, known->id) > 0;
    if (!has_new_type && !is_unchecked) continue;
    // In this mode no other statement can change a type on the other side meanwhile.
    const LockMode mode = has_new_type ? LockMode::alter : LockMode::shared;
    const auto child = std::static_pointer_cast<const Table>(catalog.lock(holder->id, mode));
    const auto parent = std::static_pointer_cast<const Table>(catalog.lock(known->parent, mode));
    if (!child || !parent) continue;
    const auto key = std::ranges::find(child->foreign_keys, known->id, &ForeignKey::id);
    if (key == child->foreign_keys.end()) continue;
    require_comparable(*child, *key, *parent);
    if (is_unchecked || (key->is_valid && table.tree != old_->tree))
      validate_reference({*child, *key, parent.get()}, execution_);
  }
}

}  // namespace spillway::sql
