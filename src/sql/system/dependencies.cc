#include "sql/system/dependencies.h"

#include "sql/system/relations.h"
#include "sql/system/row_writer.h"

namespace spillway::sql::system {
namespace {

constexpr DependencyKind of_partition{'P'};  // It is not stored, since a copy names its original.

struct CatalogAddress {
  int64_t catalog = 0;
  uint32_t oid = 0;
  int16_t column = 0;
};

CatalogAddress address_of(const Schema& schema, ObjectAddress address) {
  const auto oid = static_cast<uint32_t>(address.id);
  const Object* holder = schema.holder_of(address.id);
  if (holder == nullptr) return {oids::pg_class, oid};
  if (holder->kind() == ObjectKind::name_space) return {oids::pg_namespace, oid};
  if (holder->kind() == ObjectKind::type) return {oids::pg_type, static_cast<uint32_t>(holder->id)};
  if (holder->kind() == ObjectKind::function) return {oids::pg_proc, oid};
  if (holder->id == address.id) return {oids::pg_class, oid, address.column};
  const auto* table = holder->as<Table>();
  if (table != nullptr && std::ranges::count(table->triggers, address.id, &Trigger::id) > 0)
    return {oids::pg_trigger, oid};
  const bool is_plain_index =
      table != nullptr && std::ranges::any_of(table->indexes, [&](const Index& index) {
        return index.id == address.id && !index.is_constraint();
      });
  return {is_plain_index ? oids::pg_class : oids::pg_constraint, oid};
}

void add_dependency(RowWriter& writer, CatalogAddress from, CatalogAddress on, DependencyKind kind) {
  writer.add({{"classid", from.catalog},
              {"objid", from.oid},
              {"objsubid", from.column},
              {"refclassid", on.catalog},
              {"refobjid", on.oid},
              {"refobjsubid", on.column},
              {"deptype", std::string(1, static_cast<char>(kind))}});
}

void add_parts_of(RowWriter& writer, const Table& table) {
  const auto id = static_cast<uint32_t>(table.id);
  for (const Index& index : table.indexes) {
    const CatalogAddress part = address_of(writer.schema(), {index.id});
    if (index.is_constraint())
      add_dependency(writer, {oids::pg_class, part.oid}, part, DependencyKind::internal);
    if (index.inherited_from != ObjectId{})
      add_dependency(writer, part, address_of(writer.schema(), {index.inherited_from}), of_partition);
    for (const IndexColumn& key : index.columns)
      add_dependency(
          writer, part,
          {oids::pg_class, id, key.is_computed() ? int16_t{0} : table.number_of_column(key.column)},
          DependencyKind::automatic);
  }
  for (const Trigger& trigger : table.triggers)
    add_dependency(writer, address_of(writer.schema(), {trigger.id}), {oids::pg_class, id},
                   DependencyKind::automatic);
  for (const InheritedTrigger& trigger : table.inherited_triggers) {
    if (writer.schema().holder_of(trigger.inherited_from) == nullptr) continue;
    add_dependency(writer, {oids::pg_trigger, static_cast<uint32_t>(trigger.id)},
                   address_of(writer.schema(), {trigger.inherited_from}), of_partition);
  }
  for (const Check& check : table.checks)
    add_dependency(writer, {oids::pg_constraint, static_cast<uint32_t>(check.id)}, {oids::pg_class, id},
                   DependencyKind::automatic);
  for (size_t i = 0; i < table.columns.size(); ++i) {
    if (table.columns[i].default_text.empty()) continue;
    const int16_t number = table.number_of_column(i);
    add_dependency(writer, {oids::pg_attrdef, oid_of_default(table, number)}, {oids::pg_class, id, number},
                   DependencyKind::automatic);
  }
}

}  // namespace

uint32_t oid_of_default(const Table& table, int16_t column_number) {
  return static_cast<uint32_t>(static_cast<size_t>(table.id) * max_columns +
                               table.position_of_column(column_number).value_or(0));
}

void fill_dependencies(RowWriter& writer) {
  const Schema& schema = writer.schema();
  for (const Object* object : writer.objects()) {
    if (object->kind() == ObjectKind::name_space) continue;
    const CatalogAddress whole = address_of(schema, {object->id});
    add_dependency(writer, whole, address_of(schema, {object->parent}), DependencyKind::normal);
    const auto* table = object->as<Table>();
    const bool is_view = view_in(*object) != nullptr;
    if (table != nullptr) add_parts_of(writer, *table);
    if (is_view) add_dependency(writer, {oids::pg_rewrite, whole.oid}, whole, DependencyKind::internal);
    for (const auto& [from, on, kind] : object->dependencies) {
      CatalogAddress dependent = address_of(schema, from);
      const CatalogAddress needed = address_of(schema, on);
      if (is_view && from == ObjectAddress{object->id}) dependent = {oids::pg_rewrite, whole.oid};
      if (table != nullptr && from.column != 0 && needed.catalog != oids::pg_type)
        dependent = {oids::pg_attrdef, oid_of_default(*table, from.column)};
      add_dependency(writer, dependent, needed, kind);
    }
  }
}

void fill_rules(RowWriter& writer) {
  for (const Table* table : writer.tables()) {
    for (const Rule& rule : table->rules) {
      writer.add({{"oid", rule.id},
                  {"rulename", rule.name},
                  {"ev_class", table->id},
                  {"ev_type", rule.event == TriggerEvent::update ? "2" : "4"},
                  {"ev_enabled", "O"},
                  {"is_instead", true}});
    }
  }
  for (const Object* view : writer.objects()) {
    if (view_in(*view) == nullptr) continue;
    writer.add({{"oid", view->id},
                {"rulename", "_RETURN"},
                {"ev_class", view->id},
                {"ev_type", "1"},
                {"ev_enabled", "O"},
                {"is_instead", true}});
  }
}

}  // namespace spillway::sql::system
