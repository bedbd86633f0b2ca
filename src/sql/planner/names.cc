#include "sql/planner/names.h"

#include <algorithm>

#include "sql/expression/tree.h"
#include "sql/parser/identifiers.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {

const Expression* as_output(const Expression* value, const ResultColumn& output, Arena& arena) {
  return with_c_collation(with_domains(value, {output.domain, output.element_domain}, arena),
                          output.has_c_collation, arena);
}

NamedValues columns_of(const Table& table, Slot first, Arena& arena, RequirementId reading) {
  NamedValues columns;
  for (const Column& column : table.columns) {
    const auto position = static_cast<Slot>(columns.size());
    const Expression* value = make_column(first + position, column.type, column.name, arena);
    columns.push_back({column.name, with_domain(value, static_cast<uint32_t>(column.domain), arena),
                       static_cast<uint32_t>(table.id), table.number_of_column(position), false, reading});
  }
  return columns;
}

const NamedValue* find_named(std::span<const NamedValue> columns, std::string_view name) {
  check_for_interrupts();
  const NamedValue* found = nullptr;
  for (const NamedValue& column : columns) {
    if (column.name != name) continue;
    if (found != nullptr) fail(sqlstate::ambiguous_column, R"(column reference "{}" is ambiguous)", name);
    found = &column;
  }
  return found;
}

Names::Names(std::string alias, NamedValues columns, std::string_view schema)
    : tables_{{std::move(alias), columns, std::string(schema)}}, unqualified_(std::move(columns)) {}

// It shows the key, and no grant on a column covers it.
void Names::add_ctid(Slot key, Arena& arena, RequirementId reading) {
  tables_.front().system_columns.push_back({.name = "ctid",
                                            .value = make_column(key, TypeId::tid, "ctid", arena),
                                            .column_number = -1,
                                            .reading = reading});
}

void Names::add_system_column(std::string_view name, Slot slot, Arena& arena, RequirementId reading) {
  tables_.front().system_columns.push_back({.name = std::string(name),
                                            .value = make_column(slot, TypeId::oid, name, arena),
                                            .column_number = -1,
                                            .reading = reading});
}

void Names::add(const Names& other) {
  for (const Aliased& table : other.tables_) {
    check_for_interrupts();
    const auto collides = [&](const Aliased& own) {
      return own.alias == table.alias &&
             (own.schema == table.schema || own.schema.empty() || table.schema.empty());
    };
    if (std::ranges::any_of(tables_, collides)) {
      fail(sqlstate::duplicate_alias, R"(table name "{}" specified more than once)", table.alias);
    }
    tables_.push_back(table);
  }
  unqualified_.insert(unqualified_.end(), other.unqualified_.begin(), other.unqualified_.end());
}

void Names::set_witness(const Expression* witness) {
  for (Aliased& table : tables_) {
    if (table.witness == nullptr) table.witness = witness;
  }
}

void Names::replace_values(absl::FunctionRef<const Expression*(const NamedValue&)> replacement) {
  for (Aliased& table : tables_) {
    for (NamedValue& column : table.columns) column.value = replacement(column);
    for (NamedValue& column : table.present_columns) column.value = replacement(column);
    if (table.witness != nullptr) table.witness = replacement({"found", table.witness});
    table.system_columns.clear();  // Their slots would not follow the row.
  }
  for (NamedValue& column : unqualified_) column.value = replacement(column);
}

std::span<const NamedValue> Names::columns(std::string_view alias) const {
  if (alias.empty()) return unqualified_;
  const Aliased* table = find_table(alias);
  if (table == nullptr) fail(sqlstate::undefined_table, R"(missing FROM-clause entry for table "{}")", alias);
  return table->columns;
}

std::string Names::select_list(std::string_view alias) const {
  std::string list;
  for (const NamedValue& column : columns(alias)) {
    if (column.is_hidden) continue;
    check_for_interrupts();
    const auto is_same = [&](const NamedValue& own) {
      return own.value == column.value && own.name == column.name;
    };
    const auto table = std::ranges::find_if(
        tables_, [&](const Aliased& each) { return std::ranges::any_of(each.columns, is_same); });
    const bool is_merged = table == tables_.end();  // By USING.
    if (std::ranges::count(is_merged ? unqualified_ : table->columns, column.name, &NamedValue::name) > 1 ||
        (!is_merged && std::ranges::count(tables_, table->alias, &Aliased::alias) > 1))
      return {};
    list += fmt::format("{}{}{}", list.empty() ? "" : ", ",
                        is_merged ? "" : quote_identifier(table->alias) + ".", quote_identifier(column.name));
  }
  return list;
}

std::vector<std::string> Names::aliases() const {
  std::vector<std::string> all;
  for (const Aliased& table : tables_) all.push_back(table.alias);
  return all;
}

const NamedValue* Names::find(std::string_view alias, std::string_view name) const {
  if (!alias.empty() && find_table(alias) == nullptr) return nullptr;
  const NamedValue* found = find_named(columns(alias), name);
  if (found != nullptr) return found;
  for (const Aliased& table : tables_) {
    const NamedValue* own = find_named(table.system_columns, name);
    if (own == nullptr || (!alias.empty() && table.alias != alias)) continue;
    if (found != nullptr) fail(sqlstate::ambiguous_column, R"(column reference "{}" is ambiguous)", name);
    found = own;
  }
  return found;
}

const Names::Aliased* Names::find_table(std::string_view alias) const {
  const auto found = std::ranges::find(tables_, alias, &Aliased::alias);
  if (found == tables_.end()) return nullptr;
  if (std::ranges::find(found + 1, tables_.end(), alias, &Aliased::alias) != tables_.end()) {
    fail(sqlstate::ambiguous_alias, R"(table reference "{}" is ambiguous)", alias);
  }
  return &*found;
}

std::optional<std::span<const NamedValue>> Names::columns_in(std::string_view schema,
                                                             std::string_view relation) const {
  for (const Aliased& table : tables_) {
    if (table.schema == schema && table.alias == relation) return table.columns;
  }
  return std::nullopt;
}

}  // namespace spillway::sql
