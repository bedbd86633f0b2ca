// The methods of TableDraft that change or remove what a table has.

#include <algorithm>

#include "sql/catalog/index_withdrawal.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/dependents.h"
#include "sql/ddl/lookup.h"
#include "sql/ddl/table_draft.h"
#include "sql/expression/tree.h"
#include "sql/parser/deparse.h"
#include "sql/planner/definitions.h"
#include "sql/planner/table_rules.h"

namespace spillway::sql {
namespace {

bool has_part(const Index& index, size_t column) {
  return std::ranges::count(index.columns, column, &IndexColumn::column) > 0;
}

// In an expression or the predicate.
bool mentions(const Index& index, std::string_view column) {
  bool is_found = false;
  for_each_text_of(index, [&](const std::string& text) { is_found |= mentions_column(text, column); });
  return is_found;
}

// Whether each value of the one type is the same Value of the other, and has the same key.
bool is_widening(Type from, Type to) {
  if (from.is_array != to.is_array || from.id == TypeId::enumeration) return from == to;
  if (is_integer(from) && is_integer(to)) return declared_size(from) <= declared_size(to);
  const auto is_text = [](Type type) { return type.is(TypeId::text) || type.is(TypeId::varchar); };
  if (from.id != to.id && !(is_text(from) && is_text(to))) return false;
  if (from == to) return true;
  if (to.modifier == Type::no_modifier) return true;
  if (from.modifier == Type::no_modifier) return false;
  if (to.is(TypeId::numeric)) {
    return numeric_scale(from) == numeric_scale(to) && numeric_precision(from) <= numeric_precision(to);
  }
  const bool is_time = to.is(TypeId::timestamp) || to.is(TypeId::timestamp_tz);
  return (to.is(TypeId::varchar) || is_time) && from.modifier <= to.modifier;
}

void refuse_identity(const Column& column, const Table& table) {
  if (column.identity == Identity::none) return;
  fail(sqlstate::syntax_error, R"(column "{}" of relation "{}" is an identity column)", column.name,
       table.name);
}

}  // namespace

void TableDraft::drop_column(const ast::DropColumn& drop) {
  for (const std::string& generated : columns_generated_from(drop.column)) {
    if (!drop.cascade)
      fail(sqlstate::dependent_objects_still_exist,
           "cannot drop column {} of table {} because column {} depends on it", drop.column, table_.name,
           generated);
    drop_column({.column = generated, .cascade = true});
  }
  const size_t position = target_column(table_, drop.column);
  require_outside_partition_key(position, "drop");
  const std::string what = fmt::format("column {} of table {}", drop.column, table_.name);
  dropped_.push_back({{table_.id, table_.number_of_column(position)}, drop.cascade, what});
  const auto goes = [&](const Index& index) {
    return has_part(index, position) || std::ranges::count(index.included, position) > 0 ||
           mentions(index, drop.column);
  };
  for (const Index& index : table_.indexes) {
    if (goes(index)) dropped_.push_back({{index.id}, drop.cascade, what});
  }
  std::erase_if(table_.checks, [&](const Check& check) { return mentions_column(check.text, drop.column); });
  std::erase_if(table_.indexes, goes);
  for (Index& index : table_.indexes) {
    for (IndexColumn& part : index.columns)
      part.column -= part.column > position && !part.is_computed() ? 1 : 0;
    for (uint16_t& column : index.included) column -= column > position ? 1 : 0;
  }
  const int16_t number = table_.number_of_column(position);
  std::erase_if(table_.foreign_keys,
                [&](const ForeignKey& key) { return std::ranges::count(key.columns, number) > 0; });
  table_.dropped_numbers.insert(std::ranges::lower_bound(table_.dropped_numbers, number), number);
  table_.columns.erase(table_.columns.begin() + static_cast<ptrdiff_t>(position));
  origins_.erase(origins_.begin() + static_cast<ptrdiff_t>(position));
}

void TableDraft::make_room_for(std::string_view column) {
  require_unused_column_name(column);
  // It must not capture the bare name of a whole row in a trigger's WHEN.
  if (old_ && (column == "old" || column == "new")) rename_in_expressions({}, column);
  if (table_.columns.size() == max_columns) {
    fail(sqlstate::too_many_columns, "tables can have at most {} columns", max_columns);
  }
  if (table_.last_column_number() == max_column_number) {
    fail(sqlstate::too_many_columns, "tables can have at most {} columns, dropped ones included",
         max_column_number);
  }
}

void TableDraft::rename_column(std::string_view old_name, std::string_view new_name) {
  const size_t position = target_column(table_, old_name);
  require_unused_column_name(new_name);
  rename_in_expressions(old_name, new_name);
  table_.columns[position].name = new_name;
}

void TableDraft::rename_in_expressions(std::string_view old_name, std::string_view new_name) {
  const auto rename = [&](std::string& text) {
    text = deparse_renamed(StoredExpression(text).node(),
                           {table_.name, names_of_columns(table_), old_name, new_name});
  };
  std::ranges::for_each(table_.checks, rename, &Check::text);
  for (Column& column : table_.columns) {
    if (column.is_generated && !column.default_text.empty()) rename(column.default_text);
  }
  for (Index& index : table_.indexes) for_each_text_of(index, rename);
  for (Trigger& trigger : table_.triggers) {
    if (trigger.condition.empty()) continue;
    trigger.condition = deparse_renamed(StoredExpression(trigger.condition).node(),
                                        {.old_column = old_name, .new_column = new_name});
  }
}

// Stored text leaves the type of a literal to its surroundings. With a text for an integer, amount <= '500'
// would compare strings, and with an integer for a numeric, amount / 2 would round. So before a column gets
// another type, its default and its checks are written out as the catalog shows them. PostgreSQL keeps just
// that much.
void TableDraft::spell_out_types(size_t position) {
  const DefinitionWriter writer(execution_, *old_, Brackets::all, DefinitionWriter::IfUnreadable::fail);
  const auto spell_out = [&](std::string& text) {
    if (!mentions_column(text, table_.columns[position].name)) return;
    const StoredExpression shown(writer.expression(text), ParseTree::Origin::client);
    text = stored_text(shown.node(), *bind_over_row(shown.node(), *old_, planner_), table_, execution_);
  };
  std::ranges::for_each(table_.checks, spell_out, &Check::text);
  for (Index& index : table_.indexes) for_each_text_of(index, spell_out);
}

void TableDraft::spell_out_default(Column& column) {
  if (column.default_text.empty()) return;
  // Any other default has a type of its own.
  const StoredExpression written(column.default_text);
  if (!written.node().is<ast::Literal>() && !written.node().is<ast::Collate>()) return;
  const DefinitionWriter writer(execution_, *old_, Brackets::all, DefinitionWriter::IfUnreadable::fail);
  const std::optional<std::string> shown = writer.default_of(column);
  column.default_text =
      shown ? text_of_default(StoredExpression(*shown, ParseTree::Origin::client).node(), column) : "";
}

void TableDraft::respell_texts(absl::FunctionRef<void(std::string&, TextBinder)> respell) {
  const auto over_row = [&](std::string& text) {
    respell(text, [&](const ast::Expr& node, Planner& planner) { bind_over_row(node, table_, planner); });
  };
  std::ranges::for_each(table_.checks, over_row, &Check::text);
  for (Index& index : table_.indexes) for_each_text_of(index, over_row);
  for (Column& column : table_.columns) {
    if (column.default_text.empty()) continue;
    respell(column.default_text,
            [&](const ast::Expr& node, Planner& planner) { bind_conversion(node, table_, column, planner); });
  }
  for (Trigger& trigger : table_.triggers) {
    if (trigger.condition.empty()) continue;
    respell(trigger.condition,
            [&](const ast::Expr& node, Planner& planner) { bind_trigger_condition(node, table_, planner); });
  }
}

void TableDraft::set_type(const ast::SetColumnType& change) {
  const size_t position = target_column(table_, change.column);
  reject(table_.columns[position].is_generated || !columns_generated_from(change.column).empty(),
         "changing the type of a generated column, or of one that it uses");
  require_outside_partition_key(position, "alter");
  Column& column = table_.columns[position];
  ColumnOrigin& origin = origins_[position];
  const Type from = old_->columns[*origin.column].type;
  if (origin.value != nullptr || column.type != from) {
    fail(sqlstate::feature_not_supported, R"(cannot alter type of column "{}" twice)", column.name);
  }
  Column retyped;
  set_declared_type(retyped, change.type, execution_.session());
  follow_schema();
  const Type to = retyped.type;
  const bool changes_kind = to.unmodified() != from.unmodified();
  if (changes_kind) spell_out_types(position);
  // A bare NULL is a default only under a domain or a modifier, which the column may be about to lose.
  if (changes_kind || column.default_text == "NULL") spell_out_default(column);
  column.type = to;
  column.domain = retyped.domain;
  column.is_unchecked = false;
  if (change.using_value != nullptr) lock_all_referenced(execution_.session(), *change.using_value, table_);
  // The sequence of a serial column keeps its own type, until ALTER SEQUENCE.
  if (column.identity != Identity::none)
    alter_sequence_later(column.identity_sequence, SequenceOptions({}, to));

  const Expression* const kept = make_column(*origin.column, from, column.name, planner_.arena());
  const Expression* const value = change.using_value != nullptr
                                      ? bind_conversion(*change.using_value, *old_, column, planner_)
                                      : planner_.binder().coerce(kept, column.type, Coercion::assignment);
  if (value == nullptr) {
    fail(sqlstate::datatype_mismatch, R"(column "{}" cannot be cast automatically to type {})", column.name,
         to_string(column.type.unmodified()));
  }
  for (uint32_t read = 0; read < old_->columns.size(); ++read) {
    if (old_->columns[read].is_outdated &&
        reads_column(*value, [&](uint32_t other) { return other == read; }))
      fail_outdated_column(*old_, old_->columns[read]);
  }
  // Migration tools write USING c::type even where it says nothing.
  const Expression* operand = value;
  while (operand->kind == ExpressionKind::cast && is_widening(operand->argument(0).type, operand->type)) {
    operand = &operand->argument(0);
  }
  const bool is_kept = operand->kind == ExpressionKind::column && operand->index == *origin.column;
  if (!is_kept || !is_widening(from, column.type)) origin.value = planner_.fold(value);
  require_right_to_inlined_calls(scratch_, execution_.session());

  // The default must still make sense.
  if (!column.default_text.empty()) {
    const StoredExpression written(column.default_text);
    const Expression* const as_it_was = bind_default(written, old_->columns[*origin.column], planner_);
    const bool is_null = as_it_was->kind == ExpressionKind::constant && as_it_was->constant.is_null();
    if (!is_null && planner_.binder().coerce(as_it_was, column.type, Coercion::assignment) == nullptr) {
      fail(sqlstate::datatype_mismatch, R"(default for column "{}" cannot be cast automatically to type {})",
           column.name, to_string(column.type.unmodified()));
    }
    bind_default(written, column, planner_);
  }
  for (Index& index : table_.indexes) {
    if (to != from && mentions(index, column.name)) index.tree = {};
  }
  retyped_columns_.push_back({table_.id, table_.number_of_column(position)});
  if (dropped_.empty())
    require_changeable_type(execution_.schema(), retyped_columns_.back());  // Before a long rewrite.
}

void TableDraft::set_default(const ast::SetColumnDefault& change) {
  Column& column = table_.columns[target_column(table_, change.column)];
  refuse_identity(column, table_);
  if (column.is_generated)
    fail(sqlstate::syntax_error, R"(column "{}" of relation "{}" is a generated column)", column.name,
         table_.name);
  column.default_text = change.value == nullptr ? "" : text_of_default(*change.value, column);
}

void TableDraft::set_not_null(const ast::SetColumnNotNull& change) {
  const size_t position = target_column(table_, change.column);
  Column& column = table_.columns[position];
  if (!change.not_null) {
    refuse_identity(column, table_);
    if (table_.primary_key() != nullptr && has_part(*table_.primary_key(), position)) {
      fail(sqlstate::invalid_table_definition, R"(column "{}" is in a primary key)", column.name);
    }
  }
  column.not_null = change.not_null;
}

void TableDraft::drop_constraint(const ast::DropConstraint& drop) {
  const std::string_view name = drop.constraint;
  if (!has_constraint(name)) fail_undefined_constraint(name);
  if (const Index* index = table_.find_index(name); index != nullptr && index->is_constraint()) {
    dropped_.push_back(
        {{index->id}, drop.cascade, fmt::format("constraint {} on table {}", name, table_.name)});
  }
  std::erase_if(table_.checks, [&](const Check& check) { return check.name == name; });
  std::erase_if(table_.foreign_keys, [&](const ForeignKey& key) { return key.name == name; });
  std::erase_if(table_.indexes,
                [&](const Index& index) { return index.is_constraint() && index.name == name; });
}

void TableDraft::rename_constraint(std::string_view old_name, std::string_view new_name) {
  if (!has_constraint(old_name)) fail_undefined_constraint(old_name);
  if (const auto key = std::ranges::find(table_.foreign_keys, old_name, &ForeignKey::name);
      key != table_.foreign_keys.end()) {
    if (has_constraint(new_name)) fail_duplicate_constraint(new_name);
    key->name = new_name;
    return;
  }
  const auto check = std::ranges::find(table_.checks, old_name, &Check::name);
  if (check == table_.checks.end()) claim(new_name);
  if (has_constraint(new_name)) fail_duplicate_constraint(new_name);
  (check != table_.checks.end() ? check->name
                                : std::ranges::find(table_.indexes, old_name, &Index::name)->name) = new_name;
}

void TableDraft::validate_constraints() {
  for (const std::string_view name : validations_) {
    if (!has_constraint(name)) fail_undefined_constraint(name);
    if (const auto key = std::ranges::find(table_.foreign_keys, name, &ForeignKey::name);
        key != table_.foreign_keys.end()) {
      if (!std::exchange(key->is_valid, true)) unchecked_keys_.push_back(key->id);
      continue;
    }
    const auto check = std::ranges::find(table_.checks, name, &Check::name);
    if (check == table_.checks.end()) {
      fail(sqlstate::wrong_object_type,
           R"(constraint "{}" of relation "{}" is not a foreign key or check constraint)", name, table_.name);
    }
    check->is_valid = true;
  }
  // A new type may have left one without an operator. Otherwise one that no longer binds must not keep
  // another from being dropped.
  if (retyped_columns_.empty()) return;
  for (Index& index : table_.indexes) settle_key_types(index);
  for (const Check& check : table_.checks) bind_check(StoredExpression(check.text), table_, planner_);
}

void TableDraft::rename_table(std::string_view name) {
  claim(name);
  table_.name = name;
  rename_in_expressions({}, {});
}

void TableDraft::rename_index(std::string_view old_name, std::string_view new_name) {
  if (table_.find_index(old_name)->is_constraint()) return rename_constraint(old_name, new_name);
  claim(new_name);
  std::ranges::find(table_.indexes, old_name, &Index::name)->name = new_name;
}

void TableDraft::fail_undefined_constraint(std::string_view name) const {
  fail(sqlstate::undefined_object, R"(constraint "{}" of relation "{}" does not exist)", name, table_.name);
}

}  // namespace spillway::sql
