#include "sql/executor/operators/row_prefetcher.h"

#include "sql/rows/index_format.h"
#include "sql/types/error.h"
#include "txn/api/glimpse.h"

namespace spillway::sql {

void RowPrefetcher::begin_batch() {
  constexpr size_t longest_pause_batches = 16;
  if (next_ > 0) {
    pause_batches_ = has_missed_ ? 0 : std::min(2 * pause_batches_ + 1, longest_pause_batches);
    batches_until_active_ = pause_batches_;
  } else if (batches_until_active_ > 0) {
    --batches_until_active_;
  }
  is_active_ = batches_until_active_ == 0;
  ranges_.clear();
  next_ = 0;
  has_missed_ = false;
}

void RowPrefetcher::add(const LookaheadTarget& target, size_t position, EvaluationContext& context) {
  if (!is_active_ || target.rows == 0) return;
  KeyRanges ranges;
  try {
    ranges.compute(target.hint.search, context);
  } catch (const SqlError&) {
    return;
  }
  if (const std::optional<KeyRange> range = ranges.size() == 1 ? ranges.range(0) : std::nullopt)
    ranges_.push_back({&target, position, std::string(range->begin), std::optional<std::string>(range->end)});
}

void RowPrefetcher::fetch_next() {
  KeyBatch keys(execution_.transaction());
  for (size_t rows = 0; next_ < ranges_.size() && rows + ranges_[next_].target->rows <= lookahead; ++next_)
    rows += add_rows_of(ranges_[next_], keys);
  has_missed_ |= keys.fetch();
}

size_t RowPrefetcher::add_rows_of(const Range& range, KeyBatch& keys) {
  const LookaheadTarget& target = *range.target;
  const auto entries = txn::glimpse_rows(execution_.transaction(), target.index->tree,
                                         {range.begin, range.end}, target.hint.direction, target.rows);
  for (const auto& [key, value] : entries)
    keys.add(target.table->tree, row_key_in(*target.table, *target.index, key, value));
  return entries.size();
}

}  // namespace spillway::sql
