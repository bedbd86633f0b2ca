#include "sql/planner/insert.h"

#include <algorithm>
#include <set>

#include "base/check.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/executor/writes/insert.h"
#include "sql/expression/records.h"
#include "sql/expression/tree.h"
#include "sql/planner/foreign_keys.h"
#include "sql/planner/indexes.h"
#include "sql/planner/inlined_calls.h"
#include "sql/planner/modify.h"
#include "sql/planner/new_rows.h"
#include "sql/planner/partitions.h"
#include "sql/planner/random_keys.h"
#include "sql/planner/select.h"
#include "sql/planner/table_rules.h"
#include "sql/planner/views.h"

namespace spillway::sql {
namespace {

constexpr size_t max_values = 1 << 20;

// Such a list gives each value straight to its column, and may say DEFAULT.
bool is_plain_values(const ast::SelectStmt& select) {
  return !select.values.empty() && select.order_by.empty() && select.limit == nullptr &&
         select.offset == nullptr && select.locking.empty() && select.with == nullptr;
}

[[noreturn]] void fail_no_arbiter() {
  fail(sqlstate::invalid_column_reference,
       "there is no unique or exclusion constraint matching the ON CONFLICT specification");
}

std::vector<const Index*> arbiters_named(const Table& table, std::string_view name) {
  if (const Index* index = table.find_index(name); index != nullptr && index->is_constraint()) {
    if (!index->is_valid) fail_no_arbiter();
    return {index};
  }
  if (std::ranges::count(table.checks, name, &Check::name) +
          std::ranges::count(table.foreign_keys, name, &ForeignKey::name) >
      0) {
    fail(sqlstate::wrong_object_type, "constraint in ON CONFLICT clause has no associated index");
  }
  fail(sqlstate::undefined_object, R"(constraint "{}" for table "{}" does not exist)", name, table.name);
}

std::vector<const Index*> find_arbiters(const TargetTable& target, const ast::OnConflictClause& clause,
                                        Planner& planner) {
  const Table& table = target.table;
  if (!clause.constraint.empty()) {
    std::vector<const Index*> named = arbiters_named(table, clause.constraint);
    for (const IndexColumn& part : named.front()->columns)
      planner.require_column(target.reading, table.number_of_column(part.column));
    return named;
  }
  const Slot first = target.slots.first;
  const Names names = target.names_at(first, planner);
  Clause inference(planner, names, "ON CONFLICT");
  limit_list(clause.keys.size(), "the target of ON CONFLICT");
  const auto as_in_an_index = [&](const Expression* value) {
    if (value == nullptr) return value;
    value = inline_calls(*planner.fold(value), planner, [](const StoredFunction&) { return true; });
    return without_checks(*planner.fold(value), planner.arena());
  };
  std::vector<const Expression*> wanted;
  for (const ast::Expr& key : clause.keys) wanted.push_back(as_in_an_index(inference.bind_value(key)));
  const Expression* known = as_in_an_index(inference.bind_condition(clause.predicate));

  const auto fits = [&](const Index& index) {
    const IndexFormat format = planner.plan().format_of(table, index);
    std::vector<const Expression*> keys(format.keys().begin(), format.keys().end());
    for (const IndexColumn& part : index.columns) {
      if (index.is_simple())
        keys.push_back(make_column(part.column, type_of(table, part), "", planner.arena()));
    }
    const auto is_in_index = [&](const Expression* value) {
      return std::ranges::any_of(
          keys, [&](const Expression* key) { return matches_index_expression(*value, *key, first); });
    };
    const auto is_wanted = [&](const Expression* key) {
      return std::ranges::any_of(
          wanted, [&](const Expression* value) { return matches_index_expression(*value, *key, first); });
    };
    return std::ranges::all_of(wanted, is_in_index) && std::ranges::all_of(keys, is_wanted) &&
           (format.predicate() == nullptr ||
            implies_predicate({&known, known == nullptr ? 0U : 1U}, *format.predicate(), first));
  };
  // Where a literal has become a parameter, another index may fit as well. Failing has it planned as it was
  // written.
  const auto has_parameter = [](const Expression* value) {
    return value != nullptr && value->depends_on.parameters;
  };
  reject(planner.parameters().stand_for_literals &&
             (has_parameter(known) || std::ranges::any_of(wanted, has_parameter)),
         "a parameter in the target of ON CONFLICT");
  std::vector<const Index*> arbiters;
  for (const Index& index : table.indexes) {
    if (index.is_unique() && index.is_valid && (wanted.empty() || fits(index))) arbiters.push_back(&index);
  }
  if (!wanted.empty() && arbiters.empty()) fail_no_arbiter();
  return arbiters;
}

class InsertPlanner {
 public:
  InsertPlanner(const ast::InsertStmt& insert, Planner& planner)
      : insert_(insert),
        planner_(planner),
        target_(insert.target, planner),
        table_(target_.table),
        parts_{.writer = plan_writer(table_, planner), .row = planner.add_slots(table_.columns.size())},
        rows_(table_, parts_.row, insert.columns, insert.overriding, planner) {}

  std::unique_ptr<Command> plan() {
    if (table_.definition) {
      CHECK(insert_.source == nullptr);  // Only REFRESH writes to a materialized view.
      const ViewScope scope(planner_, *table_.definition);
      add_query(scope.query());
    } else if (insert_.source == nullptr) {
      parts_.rows.push_back(rows_.plan({}));
    } else if (is_plain_values(*insert_.source)) {
      add_values(insert_.source->values);
    } else {
      add_query(*insert_.source);
    }
    rows_.require_privilege();
    if (insert_.on_conflict != nullptr) parts_.on_conflict = plan_on_conflict(*insert_.on_conflict);
    RowWrites writes{.inserts = true};
    if (parts_.on_conflict && parts_.on_conflict->update)
      writes.updated_columns = columns_set_by(parts_.on_conflict->update->change);
    plan_foreign_keys(parts_.writer, writes, planner_);
    if (parts_.on_conflict && parts_.on_conflict->update)
      expect_new_keys(parts_.on_conflict->update->lock, parts_.on_conflict->update->change, parts_.writer);
    plan_random_keys(parts_.writer, TriggerEvent::insert, parts_.rows, parts_.row);
    if (!insert_.returning.empty()) add_returning();
    parts_.is_hinted = !parts_.query && parts_.rows.size() * table_.indexes.size() <= lookahead;
    for (std::vector<Assignment>& row : parts_.rows) {
      for (Assignment& assignment : row) assignment.value = planner_.fold(assignment.value);
      if (planner_.plan().hints.size() == lookahead) continue;
      for (const Index& index : table_.indexes) {
        if (index.is_unique() && !parts_.writer.has_random_keys(TriggerEvent::insert, index))
          parts_.is_hinted &= planner_.hint(place_in(index, row));  // Others are not read.
      }
      for (const Reference* reference : parts_.writer.references().to_parents)
        planner_.hint(parent_of(*reference, row));
    }
    if (table_.is_partitioned()) plan_routing();
    if (parts_.on_conflict) look_ahead_for_conflicts(*parts_.on_conflict);
    planner_.plan().writes_as = "INSERT";
    planner_.plan().changes_rows = true;
    return std::make_unique<Insertion>(std::move(parts_));
  }

 private:
  void add_returning() {
    Names names = target_.names_at(parts_.row, planner_);
    parts_.xmax = planner_.add_slots(1);
    names.add_system_column("xmax", *parts_.xmax, planner_.arena());
    parts_.returning = plan_returning(insert_.returning, names, planner_);
  }

  void plan_routing() {
    PartitionMap& map = use_partition_map(table_, planner_.plan());
    for (const IndexColumn& part : map.key().columns) {
      if (!is_safe_to_look_ahead(*parts_.rows.front()[part.column].value)) map.guess_from_new_rows();
    }
    if (!parts_.on_conflict) return;
    parts_.on_conflict->arbiters_of_partitions =
        arbiters_of_partitions(map, parts_.on_conflict->arbiters, insert_.on_conflict->has_target());
  }

  void add_values(ast::List<ast::Exprs> rows) {
    if (rows.size() * table_.columns.size() > max_values) {
      fail(sqlstate::program_limit_exceeded,
           "an INSERT can make at most {} values, defaults included; use COPY", max_values);
    }
    const Names none;
    Clause clause(planner_, none, "VALUES");
    for (const ast::Exprs row : rows) parts_.rows.push_back(rows_.plan(row, clause));
  }

  void add_query(const ast::SelectStmt& select) {
    std::vector<Type> destinations;
    for (const size_t column : rows_.columns()) destinations.push_back(table_.columns[column].type);
    PlannedQuery query = plan_query(select, planner_, destinations);
    is_query_pure_ = planner_.plan().externals.empty() && planner_.plan().writes_as.empty();
    std::vector<const Expression*> values;
    for (const ResultColumn& column : query.columns) {
      query_slots_.push_back(query.first + static_cast<Slot>(values.size()));
      const Expression* value = make_column(query_slots_.back(), column.type, column.name, planner_.arena());
      values.push_back(as_output(value, column, planner_.arena()));
    }
    parts_.rows.push_back(rows_.plan(values));
    parts_.query = std::move(query.root);
  }

  OnConflict plan_on_conflict(const ast::OnConflictClause& clause) {
    if (clause.update.empty()) return {find_arbiters(target_, clause, planner_)};
    reject(table_.ignores(TriggerEvent::update), "ON CONFLICT DO UPDATE on a table with a rule for UPDATE");
    if (!clause.has_target()) {
      fail(sqlstate::syntax_error,
           "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    // The view tells which rows the statement itself has written.
    planner_.plan().needs_view |= parts_.query || parts_.rows.size() > 1;
    Names names = target_.names_at(target_.slots.first, planner_);
    names.add({"excluded", columns_of(table_, parts_.row, planner_.arena(), target_.reading)});
    RowChange change = plan_set_clause(clause.update, target_, names, planner_);
    const Expression* condition =
        planner_.fold(Clause(planner_, names, "WHERE").bind_condition(clause.where));
    return {find_arbiters(target_, clause, planner_),
            ConflictUpdate{with_partitions(RowLock(target_.slots), planner_), condition, std::move(change)}};
  }

  // If only the first columns are known, the others are most likely a time or a serial number. So it is
  // the end of their range that is fetched.
  KeyHint place_in(const Index& index, const std::vector<Assignment>& row) const {
    if (!index.is_simple()) return {};
    std::vector<IndexColumn> columns = index.columns;
    const Index* primary = table_.primary_key();
    if (!index.is_unique() && primary != nullptr) {
      columns.insert(columns.end(), primary->columns.begin(), primary->columns.end());
    }
    KeyHint place{index.tree, {}, index.is_unique() || primary != nullptr};
    for (const IndexColumn& column : columns) {
      place.search.equal.push_back({key_field(table_, column), row[column.column].value});
    }
    place.direction = columns.back().descending ? Direction::forward : Direction::backward;
    return place.cut_down_to(is_safe_to_look_ahead);
  }

  static KeyHint parent_of(const Reference& reference, const std::vector<Assignment>& row) {
    KeyHint place{reference.parent_index.tree, {}, true};
    for (size_t i = 0; i < reference.places.size(); ++i) {
      place.search.equal.push_back({key_field(reference.parent, reference.parent_index.columns[i]),
                                    row[reference.child_columns[reference.places[i]]].value});
    }
    return place;
  }

  void look_ahead_for_conflicts(OnConflict& on_conflict) {
    const auto place_of = [&](const Index& arbiter, const std::vector<Assignment>& row) {
      KeyHint place = place_in(arbiter, row);
      if (on_conflict.update && !arbiter.is_primary() && !table_.is_partitioned())
        place.row_tree = table_.tree;
      return place;
    };
    // With a second unique key, the order decides which rows get in.
    const bool takes_any_order =
        insert_.returning.empty() && !table_.is_partitioned() &&
        std::ranges::count_if(table_.indexes, &Index::is_unique) == 1 &&
        !is_any_volatile(parts_.rows.front()) &&
        !(on_conflict.update && depends_on_order(on_conflict.update->change, parts_.writer));
    const Demand demand = takes_any_order ? Demand::all_rows_in_any_order : Demand::all_rows;
    for (const Index* arbiter : on_conflict.arbiters) {
      if (parts_.query) {
        KeyHint place = place_of(*arbiter, parts_.rows.front());
        if (place.is_empty() || !is_query_pure_) continue;
        parts_.query = with_lookahead(std::move(parts_.query), query_slots_, {{std::move(place)}}, demand);
      } else if (parts_.rows.size() > 1) {
        std::vector<KeyHint> places;
        for (const std::vector<Assignment>& row : parts_.rows) places.push_back(place_of(*arbiter, row));
        if (std::ranges::any_of(places, &KeyHint::is_empty)) continue;
        // The plan's own hints name the entries, but not their rows.
        if (!parts_.is_hinted || places.front().row_tree) on_conflict.hints.push_back(std::move(places));
      }
    }
  }

  const ast::InsertStmt& insert_;
  Planner& planner_;
  const TargetTable target_;
  const Table& table_;
  std::vector<Slot> query_slots_;
  bool is_query_pure_ = false;  // It locks no row and uses no sequence, so it may run ahead.
  Insertion::Parts parts_;
  NewRows rows_;
};

}  // namespace

std::unique_ptr<Command> plan_insert(const ast::InsertStmt& insert, Planner& planner) {
  return InsertPlanner(insert, planner).plan();
}

}  // namespace spillway::sql
