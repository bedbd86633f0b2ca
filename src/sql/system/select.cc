#include "sql/system/select.h"

#include <algorithm>
#include <set>

#include "base/units.h"
#include "io/tasks/task.h"
#include "sql/types/compare.h"

namespace spillway::sql::system {
namespace {

// The parser bounds the depth of each entry of WITH, but one entry runs inside the next that reads it. The
// reserve is for what lies between two SELECTs: one expression, which may parse a name or a definition.
void check_stack_depth() {
  constexpr size_t reserve_bytes = 512 * KiB;
  if (io::stack_bytes_left() < reserve_bytes) {
    fail(sqlstate::statement_too_complex, "stack depth limit exceeded");
  }
}

// One run of a Select. A saved row is the values of its sort keys, if any, and then of all sources.
class Run {
 public:
  Run(const Select& select, Evaluation& evaluation) : select_(select), evaluation_(evaluation) {
    if (select.numbering) {
      saved_keys_ = select.numbering->partition;
      saved_keys_.insert(saved_keys_.end(), select.numbering->order.begin(), select.numbering->order.end());
    } else {
      saved_keys_ = select.group_keys;
    }
  }

  Rows result() {
    if (all_hold(select_.preconditions)) join_from(0);
    sort_rows(saved_, saved_keys_);
    if (select_.is_grouped) {
      output_groups();
    } else {
      output_rows();
    }
    sort_rows(output_, select_.order);
    for (Row& row : output_) row.erase(row.begin(), row.begin() + std::ssize(select_.order));
    if (select_.distinct) remove_duplicates();
    output_.erase(output_.begin(), output_.begin() + row_count(select_.offset, 0));
    output_.resize(row_count(select_.limit, std::ssize(output_)));
    return std::move(output_);
  }

 private:
  bool all_hold(const ExpressionList& conditions) {
    return std::ranges::all_of(conditions,
                               [&](const Expression* one) { return evaluation_.value_of(*one).is_true(); });
  }

  std::span<Value> slots_of(const Source& source) {
    return {evaluation_.frame() + source.first_slot, source.query.columns.size()};
  }

  void join_from(size_t position) {
    if (position == select_.sources.size()) return save();
    const Source& source = select_.sources[position];
    const SharedRows rows = source.query.run(evaluation_);
    bool matched = false;
    for (const Row& row : *rows) {
      evaluation_.poll();
      std::ranges::copy(row, slots_of(source).begin());
      if (!all_hold(source.join_conditions)) continue;
      matched = true;
      if (all_hold(source.filters)) join_from(position + 1);
    }
    if (matched || !source.is_outer) return;
    std::ranges::fill(slots_of(source), Value::null());
    if (all_hold(source.filters)) join_from(position + 1);
  }

  void save() {
    Row row = key_values(evaluation_, saved_keys_);
    for (const Source& source : select_.sources) std::ranges::copy(slots_of(source), std::back_inserter(row));
    evaluation_.add(saved_, std::move(row));
  }

  void restore(const Row& row) {
    evaluation_.poll();
    auto next = row.begin() + std::ssize(saved_keys_);
    for (const Source& source : select_.sources) {
      for (Value& slot : slots_of(source)) slot = *next++;
    }
  }

  void output_rows() {
    int64_t number = 0;
    for (size_t i = 0; i < saved_.size(); ++i) {
      restore(saved_[i]);
      if (const auto& numbering = select_.numbering) {
        if (i > 0 && compare_keys(numbering->partition, saved_[i - 1], saved_[i]) != 0) number = 0;
        evaluation_.frame()[numbering->slot] = Value::of_integer(++number);
      }
      output();
    }
  }

  void output_groups() {
    if (saved_keys_.empty()) return output_group(saved_);
    for (auto first = saved_.begin(); first != saved_.end();) {
      const auto last = std::find_if(
          first, saved_.end(), [&](const Row& row) { return compare_keys(saved_keys_, *first, row) != 0; });
      output_group({first, last});
      first = last;
    }
  }

  void output_group(std::span<const Row> group) {
    const Evaluation::Group current = [&](absl::FunctionRef<void()> visit) {
      for (const Row& row : group) {
        restore(row);
        visit();
      }
    };
    evaluation_.set_group(&current);
    if (!group.empty()) restore(group.front());
    if (select_.having == nullptr || evaluation_.value_of(*select_.having).is_true()) output();
    evaluation_.set_group(nullptr);
  }

  void output() {
    Row row = key_values(evaluation_, select_.order);
    std::ranges::copy(evaluation_.values_of(select_.outputs), std::back_inserter(row));
    evaluation_.add(output_, std::move(row));
  }

  void remove_duplicates() {
    Ordering all;
    for (const Expression* output : select_.outputs) all.push_back({output});
    const auto less = [&](const Row& left, const Row& right) { return compare_keys(all, left, right) < 0; };
    std::set<Row, decltype(less)> seen(less);
    std::erase_if(output_, [&](const Row& row) { return !seen.insert(row).second; });
  }

  int64_t row_count(const Expression* clause, int64_t otherwise) {
    const Value count = clause == nullptr ? Value::null() : evaluation_.value_of(*clause);
    if (count.is_null()) return otherwise;
    if (count.integer() < 0) {
      fail(sqlstate::invalid_row_count_in_limit, "LIMIT and OFFSET must not be negative");
    }
    return std::min<int64_t>(count.integer(), std::ssize(output_));
  }

  const Select& select_;
  Evaluation& evaluation_;
  Ordering saved_keys_;
  Rows saved_;
  Rows output_;
};

}  // namespace

SharedRows Select::run(Evaluation& evaluation) const {
  check_stack_depth();
  const Evaluation::Group* enclosing = evaluation.set_group(nullptr);
  auto rows = std::make_shared<Rows>(Run(*this, evaluation).result());
  evaluation.set_group(enclosing);
  return rows;
}

Row key_values(Evaluation& evaluation, const Ordering& ordering) {
  Row row;
  for (const SortKey& key : ordering) row.push_back(evaluation.value_of(*key.value));
  return row;
}

void sort_rows(Rows& rows, const Ordering& ordering) {
  if (ordering.empty()) return;
  // Debian's std::stable_sort calls a deprecated function, which Clang reports.
  std::vector<Row*> order;
  for (Row& row : rows) order.push_back(&row);
  std::ranges::sort(order, [&](const Row* left, const Row* right) {
    const int by_keys = compare_keys(ordering, *left, *right);
    return by_keys != 0 ? by_keys < 0 : left < right;
  });
  Rows sorted;
  sorted.reserve(rows.size());
  for (Row* row : order) sorted.push_back(std::move(*row));
  rows = std::move(sorted);
}

int compare_keys(const Ordering& ordering, const Row& left, const Row& right) {
  for (size_t i = 0; i < ordering.size(); ++i) {
    const SortKey& key = ordering[i];
    const int order = compare(key.value->type, left[i], right[i]);
    const bool reversed = left[i].is_null() || right[i].is_null() ? key.nulls_first : key.descending;
    if (order != 0) return reversed ? -order : order;
  }
  return 0;
}

}  // namespace spillway::sql::system
