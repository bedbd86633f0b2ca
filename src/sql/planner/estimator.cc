#include "sql/planner/estimator.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>

#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/expression/logic.h"
#include "sql/expression/tree.h"
#include "sql/planner/indexes.h"
#include "sql/planner/partitions.h"
#include "sql/types/array.h"

namespace spillway::sql {
namespace {

// Also for a table that looks empty, which the transaction itself may have filled.
constexpr double guessed_rows = 100;
constexpr double guessed_list_length = 10;
constexpr double guessed_equal_share = 0.005;
constexpr double guessed_rows_per_leaf = 300;
// For an assumption that is true or false. The two must never pass for about the same.
constexpr double rows_for_yes = 1e9;

// Whether a RunContext is enough to compute it, given a row if it reads one.
bool needs_no_execution(const Expression& node) {
  if (node.depends_on.is_volatile || node.subquery != nullptr || node.external != nullptr) return false;
  const bool reads_only_time_or_settings =
      node.kind == ExpressionKind::cast ? is_moment(node.type.element()) || node.type.is(TypeId::interval)
      : node.kind == ExpressionKind::operation
          ? is_moment(node.type)
          : std::ranges::count(
                std::to_array<std::string_view>({"now", "transaction_timestamp", "statement_timestamp",
                                                 "date_trunc", "to_date", "to_timestamp", "current_setting"}),
                node.name) > 0;
  return (node.stability == Stability::immutable || reads_only_time_or_settings) &&
         std::ranges::all_of(node.arguments, [](const Expression* one) { return needs_no_execution(*one); });
}

bool is_known_at_start(const Expression* value) {
  return value == nullptr || (!value->depends_on.columns && needs_no_execution(*value));
}

bool is_probeable(const KeySearch& search) {
  return std::ranges::all_of(search.any_of, is_probeable) &&
         std::ranges::all_of(search.equal, is_known_at_start, &KeyPart::value) &&
         std::ranges::all_of(search.further_bounds,
                             [](const FurtherBound& one) { return is_known_at_start(one.bound.value); }) &&
         std::ranges::all_of(
             std::array{search.lower.value, search.upper.value, search.like_pattern, search.ranged_list},
             is_known_at_start);
}

// Whether it is quick enough to be tried on a whole sample at each run.
bool suits_sample(const Expression& node, const TableSlots& table) {
  using enum ExpressionKind;
  constexpr size_t most_operands = 8;
  if (!node.depends_on.columns) return needs_no_execution(node);
  if (node.kind == column) return node.index >= table.first && node.index < table.key();
  const bool is_cheap = (node.kind >= ExpressionKind::comparison && node.kind <= is_not_null) ||
                        (node.kind == operation && (node.name == "~~" || node.name.starts_with("IS "))) ||
                        (node.kind == cast && is_moment(node.type) && is_moment(node.argument(0).type));
  return is_cheap && node.arguments.size() <= most_operands && node.depth <= most_operands &&
         std::ranges::all_of(node.arguments,
                             [&](const Expression* one) { return suits_sample(*one, table); });
}

// What is the same for all rows becomes a constant.
const Expression* with_known_values(const Expression& condition, RunContext& run, bool knows_time) {
  return rewrite(condition, run.arena, [&](const Expression& node) -> const Expression* {
    if (node.kind == ExpressionKind::constant) return &node;
    if (!is_known_at_start(&node) || (node.depends_on.statement && !knows_time)) return nullptr;
    return make_constant(node.type, node.evaluate(run.evaluation), run.arena);
  });
}

std::string subject_of(std::string_view kind, TreeId tree, Expressions values) {
  std::string subject = fmt::format("{} {}", kind, raw(tree));
  for (const Expression* value : values) subject += label_of(*value);
  return subject;
}

// From at most `most` of the terms, spread evenly and with the last among them.
double estimate_sum(size_t terms, size_t most, absl::FunctionRef<double(size_t)> term) {
  const size_t taken = std::min(terms, most);
  double sum = 0;
  for (size_t i = 1; i <= taken; ++i) sum += term(i * terms / taken - 1);
  return taken == 0 ? 0 : sum * static_cast<double>(terms) / static_cast<double>(taken);
}

// Its sample stands for the whole table.
const Table& largest_partition(const PartitionMap& map, Transaction& transaction) {
  std::pair<double, const Table*> largest{0, &map.table()};
  for (const Table* partition : map.partitions()) {
    check_for_interrupts();
    const double rows = count_rows(transaction.estimate_size(partition->tree), guessed_rows_per_leaf);
    if (rows > largest.first) largest = {rows, partition};
  }
  return *largest.second;
}

// `share_of` is for all but AND, OR and NOT.
double combine_shares(const Expression& condition, absl::FunctionRef<double(const Expression&)> share_of) {
  using enum ExpressionKind;
  check_for_interrupts();
  if (condition.kind == logical_not) return 1 - combine_shares(condition.argument(0), share_of);
  if (condition.kind != logical_and && condition.kind != logical_or) return share_of(condition);
  const bool needs_all = condition.kind == logical_and;
  double product = 1;
  for (const Expression* part : condition.arguments) {
    const double share = combine_shares(*part, share_of);
    product *= needs_all ? share : 1 - share;
  }
  return needs_all ? product : 1 - product;
}

}  // namespace

double guess_selectivity(const Expression& condition) {
  return combine_shares(condition, [](const Expression& test) {
    switch (test.kind) {
      case ExpressionKind::comparison:
        if (test.comparison == Comparison::not_equal) return 1 - guessed_equal_share;
        return test.comparison == Comparison::equal ? guessed_equal_share : 1.0 / 3;
      case ExpressionKind::any:
        return guessed_list_length * guessed_equal_share;
      case ExpressionKind::is_null:
        return 0.1;
      case ExpressionKind::is_not_null:
      case ExpressionKind::all:
        return 0.9;
      default:
        return test.kind == ExpressionKind::operation && (test.name.starts_with('~') || test.name == "@>")
                   ? 0.02
                   : 0.5;
    }
  });
}

const std::shared_ptr<const TableStatistics>& Estimator::statistics_of(const Table& table) {
  const auto [entry, is_new] = statistics_.try_emplace(&table);
  note_guess();
  if (!is_new || run_ == nullptr) return entry->second;
  Transaction& transaction = run_->session.transaction;
  const Table& sampled =
      table.is_partitioned() ? largest_partition(use_partition_map(table, plan_), transaction) : table;
  const std::shared_ptr<const TableStatistics> found =
      run_->session.workspace.statistics().of(sampled, transaction);
  const double rows_per_leaf =
      found->rows > 0 ? found->trees.at(sampled.tree).rows_per_leaf : guessed_rows_per_leaf;
  observe(subject_of("rows", table.tree, {}), 0,
          [probe = make_probe(table, nullptr, {}, {}), rows_per_leaf,
           weak = std::weak_ptr(found)](RunContext& run) {
            const std::shared_ptr<const TableStatistics> statistics = weak.lock();
            return statistics && statistics->is_recent() ? probe(run, rows_per_leaf)
                                                         : std::numeric_limits<double>::quiet_NaN();
          });
  sampled_tables_[&table] = &sampled;
  if (found->rows > 0) entry->second = found;
  return entry->second;
}

const TableStatistics::OfTree* Estimator::statistics_of(const Table& table, const Index* index) {
  const auto& statistics = statistics_of(table);
  if (!statistics) return nullptr;
  const Table& sampled = *sampled_tables_.at(&table);
  const Index* its_index =
      index != nullptr && &sampled != &table ? inherited_copy(sampled.indexes, index->id) : index;
  return &statistics->trees.at(its_index == nullptr ? sampled.tree : its_index->tree);
}

double Estimator::observe(const std::string& subject, double guess, const Measure& measure) {
  note_guess();
  if (run_ == nullptr) return guess;
  if (const auto known = observed_.find(subject); known != observed_.end()) return known->second;
  // The statement raises the error itself, if it gets that far.
  const auto measure_safely = [measure, guess](RunContext& run) {
    try {
      return measure(run);
    } catch (const SqlError&) {
      return guess;
    }
  };
  plan_.assumptions.push_back({measure_safely, measure_safely(*run_)});
  return observed_[subject] = plan_.assumptions.back().rows;
}

double Estimator::table_rows(const Table& table) {
  statistics_of(table);
  const auto counted = observed_.find(subject_of("rows", table.tree, {}));
  return counted != observed_.end() && counted->second >= 1 ? counted->second : guessed_rows;
}

Estimator::Probe Estimator::make_probe(const Table& table, const Index* index, const KeySearch& search,
                                       const KeySearch& pruning) {
  const PartitionMap* map = table.is_partitioned() ? &use_partition_map(table, plan_) : nullptr;
  return [&table, index, search, map, pruning = is_probeable(pruning) ? pruning : KeySearch()](
             RunContext& run, double rows_per_leaf) {
    constexpr size_t most_ranges = 4;
    constexpr size_t most_partitions = 16;
    KeyRanges ranges;
    ranges.compute(search, run.evaluation);
    const auto rows_in = [&](const Table& holder, const Index* its_index) {
      const TreeId tree = its_index == nullptr ? holder.tree : its_index->tree;
      return estimate_sum(ranges.size(), most_ranges, [&](size_t i) {
        const std::optional<KeyRange> range = ranges.range(i);
        return range ? count_rows(run.session.transaction.estimate_size(tree, *range), rows_per_leaf) : 0;
      });
    };
    if (map == nullptr) return rows_in(table, index);
    PartitionMap::Places places;
    map->select(pruning, run.evaluation, places);
    return estimate_sum(places.size(), most_partitions, [&](size_t i) {
      const Table& partition = *map->partitions()[places[i]];
      return rows_in(partition, index == nullptr ? nullptr : inherited_copy(partition.indexes, index->id));
    });
  };
}

std::optional<double> Estimator::rows_found(const Table& table, const Index* index, const KeySearch& search,
                                            Expressions searched, const KeySearch& pruning) {
  if (!is_probeable(search)) return std::nullopt;
  const Probe probe = make_probe(table, index, search, pruning);
  const std::string subject = subject_of("found", index == nullptr ? table.tree : index->tree, searched) +
                              subject_of(" in", table.tree, KeyHint{.search = pruning}.expressions());
  const bool is_new = !observed_.contains(subject);
  const double rows =
      observe(subject, 0, [probe](RunContext& run) { return probe(run, guessed_rows_per_leaf); });
  if (!is_new || rows < guessed_rows_per_leaf) return rows;

  // Only a wide range is worth taking a sample for.
  plan_.assumptions.pop_back();
  observed_.erase(subject);
  const TableStatistics::OfTree* tree = statistics_of(table, index);
  const double rows_per_leaf =
      tree != nullptr && tree->rows_per_leaf >= 1 ? tree->rows_per_leaf : guessed_rows_per_leaf;
  return observe(subject, 0, [probe, rows_per_leaf](RunContext& run) { return probe(run, rows_per_leaf); });
}

std::optional<double> Estimator::rows_with_terms(const Table& table, const TermSearch& search,
                                                 Expressions searched) {
  if (!std::ranges::all_of(search.tests, is_known_at_start, &TermTest::operand)) return std::nullopt;
  const PartitionMap* map = table.is_partitioned() ? &use_partition_map(table, plan_) : nullptr;
  return observe(subject_of("found", search.index->tree, searched), 0,
                 [&table, search, map](RunContext& run) {
                   constexpr size_t most_partitions = 4;
                   Transaction& transaction = run.session.transaction;
                   const SoughtTerms sought = search.compute(run.evaluation);
                   const auto rows_in = [&](const Table& holder, const Index* index) {
                     return sought.narrows_nothing() || index == nullptr || !index->is_inverted
                                ? count_rows(transaction.estimate_size(holder.tree), guessed_rows_per_leaf)
                                : estimate_rows_with(sought, index->tree, transaction);
                   };
                   if (map == nullptr) return rows_in(table, search.index);
                   return estimate_sum(map->partitions().size(), most_partitions, [&](size_t place) {
                     const Table& partition = *map->partitions()[place];
                     return rows_in(partition, inherited_copy(partition.indexes, search.index->id));
                   });
                 });
}

std::optional<double> Estimator::rows_per_prefix(const Table& table, const Index& index, size_t columns) {
  const TableStatistics::OfTree* tree = statistics_of(table, &index);
  if (tree == nullptr) return std::nullopt;
  if (columns == 0) return table_rows(table);
  const std::vector<double>& measured = tree->rows_per_prefix;
  return measured.empty() ? std::nullopt
                          : std::optional(columns > measured.size() ? 1 : measured[columns - 1]);
}

double Estimator::selectivity(Expressions conditions, const TableSlots* table) {
  double share = 1;
  Conditions sampled;
  for (const Expression* condition : conditions) {
    if (!condition->depends_on.columns) continue;
    if (table != nullptr && suits_sample(*condition, *table)) {
      sampled.push_back(condition);
    } else {
      share *= usual_selectivity(*condition);
    }
  }
  return sampled.empty() ? share : share * sampled_selectivity(sampled, *table);
}

double Estimator::observe_sample(std::string_view kind, Expressions conditions, const TableSlots& table,
                                 const std::function<size_t(const std::vector<bool>&)>& count) {
  const Expression* all =
      rewrite(*make_connective(ExpressionKind::logical_and, conditions, plan_.arena), plan_.arena,
              [&](const Expression& node) {
                return node.kind == ExpressionKind::column
                           ? make_column(node.index - table.first, node.type, {}, plan_.arena)
                           : nullptr;
              });
  const auto measure = [all, count, weak = std::weak_ptr(statistics_of(*table.table))](RunContext& run) {
    const std::shared_ptr<const TableStatistics> sample = weak.lock();
    if (!sample) return std::numeric_limits<double>::quiet_NaN();
    const Expression* test = with_known_values(*all, run, true);
    EvaluationContext context = run.evaluation;
    std::vector<bool> passes(sample->sampled_rows());
    for (size_t i = 0; i < passes.size(); ++i) {
      context.row = sample->sampled_row(i);
      passes[i] = test->holds(context);
    }
    return static_cast<double>(count(passes)) * sample->rows / static_cast<double>(passes.size());
  };
  return observe(subject_of(kind, table.table->tree, conditions), 0, measure);
}

// They are tried together, since they may go together, as the two ends of a range do.
double Estimator::sampled_selectivity(Expressions conditions, const TableSlots& table) {
  const double usual = selectivity(conditions);
  const auto& statistics = statistics_of(*table.table);
  if (!statistics || statistics->sampled_rows() == 0) return usual;
  const double passed = observe_sample("sample", conditions, table, [](const std::vector<bool>& passes) {
    return std::ranges::count(passes, true);
  });
  return passed > 0 ? passed / statistics->rows
                    : std::min(usual, 0.5 / static_cast<double>(statistics->sampled_rows()));
}

double Estimator::share_before_first(Expressions conditions, const TableSlots& table, Direction direction) {
  const auto& statistics = statistics_of(*table.table);
  if (!statistics || statistics->sampled_rows() == 0) return 0;
  Conditions ranges;
  std::ranges::copy_if(conditions, std::back_inserter(ranges), [&](const Expression* condition) {
    return condition->depends_on.columns && suits_sample(*condition, table) &&
           !reads_column(*condition,
                         [&](Slot slot) { return !statistics->rises_with_key(slot - table.first); });
  });
  if (ranges.empty()) return 0;
  const bool is_forward = direction == Direction::forward;
  const auto rejected_at_first = [is_forward](const std::vector<bool>& passes) {
    size_t rejected = 0;
    while (rejected < passes.size() && !passes[is_forward ? rejected : passes.size() - 1 - rejected])
      ++rejected;
    return rejected == passes.size() ? rejected / 2
                                     : rejected;  // A range between two of them may be anywhere.
  };
  return observe_sample(is_forward ? "before" : "after", ranges, table, rejected_at_first) / statistics->rows;
}

bool Estimator::rises_with_key(const Table& table, size_t column) {
  const auto& statistics = statistics_of(table);
  return statistics && statistics->sampled_rows() > 0 && statistics->rises_with_key(column);
}

double Estimator::usual_selectivity(const Expression& condition) {
  return combine_shares(condition, [&](const Expression& test) {
    // A bound that a subquery or another table gives most often marks off the newest rows. And an index costs
    // ten times too much at worst if that is wrong, while a whole table may cost any multiple.
    constexpr double share_beyond_unknown_bound = 0.05;
    const bool is_bound = test.kind == ExpressionKind::comparison && test.comparison > Comparison::not_equal;
    if (is_bound && std::ranges::none_of(test.arguments, is_known_at_start))
      return share_beyond_unknown_bound;
    const bool is_list = test.kind == ExpressionKind::any;
    if ((test.kind != ExpressionKind::comparison && !is_list) || test.comparison != Comparison::equal)
      return guess_selectivity(test);
    const std::optional<double> values =
        std::max(distinct_values(test.argument(0)), distinct_values(test.argument(1)));
    return std::min(
        1.0, (is_list ? list_length(test.argument(1)) : 1) * (values ? 1 / *values : guessed_equal_share));
  });
}

std::optional<double> Estimator::distinct_values(const Expression& value) {
  if (value.kind == ExpressionKind::cast) return distinct_values(value.argument(0));
  const auto after = tables_.upper_bound(value.index);
  if (value.kind != ExpressionKind::column || after == tables_.begin()) return std::nullopt;
  const auto [first, table] = *std::prev(after);
  if (value.index - first >= table->columns.size()) return std::nullopt;
  const auto& statistics = statistics_of(*table);
  if (!statistics) return guessed_rows;
  // A column whose values hardly repeat has more of them in a larger table, or in more partitions.
  const double values = statistics->distinct_values[value.index - first];
  return 2 * values > statistics->rows ? std::max(1.0, values * table_rows(*table) / statistics->rows)
                                       : values;
}

double Estimator::groups_among(double rows, Expressions keys) {
  double groups = 1;
  for (const Expression* key : keys) {
    if (key->depends_on.columns)
      groups = std::min(rows, groups * distinct_values(*key).value_or(1 / guessed_equal_share));
  }
  return std::max(groups, 1.0);
}

double Estimator::list_length(const Expression& array) {
  if (array.kind == ExpressionKind::cast && array.argument(0).type.is_array)
    return list_length(array.argument(0));
  if (array.kind == ExpressionKind::function && array.name == "ARRAY")
    return static_cast<double>(array.arguments.size());
  if (const auto found = subqueries_.find(array.subquery); found != subqueries_.end())
    return found->second().rows;
  const auto length_of = [](Value list) {
    return list.is_null() ? 0 : static_cast<double>(Array(list).size());
  };
  if (array.kind == ExpressionKind::constant) return length_of(array.constant);
  if (!is_known_at_start(&array)) return guessed_list_length;
  return observe("length " + label_of(array), guessed_list_length,
                 [&array, length_of](RunContext& run) { return length_of(array.evaluate(run.evaluation)); });
}

double Estimator::set_size(const Expression& call) {
  if (call.name == "unnest" && call.argument(0).type.is_array) return list_length(call.argument(0));
  if (call.name != "generate_series" || !is_integer(call.type) ||
      !std::ranges::all_of(call.arguments, is_known_at_start))
    return guessed_rows;
  return observe("size " + label_of(call), guessed_rows, [&call](RunContext& run) {
    const auto number = [&](size_t i) {
      return static_cast<double>(call.argument(i).evaluate(run.evaluation).integer());
    };
    const double step = call.arguments.size() > 2 ? number(2) : 1;
    return step == 0 ? 0 : std::max(0.0, (number(1) - number(0)) / step + 1);
  });
}

double Estimator::number_in(const Expression* value, double guess) {
  if (value == nullptr) return 0;
  const auto as_number = [guess](Value number) {
    return number.is_null() ? guess : std::max(0.0, static_cast<double>(number.integer()));
  };
  if (value->kind == ExpressionKind::constant) return as_number(value->constant);
  if (!is_known_at_start(value)) return guess;
  return observe("number " + label_of(*value), guess,
                 [value, as_number](RunContext& run) { return as_number(value->evaluate(run.evaluation)); });
}

double Estimator::cost_of(const Estimate& estimate, const RowRequest& request) {
  const bool is_ordered = estimate.ordered_keys >= request.order.size();
  if (!request.is_limited()) return estimate.total + (is_ordered ? 0 : estimate.rows * cost::sorted_row);
  if (!is_ordered && estimate.ordered_keys == 0)
    return estimate.total + estimate.rows * cost::row_of_top_sort;
  const double results = request.counts_groups && !request.order.empty()
                             ? groups_among(estimate.rows, {&request.order.front().value, 1})
                             : estimate.rows;
  const double wanted = number_in(request.window.count, guessed_rows) + number_in(request.window.offset, 0);
  // The rows that pass are seldom spread evenly: the unpaid ones are the newest. So we expect to read
  // further.
  constexpr double pessimism = 0.8;
  const double share = wanted >= results ? 1 : std::pow(wanted / results, pessimism);
  return estimate.startup + share * (estimate.total - estimate.startup);
}

std::optional<bool> Estimator::observe_exactly(std::string_view kind, const Expression& value,
                                               const std::function<bool(Value)>& test) {
  constexpr double rows_for_unknown = 1e4;  // Far from both answers.
  if (value.kind == ExpressionKind::constant) return test(value.constant);
  if (value.depends_on.statement || !is_known_at_start(&value)) return std::nullopt;
  const double rows = observe(
      fmt::format("{} {}", kind, fmt::ptr(&value)), rows_for_unknown,
      [&value, test](RunContext& run) { return test(value.evaluate(run.evaluation)) ? rows_for_yes : 0; });
  return rows == rows_for_unknown ? std::nullopt : std::optional(rows == rows_for_yes);
}

std::optional<bool> Estimator::answer(Question question, const Expression& value) {
  return question == Question::is_true ? observe_exactly("true", value, &Value::is_true)
                                       : observe_exactly("null", value, &Value::is_null);
}

bool Estimator::has_at_most(size_t elements, const Expression& array) {
  if (array.kind == ExpressionKind::cast && array.argument(0).type.is_array)
    return has_at_most(elements, array.argument(0));
  if (array.kind == ExpressionKind::function && array.name == "ARRAY")
    return array.arguments.size() <= elements;
  return observe_exactly(fmt::format("at most {}", elements), array, [elements](Value list) {
           return list.is_null() || Array(list).size() <= elements;
         }) == true;
}

bool Estimator::may_prefer_whole_table() {
  return observe("enable_seqscan", 0, [](RunContext& run) {
           return run.session.setting("enable_seqscan") == "off" ? rows_for_yes : 0;
         }) == 0;
}

bool Estimator::implies(Expressions conditions, const Expression& predicate, Slot first) {
  if (implies_predicate(conditions, predicate, first)) return true;
  Conditions relevant;
  std::ranges::copy_if(conditions, std::back_inserter(relevant), [&](const Expression* condition) {
    return reads_column(*condition, [&](Slot slot) {
      return reads_column(predicate, [&](uint32_t column) { return first + column == slot; });
    });
  });
  if (std::ranges::none_of(relevant, [](const Expression* one) { return one->depends_on.parameters; }))
    return false;
  note_guess();
  if (run_ == nullptr) return false;

  const auto measure = [relevant, &predicate, first](RunContext& run) {
    Conditions known;
    for (const Expression* condition : relevant) known.push_back(with_known_values(*condition, run, false));
    return implies_predicate(known, predicate, first) ? rows_for_yes : 0;
  };
  const std::vector<const void*> addresses(relevant.begin(), relevant.end());
  return observe(fmt::format("implies {} {} {}", fmt::ptr(&predicate), first, fmt::join(addresses, " ")), 0,
                 measure) == rows_for_yes;
}

}  // namespace spillway::sql
