// Defaults, checks, and the expressions and predicates of indexes are SQL text, in which a relation's id
// stands for its name: `nextval('16390')`. A view is the text of its query, with the id and the columns that
// each relation in it had when the view was made.
//
// The records lie in the engine's first tree, and are read once, when a primary takes over. DDL writes them
// as part of its transaction.
//
//   Key                                         Value
//   v, four zeros                               The catalog's format, which is 5. A later one is refused
//   d, the object's id (4)                      The format, the kind, what all objects have, and the fields
//                                               of the kind
//   c, the counter's id (4)                     The format, and the position from which a sequence, a
//                                               table's row ids or the object ids (counter 0) go on after a
//                                               crash
//   f, four zeros                               The replication slots, and the trees of the change feed
//                                               (sql/feed/feed_record.h)
//   n, the parent's id (4), a name              Never stored. DDL locks this key to claim the name
//   r, a user's name, or nothing for all users  The defaults of ALTER ROLE and ALTER DATABASE: a database's
//                                               name, a setting and its value for each
//   s                                           The defaults of ALTER SYSTEM, in the same form
//   u, a role's name                            Its attributes, memberships and password verifier. Users of
//                                               0.2.0 have one byte of rights instead of the first two
//   g, an object's id (4)                       Its owner and grants. With a kind and a role after the id,
//                                               default privileges in that schema or database
//   w, a tree's id (8)                          Nothing. The tree is a temporary table's, and the next
//                                               primary drops it
//   h, x                                        The signed head, and the marks of rows that it leaves out
//
// Versions 0.1.0 and 0.2.0 stored only tables, under `t`, in formats 1 to 4. While there is no `v`, a
// primary converts those in memory (`catalog_upgrade.h`), so it opens even on a full log. It writes the
// objects at once if it can, and otherwise before the first DDL. It writes `v` last, so a crash only repeats
// the work.
#include "sql/catalog/records.h"

#include <algorithm>

#include "sql/catalog/engine_errors.h"
#include "sql/catalog/partitions.h"
#include "sql/catalog/publication.h"
#include "sql/catalog/record_fields.h"
#include "sql/catalog/sequence.h"
#include "sql/catalog/stored_function.h"
#include "sql/catalog/stored_view.h"
#include "sql/catalog/table_check.h"
#include "sql/catalog/user_type.h"

namespace spillway::sql {

namespace {

using namespace record_fields;

// 0.4.0 added it to the format of an object that calls set_config(). It no longer means anything.
constexpr uint8_t mark_of_known_authors = 0x80;

// Each layout is written down once, in a function fields() that serves a Writer and a Reader alike.
template <typename Given, typename Wanted>
concept MaybeConst = std::same_as<std::remove_const_t<Given>, Wanted>;

void fields(auto& io, MaybeConst<Type> auto& type) { io(type.id, type.modifier, type.is_array); }
void fields(auto& io, MaybeConst<ObjectAddress> auto& address) { io(address.id, address.column); }
void fields(auto& io, MaybeConst<ObjectDependency> auto& dependency) {
  io(dependency.from, dependency.on, dependency.kind);
}
void fields(auto& io, MaybeConst<Comment> auto& comment) { io(comment.on, comment.text); }

void fields(auto& io, MaybeConst<Object> auto& object) {
  io(object.id, object.parent, object.name, object.dependencies, object.comments);
}

void fields(auto& io, MaybeConst<DatabaseEntry> auto& database) { io(database.case_rules); }

void fields(auto& io, MaybeConst<Column> auto& column) {
  io(column.name, column.type, column.not_null, column.default_text, column.identity,
     column.identity_sequence, column.domain);
}

void fields(auto& io, MaybeConst<RowField> auto& field) {
  io(field.column, field.type, field.is_nullable, field.is_retired, field.backfill);
}

void fields(auto& io, MaybeConst<IndexColumn> auto& key) {
  io(key.column, key.descending, key.nulls_first, key.is_nullable, key.expression, key.type,
     key.operator_class);
}
void fields(auto& io, MaybeConst<Index> auto& index) {
  io(index.id, index.name, index.kind, index.tree, index.columns, index.predicate, index.included,
     index.method, index.inherited_from, index.is_valid, index.is_sound);
}
void fields(auto& io, MaybeConst<Check> auto& check) {
  io(check.id, check.name, check.text, check.is_valid, check.inherited_from);
}

void fields(auto& io, MaybeConst<ForeignKey> auto& key) {
  io(key.id, key.name, key.columns, key.parent, key.parent_columns, key.parent_index, key.on_update,
     key.on_delete, key.matches_full, key.is_deferrable, key.is_initially_deferred, key.is_valid,
     key.inherited_from);
}

void fields(auto& io, MaybeConst<PartitionKey> auto& key) { io(key.strategy, key.columns); }
void fields(auto& io, MaybeConst<BoundValue> auto& value) { io(value.kind, value.key, value.text); }

void fields(auto& io, MaybeConst<PartitionBound> auto& bound) {
  io(bound.table, bound.table_tree, bound.from, bound.to, bound.listed);
}

void fields(auto& io, MaybeConst<Trigger> auto& trigger) {
  io(trigger.id, trigger.name, trigger.function, trigger.type, trigger.enabled, trigger.columns,
     trigger.condition, trigger.condition_columns, trigger.arguments, trigger.is_constraint,
     trigger.is_deferrable, trigger.is_initially_deferred);
}

void fields(auto& io, MaybeConst<InheritedTrigger> auto& trigger) {
  io(trigger.id, trigger.inherited_from, trigger.enabled);
}

void fields(auto& io, MaybeConst<Table> auto& table) {
  io(table.tree, table.columns, table.dropped_numbers, table.fields, table.indexes, table.checks,
     table.foreign_keys);
  io(table.triggers);
  if (table.primary_key() == nullptr) io(table.row_ids);
  io(table.partition_key, table.partition_of);
  io.in_one_byte(table.has_full_identity, table.partition_of.is_leaving);
}

void fields(auto& io, MaybeConst<Publication> auto& publication) {
  io(publication.key, publication.has_all_tables, publication.tables, publication.actions,
     publication.via_root);
}

void fields(auto& io, MaybeConst<Sequence> auto& sequence) {
  auto& range = sequence.range;
  io(sequence.type, sequence.start, range.step, range.minimum, range.maximum, range.cycles, sequence.cache,
     sequence.counter);
}

void fields(auto& io, MaybeConst<ViewColumn> auto& column) { io(column.name, column.type); }
void fields(auto& io, MaybeConst<RelationBinding::Column> auto& column) { io(column.number, column.name); }

void fields(auto& io, MaybeConst<RelationBinding> auto& binding) {
  io(binding.offset, binding.has_alias, binding.relation, binding.schema, binding.name, binding.columns);
}

void fields(auto& io, MaybeConst<EnumLabel> auto& label) { io(label.rank, label.text); }

void fields(auto& io, MaybeConst<DeclaredType> auto& declared) { io(declared.type, declared.domain); }
void fields(auto& io, MaybeConst<FunctionSetting> auto& setting) { io(setting.name, setting.value); }

void fields(auto& io, MaybeConst<FunctionParameter> auto& parameter) {
  io(parameter.name, parameter.declared, parameter.mode, parameter.default_text);
}

void fields(auto& io, MaybeConst<StoredFunction> auto& function) {
  io(function.key, function.parameters, function.result, function.returns_set, function.returns_trigger,
     function.is_procedure, function.language, function.body, function.volatility, function.is_strict,
     function.is_security_definer, function.settings, function.is_leakproof, function.parallel, function.cost,
     function.rows);
}

void fields(auto& io, MaybeConst<UserType::Field> auto& field) { io(field.name, field.type); }

void fields(auto& io, MaybeConst<UserType> auto& type) {
  io(type.type, type.is_domain, type.labels, type.fields, type.not_null, type.default_text, type.checks);
}

void fields(auto& io, MaybeConst<TypeBinding> auto& binding) { io(binding.offset, binding.type); }

void fields(auto& io, MaybeConst<RowBinding> auto& binding) { io(binding.definition, binding.fields); }

void fields(auto& io, MaybeConst<StoredView> auto& view) {
  io(view.query, view.rows, view.columns, view.bindings, view.types, view.id_offsets);
  bool unused = false;  // 0.4.0 has set it for some materialized views.
  io.in_one_byte(view.is_mergeable, view.has_standard_rows, unused, view.is_security_barrier);
  if (!view.has_standard_rows) return;
  for (auto& column : view.columns) io(column.domain);
}

void fields(auto& io, MaybeConst<Rule> auto& rule) { io(rule.id, rule.name, rule.event); }

// These end a record, which may also stop short of them.
void later_fields(auto& io, MaybeConst<Table> auto& table) {
  for (auto& column : table.columns)
    io.in_one_byte(column.is_generated, column.is_outdated, column.is_unchecked);
  for (auto& index : table.indexes) io(index.equates_nulls);
  for (auto& key : table.foreign_keys) io(key.set_on_delete);
  for (auto& trigger : table.triggers) io(trigger.old_table, trigger.new_table);
  io(table.rules);
  if (table.is_partition()) io.unless_empty(table.inherited_triggers);
}

void later_fields(auto& io, MaybeConst<StoredFunction> auto& function) {
  auto& aggregate = function.aggregate;
  io(aggregate.step, aggregate.finish, aggregate.state, aggregate.has_initial, aggregate.initial);
}

void fields(auto& io, MaybeConst<ColumnList> auto& list) { io(list.table, list.numbers); }

void later_fields(auto& io, MaybeConst<Publication> auto& publication) {
  io.unless_empty(publication.column_lists);
}

struct Writer {
  void operator()(const auto&... values) { (put(values), ...); }
  void unless_empty(const auto& list) {
    if (!list.empty()) put(list);
  }
  void in_one_byte(bool first, bool second, bool third = false, bool fourth = false) {
    out.put<uint8_t>((first ? 1 : 0) | (second ? 2 : 0) | (third ? 4 : 0) | (fourth ? 8 : 0));
  }

  void put(bool flag) { out.put<uint8_t>(flag); }
  void put(const std::string& text) { out.put_sized(text); }
  void put(const std::shared_ptr<Counter>& counter) { out.put(counter->id()).put(counter->first()); }

  template <typename Item>
  void put(const std::vector<Item>& items) {
    out.put(static_cast<uint32_t>(items.size()));
    for (const Item& item : items) put(item);
  }

  template <typename Other>
  void put(const Other& value) {
    if constexpr (std::is_scalar_v<Other>) {
      out.put(value);
    } else {
      fields(*this, value);
    }
  }

  Encoder out;
};

struct Reader {
  void operator()(auto&... values) { (get(values), ...); }
  // For a list after which the record has fewer bytes than a list's count takes.
  void unless_empty(auto& list) {
    if (in.rest().size() >= sizeof(uint32_t)) get(list);
  }
  void in_one_byte(std::same_as<bool> auto&... flags) {
    unsigned bits = in.get<uint8_t>();
    for (bool* flag : {&flags...}) {
      *flag = (bits & 1) != 0;
      bits >>= 1;
    }
  }

  void get(bool& flag) { flag = get_flag(in); }
  void get(std::string& text) { text = get_string(in); }

  void get(std::shared_ptr<Counter>& counter) {
    const auto id = in.get<ObjectId>();
    counter = counters(id, in.get<int64_t>());
  }

  template <typename Item>
  void get(std::vector<Item>& items) {
    items = get_list(in, [this](Decoder&) {
      Item item{};
      get(item);
      return item;
    });
  }

  template <typename Other>
  void get(Other& value) {
    if constexpr (std::is_scalar_v<Other>) {
      value = in.get<Other>();
    } else {
      fields(*this, value);
    }
  }

  template <typename Kind>
  std::shared_ptr<Object> object() {
    auto made = std::make_shared<Kind>();
    get<Object>(*made);
    if constexpr (requires { fields(*this, *made); }) get(*made);
    if constexpr (requires { later_fields(*this, *made); }) {
      if (!in.at_end()) later_fields(*this, *made);
    }
    if constexpr (std::same_as<Kind, Table>) {
      if (in.rest().size() == sizeof(uint8_t)) {  // A view's definition is longer.
        get(made->is_unlogged);
      } else if (!in.at_end()) {
        made->definition = std::static_pointer_cast<const StoredView>(object<StoredView>());
        get(made->is_populated);
      }
    }
    return made;
  }

  std::shared_ptr<Object> object_of(ObjectKind kind) {
    switch (kind) {
      case ObjectKind::database:
        return object<DatabaseEntry>();
      case ObjectKind::name_space:
        return object<Namespace>();
      case ObjectKind::table:
        return object<Table>();
      case ObjectKind::sequence:
        return object<Sequence>();
      case ObjectKind::view:
        return object<StoredView>();
      case ObjectKind::type:
        return object<UserType>();
      case ObjectKind::function:
        return object<StoredFunction>();
      case ObjectKind::publication:
        return object<Publication>();
    }
    fail(sqlstate::data_corrupted, "the catalog has an object of an unknown kind");
  }

  Decoder in;
  CounterSource counters;
};

bool is_sound(const Object& object) {
  if (const auto* table = object.as<Table>();
      table != nullptr && table->definition &&
      (table->definition->id != table->id || !is_sound(*table->definition)))
    return false;
  if (is_temporary(object.id)) return false;
  if (const auto* table = object.as<Table>())
    return has_sound_columns(*table) && has_sound_fields(*table) && has_sound_partitioning(*table);
  if (const auto* sequence = object.as<Sequence>()) {
    const CounterRange& range = sequence->range;
    return is_sound_type(sequence->type) && is_integer(sequence->type) && range.step != 0 &&
           range.minimum < range.maximum;
  }
  if (const auto* function = object.as<StoredFunction>()) {
    const auto is_known = [](const DeclaredType& declared) {
      const Type type = declared.type;
      return is_sound_type(type) || type == TypeId::void_type || type.element() == TypeId::record ||
             declared.is_polymorphic();
    };
    return function->parameters.size() <= max_function_parameters && is_known(function->result) &&
           is_known(function->aggregate.state) &&
           std::ranges::all_of(function->parameters, is_known, &FunctionParameter::declared);
  }
  if (const auto* type = object.as<UserType>()) {
    if (type->is_composite()) {
      return DeclaredType{type->type}.definition() == type->id &&
             std::ranges::all_of(type->fields, is_sound_type, &UserType::Field::type);
    }
    return is_sound_type(type->type) && (type->is_domain || enum_id_of(type->type) == type->id);
  }
  const auto* view = object.as<StoredView>();
  if (view == nullptr) return true;
  const auto is_in_query = [&](uint32_t offset) { return offset < view->query.size(); };
  return view->columns.size() <= max_columns &&
         std::ranges::all_of(view->columns, is_sound_type, &ViewColumn::type) &&
         std::ranges::all_of(view->bindings, is_in_query, &RelationBinding::offset) &&
         std::ranges::all_of(view->types, is_in_query, &TypeBinding::offset) &&
         std::ranges::all_of(view->id_offsets, is_in_query);
}

}  // namespace

void require_catalog_format(uint8_t format) {
  if (format == catalog_format) return;
  fail(sqlstate::data_corrupted,
       "the catalog has format {}, and this program reads format {}; run the version of Spillway that wrote "
       "it",
       format, catalog_format);
}

std::string record_key(RecordKind kind, ObjectId id) {
  std::string key;
  Encoder(key).put(kind).put(id);
  return key;
}

void for_each_record(Transaction& transaction, RecordKind kind,
                     absl::FunctionRef<void(ObjectId, Bytes)> visit) {
  const std::string begin(1, static_cast<char>(kind));
  const std::string end(1, static_cast<char>(begin[0] + 1));
  Cursor cursor = or_fail(transaction.scan(first_tree, {begin, end}));
  while (or_fail(cursor.next())) {
    Decoder key(cursor.key().substr(1));
    const auto id = key.get<ObjectId>();
    finish(key);
    visit(id, cursor.value());
  }
}

std::string name_key(ObjectId parent, std::string_view name) {
  return record_key(RecordKind::name, parent).append(name);
}

std::string encode_counter(CounterPosition position) {
  std::string record;
  Writer{Encoder(record)}(catalog_format, position.value, position.is_spent);
  return record;
}

CounterPosition decode_counter(Bytes record) {
  Decoder in(record);
  require_catalog_format(in.get<uint8_t>());
  const CounterPosition position{in.get<int64_t>(), get_flag(in)};
  finish(in);
  return position;
}

std::string encode_object(const Object& object) {
  require_well_formed(is_sound(object));  // Or no successor could open.
  std::string record;
  Writer write{Encoder(record)};
  write(catalog_format, object.kind(), object);
  if (const auto* database = object.as<DatabaseEntry>()) write(*database);
  if (const auto* table = object.as<Table>()) write(*table);
  if (const auto* sequence = object.as<Sequence>()) write(*sequence);
  if (const auto* view = object.as<StoredView>()) write(*view);
  if (const auto* type = object.as<UserType>()) write(*type);
  if (const auto* function = object.as<StoredFunction>()) write(*function);
  if (const auto* publication = object.as<Publication>()) write(*publication);
  if (const auto* table = object.as<Table>()) {
    later_fields(write, *table);
    if (table->definition) {
      write(static_cast<const Object&>(*table->definition), *table->definition, table->is_populated);
    } else if (table->is_unlogged) {
      write(table->is_unlogged);
    }
  }
  if (const auto* function = object.as<StoredFunction>()) later_fields(write, *function);
  if (const auto* publication = object.as<Publication>()) later_fields(write, *publication);
  return record;
}

std::shared_ptr<Object> decode_object(Bytes record, CounterSource counters) {
  Reader read{Decoder(record), counters};
  const auto format = read.in.get<uint8_t>();
  require_catalog_format(format & ~mark_of_known_authors);
  std::shared_ptr<Object> object = read.object_of(read.in.get<ObjectKind>());
  finish(read.in);
  require_well_formed(is_sound(*object));
  return object;
}

}  // namespace spillway::sql
