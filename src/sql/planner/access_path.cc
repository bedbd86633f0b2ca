#include "sql/planner/access_path.h"

#include <algorithm>
#include <cmath>

#include "sql/executor/operators/alternatives.h"
#include "sql/executor/operators/inverted_scan.h"
#include "sql/executor/operators/range_merge.h"
#include "sql/executor/operators/sources.h"
#include "sql/expression/tree.h"
#include "sql/planner/estimator.h"
#include "sql/planner/implied_conditions.h"
#include "sql/planner/index_matching.h"
#include "sql/planner/indexes.h"
#include "sql/planner/inverted_paths.h"
#include "sql/planner/partitions.h"
#include "sql/planner/simplified_conditions.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

// Bounds the work of planning an OR, and of telling its parts apart in each row.
constexpr size_t max_split_conditions = 2000;
constexpr double guessed_share_with_terms = 0.001;

std::vector<bool> used_columns(const TableSlots& slots, const Planner& planner) {
  std::vector<bool> used;
  for (Slot slot = slots.first; slot < slots.key(); ++slot) used.push_back(planner.is_used(slot));
  return used;
}

// Those that have one value in all rows of a partial index.
std::vector<EntryReader::FixedColumn> columns_fixed_by(const Expression* predicate) {
  using enum ExpressionKind;
  std::vector<EntryReader::FixedColumn> fixed;
  const auto fix = [&](const Expression& tested, Value value) {
    if (tested.kind == column && !tested.type.is(TypeId::record)) fixed.push_back({tested.index, value});
  };
  for (const Expression* test : predicate == nullptr ? Conditions() : conjuncts_of(*predicate)) {
    fix(*test, Value::of_bool(true));
    if (test->kind == logical_not) fix(test->argument(0), Value::of_bool(false));
    if (test->kind == is_null) fix(test->argument(0), Value::null());
    if (test->kind != comparison || test->comparison != Comparison::equal) continue;
    const Expression& value = test->argument(1);
    // Equal values of other types may still differ, as 1.0 and 1.00 do.
    if (value.kind == constant && (is_ordered_as_integer(value.type) || value.type.is(TypeId::text)))
      fix(test->argument(0), value.constant);
  }
  return fixed;
}

// A lookup by a unique key, which a write is likely to follow, still checks the entry against its row.
std::optional<EntryReader> reader_of_entries(const TableSlots& slots, const AccessPath& path,
                                             const Planner& planner) {
  if (path.index == nullptr || path.index->is_primary() || path.has_unique_keys() ||
      planner.is_used(slots.key()))
    return std::nullopt;
  return EntryReader::of(*slots.table, *path.index, used_columns(slots, planner),
                         columns_fixed_by(planner.plan().format_of(*slots.table, *path.index).predicate()));
}

class PathChooser {
 public:
  PathChooser(Planner& planner, const TableSlots& slots, const RowRequest& request)
      : planner_(planner),
        estimator_(planner.estimator()),
        slots_(slots),
        table_(*slots.table),
        request_(request),
        paths_(paths_through_indexes(planner, slots, request)) {
    if (std::ranges::none_of(paths_, &AccessPath::has_unique_keys)) {  // PV3.
      simplify_conditions();
      std::erase_if(paths_, [&](const AccessPath& path) { return merges_too_many(path); });
      inverted_paths_ =
          paths_through_inverted_indexes(planner, slots, request_.conditions, request.conditions);
    }
    if (table_.is_partitioned())
      pruning_ =
          search_of(planner, slots, request.conditions, use_partition_map(table_, planner.plan()).key());
  }

  AccessPath choose(bool may_split = true) {
    if (is_empty_) return {.is_empty = true};
    // A list of whole keys is as long as the client or a subquery has made it, and no index is likely to beat
    // it.
    const auto by_keys = std::ranges::find_if(paths_, &AccessPath::has_unique_keys);
    if (by_keys != paths_.end()) return *by_keys;
    if (std::optional<AccessPath> by_ctid = path_by_ctid(slots_, request_.conditions))
      return *std::move(by_ctid);
    const auto is_ideal = [&](const AccessPath& path) {
      return path.remaining.empty() && path.merged_by.empty() && path.ordered_keys >= request_.order.size() &&
             (!fetches_rows(path) ||
              (request_.is_limited() && request_.window.offset == nullptr && !request_.counts_groups));
    };
    if (const auto ideal = std::ranges::find_if(paths_, is_ideal); ideal != paths_.end()) return *ideal;

    std::vector<AccessPath> candidates = paths_;
    candidates.insert(candidates.end(), inverted_paths_.begin(), inverted_paths_.end());
    const auto is_primary = [](const AccessPath& path) { return path.index->is_primary(); };
    if (std::ranges::none_of(paths_, is_primary))
      candidates.push_back({.remaining = {request_.conditions.begin(), request_.conditions.end()}});
    if (may_split) add_split_paths(candidates);
    if (candidates.size() == 1) return std::move(candidates.front());
    const auto uses_no_index = [](const AccessPath& path) {
      return path.index == nullptr && path.alternatives.empty() && !path.is_inverted();
    };
    std::vector<double> costs;
    for (const AccessPath& path : candidates) {
      // Many a statement is thus spared the table's statistics.
      const bool is_hopeless = uses_no_index(path) && !request_.is_limited() && !costs.empty() &&
                               std::ranges::min(costs) < cost::whole_table;
      costs.push_back(is_hopeless ? cost::whole_table : cost_of(path));
    }
    const auto cheapest = [&] { return std::ranges::min_element(costs) - costs.begin(); };
    if (uses_no_index(candidates[cheapest()]) && !estimator_.may_prefer_whole_table())
      costs[cheapest()] = HUGE_VAL;
    return std::move(candidates[cheapest()]);
  }

  Estimate estimate(const AccessPath& path) {
    if (path.is_empty) return {.rows = 0, .total = cost::passed_row};
    Estimate estimate{.rows = rows(),
                      .startup = cost::descent,
                      .total = cost_of_all_rows(path),
                      .ordered_keys = path.ordered_keys};
    if (!path.merged_by.empty()) {
      const double opening = count_ranges(path.search) * cost::merged_range;
      estimate.startup += opening;
      estimate.total += opening + estimate.rows * cost::row_of_top_sort;
    }
    if (path.ordered_keys > 0 && path.ordered_keys < request_.order.size()) {
      // The rows with the first value must all be read before any of them is given.
      const Expression* key = request_.order[path.ordered_keys - 1].value;
      estimate.startup +=
          (estimate.total - estimate.startup) / estimator_.groups_among(estimate.rows, {&key, 1});
    }
    if (path.alternatives.empty() && !path.remaining.empty()) {
      // The rows that the filter rejects may all come first.
      double share = 0.005;
      if (path.searched.empty() && (path.index == nullptr || path.index->is_primary()))
        share += estimator_.share_before_first(path.remaining, slots_, path.direction);
      estimate.startup += share * std::max(0.0, entries_read(path) - estimate.rows) * cost::scanned_row;
    }
    return estimate;
  }

 private:
  bool fetches_rows(const AccessPath& path) const { return sql::fetches_rows(slots_, path, planner_); }

  void simplify_conditions() {
    for (const Expression* condition : request_.conditions) {
      const Expression* simple =
          with_literals_of_indexes(*simplified_condition(*condition, planner_, &slots_), table_, planner_);
      // The ranges of a list can be merged.
      if (request_.is_limited() && !request_.order.empty()) simple = as_list_test(*simple, planner_.arena());
      if (simple->kind == ExpressionKind::constant) {
        is_empty_ |= !simple->constant.is_true();
      } else {
        std::ranges::copy(conjuncts_of(*simple), std::back_inserter(simplified_));
      }
    }
    for (const OrderKey& key : request_.order)
      simplified_order_.emplace_back(key).value =
          with_literals_of_indexes(*simplified_key(*key.value, planner_), table_, planner_);
    if (std::ranges::equal(simplified_, request_.conditions) && same_order(simplified_order_, request_.order))
      return;
    const Expressions as_written = std::exchange(request_.conditions, simplified_);
    request_.order = simplified_order_;
    paths_ = paths_through_indexes(planner_, slots_, request_, as_written);
  }

  // Each range has a cursor of its own.
  bool merges_too_many(const AccessPath& path) {
    constexpr size_t most_merged_ranges = 50;
    return !path.merged_by.empty() &&
           !estimator_.has_at_most(most_merged_ranges,
                                   *std::ranges::find(path.search.equal, true, &KeyPart::is_list)->value);
  }

  double cost_of(const AccessPath& path) {
    const bool is_ordered = path.ordered_keys >= request_.order.size();
    return is_ordered && !request_.is_limited() ? cost_of_all_rows(path)
                                                : estimator_.cost_of(estimate(path), request_);
  }

  double cost_of_all_rows(const AccessPath& path) {
    double total = 0;
    for (const AccessPath& one : path.alternatives) total += cost::subquery_start + cost_of_all_rows(one);
    if (!path.alternatives.empty()) return total;
    double per_row = path.is_inverted()         ? cost::row_with_terms
                     : !fetches_rows(path)      ? cost::scanned_row
                     : fetches_neighbours(path) ? cost::neighbouring_row
                                                : cost::fetched_row;
    for (const Expression* condition : path.remaining) {
      sql::visit(*condition, [&](const Expression& node) {
        if (node.kind == ExpressionKind::subquery && node.depends_on.columns)
          per_row += cost::subquery_start + cost::descent;
        return node.depends_on.columns;
      });
    }
    const bool is_whole = path.searched.empty() && (path.index == nullptr || path.index->predicate.empty());
    return (is_whole ? cost::whole_table : 0) + std::max(1.0, count_ranges(path.search)) * cost::descent +
           entries_read(path) * per_row;
  }

  bool fetches_neighbours(const AccessPath& path) {
    constexpr double least_rows = 1000;  // The first batches of a scan are fetched by key.
    const IndexColumn& leading = path.index->columns.front();
    return !leading.is_computed() && path.search.equal.empty() && path.search.ranged &&
           entries_read(path) > least_rows && estimator_.rises_with_key(table_, leading.column);
  }

  double count_ranges(const KeySearch& search) {
    double ranges = search.any_of.empty() ? 1 : 0;
    for (const KeySearch& one : search.any_of) ranges += count_ranges(one);
    for (const KeyPart& part : search.equal) ranges *= part.is_list ? estimator_.list_length(*part.value) : 1;
    return search.ranged_list == nullptr ? ranges
                                         : std::max(ranges, estimator_.list_length(*search.ranged_list));
  }

  double unpruned_rows() {
    if (pruning_.equal.empty() && !pruning_.ranged) return estimator_.table_rows(table_);
    return estimator_.rows_found(table_, nullptr, {}, {}, pruning_).value();
  }

  std::optional<double> probe(const AccessPath& path) {
    if (path.is_inverted()) return estimator_.rows_with_terms(table_, path.terms, path.searched);
    if (path.has_unique_keys() || (path.index == nullptr && !path.searched.empty()))
      return count_ranges(path.search);
    if (path.index == nullptr || (path.searched.empty() && path.index->predicate.empty()))
      return unpruned_rows();
    const std::optional<double> found =
        estimator_.rows_found(table_, path.index, path.search, path.searched, pruning_);
    // Among ranges that look empty, the one with the stricter conditions is likelier to stay small.
    double tie_breaker = 1;
    for (const Expression* condition : path.searched) tie_breaker *= guess_selectivity(*condition);
    return found ? std::optional(*found + tie_breaker) : std::nullopt;
  }

  double entries_read(const AccessPath& path) {
    if (const std::optional<double> found = probe(path)) return *found;
    if (path.is_inverted()) return estimator_.table_rows(table_) * guessed_share_with_terms;
    const KeySearch& search = path.search;
    if (!search.any_of.empty())
      return estimator_.table_rows(table_) * estimator_.selectivity(path.searched, &slots_);
    Conditions equalities;
    Conditions bounds;
    for (const Expression* condition : path.searched) {
      const bool is_bound = condition->comparison != Comparison::equal || condition->name == "~~" ||
                            condition->kind == ExpressionKind::is_not_null;
      (is_bound ? bounds : equalities).push_back(condition);
    }
    const std::optional<double> per_prefix =
        std::ranges::none_of(search.equal, &KeyPart::finds_null)
            ? estimator_.rows_per_prefix(table_, *path.index,
                                         search.equal.size() + (search.ranged_list == nullptr ? 0 : 1))
            : std::nullopt;
    const double all = estimator_.table_rows(table_);
    const double equal =
        per_prefix ? count_ranges(search) * *per_prefix : all * estimator_.selectivity(equalities, &slots_);
    return std::min(all, equal) * estimator_.selectivity(bounds, &slots_);
  }

  // Then the other relation has been restricted to the same value (JG3), and every row passes.
  bool joins_fixed_column(const Expression& condition) const {
    return condition.kind == ExpressionKind::comparison && condition.comparison == Comparison::equal &&
           std::ranges::count(condition.arguments, ExpressionKind::column, &Expression::kind) == 2 &&
           std::ranges::any_of(condition.arguments, [&](const Expression* column) {
             return is_fixed_by(request_.conditions, *column);
           });
  }

  // Those that pass all conditions. The narrowest probe speaks for the conditions that it has searched.
  double rows() {
    if (rows_) return *rows_;
    const AccessPath* narrowest = nullptr;
    std::optional<double> found;
    std::optional<double> in_partial_index;
    for (const AccessPath& path : paths_) {
      const std::optional<double> count =
          path.searched.empty() && path.index->predicate.empty() ? std::nullopt : probe(path);
      if (!count) continue;
      if (!path.index->predicate.empty()) {
        in_partial_index = std::min(*count, in_partial_index.value_or(*count));
      } else if (!found || count < found) {
        narrowest = &path;
        found = count;
      }
    }
    for (const AccessPath& path : inverted_paths_) {
      const double count = entries_read(path);
      if (found && *found <= count) continue;
      narrowest = &path;
      found = count;
    }
    Conditions others(request_.conditions.begin(), request_.conditions.end());
    std::erase_if(others, [&](const Expression* each) { return joins_fixed_column(*each); });
    if (narrowest != nullptr)
      std::erase_if(
          others, [&](const Expression* each) { return std::ranges::count(narrowest->searched, each) > 0; });
    if (narrowest != nullptr && narrowest->finds_one_row()) others.clear();
    // Pruning has counted those on the partition key, of which one partition's sample would say nothing.
    for (const int16_t number : table_.partition_key.columns) {
      const size_t slot = slots_.first + table_.position_of_column(number).value();
      std::erase_if(others, [&](const Expression* each) {
        return reads_column(*each, [&](Slot read) { return read == slot; });
      });
    }
    const double rows = (found ? *found : unpruned_rows()) * estimator_.selectivity(others, &slots_);
    return rows_.emplace(std::min(rows, in_partial_index.value_or(rows)));
  }

  // For each OR whose parts can all use some index.
  void add_split_paths(std::vector<AccessPath>& candidates) {
    constexpr size_t most_tried = 4;
    size_t tried = 0;
    for (const Expression* either : request_.conditions) {
      if (either->kind != ExpressionKind::logical_or || either->depends_on.is_volatile ||
          either->arguments.size() * request_.conditions.size() > max_split_conditions ||
          ++tried > most_tried || std::ranges::any_of(paths_, [&](const AccessPath& path) {
            return std::ranges::count(path.remaining, either) == 0;
          })) {
        continue;
      }
      AccessPath split{.parts = either->arguments};
      for (const Expression* part : split.parts) {
        const Conditions own = conjuncts_of(*part);
        Conditions narrowed;
        std::ranges::remove_copy(request_.conditions, std::back_inserter(narrowed), either);
        // They take the place of the OR, since the conditions before it may guard them.
        narrowed.insert(
            narrowed.begin() + (std::ranges::find(request_.conditions, either) - request_.conditions.begin()),
            own.begin(), own.end());
        const auto serves_part = [&](const AccessPath& path) {
          return std::ranges::find_first_of(path.searched, own) != path.searched.end();
        };
        PathChooser chooser(planner_, slots_, {narrowed});
        if (std::ranges::none_of(chooser.paths_, serves_part) &&
            std::ranges::none_of(chooser.inverted_paths_, serves_part))
          break;
        split.depends_on_outer_row |=
            split.alternatives.emplace_back(chooser.choose(/*may_split=*/false)).depends_on_outer_row;
      }
      if (split.alternatives.size() == split.parts.size()) candidates.push_back(std::move(split));
    }
  }

  Planner& planner_;
  Estimator& estimator_;
  const TableSlots slots_;
  const Table& table_;
  RowRequest request_;
  std::vector<AccessPath> paths_;
  std::vector<AccessPath> inverted_paths_;
  Conditions simplified_;
  std::vector<OrderKey> simplified_order_;
  bool is_empty_ = false;
  std::optional<double> rows_;
  KeySearch pruning_;  // What the conditions ask of the partition key.
};

// A comparison of plain values cannot fail, so nothing that was written before it is its guard.
Conditions cheapest_first(Conditions tests) {
  const auto is_plain = [](const Expression* test) {
    return test->kind == ExpressionKind::comparison &&
           std::ranges::all_of(test->arguments,
                               [](const Expression* side) { return side->kind <= ExpressionKind::column; });
  };
  if (std::ranges::any_of(tests, [](const Expression* test) { return test->depends_on.is_volatile; }))
    return tests;
  Conditions ordered;
  std::ranges::copy_if(tests, std::back_inserter(ordered), is_plain);
  std::ranges::remove_copy_if(tests, std::back_inserter(ordered), is_plain);
  return ordered;
}

OperatorPointer make_range_merge(const TableSlots& slots, std::string_view alias, AccessPath path,
                                 Planner& planner) {
  auto merge = std::make_unique<RangeMerge>();
  for (const auto& [value, descending, nulls_first] : std::exchange(path.merged_by, {}))
    merge->key.push_back({{value->type, true, descending, nulls_first}, value});
  for (Slot i = 0; i < TableSlots::count(*slots.table); ++i) merge->slots.push_back(slots.first + i);
  KeyPart& part = *std::ranges::find(path.search.equal, true, &KeyPart::is_list);
  merge->list = part.value;
  merge->element = planner.add_slots(1);
  part = {part.field, make_column(merge->element, merge->list->type.element(), {}, planner.arena())};
  merge->scan = make_scan(slots, alias, path, planner);
  return merge;
}

}  // namespace

bool AccessPath::has_unique_keys() const { return index != nullptr && search.names_unique_keys_of(*index); }

bool AccessPath::finds_one_row() const {
  return has_unique_keys() && search.any_of.empty() && std::ranges::none_of(search.equal, &KeyPart::is_list);
}

KeyHint AccessPath::hint() const {
  if (index == nullptr || search.like_pattern != nullptr || search.ranged_list != nullptr ||
      !search.any_of.empty() || !search.further_bounds.empty() ||
      std::ranges::any_of(search.equal, &KeyPart::is_list)) {
    return {};
  }
  return {index->tree, search, finds_one_row(), direction, index->is_primary() ? std::nullopt : row_tree};
}

AccessPath choose_access_path(Planner& planner, const TableSlots& slots, const RowRequest& request) {
  AccessPath path = PathChooser(planner, slots, request).choose();
  if (!slots.table->is_partitioned()) path.row_tree = slots.table->tree;
  return path;
}

Estimate estimate_access(Planner& planner, const TableSlots& slots, const RowRequest& request) {
  PathChooser chooser(planner, slots, request);
  return chooser.estimate(chooser.choose());
}

bool fixes_unique_key(Planner& planner, const TableSlots& slots, Expressions conditions) {
  return std::ranges::any_of(paths_through_indexes(planner, slots, {conditions}), &AccessPath::finds_one_row);
}

bool fetches_rows(const TableSlots& slots, const AccessPath& path, const Planner& planner) {
  return path.index != nullptr && !path.index->is_primary() && !reader_of_entries(slots, path, planner);
}

OperatorPointer make_scan(const TableSlots& slots, std::string_view alias, const AccessPath& path,
                          Planner& planner) {
  if (path.is_empty)
    return with_filter(one_empty_row(),
                       make_constant(TypeId::boolean, Value::of_bool(false), planner.arena()));
  if (!path.merged_by.empty()) return make_range_merge(slots, alias, path, planner);
  if (!path.alternatives.empty()) {
    auto all = std::make_unique<Alternatives>();
    all->parts = path.parts;
    for (const AccessPath& one : path.alternatives) {
      all->scans.push_back(make_scan(slots, alias, one, planner));
    }
    return all;
  }
  if (slots.table->is_partitioned()) return make_partition_scan(slots, alias, path, planner);
  std::vector<bool> wanted = used_columns(slots, planner);
  if (path.index != nullptr && !path.index->is_primary()) {
    for (const uint16_t column : planner.plan().format_of(*slots.table, *path.index).columns())
      wanted[column] = true;
  }
  auto scan = std::make_unique<Scan>(slots, RowReader(*slots.table, wanted));
  // A row that will be locked is compared with its stored value.
  if (!planner.is_used(slots.value())) scan->unwanted_parts = parts_beyond(*slots.table, wanted);
  scan->alias = alias;
  scan->index = path.index;
  scan->entry_reader = reader_of_entries(slots, path, planner);
  scan->search = path.search;
  scan->direction = path.direction;
  scan->filter = planner.all_of(cheapest_first(path.remaining));
  if (path.is_inverted()) {
    auto inverted = std::make_unique<InvertedScan>();
    inverted->whole_table = std::move(scan);
    inverted->search = path.terms;
    inverted->searched = planner.all_of(path.searched);
    return inverted;
  }
  scan->searched = planner.all_of(path.searched);
  planner.hint(path.hint());
  return scan;
}

}  // namespace spillway::sql
