#include "sql/ddl/table_draft.h"

#include <algorithm>
#include <set>

#include "sql/ddl/columns.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/migration.h"
#include "sql/ddl/relation_rows.h"
#include "sql/executor/session_state.h"
#include "sql/expression/tree.h"
#include "sql/planner/table_rules.h"
#include "sql/types/interrupts.h"
#include "sql/types/name.h"

namespace spillway::sql {
namespace {

// Joins the three with underscores, shortening the longer of the first two until the name fits.
std::string compose_name(std::string_view table, std::string_view middle, std::string_view label) {
  const size_t room = max_name_bytes - label.size() - (middle.empty() ? 1 : 2);
  size_t table_bytes = table.size();
  size_t middle_bytes = middle.size();
  while (table_bytes + middle_bytes > room) --(table_bytes > middle_bytes ? table_bytes : middle_bytes);
  return fmt::format("{}_{}{}{}", truncated_name(table, table_bytes), truncated_name(middle, middle_bytes),
                     middle.empty() ? "" : "_", label);
}

}  // namespace

TableDraft::TableDraft(Execution& execution, ObjectId name_space, std::string_view new_name)
    : execution_(execution) {
  initialize(table_, execution.session(), name_space, new_name);
  follow_schema();
}

TableDraft::TableDraft(Execution& execution, std::shared_ptr<const Table> old)
    : execution_(execution), old_(std::move(old)), table_(*old_) {
  follow_schema();
  for (size_t position = 0; position < table_.columns.size(); ++position) {
    origins_.push_back({.column = static_cast<uint16_t>(position)});
  }
}

// A lock may have brought a type that the session had not seen.
void TableDraft::follow_schema() {
  scratch_.schema = execution_.session().catalog.schema();
  scratch_.search_path = execution_.session().search_path();
  planner_.binder().set_case_rules(case_rules_of(*scratch_.schema, table_.parent));
}

void TableDraft::add_column(const ast::ColumnDef& definition) {
  make_room_for(definition.name);
  const size_t position = table_.columns.size();
  Column& column = table_.columns.emplace_back(read_column(definition, execution_.session()));
  follow_schema();
  if (is_serial(definition) || definition.identity != nullptr) add_sequence(position, definition.identity);
  for (const ast::ConstraintDef& constraint : definition.constraints) add_constraint(constraint);
  if (!old_) {
    if (definition.default_value != nullptr) defaults_.emplace_back(position, definition.default_value);
    return;
  }
  if (column.is_generated) {
    set_generation(position, *definition.default_value);
    return origins_.push_back({.value = generated_from_old_row(position)});
  }
  if (definition.default_value != nullptr)
    column.default_text = text_of_default(*definition.default_value, column);
  origins_.push_back({.value = plan_default(column, planner_)});
  require_right_to_inlined_calls(scratch_, execution_.session());
}

void TableDraft::add_plain_column(std::string_view name, Type type, ObjectId domain) {
  make_room_for(name);
  require_fixed_fields(type, execution_.schema());
  if (const ObjectId definition = DeclaredType{type}.definition(); definition != ObjectId{})
    lock_type(execution_.session(), definition);
  if (domain != ObjectId{}) lock_type(execution_.session(), domain);
  table_.columns.push_back({.name = std::string(name), .type = as_column_type(type), .domain = domain});
}

std::string TableDraft::text_of_default(const ast::Expr& written, const Column& column) {
  const Expression& bound = *bind_default(written, column, planner_);
  // PostgreSQL does not keep such a default, which would hide that of a domain that the column gets later.
  if (bound.kind == ExpressionKind::constant && bound.constant.is_null() && column.domain == ObjectId{} &&
      column.type == column.type.unmodified())
    return {};
  return stored_text(written, bound, table_, execution_);
}

void TableDraft::require_unused_column_name(std::string_view name) const {
  check_column_name(name);
  if (!table_.find_column(name)) return;
  fail(sqlstate::duplicate_column, R"(column "{}" of relation "{}" already exists)", name, table_.name);
}

void TableDraft::set_on_commit(std::optional<ast::OnCommit> action) {
  if (!action) return;
  if (!is_temporary(table_.id))
    fail(sqlstate::invalid_table_definition, "ON COMMIT can only be used on temporary tables");
  table_.on_commit = static_cast<OnCommit>(*action);
}

void TableDraft::create() {
  for (const auto& [position, value] : defaults_) {
    if (Column& column = table_.columns[position]; column.is_generated) {
      set_generation(position, *value);
    } else {
      column.default_text = text_of_default(*value, column);
    }
  }
  copy_parts_of_models();
  if (!models_.empty()) require_no_relation_rows(table_, execution_.session());
  add_constraints();
  create_storage(execution_, table_);
  store();
}

bool TableDraft::changes_columns() const {
  return !retyped_columns_.empty() || table_.last_column_number() != old_->last_column_number() ||
         !std::ranges::equal(table_.columns, old_->columns, {}, &Column::name, &Column::name);
}

void TableDraft::alter(std::string_view command, LockMode final_mode, absl::FunctionRef<void()> when_stored) {
  if (changes_columns() && !old_->is_partition()) require_changeable_columns(*old_, execution_.session());
  add_constraints();
  validate_constraints();
  validate_before_locking();
  migrate(execution_, {command, *old_, origins_, final_mode, locks_of_changed_sequences()}, table_, planner_);
  execution_.session().catalog.refresh();
  const std::shared_ptr<const Schema> before = execution_.session().catalog.schema();
  store();
  when_stored();
  settle_dependents(before);
  settle_foreign_keys(old_->id);
}

void TableDraft::store() {
  record_dependencies(table_);
  const std::vector<ObjectId> ids = table_.ids();
  std::erase_if(table_.comments, [&](const Comment& comment) {
    return comment.on.column > 0 ? !table_.position_of_column(comment.on.column)
                                 : std::ranges::count(ids, comment.on.id) == 0;
  });
  execution_.session().catalog.store(std::move(table_));
}

void TableDraft::settle_dependents(const std::shared_ptr<const Schema>& before) {
  CatalogView& catalog = execution_.session().catalog;
  for (const auto& [id, options] : altered_sequences_) {
    Sequence sequence = identity_sequence(id);
    options.alter(sequence, catalog.catalog());
    catalog.store(std::move(sequence));
  }
  for (const Dropped& each : dropped_)
    drop_with_dependents(execution_.session(), {&each.address, 1}, each.cascade, each.what, before);
  // A view may have been made while the rows were being converted.
  for (const ObjectAddress column : retyped_columns_) require_changeable_type(*catalog.schema(), column);
}

void TableDraft::add_constraints() {
  using Kind = ast::ConstraintDef::Kind;
  for (const Kind kind : {Kind::check, Kind::primary_key, Kind::unique, Kind::foreign_key}) {
    for (const ast::ConstraintDef* constraint : constraints_) {
      if (constraint->kind != kind) continue;
      if (kind == Kind::check) {
        add_check(*constraint);
      } else if (kind == Kind::foreign_key) {
        add_foreign_key(*constraint);
      } else {
        add_key(*constraint);
      }
    }
  }
  std::ranges::sort(table_.checks, {}, &Check::name);
}

void TableDraft::add_check(const ast::ConstraintDef& constraint) {
  std::set<std::string_view> columns;
  const Expression& bound = *bind_check(*constraint.condition, table_, planner_);
  sql::visit(bound, [&](const Expression& node) {
    if (node.kind == ExpressionKind::column) columns.insert(node.name);
    return true;
  });
  std::string name(constraint.name);
  if (name.empty()) name = choose_name(columns.size() == 1 ? *columns.begin() : "", "check", false);
  if (has_constraint(name)) fail_duplicate_constraint(name);
  table_.checks.push_back({execution_.session().catalog.new_id(table_.parent), name,
                           stored_text(*constraint.condition, bound, table_, execution_),
                           !constraint.not_valid || !old_});
}

void TableDraft::require_no_primary_key() const {
  if (table_.primary_key() == nullptr) return;
  fail(sqlstate::invalid_table_definition, R"(multiple primary keys for table "{}" are not allowed)",
       table_.name);
}

void TableDraft::add_key(const ast::ConstraintDef& constraint) {
  check_for_interrupts();
  check_storage_options(constraint.storage_options);
  const bool is_primary = constraint.kind == ast::ConstraintDef::Kind::primary_key;
  if (is_primary) require_no_primary_key();
  if (!constraint.index.empty()) return adopt_index(constraint);
  std::vector<IndexColumn> columns = key_columns(constraint);
  // CREATE TABLE makes one index of constraints that say the same.
  const bool is_repeated = std::ranges::any_of(table_.indexes, [&](const Index& index) {
    return std::ranges::equal(index.columns, columns, {}, &IndexColumn::column, &IndexColumn::column) &&
           index.included == positions_of(constraint.included) &&
           index.equates_nulls == constraint.equates_nulls && index.is_constraint();
  });
  if (is_repeated && !old_ && constraint.name.empty()) return;
  insert_index({.name = std::string(constraint.name),
                .kind = is_primary ? IndexKind::primary_key : IndexKind::unique_constraint,
                .columns = std::move(columns),
                .included = positions_of(constraint.included),
                .equates_nulls = constraint.equates_nulls},
               {constraint.columns.begin(), constraint.columns.end()});
}

std::vector<IndexColumn> TableDraft::key_columns(const ast::ConstraintDef& constraint) const {
  const ast::Identifiers names = constraint.columns;
  std::vector<IndexColumn> columns;
  for (const std::string_view name : names) {
    check_for_interrupts();
    if (std::ranges::count(names, name) > 1) {
      fail(sqlstate::duplicate_column, R"(column "{}" appears twice in a key)", name);
    }
    columns.push_back({static_cast<uint16_t>(target_column(table_, name))});
  }
  return columns;
}

bool TableDraft::has_constraint(std::string_view name) const {
  const Index* index = table_.find_index(name);
  return (index != nullptr && index->is_constraint()) ||
         std::ranges::count(table_.checks, name, &Check::name) > 0 ||
         std::ranges::count(table_.foreign_keys, name, &ForeignKey::name) > 0;
}

void TableDraft::fail_duplicate_constraint(std::string_view name) const {
  fail(sqlstate::duplicate_object, R"(constraint "{}" for relation "{}" already exists)", name, table_.name);
}

// A name that this statement has taken from one of the table's indexes or sequences is free again.
bool TableDraft::try_claim(std::string_view name) {
  if (std::ranges::count(table_.names(), name) > 0) return false;
  const Object* holder = execution_.session().catalog.lock_name(table_.parent, name);
  return holder == nullptr || holder->id == table_.id || is_being_dropped(*holder);
}

void TableDraft::claim(std::string_view name) {
  if (!try_claim(name)) fail(sqlstate::duplicate_table, R"(relation "{}" already exists)", name);
}

std::string TableDraft::choose_name(std::string_view middle, std::string_view label, bool is_relation) {
  for (int attempt = 0;; ++attempt) {
    check_for_interrupts();
    std::string name = compose_name(table_.name, middle,
                                    attempt == 0 ? std::string(label) : fmt::format("{}{}", label, attempt));
    if (!has_constraint(name) && (!is_relation || try_claim(name))) return name;
  }
}

// pgbench sets fillfactor, which in PostgreSQL too changes nothing but the packing of pages. Schemas tune
// autovacuum, which has nothing to do here.
void check_storage_options(ast::List<ast::Option> options) {
  for (const ast::Option& option : options) {
    if (option.name != "fillfactor" && !option.name.starts_with("autovacuum_"))
      unsupported(fmt::format("the storage parameter {}", option.name));
  }
}

}  // namespace spillway::sql
