// Estimator tells the planner of one statement how many rows to expect.
//   ES1. Without a RunContext it guesses, and notes that it did. The plan then gets variants
//        (plan_variants.h).
//   ES2. With one it measures, and whatever may differ in another run becomes an assumption of the plan.
//   ES3. Each such run repeats the measurements, so nobody asks unless there is a choice to make.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sql/executor/operators/scan.h"
#include "sql/executor/plan.h"
#include "sql/executor/table_statistics.h"
#include "sql/executor/term_search.h"
#include "sql/planner/cost.h"

namespace spillway::sql {

class Estimator {
 public:
  Estimator(Plan& plan, RunContext* run) : plan_(plan), run_(run) {}

  bool is_measuring() const { return run_ != nullptr; }
  bool has_guessed() const { return has_guessed_; }
  void note_guess() { has_guessed_ |= run_ == nullptr; }

  void add_table(const TableSlots& slots) { tables_.emplace(slots.first, slots.table); }
  void add_subquery(const Subquery& subquery, std::function<Estimate()> estimate) {
    subqueries_.emplace(&subquery, std::move(estimate));
  }

  void forget_subquery(const Subquery& subquery) { subqueries_.erase(&subquery); }

  double table_rows(const Table& table);
  // Probes the index, or the table if that is null. Nothing unless the search is known from the parameters
  // alone. `pruning` says which partitions count.
  std::optional<double> rows_found(const Table& table, const Index* index, const KeySearch& search,
                                   Expressions searched, const KeySearch& pruning);
  // The same for an inverted index.
  std::optional<double> rows_with_terms(const Table& table, const TermSearch& search, Expressions searched);
  // For a search with any values. Nothing if the table has no statistics.
  std::optional<double> rows_per_prefix(const Table& table, const Index& index, size_t columns);
  // The share of rows that pass. With a table, the columns of all others count as fixed.
  double selectivity(Expressions conditions, const TableSlots* table = nullptr);
  // The share of the table that a scan in key order must pass before a row can meet the conditions. It goes
  // by those on columns that rise with the key, as a time of creation does.
  double share_before_first(Expressions conditions, const TableSlots& table, Direction direction);
  bool rises_with_key(const Table& table, size_t column);
  // Nothing unless it is a column of a table.
  std::optional<double> distinct_values(const Expression& value);
  double groups_among(double rows, Expressions keys);
  double list_length(const Expression& array);
  // Of a function that returns a set.
  double set_size(const Expression& call);
  // Of a LIMIT or an OFFSET. Zero if it is absent.
  double number_in(const Expression* value, double guess);
  // With the sort that the reader would need, and without the rows that it would not ask for.
  double cost_of(const Estimate& estimate, const RowRequest& request);
  // As implies_predicate(), for the values that the parameters have.
  bool implies(Expressions conditions, const Expression& predicate, Slot first);
  // Nothing unless the parameters alone decide it. Unlike a count, it then holds exactly in each run.
  enum class Question : uint8_t { is_true, is_null };
  std::optional<bool> answer(Question question, const Expression& value);
  // Likewise, but false if that is not known.
  bool has_at_most(size_t elements, const Expression& array);
  // The setting enable_seqscan.
  bool may_prefer_whole_table();

 private:
  using Measure = std::function<double(RunContext&)>;

  const std::shared_ptr<const TableStatistics>& statistics_of(const Table& table);
  const TableStatistics::OfTree* statistics_of(const Table& table, const Index* index);
  using Probe = std::function<double(RunContext&, double rows_per_leaf)>;
  Probe make_probe(const Table& table, const Index* index, const KeySearch& search, const KeySearch& pruning);
  // The same `subject` is measured only once. An error counts as `guess`.
  double observe(const std::string& subject, double guess, const Measure& measure);

  std::optional<bool> observe_exactly(std::string_view kind, const Expression& value,
                                      const std::function<bool(Value)>& test);

  // `count` is told which rows of the sample pass, and returns a number of them. This scales it to the table.
  double observe_sample(std::string_view kind, Expressions conditions, const TableSlots& table,
                        const std::function<size_t(const std::vector<bool>&)>& count);
  double sampled_selectivity(Expressions conditions, const TableSlots& table);
  double usual_selectivity(const Expression& condition);

  Plan& plan_;
  RunContext* const run_;
  bool has_guessed_ = false;
  std::map<Slot, const Table*> tables_;
  std::map<const Subquery*, std::function<Estimate()>> subqueries_;
  std::map<const Table*, std::shared_ptr<const TableStatistics>> statistics_;
  std::map<const Table*, const Table*> sampled_tables_;  // Each itself, or one of its partitions.
  std::map<std::string, double> observed_;
};

// For a condition of which nothing is known but its form.
double guess_selectivity(const Expression& condition);

}  // namespace spillway::sql
