// What a sample says about a table. It is taken when a planner first asks, and again once the table's size
// has doubled or halved, or it is old. So nothing is stored, and nobody has to run ANALYZE.
//   TS1. Only the choice among plans depends on it, never an answer. It may show rows that no snapshot does.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "io/tasks/clock.h"
#include "spillway/transaction.h"
#include "sql/catalog/table.h"
#include "sql/types/value.h"

namespace spillway::sql {

struct TableStatistics {
  struct OfTree {
    double rows_per_leaf = 0;
    std::vector<double> rows_per_prefix;  // For each number of an index's columns, from one on.
  };

  static TableStatistics gather(const Table& table, Transaction& transaction);

  bool is_recent() const;
  bool rises_with_key(size_t column) const;
  size_t sampled_rows() const { return types.empty() ? 0 : sample.size() / types.size(); }
  const Value* sampled_row(size_t number) const { return &sample[number * types.size()]; }

  io::Instant expiry;
  double rows = 0;
  std::vector<Type> types;
  std::vector<double> distinct_values;  // Of each column.
  std::map<TreeId, OfTree> trees;
  std::vector<Value> sample;  // Row after row, in key order. Long values have become NULL.
  Arena bytes;
};

// Any thread may call it. Its size is bounded: when full it starts afresh.
class StatisticsCache {
 public:
  std::shared_ptr<const TableStatistics> of(const Table& table, Transaction& transaction);
  void forget(TreeId table);

 private:
  std::mutex mutex_;
  std::map<TreeId, std::shared_ptr<const TableStatistics>> tables_;
  size_t bytes_ = 0;
};

// Zero if the pages cannot be read. The statement reports that, if it needs them itself.
double count_rows(const Result<RangeSize>& size, double rows_per_leaf);

}  // namespace spillway::sql
