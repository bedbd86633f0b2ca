#include "sql/ddl/partition_bounds.h"

#include <algorithm>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sql/catalog/partitions.h"
#include "sql/executor/session_state.h"
#include "sql/planner/planner.h"
#include "sql/planner/table_rules.h"
#include "sql/rows/key_format.h"
#include "sql/types/codecs/codec.h"

namespace spillway::sql {
namespace {

class BoundReader {
 public:
  BoundReader(const Table& table, Execution& execution)
      : table_(table), columns_(partition_columns(table)), execution_(execution) {
    scratch_.schema = execution.session().catalog.schema();
    scratch_.search_path = execution.session().search_path();
    planner_.binder().set_case_rules(case_rules_of(*scratch_.schema, table.parent));
  }

  std::vector<BoundValue> read_list(ast::Exprs written) {
    std::vector<BoundValue> values;
    std::set<std::string> keys;
    for (const ast::Expr& each : written) {
      BoundValue value = read_value(each, table_.columns[columns_.front()]);
      if (keys.insert(value.key).second) values.push_back(std::move(value));
    }
    return values;
  }

  std::vector<BoundValue> read_end(ast::Exprs written, std::string_view clause) {
    if (written.size() != columns_.size())
      fail(sqlstate::invalid_table_definition, "{} must specify exactly one value per partitioning column",
           clause);
    std::vector<BoundValue> values;
    for (const ast::Expr& each : written) {
      const Kind kind = kind_written(each);
      const Kind before = values.empty() ? Kind::value : values.back().kind;
      values.push_back(kind == Kind::value ? read_value(each, table_.columns[columns_[values.size()]])
                                           : BoundValue{kind});
      if (values.back().kind == Kind::null)
        fail(sqlstate::invalid_object_definition, "cannot specify NULL in range bound");
      if (before != Kind::value && kind != before)
        fail(sqlstate::datatype_mismatch, "every bound following {0} must also be {0}",
             before == Kind::minimum ? "MINVALUE" : "MAXVALUE");
    }
    return values;
  }

 private:
  using Kind = BoundValue::Kind;

  static Kind kind_written(const ast::Expr& written) {
    const auto* word = written.as<ast::ColumnRef>();
    if (word == nullptr || !word->table.empty()) return Kind::value;
    return word->column == "minvalue"   ? Kind::minimum
           : word->column == "maxvalue" ? Kind::maximum
                                        : Kind::value;
  }

  BoundValue read_value(const ast::Expr& written, const Column& column) {
    Evaluation evaluate(execution_);
    const Expression& bound = *bind_default(written, column, planner_);
    reject(scratch_.calls_functions, "a user's function in the bound of a partition");
    const Value value = evaluate(bound);
    if (value.is_null()) return {Kind::null};
    BoundValue made;
    append_key({.type = column.type, .nullable = false}, value, made.key);
    append_text(column.type, value, TimeZone(), made.text);
    return made;
  }

  const Table& table_;
  const std::vector<uint16_t> columns_;
  Execution& execution_;
  Plan scratch_;
  ParameterTypes no_parameters_{.may_grow = false};
  Planner planner_{scratch_, no_parameters_};
};

}  // namespace

PartitionBound read_partition_bound(const ast::PartitionBoundDef& written, const Table& table,
                                    Execution& execution) {
  const bool has_lists = table.partition_key.strategy == PartitionStrategy::list;
  if (has_lists ? !written.from.empty() : !written.listed.empty())
    fail(sqlstate::invalid_table_definition, "invalid bound specification for a {} partition",
         has_lists ? "list" : "range");
  BoundReader reader(table, execution);
  PartitionBound bound{
      .table = table.id, .table_tree = table.tree, .listed = reader.read_list(written.listed)};
  if (!written.from.empty()) {
    bound.from = reader.read_end(written.from, "FROM");
    bound.to = reader.read_end(written.to, "TO");
  }
  execution.cache().clear();  // It knows the reader's expressions by their addresses.
  return bound;
}

void require_free_bound(const PartitionBound& bound, std::string_view name, const Table& table,
                        const Schema& schema) {
  const std::vector<BoundRange> own = ranges_of(bound);
  if (!own.empty() && own.front().begin >= own.front().end)
    fail(sqlstate::invalid_object_definition, R"(empty range bound specified for partition "{}")", name);
  for (const Table* other : partitions_of(schema, table)) {
    check_for_interrupts();
    if (bound.is_default() && other->partition_of.is_default())
      fail(sqlstate::invalid_object_definition,
           R"(partition "{}" conflicts with existing default partition "{}")", name, other->name);
    for (const BoundRange& taken : ranges_of(other->partition_of)) {
      const auto next = std::ranges::upper_bound(own, taken.begin, {}, &BoundRange::end);
      if (next != own.end() && next->begin < taken.end)
        fail(sqlstate::invalid_object_definition, R"(partition "{}" would overlap partition "{}")", name,
             other->name);
    }
  }
}

}  // namespace spillway::sql
