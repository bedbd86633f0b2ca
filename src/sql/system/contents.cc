#include "sql/system/contents.h"

#include <algorithm>
#include <charconv>

#include "sql/catalog/partitions.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/user_type.h"
#include "sql/executor/session_state.h"
#include "sql/planner/definitions.h"
#include "sql/planner/system_relations.h"
#include "sql/system/acls.h"
#include "sql/system/builtins.h"
#include "sql/system/dependencies.h"
#include "sql/system/object_names.h"
#include "sql/system/partitions.h"
#include "sql/system/relations.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"

namespace spillway::sql::system {
namespace {

constexpr int64_t heap_method = 2;
using oids::btree_method;
constexpr int64_t default_collation = 100;
constexpr int64_t c_collation = 950;

template <typename Number>
Value array_over(const Index& index, RowWriter& writer, int32_t lower_bound, Number number) {
  std::vector<Value> numbers;
  for (const IndexColumn& column : index.columns) numbers.push_back(Value::of_integer(number(column)));
  return Array::pack(numbers, writer.arena(), lower_bound);
}

Value column_numbers(const Table& table, const Index& index, RowWriter& writer, int32_t lower_bound) {
  return array_over(index, writer, lower_bound, [&](const IndexColumn& key) {
    return key.is_computed() ? 0 : table.number_of_column(key.column);
  });
}

DefinitionWriter definitions_of(const Table& table, RowWriter& writer) {
  return {writer.execution(), table, Brackets::all};
}

std::string_view storage_letter(Type type) {
  return type.is(TypeId::numeric) ? "m" : declared_size(type) < 0 ? "x" : "p";
}

// How a value lies in PostgreSQL's rows. Tools print these two.
bool is_by_value(Type type) { return declared_size(type) > 0 && declared_size(type) <= 8; }

std::string_view alignment_of(Type type) {
  const int16_t size = declared_size(type.element());
  if (size == 8 || type.id == TypeId::interval) return "d";
  return type.is_array || size == 4 || size < 0 ? "i" : size == 2 ? "s" : "c";
}

std::string_view category_letter(Type type) {
  if (type.is_array) return "A";
  if (type.is(TypeId::enumeration)) return "E";
  if (type.has_named_rows()) return "C";
  if (type.is(TypeId::single_char)) return "Z";
  if (type.is(TypeId::record) || type.is(TypeId::void_type)) return "P";
  constexpr std::array letters{"B", "N", "S", "D", "T", "I", "U"};  // In the order of TypeCategory.
  return letters.at(static_cast<size_t>(category_of(type)));
}

// Calls `visit` with each table, each of its columns, and the column's number.
template <typename Visit>
void for_each_column(RowWriter& writer, Visit visit) {
  for (const Table* table : writer.tables()) {
    for (size_t i = 0; i < table->columns.size(); ++i)
      visit(*table, table->columns[i], table->number_of_column(i));
  }
}

void add_class(RowWriter& writer, Field oid, std::string_view name, std::string_view kind, size_t columns) {
  // We keep no statistics, for which -1 rows is PostgreSQL's word.
  writer.add({oid,
              {"relname", name},
              {"relkind", kind},
              {"relnatts", columns},
              {"relowner", oids::administrator},
              {"reltuples", Value::of_floating(-1)},
              {"relam", kind == "r"                  ? heap_method
                        : kind == "i" || kind == "I" ? btree_method
                                                     : 0},
              {"relpersistence", "p"},
              {"relispopulated", true},
              {"relhasrules", kind == "v"},
              {"relreplident", kind == "r" || kind == "p" ? "d" : "n"}});
}

void add_attribute(RowWriter& writer, Field relation, std::string_view name, Type type, size_t number) {
  writer.add({relation,
              {"attname", name},
              {"attnum", number},
              {"atttypid", oid_of(type)},
              {"atttypmod", reported_modifier(type)},
              {"attlen", declared_size(type)},
              {"attcollation", collation_of(type)},
              {"attstattarget", -1},
              {"attcacheoff", -1},
              {"attndims", type.is_array ? 1 : 0},
              {"attbyval", is_by_value(type)},
              {"attalign", alignment_of(type)},
              {"attstorage", storage_letter(type)},
              {"attislocal", true}});
}

// As in PostgreSQL, so that the numbers in pg_attribute have no gaps.
void add_dropped_attribute(RowWriter& writer, const Table& table, int16_t number) {
  writer.add({{"attrelid", table.id},
              {"attname", fmt::format("........pg.dropped.{}........", number)},
              {"attnum", number},
              {"attisdropped", true},
              {"atttypmod", -1},
              {"attlen", -1},
              {"attstorage", "p"},
              {"attislocal", true}});
}

void add_type(RowWriter& writer, Type type, std::string_view name) {
  writer.add({{"oid", oid_of(type)},
              {"typname", name},
              {"typnamespace", pg_catalog_id},
              {"typowner", oids::administrator},
              {"typlen", declared_size(type)},
              {"typtype", type.element() == TypeId::record || type.id == TypeId::void_type ? "p" : "b"},
              {"typcategory", category_letter(type)},
              {"typispreferred", is_preferred(type)},
              {"typbyval", is_by_value(type)},
              {"typalign", alignment_of(type)},
              {"typstorage", storage_letter(type)},
              {"typinput", conversion_function(type, "in")},
              {"typoutput", conversion_function(type, "out")},
              {"typreceive", conversion_function(type, "recv")},
              {"typsend", conversion_function(type, "send")},
              {"typisdefined", true},
              {"typdelim", ","},
              {"typtypmod", -1},
              {"typcollation", collation_of(type)}});
}

void add_constraint(RowWriter& writer, const Object& holder, ObjectId id, std::string_view name,
                    std::string_view kind) {
  writer.add({{"oid", id},
              {"conname", name},
              {"contype", kind},

              {"connamespace", holder.parent},
              {"confupdtype", " "},
              {"confdeltype", " "},
              {"confmatchtype", " "},
              {"conislocal", true},
              {"connoinherit", kind != "c"},
              {"convalidated", true}});
}

void add_type_of(RowWriter& writer, const Object& definition, Type values, std::string_view name) {
  add_type(writer, values, name);
  writer.amend(
      {{"typnamespace", definition.parent}, {"typowner", oid_of_role(writer.acl_of(definition).owner)}});
}

// Types whose names differ only in leading underscores share out the free names of that form, shortest first.
std::string name_of_array_type(const Schema& schema, const Object& element) {
  std::string name = element.name.substr(std::min(element.name.find_first_not_of('_'), element.name.size()));
  for (size_t waiting = 0;; name.insert(0, 1, '_')) {
    const Object* holder = schema.holder_of(element.parent, name);
    if (holder != nullptr && holder->name == name) {
      if (name.size() < element.name.size()) ++waiting;
    } else if (waiting > 0) {
      --waiting;
    } else if (name.size() > element.name.size()) {
      return name;
    }
  }
}

// Right after its element.
void add_array_type(RowWriter& writer, const Object& definition, Type element) {
  writer.amend({{"typarray", oid_of(element.array())}});
  add_type_of(writer, definition, element.array(), name_of_array_type(writer.schema(), definition));
  writer.amend({{"typelem", definition.id}});
}

void add_row_type(RowWriter& writer, const Object& definition) {
  const Type row{TypeId::record, static_cast<int32_t>(definition.id)};
  add_type_of(writer, definition, row, definition.name);
  if (definition.kind() == ObjectKind::type) writer.amend_rights(definition, "typowner", "typacl");
  writer.amend({{"typtype", "c"}, {"typrelid", definition.id}});
  add_array_type(writer, definition, row);
}

void add_user_type(RowWriter& writer, const UserType& type) {
  if (type.is_composite()) return add_row_type(writer, type);
  add_type_of(writer, type, type.type, type.name);
  writer.amend_rights(type, "typowner", "typacl");
  if (type.is_domain) {
    writer.amend({{"oid", type.id},
                  {"typtype", "d"},
                  {"typbasetype", oid_of(type.type)},
                  {"typtypmod", reported_modifier(type.type)},
                  {"typnotnull", type.not_null}});
    const Table table = as_table(type);
    if (const auto shown = definitions_of(table, writer).default_of(table.columns.front()))
      writer.amend(
          {{"typdefault", *shown}, {"typdefaultbin", expression_handle(table, table.columns.front())}});
    return;
  }
  writer.amend({{"typtype", "e"}});
  add_array_type(writer, type, type.type);
}

}  // namespace

int64_t collation_of(Type type) {
  if (type.id == TypeId::name) return c_collation;
  if (type.id == TypeId::single_char) return 0;
  return category_of(type.element()) == TypeCategory::string ? default_collation : 0;
}

Table as_table(const UserType& domain) {
  Table table;
  table.id = domain.id;
  table.columns = {{.name = "value", .type = domain.type, .default_text = domain.default_text}};
  table.checks = domain.checks;
  return table;
}

std::string expression_handle(const Table& table, const Column& column) {
  return fmt::format("{}, default of {}", static_cast<uint32_t>(table.id), column.name);
}

std::string expression_handle(const Table& table, const Check& check) {
  return fmt::format("{}, check {}", static_cast<uint32_t>(table.id), check.name);
}

std::string expression_handle(const Table& table, const Index& index) {
  return fmt::format("{}, key of {}", static_cast<uint32_t>(table.id), index.name);
}

std::string predicate_handle(const Table& table, const Index& index) {
  return fmt::format("{}, predicate of {}", static_cast<uint32_t>(table.id), index.name);
}

std::vector<IndexColumn> all_parts_of(const Index& index) {
  std::vector<IndexColumn> parts = index.columns;
  for (const uint16_t column : index.included) parts.push_back({column});
  return parts;
}

ObjectId table_of_handle(std::string_view handle) {
  uint32_t id = 0;
  std::from_chars(handle.begin(), handle.end(), id);
  return static_cast<ObjectId>(id);
}

std::optional<Type> described_type(int64_t oid) {
  for (const Type vector : {int2_vector, oid_vector}) {
    if (oid == oid_of(vector)) return vector;
  }
  return type_with_oid(oid);
}

void fill_classes(RowWriter& writer) {
  for (const SystemRelation& relation : all_relations()) {
    add_class(writer, {"oid", relation.oid}, relation.name, relation.oid >= oids::first_view ? "v" : "r",
              columns_of(relation, writer.execution().session()).size());
    writer.amend({{"relnamespace", relation.space}});
  }
  const auto add_stored = [&](const Object& holder, ObjectId id, std::string_view name, std::string_view kind,
                              size_t columns) {
    add_class(writer, {"oid", id}, name, kind, columns);
    writer.amend({{"relnamespace", holder.parent}});
    writer.amend_rights(holder, "relowner", "relacl");
    const auto* sequence = holder.as<Sequence>();
    const auto* table =
        writer.schema().find<Table>(sequence != nullptr ? sequence->owning_column().id : holder.id);
    if (table != nullptr && table->is_unlogged) writer.amend({{"relpersistence", "u"}});
    if (is_temporary(id)) writer.amend({{"relpersistence", "t"}});
    if (id == holder.id && sequence == nullptr) writer.amend({{"reltype", id}});
    if (id != holder.id) writer.amend({{"relacl", Value::null()}});
  };
  for (const Table* table : writer.tables()) {
    add_stored(*table, table->id, table->name, table->is_partitioned() ? "p" : "r",
               table->last_column_number());
    const bool has_partitions = !partitions_of(writer.schema(), *table).empty();
    writer.amend({{"relhassubclass", has_partitions}});
    if (table->definition) writer.amend({{"relkind", "m"}, {"relispopulated", table->is_populated}});
    if (table->has_full_identity) writer.amend({{"relreplident", "f"}});
    if (table->is_partition())
      writer.amend({{"relispartition", true}, {"relpartbound", bound_handle(*table)}});
    writer.amend({{"relhasindex", !table->indexes.empty()},
                  {"relhasrules", !table->rules.empty()},
                  {"relchecks", table->checks.size()}});
    // In PostgreSQL triggers enforce foreign keys, so psql and pg_dump look for none without this.
    writer.amend({{"relhastriggers", !table->triggers.empty() || !table->inherited_triggers.empty() ||
                                         !table->foreign_keys.empty() ||
                                         !writer.schema().foreign_keys_to(table->id).empty()}});
    for (const Index& index : table->indexes) {
      add_stored(*table, index.id, index.name, table->is_partitioned() ? "I" : "i",
                 all_parts_of(index).size());
      writer.amend(
          {{"relhassubclass", has_partitions}, {"relispartition", index.inherited_from != ObjectId{}}});
    }
  }
  for (const auto* type : writer.all<UserType>()) {
    if (!type->is_composite()) continue;
    add_stored(*type, type->id, type->name, "c", type->fields.size());
    writer.amend({{"relacl", Value::null()}});
  }
  for (const auto* view : writer.all<StoredView>()) {
    add_stored(*view, view->id, view->name, "v", view->columns.size());
    if (view->is_security_barrier)
      writer.amend(
          {{"reloptions", Array::pack({{Value::of_bytes("security_barrier=true")}}, writer.arena())}});
  }
  for (const auto* sequence : writer.all<Sequence>()) {
    add_stored(*sequence, sequence->id, sequence->name, "S", sequence_columns().size());
  }
}

void fill_attributes(RowWriter& writer) {
  const auto add_grants = [&](const Object& relation, size_t number) {
    writer.amend(
        {{"attacl", shown_acl(writer.acl_of(relation), writer.arena(), static_cast<int16_t>(number))}});
  };
  const auto add_all = [&](ObjectId relation, const auto& columns, bool not_null) {
    for (size_t number = 0; const auto& column : columns) {
      add_attribute(writer, {"attrelid", relation}, column.name, column.type, ++number);
      writer.amend({{"attnotnull", not_null}});
      if (const Object* stored = writer.schema().find<StoredView>(relation)) add_grants(*stored, number);
    }
  };
  for (const SystemRelation& relation : all_relations())
    add_all(ObjectId{relation.oid}, columns_of(relation, writer.execution().session()), false);
  for (const auto* type : writer.all<UserType>()) add_all(type->id, type->fields, false);
  for (const auto* view : writer.all<StoredView>()) add_all(view->id, view->columns, false);
  for (const auto* sequence : writer.all<Sequence>()) add_all(sequence->id, sequence_columns(), true);
  for_each_column(writer, [&](const Table& table, const Column& column, size_t number) {
    add_attribute(writer, {"attrelid", table.id}, column.name, column.type, number);
    writer.amend({{"attnotnull", column.not_null},
                  {"atthasdef", definitions_of(table, writer).default_of(column).has_value()}});
    if (table.is_partition()) writer.amend({{"attislocal", false}, {"attinhcount", 1}});
    add_grants(table, number);
    if (column.is_generated) writer.amend({{"attgenerated", "s"}});
    if (column.domain != ObjectId{}) writer.amend({{"atttypid", column.domain}, {"atttypmod", -1}});
    if (column.identity != Identity::none) {
      writer.amend({{"attidentity", column.identity == Identity::always ? "a" : "d"}});
    }
  });
  for (const Table* table : writer.tables()) {
    for (const int16_t number : table->dropped_numbers) add_dropped_attribute(writer, *table, number);
    for (const Index& index : table->indexes) {
      for (size_t number = 0; const IndexColumn& part : all_parts_of(index)) {
        add_attribute(writer, {"attrelid", index.id},
                      part.is_computed() ? "expr" : table->columns[part.column].name, type_of(*table, part),
                      ++number);
      }
    }
  }
}

void fill_defaults(RowWriter& writer) {
  for_each_column(writer, [&](const Table& table, const Column& column, size_t number) {
    if (definitions_of(table, writer).default_of(column)) {
      writer.add({{"oid", oid_of_default(table, static_cast<int16_t>(number))},
                  {"adrelid", table.id},
                  {"adnum", number},
                  {"adbin", expression_handle(table, column)}});
    }
  });
}

void fill_indexes(RowWriter& writer) {
  const auto option = [](const IndexColumn& column) {
    return (column.descending ? 1 : 0) | (column.nulls_first ? 2 : 0);
  };
  for (const Table* table : writer.tables()) {
    const auto collation = [&](const IndexColumn& key) { return collation_of(type_of(*table, key)); };
    const auto operator_class = [&](const IndexColumn& key) {
      return operator_class_of(type_of(*table, key));
    };
    for (const Index& index : table->indexes) {
      writer.add({{"indexrelid", index.id},
                  {"indrelid", table->id},
                  {"indnatts", all_parts_of(index).size()},
                  {"indnkeyatts", index.columns.size()},
                  {"indisunique", index.is_unique()},
                  {"indisprimary", index.is_primary()},
                  {"indnullsnotdistinct", index.equates_nulls},
                  {"indimmediate", true},
                  {"indisvalid", index.is_valid},  // pg_dump leaves out an index without it.
                  {"indcheckxmin", !index.is_sound},
                  {"indisready", true},
                  {"indislive", true},
                  {"indkey", column_numbers(*table, {.columns = all_parts_of(index)}, writer, 0)},
                  {"indcollation", array_over(index, writer, 0, collation)},
                  {"indclass", array_over(index, writer, 0, operator_class)},
                  {"indoption", array_over(index, writer, 0, option)}});
      if (!index.predicate.empty()) writer.amend({{"indpred", predicate_handle(*table, index)}});
      if (std::ranges::any_of(index.columns, &IndexColumn::is_computed))
        writer.amend({{"indexprs", expression_handle(*table, index)}});
    }
  }
}

void fill_constraints(RowWriter& writer) {
  for (const auto* domain : writer.all<UserType>()) {
    const Table table = as_table(*domain);
    for (const Check& check : table.checks) {
      add_constraint(writer, *domain, check.id, check.name, "c");
      writer.amend({{"contypid", domain->id}, {"conbin", expression_handle(table, check)}});
    }
  }
  for (const Table* table : writer.tables()) {
    const auto add = [&](const auto& part, std::string_view kind) {
      add_constraint(writer, *table, part.id, part.name, kind);
      writer.amend({{"conrelid", table->id}});
      if (part.inherited_from == ObjectId{}) return;
      // The original of a unique constraint may be a mere index.
      const Table* whole = writer.schema().owner_of(part.inherited_from);
      if (whole == nullptr || std::ranges::any_of(whole->indexes, [&](const Index& index) {
            return index.id == part.inherited_from && !index.is_constraint();
          }))
        return;
      writer.amend({{"conislocal", false}, {"coninhcount", 1}, {"connoinherit", false}});
      if (kind != "c") writer.amend({{"conparentid", part.inherited_from}});
    };
    for (const Index& index : table->indexes) {
      if (!index.is_constraint()) continue;
      add(index, index.is_primary() ? "p" : "u");
      writer.amend({{"conindid", index.id}, {"conkey", column_numbers(*table, index, writer, 1)}});
    }
    for (const Trigger& trigger : table->triggers) {
      if (!trigger.is_constraint) continue;
      add_constraint(writer, *table, trigger.id, trigger.name, "t");
      writer.amend({{"conrelid", table->id},
                    {"condeferrable", trigger.is_deferrable},
                    {"condeferred", trigger.is_initially_deferred}});
    }
    for (const ForeignKey& key : table->foreign_keys) {
      const auto letter = [](const ReferentialRule& rule) {
        return std::string_view(reinterpret_cast<const char*>(&rule), 1);
      };
      const auto array_of = [&](std::span<const int16_t> numbers) {
        std::vector<Value> values;
        for (const int16_t number : numbers) values.push_back(Value::of_integer(number));
        return Array::pack(values, writer.arena());
      };
      add(key, "f");
      writer.amend({{"condeferrable", key.is_deferrable},
                    {"condeferred", key.is_initially_deferred},
                    {"convalidated", key.is_valid},
                    {"conindid", key.parent_index},
                    {"confrelid", key.parent},
                    {"confupdtype", letter(key.on_update)},
                    {"confdeltype", letter(key.on_delete)},
                    {"confmatchtype", key.matches_full ? "f" : "s"},
                    {"conkey", array_of(key.columns)},
                    {"confkey", array_of(key.parent_columns)}});
      std::vector<int16_t> set;
      for (const uint16_t place : key.set_on_delete) {
        if (place < key.columns.size()) set.push_back(key.columns[place]);
      }
      if (!set.empty()) writer.amend({{"confdelsetcols", array_of(set)}});
    }
    for (const Check& check : table->checks) {
      add(check, "c");
      std::vector<Value> numbers;
      for (const size_t position : definitions_of(*table, writer).columns_of(check)) {
        numbers.push_back(Value::of_integer(table->number_of_column(position)));
      }
      writer.amend({{"convalidated", check.is_valid},
                    {"conbin", expression_handle(*table, check)},
                    {"conkey", numbers.empty() ? Value::null() : Array::pack(numbers, writer.arena())}});
    }
  }
}

void fill_tablespaces(RowWriter& writer) {
  writer.add(
      {{"oid", oids::default_tablespace}, {"spcname", "pg_default"}, {"spcowner", oids::administrator}});
}

void fill_types(RowWriter& writer) {
  for (const Type type : all_type_ids()) {
    if (type.is(TypeId::unknown)) continue;
    const std::string name(internal_name(type.id));
    add_type(writer, type, name);
    if (type.is(TypeId::void_type)) continue;
    writer.amend({{"typarray", oid_of(type.array())},
                  {"typelem", type.is(TypeId::name) ? oid_of(TypeId::single_char) : 0}});
    add_type(writer, type.array(), "_" + name);
    writer.amend({{"typelem", oid_of(type)}});
  }
  for (const auto* type : writer.all<UserType>()) add_user_type(writer, *type);
  for (const Table* table : writer.tables()) add_row_type(writer, *table);
  for (const auto* view : writer.all<StoredView>()) add_row_type(writer, *view);
  for (const Type type : {int2_vector, oid_vector}) {
    add_type(writer, type, to_string(type));
    writer.amend({{"typelem", oid_of(type.element())}});
  }
}

void fill_enum_labels(RowWriter& writer) {
  for (const auto* type : writer.all<UserType>()) {
    for (double order = 0; const EnumLabel& label : type->labels) {
      writer.add({{"oid", static_cast<uint32_t>(static_cast<size_t>(type->id) * max_enum_labels +
                                                static_cast<size_t>(order))},
                  {"enumtypid", type->id},
                  {"enumsortorder", Value::of_floating(++order)},
                  {"enumlabel", label.text}});
    }
  }
}

void fill_access_methods(RowWriter& writer) {
  writer.add({{"oid", heap_method}, {"amname", "heap"}, {"amtype", "t"}});
  writer.add({{"oid", btree_method}, {"amname", "btree"}, {"amtype", "i"}});
}

void fill_collations(RowWriter& writer) {
  // IMPORT FOREIGN SCHEMA copies a column's collation by name. Told "default", a PostgreSQL would take rows
  // that we have sorted by bytes to be in its own default order, and lose some of them in a merge join.
  for (const int64_t oid : {default_collation, c_collation}) {
    writer.add({{"oid", oid},
                {"collname", "C"},
                {"collnamespace", pg_catalog_id},
                {"collowner", oids::administrator},
                {"collprovider", "c"},
                {"collisdeterministic", true},
                {"collencoding", -1}});
    // Tools write COLLATE for a column whose collation has a locale of its own.
    if (oid == c_collation) writer.amend({{"collcollate", "C"}, {"collctype", "C"}});
  }
}

}  // namespace spillway::sql::system
