#include "sql/system/partitions.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/executor/partition_map.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/parser/identifiers.h"
#include "sql/system/builtins.h"
#include "sql/system/contents.h"
#include "sql/system/describing.h"
#include "sql/system/row_writer.h"
#include "sql/types/array.h"
#include "sql/types/codecs/codec.h"
#include "sql/types/composite.h"
#include "sql/types/object_reference.h"

namespace spillway::sql::system {
namespace {

// Writes bounds, and the conditions that they stand for, in PostgreSQL's words.
class BoundWriter {
 public:
  BoundWriter(const Table& partition, const Execution& execution)
      : execution_(execution),
        whole_(partitioned_table_of(execution.schema(), partition)),
        columns_(partition_columns(whole_)) {}

  std::string bound(const PartitionBound& bound) const {
    if (bound.is_default()) return "DEFAULT";
    if (!bound.listed.empty()) return fmt::format("FOR VALUES IN ({})", list(bound.listed));
    return fmt::format("FOR VALUES FROM ({}) TO ({})", list(bound.from), list(bound.to));
  }

  // Empty for a default partition that has no other beside it.
  std::string condition(const PartitionBound& bound) const {
    if (!bound.listed.empty()) return list_condition(bound.listed);
    if (!bound.is_default()) return with_no_null(range_conditions(bound));
    Texts ranges;
    std::vector<BoundValue> listed;
    const PartitionMap map(execution_.schema(), whole_);
    for (const Table* other : map.partitions()) {
      const PartitionBound& taken = other->partition_of;
      listed.insert(listed.end(), taken.listed.begin(), taken.listed.end());
      if (taken.from.empty()) continue;
      const Texts within = range_conditions(taken);
      ranges.push_back(within.empty() ? with_no_null({}) : connect(within, "AND"));
    }
    if (listed.empty() && ranges.empty()) return "";
    std::ranges::sort(listed, {}, &BoundValue::key);
    return fmt::format("(NOT {})",
                       ranges.empty() ? list_condition(listed) : with_no_null({connect(ranges, "OR")}));
  }

 private:
  using Kind = BoundValue::Kind;
  using Texts = std::vector<std::string>;

  static std::string connect(const Texts& parts, std::string_view word) {
    return parts.size() == 1 ? parts.front()
                             : fmt::format("({})", fmt::join(parts, fmt::format(" {} ", word)));
  }

  // All values of a list are for the one column.
  const Column& column(size_t position) const {
    return whole_.columns[columns_[std::min(position, columns_.size() - 1)]];
  }
  std::string name(size_t position) const { return quote_identifier(column(position).name); }

  std::string literal(const BoundValue& value, Type type) const {
    if (value.kind != Kind::value)
      return value.kind == Kind::null ? "NULL" : value.kind == Kind::minimum ? "MINVALUE" : "MAXVALUE";
    if (type.is(TypeId::boolean)) return value.text == "t" ? "true" : "false";
    std::string text = value.text;
    if (type.id == TypeId::timestamp_tz) {
      Arena arena;
      text.clear();
      append_text(type, parse_text(type, value.text, execution_.time(), arena), execution_.time().zone, text);
    }
    const bool is_bare =
        type.is(TypeId::int4) || (type.is(TypeId::numeric) && text.find('.') != std::string::npos);
    return is_bare && !text.starts_with('-') ? text : quote_literal(text);
  }

  std::string typed_literal(const BoundValue& value, Type type) const {
    const std::string text = literal(value, type);
    return text.ends_with('\'')
               ? text + "::" + name_of_type(execution_.schema(), execution_.session().search_path(), {type})
               : text;
  }

  std::string list(std::span<const BoundValue> values) const {
    Texts texts;
    for (const BoundValue& value : values) texts.push_back(literal(value, column(texts.size()).type));
    return fmt::format("{}", fmt::join(texts, ", "));
  }

  std::string test(size_t position, std::string_view symbol, const BoundValue& value) const {
    return fmt::format("({} {} {})", name(position), symbol, typed_literal(value, column(position).type));
  }

  std::string with_no_null(const Texts& conditions) const {
    Texts all;
    for (size_t i = 0; i < columns_.size(); ++i) all.push_back(fmt::format("({} IS NOT NULL)", name(i)));
    all.insert(all.end(), conditions.begin(), conditions.end());
    return connect(all, "AND");
  }

  std::string list_condition(std::span<const BoundValue> values) const {
    Texts texts;
    for (const BoundValue& value : values) {
      if (value.kind == Kind::value) texts.push_back(typed_literal(value, column(0).type));
    }
    std::string is_null = fmt::format("({} IS NULL)", name(0));
    if (texts.empty()) return is_null;
    const std::string is_listed = fmt::format(
        "({} = {})", name(0),
        texts.size() == 1 ? texts.front() : fmt::format("ANY (ARRAY[{}])", fmt::join(texts, ", ")));
    return texts.size() < values.size() ? connect({is_null, is_listed}, "OR") : with_no_null({is_listed});
  }

  Texts range_conditions(const PartitionBound& bound) const {
    Texts all;
    size_t first = 0;
    for (; first + 1 < bound.from.size() && bound.from[first].kind == Kind::value &&
           bound.from[first].key == bound.to[first].key;
         ++first)
      all.push_back(test(first, "=", bound.from[first]));
    for (const bool is_lower : {true, false}) {
      const Texts arms = arms_of(is_lower ? bound.from : bound.to, first, is_lower);
      if (!arms.empty()) all.push_back(connect(arms, "OR"));
    }
    return all;
  }

  // The ways to lie within one end: by the first column, or by the second if the first is equal, and so on.
  Texts arms_of(std::span<const BoundValue> end, size_t first, bool is_lower) const {
    Texts arms;
    Texts tests;
    for (size_t i = first; i < end.size() && end[i].kind == Kind::value; ++i) {
      const bool includes =
          i + 1 == end.size() ? is_lower : end[i + 1].kind == (is_lower ? Kind::minimum : Kind::maximum);
      tests.push_back(test(i, fmt::format("{}{}", is_lower ? ">" : "<", includes ? "=" : ""), end[i]));
      arms.push_back(connect(tests, "AND"));
      tests.back() = test(i, "=", end[i]);
    }
    return arms;
  }

  const Execution& execution_;
  const Table& whole_;
  const std::vector<uint16_t> columns_;
};

// A table or an index, with its place in a tree of partitions.
struct Lineage {
  Lineage(Call call, Value relation) : id(ObjectId{ObjectReference(relation).oid()}) {
    const Schema& schema = Execution::of(call.context).schema();
    const Table* table = schema.owner_of(id);
    if (table == nullptr) return;
    const auto index = std::ranges::find(table->indexes, id, &Index::id);
    if (table->id != id && index == table->indexes.end()) return;
    parent = table->id == id ? table->partition_of.table : index->inherited_from;
    is_partitioned = table->is_partitioned();
    for (const Table* partition : partitions_of(schema, *table)) {
      if (table->id == id) children.push_back(partition->id);
      if (const Index* copy = inherited_copy(partition->indexes, id)) children.push_back(copy->id);
    }
  }

  bool has_parent() const { return parent != ObjectId{}; }

  ObjectId id;
  ObjectId parent{};
  bool is_partitioned = false;
  std::vector<ObjectId> children;
};

// NULL for zero.
Value as_regclass(Call call, ObjectId id) {
  const auto oid = static_cast<uint32_t>(id);
  if (oid == 0) return Value::null();
  return ObjectReference::pack(oid, Execution::of(call.context).session().object_name(TypeId::regclass, oid),
                               call.arena());
}

Value partition_root(Call call, Value relation) {
  const Lineage lineage(call, relation);
  return as_regclass(call, lineage.is_partitioned ? lineage.id : lineage.parent);
}

Value partition_ancestors(Call call, Value relation) {
  const Lineage lineage(call, relation);
  std::vector<Value> all;
  if (lineage.is_partitioned || lineage.has_parent()) all.push_back(relation);
  if (lineage.has_parent()) all.push_back(as_regclass(call, lineage.parent));
  return Array::pack(all, call.arena());
}

Value partition_tree(Call call, Value relation) {
  const Lineage lineage(call, relation);
  std::vector<Value> rows;
  const auto add = [&](ObjectId id, ObjectId parent, int64_t level) {
    const std::array fields{as_regclass(call, id), as_regclass(call, parent),
                            Value::of_bool(parent != ObjectId{}), Value::of_integer(level)};
    rows.push_back(Composite::pack(call.node.type.element(), fields, call.arena()));
  };
  if (lineage.is_partitioned || lineage.has_parent()) add(lineage.id, lineage.parent, 0);
  for (const ObjectId child : lineage.children) add(child, lineage.id, 1);
  return Array::pack(rows, call.arena());
}

Value partition_key_definition(Call call, int64_t oid) {
  const auto* table = Execution::of(call.context).schema().find<Table>(static_cast<ObjectId>(oid));
  if (table == nullptr || !table->is_partitioned()) return Value::null();
  std::vector<std::string> names;
  for (const uint16_t column : partition_columns(*table))
    names.push_back(quote_identifier(table->columns[column].name));
  const bool has_lists = table->partition_key.strategy == PartitionStrategy::list;
  return Value::of_bytes(
      call.arena().copy(fmt::format("{} ({})", has_lists ? "LIST" : "RANGE", fmt::join(names, ", "))));
}

Value partition_condition(Call call, int64_t oid) {
  const Execution& execution = Execution::of(call.context);
  const auto* table = execution.schema().find<Table>(static_cast<ObjectId>(oid));
  if (table == nullptr || !table->is_partition()) return Value::null();
  const std::string condition = BoundWriter(*table, execution).condition(table->partition_of);
  return condition.empty() ? Value::null() : Value::of_bytes(call.arena().copy(condition));
}

}  // namespace

void fill_inheritance(RowWriter& writer) {
  const auto add = [&](ObjectId child, ObjectId parent) {
    if (parent != ObjectId{}) writer.add({{"inhrelid", child}, {"inhparent", parent}, {"inhseqno", 1}});
  };
  for (const Table* table : writer.tables()) {
    add(table->id, table->partition_of.table);
    if (table->partition_of.is_leaving) writer.amend({{"inhdetachpending", true}});
    for (const Index& index : table->indexes) add(index.id, index.inherited_from);
  }
}

void fill_partitioned_tables(RowWriter& writer) {
  for (const Table* table : writer.tables()) {
    if (!table->is_partitioned()) continue;
    const auto for_each_column = [&](auto number_of) {
      std::vector<Value> numbers;
      for (const uint16_t column : partition_columns(*table))
        numbers.push_back(Value::of_integer(number_of(column)));
      return Array::pack(numbers, writer.arena(), 0);
    };
    writer.add(
        {{"partrelid", table->id},
         {"partstrat", std::string(1, static_cast<char>(table->partition_key.strategy))},
         {"partnatts", table->partition_key.columns.size()},
         {"partattrs", for_each_column([&](size_t column) { return table->number_of_column(column); })},
         {"partclass",
          for_each_column([&](size_t column) { return operator_class_of(table->columns[column].type); })},
         {"partcollation",
          for_each_column([&](size_t column) { return collation_of(table->columns[column].type); })}});
    for (const Table* partition : partitions_of(writer.schema(), *table)) {
      if (partition->partition_of.is_default()) writer.amend({{"partdefid", partition->id}});
    }
  }
}

std::string bound_handle(const Table& partition) {
  return fmt::format("{}, bound", static_cast<uint32_t>(partition.id));
}

std::string bound_text(const Table& partition, const Execution& execution) {
  return BoundWriter(partition, execution).bound(partition.partition_of);
}

Routines partition_routines() {
  using enum TypeId;
  constexpr Stability stable = Stability::stable;
  return {
      {"pg_get_partition_constraintdef", {oid}, text, describing<partition_condition>, stable},
      {"pg_get_partkeydef", {oid}, text, describing<partition_key_definition>, stable},
      {.name = "pg_partition_ancestors",
       .parameters = {regclass},
       .result = regclass,
       .evaluator = describing<partition_ancestors>,
       .stability = stable,
       .generator = array_elements},
      {"pg_partition_root", {regclass}, regclass, describing<partition_root>, stable},
      {.name = "pg_partition_tree",
       .parameters = {regclass},
       .result = record,
       .evaluator = describing<partition_tree>,
       .stability = stable,
       .generator = array_elements,
       .outputs = {{"relid", regclass}, {"parentrelid", regclass}, {"isleaf", boolean}, {"level", int4}}},
  };
}

}  // namespace spillway::sql::system
