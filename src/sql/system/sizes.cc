#include "sql/system/sizes.h"

#include <algorithm>
#include <array>

#include "spillway/database.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/session_state.h"
#include "sql/expression/strict.h"
#include "sql/system/object_names.h"
#include "sql/system/relations.h"
#include "sql/types/object_reference.h"

namespace spillway::sql::system {
namespace {

enum class SizeOf : uint8_t { relation, its_indexes, both };

// NULL if there is no such relation, as when it was dropped while a query went through pg_class.
template <SizeOf part>
Value size_of(Call call, Value relation) {
  Execution& execution = Execution::of(call.context);
  const uint32_t oid = ObjectReference(relation).oid();
  const ObjectId id{oid};
  const Table* table = execution.schema().owner_of(id);
  if (table == nullptr)
    return is_class_visible(execution.session(), oid) ? Value::of_integer(0) : Value::null();

  if (table->is_partitioned()) return Value::of_integer(0);
  std::vector<TreeId> trees;
  if (table->id == id && part != SizeOf::its_indexes) trees.push_back(table->tree);
  for (const Index& index : table->indexes) {
    const bool counts =
        table->id == id ? part != SizeOf::relation : index.id == id && part != SizeOf::its_indexes;
    if (counts && index.tree != table->tree) trees.push_back(index.tree);
  }
  uint64_t bytes = 0;
  for (const TreeId tree : trees) bytes += or_fail(execution.transaction().tree_bytes(tree));
  return Value::of_integer(static_cast<int64_t>(bytes));
}

Value size_of_fork(Call call, Value relation, std::string_view fork) {
  if (fork == "main") return size_of<SizeOf::relation>(call, relation);
  if (fork != "fsm" && fork != "vm" && fork != "init")
    fail(sqlstate::invalid_parameter_value, "invalid fork name");
  return Value::of_integer(0);
}

// The main database gets all that belongs to no other, such as the catalog and trees that are yet to be
// freed. So the sizes add up to what the cluster stores.
int64_t bytes_of_database(Execution& execution, ObjectId database) {
  const bool is_main = database == main_database_id;
  const Schema& schema = execution.schema();
  uint64_t bytes = 0;
  for (const Table* table : schema.tables()) {
    const auto* space = schema.find<Namespace>(table->parent);
    if (space == nullptr || (space->parent == database) == is_main) continue;
    for (const TreeId tree : table->trees()) {
      const Result<uint64_t> of_tree = execution.transaction().tree_bytes(tree);
      if (!of_tree.status().is(Code::not_found)) bytes += or_fail(of_tree);
    }
  }
  if (!is_main) return static_cast<int64_t>(bytes);
  const uint64_t all = execution.session().catalog.catalog().database().statistics().data_bytes;
  return static_cast<int64_t>(all - std::min(all, bytes));
}

int64_t size_of_database(Call call, std::string_view name) {
  Execution& execution = Execution::of(call.context);
  return bytes_of_database(execution, execution.session().database_named(name));
}

Value size_of_database_by_oid(Call call, int64_t oid) {
  Execution& execution = Execution::of(call.context);
  const auto* entry = execution.schema().find<DatabaseEntry>(static_cast<ObjectId>(oid));
  return entry == nullptr ? Value::null()
                          : Value::of_integer(bytes_of_database(execution, entry->database()));
}

// There is one, which holds everything.
Value size_of_tablespace(Call call, int64_t oid) {
  const Database& database = Execution::of(call.context).session().catalog.catalog().database();
  return oid == oids::default_tablespace
             ? Value::of_integer(static_cast<int64_t>(database.statistics().data_bytes))
             : Value::null();
}

// It takes the first unit in which the size rounds to less than 10240, and rounds halves away from zero.
std::string pretty_numeric_size(const Numeric& bytes) {
  constexpr std::array units{"kB", "MB", "GB", "TB", "PB"};
  const auto is_small = [](const Numeric& magnitude) { return compare(magnitude, {10240}) < 0; };
  const auto rounded = [](const Numeric& halves) { return divide_to_integer(add(halves, {1}), {2}); };
  std::string text;
  const bool is_negative = bytes.coefficient < 0;
  const Numeric magnitude = is_negative ? negate(bytes) : bytes;
  if (is_small(magnitude)) {
    append_numeric(bytes, text);
    return text + " bytes";
  }
  size_t unit = 0;
  Numeric halves = divide_to_integer(magnitude, {512});
  for (; !is_small(rounded(halves)) && unit + 1 < units.size(); ++unit)
    halves = divide_to_integer(halves, {1024});
  append_numeric(is_negative ? negate(rounded(halves)) : rounded(halves), text);
  return fmt::format("{} {}", text, units.at(unit));
}

std::string pretty_size(int64_t bytes) { return pretty_numeric_size({bytes}); }

}  // namespace

Routines size_routines() {
  using enum TypeId;
  constexpr Stability each_time = Stability::volatile_call;
  return {
      {"pg_database_size", {name}, int8, strict<size_of_database>, each_time},
      {"pg_database_size", {oid}, int8, strict<size_of_database_by_oid>, each_time},
      {"pg_indexes_size", {regclass}, int8, strict<size_of<SizeOf::its_indexes>>, each_time},
      {"pg_relation_size", {regclass}, int8, strict<size_of<SizeOf::relation>>, each_time},
      {"pg_relation_size", {regclass, text}, int8, strict<size_of_fork>, each_time},
      {"pg_size_pretty", {int8}, text, strict<pretty_size>},
      {"pg_size_pretty", {numeric}, text, strict<pretty_numeric_size>},
      {"pg_table_size", {regclass}, int8, strict<size_of<SizeOf::relation>>, each_time},
      {"pg_tablespace_size", {oid}, int8, strict<size_of_tablespace>, each_time},
      {"pg_total_relation_size", {regclass}, int8, strict<size_of<SizeOf::both>>, each_time},
  };
}

}  // namespace spillway::sql::system
