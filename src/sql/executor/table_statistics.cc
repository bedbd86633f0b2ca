#include "sql/executor/table_statistics.h"

#include <algorithm>
#include <chrono>

#include "base/bytes.h"
#include "sql/rows/key_format.h"
#include "sql/rows/row_format.h"
#include "sql/types/compare.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

constexpr size_t sampled_leaves = 64;
constexpr size_t most_sampled_rows = 256;
constexpr size_t most_sampled_values = 8192;
constexpr size_t longest_sampled_value_bytes = 128;
constexpr size_t sampled_index_entries = 12;
constexpr size_t max_statistics_bytes = 8 * MiB;

void add_sampled_rows(const Table& table, const TreeSample& sample, TableStatistics& statistics) {
  const RowReader reader(table);
  std::vector<Value> row(table.columns.size());
  for (const auto& [key, stored] : sample.rows) {
    reader.read(key, stored, row.data());
    for (const Value value : row) {
      const bool is_long = value.has_bytes() && value.bytes().size() > longest_sampled_value_bytes;
      statistics.sample.push_back(is_long ? Value::null() : value.copy_to(statistics.bytes));
    }
  }
}

// The estimator of Haas and Stokes, which goes by how many values the sample has just once.
double estimate_distinct_values(const TableStatistics& statistics, size_t column) {
  std::map<std::pair<int64_t, Bytes>, size_t> counts;
  for (size_t i = 0; i < statistics.sampled_rows(); ++i) {
    check_for_interrupts();
    const Value value = statistics.sampled_row(i)[column];
    if (!value.is_null())
      ++counts[{value.has_bytes() ? 0 : value.integer(), value.has_bytes() ? value.bytes() : Bytes()}];
  }
  if (counts.empty()) return std::max(statistics.rows, 1.0);
  double sampled = 0;
  double singles = 0;
  for (const auto& [value, count] : counts) {
    sampled += static_cast<double>(count);
    singles += count == 1 ? 1 : 0;
  }
  const double share = std::min(1.0, static_cast<double>(statistics.sampled_rows()) / statistics.rows);
  return sampled * static_cast<double>(counts.size()) / (sampled - singles + singles * share);
}

// An entry is drawn in proportion to how common its prefix is, so the harmonic mean is the mean over
// prefixes.
std::vector<double> measure_prefixes(const Table& table, const Index& index, const TreeSample& sample,
                                     Transaction& transaction) {
  if (sample.rows.empty()) return {};
  std::vector<double> sums(index.columns.size());
  for (const auto& [key, value] : sample.rows) {
    Bytes rest = key;
    for (size_t i = 0; i < sums.size(); ++i) {
      check_for_interrupts();
      skip_key(key_field(table, index.columns[i]), rest);
      const Bytes prefix(key.data(), rest.data());
      std::string end(prefix);
      const KeyRange range = advance_past_prefix(end) ? KeyRange{prefix, end} : KeyRange{prefix};
      const Result<RangeSize> size = transaction.estimate_size(index.tree, range);
      if (!size.ok()) return {};
      sums[i] += 1 / std::max(1.0, count_rows(size, sample.rows_per_leaf));
    }
  }
  for (double& sum : sums) sum = static_cast<double>(sample.rows.size()) / sum;
  return sums;
}

TreeSample sample_or_nothing(Transaction& transaction, TreeId tree, size_t leaves, size_t rows) {
  Result<TreeSample> sample = transaction.sample_rows(tree, leaves, rows);
  return sample.ok() ? *std::move(sample) : TreeSample();
}

bool still_describes(const TableStatistics& statistics, const Table& table, Transaction& transaction) {
  if (!statistics.is_recent() ||
      !std::ranges::equal(statistics.types, table.columns, {}, {}, &Column::type) ||
      !std::ranges::all_of(table.trees(), [&](TreeId tree) { return statistics.trees.contains(tree); })) {
    return false;
  }
  const double rows_per_leaf = std::max(1.0, statistics.trees.at(table.tree).rows_per_leaf);
  const double rows = count_rows(transaction.estimate_size(table.tree), rows_per_leaf);
  return rows <= 2 * statistics.rows && statistics.rows <= 2 * rows;
}

}  // namespace

double count_rows(const Result<RangeSize>& size, double rows_per_leaf) {
  return size.ok() ? size->rows + size->leaves * rows_per_leaf : 0;
}

TableStatistics TableStatistics::gather(const Table& table, Transaction& transaction) {
  TableStatistics statistics;
  for (const Column& column : table.columns) statistics.types.push_back(column.type);
  for (const TreeId tree : table.trees()) statistics.trees[tree];
  const size_t wanted = std::min(most_sampled_rows, most_sampled_values / (table.columns.size() + 1));
  Result<TreeSample> sample = transaction.sample_rows(table.tree, std::min(wanted, sampled_leaves), wanted);
  // Guesses must not outlast the trouble that kept the pages from coming.
  statistics.expiry = io::after(std::chrono::seconds(sample.ok() ? 600 : 10));
  const TreeSample rows = sample.ok() ? *std::move(sample) : TreeSample();
  statistics.trees[table.tree].rows_per_leaf = rows.rows_per_leaf;
  statistics.rows = count_rows(transaction.estimate_size(table.tree), rows.rows_per_leaf);
  statistics.distinct_values.assign(table.columns.size(), std::max(statistics.rows, 1.0));
  if (statistics.rows == 0) return statistics;
  try {
    add_sampled_rows(table, rows, statistics);
    for (size_t i = 0; i < table.columns.size(); ++i)
      statistics.distinct_values[i] = estimate_distinct_values(statistics, i);
    for (const Index& index : table.indexes) {
      if (!index.is_built()) continue;
      const TreeSample entries =
          sample_or_nothing(transaction, index.tree, sampled_index_entries, sampled_index_entries);
      OfTree& tree = statistics.trees[index.tree];
      if (!index.is_primary()) tree.rows_per_leaf = entries.rows_per_leaf;
      tree.rows_per_prefix = measure_prefixes(table, index, entries, transaction);
      if (index.is_simple() && !tree.rows_per_prefix.empty())
        statistics.distinct_values[index.columns.front().column] =
            std::max(1.0, statistics.rows / tree.rows_per_prefix.front());
    }
  } catch (const SqlError& error) {
    // A damaged row fails the statements that read it, and not all that name its table.
    if (error.state != sqlstate::data_corrupted) throw;
  }
  return statistics;
}

bool TableStatistics::rises_with_key(size_t column) const {
  if (!is_ordered_as_integer(types[column])) return false;
  // Rows of one leaf are often a little out of order, so those are not compared.
  constexpr size_t step = most_sampled_rows / sampled_leaves;
  size_t rises = 0;
  size_t falls = 0;
  for (size_t i = step; i < sampled_rows(); i += step) {
    const int64_t earlier = sampled_row(i - step)[column].integer();
    const int64_t later = sampled_row(i)[column].integer();
    rises += earlier < later ? 1 : 0;
    falls += earlier > later ? 1 : 0;
  }
  return rises > 20 * falls;
}

bool TableStatistics::is_recent() const { return io::recent_time() < expiry; }

std::shared_ptr<const TableStatistics> StatisticsCache::of(const Table& table, Transaction& transaction) {
  std::unique_lock held(mutex_);
  const auto found = tables_.find(table.tree);
  std::shared_ptr<const TableStatistics> statistics = found == tables_.end() ? nullptr : found->second;
  held.unlock();
  if (statistics && still_describes(*statistics, table, transaction)) return statistics;

  statistics = std::make_shared<const TableStatistics>(TableStatistics::gather(table, transaction));
  held.lock();
  if (bytes_ > max_statistics_bytes) {
    tables_.clear();
    bytes_ = 0;
  }
  bytes_ += KiB + statistics->sample.capacity() * sizeof(Value) + statistics->bytes.reserved_bytes();
  return tables_[table.tree] = statistics;
}

void StatisticsCache::forget(TreeId table) {
  const std::lock_guard held(mutex_);
  tables_.erase(table);
}

}  // namespace spillway::sql
