#include "sql/executor/operators/scan.h"

#include <algorithm>
#include <functional>

#include "sql/catalog/engine_errors.h"
#include "sql/executor/explanation.h"
#include "sql/executor/operators/early_reads.h"
#include "sql/executor/operators/long_range.h"
#include "sql/executor/operators/lookahead.h"
#include "sql/executor/operators/scan_helpers.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/executor/workspace.h"
#include "sql/rows/index_format.h"
#include "sql/settings/settings.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

// The entries of the scanned tree that the search selects.
class Entries {
 public:
  Entries(const Scan& scan, Execution& execution)
      : scan_(scan), execution_(execution), tree_(scan.tree()), by_key_(scan.has_whole_unique_key()) {}

  void start(EvaluationContext& context) {
    cursor_.reset();
    long_range_.reset();
    early_reads_.reset();
    bytes_until_long_ = 0;
    ranges_.compute(scan_.search, context);
    opened_ = 0;
    prefetched_ = by_key_ ? 0 : 1;
  }

  bool next() {
    if (bytes_until_long_ < 0 && next_of_long_range()) [[unlikely]] {
      return true;
    }
    while (!cursor_ || !or_fail(cursor_->next())) {
      if (opened_ == ranges_.size()) return false;
      if (open_next_range()) return true;
    }
    key_ = cursor_->key();
    value_ = cursor_->value();
    bytes_until_long_ -= std::ssize(key_) + std::ssize(value_);
    return true;
  }

  // Goes on with the first entry beyond `last` that still exists. False if it has not moved.
  bool pass_over_erased(Bytes last) {
    if (!cursor_ || ranges_.size() != 1) return false;
    bytes_until_long_ = std::max<int64_t>(bytes_until_long_, 0);  // `key_` goes with the cursor.
    KeyRange rest = ranges_.range(0).value();
    const bool is_forward = scan_.direction == Direction::forward;
    const auto successor_of = [](Bytes key) { return std::string(key) + '\0'; };
    const auto move_to = [&](const std::string& bound) {
      (is_forward ? rest.begin : rest.end.emplace()) = bound;
    };
    std::string bound = is_forward ? successor_of(last) : std::string(last);
    move_to(bound);
    Cursor latest = or_fail(
        or_fail(execution_.transaction().view(ViewPurpose::locking)).scan(tree_, rest, scan_.direction));
    cursor_.reset();
    if (!or_fail(latest.next())) return true;
    bound = is_forward ? std::string(latest.key()) : successor_of(latest.key());
    move_to(bound);
    open_cursor(rest);
    return true;
  }
  void pass_over_erased() { pass_over_erased(key_); }

  Bytes key() const { return key_; }
  Bytes value() const { return value_; }

 private:
  PartSet unwanted_parts() const { return parts_left_out(execution_, scan_.unwanted_parts); }

  void open_cursor(const KeyRange& range) {
    cursor_.emplace(or_fail(execution_.view().scan(tree_, range, scan_.direction)))
        .leave_out(unwanted_parts());
  }

  size_t in_scan_order(size_t count) const {
    return scan_.direction == Direction::forward ? count : ranges_.size() - 1 - count;
  }

  void look_ahead() {
    if (by_key_) return fetch_next_keys();
    for (const size_t end = std::min(ranges_.size(), opened_ + lookahead); prefetched_ < end; ++prefetched_) {
      const auto range = ranges_.range(in_scan_order(prefetched_));
      if (range) execution_.transaction().prefetch_scan(tree_, *range, scan_.direction);
    }
  }

  // Rows that are locked now are mostly changed by a later statement.
  void fetch_next_keys() {
    if (opened_ < prefetched_ || ranges_.size() - opened_ == 1) return;
    const Plan& plan = execution_.plan();
    const bool changes_rows = std::ranges::count(plan.changed_rows, scan_.slots.first) > 0 ||
                              (!plan.changes_rows && std::ranges::count(plan.written_tables, tree_) > 0);
    const size_t window = changes_rows ? execution_.session().lookup_window.next() : lookahead;
    prefetched_ = std::min(ranges_.size(), opened_ + window);
    KeyBatch keys(execution_.transaction(), window);
    for (size_t i = opened_; i < prefetched_; ++i) keys.add(tree_, ranges_.prefix(in_scan_order(i)));
    changes_rows ? keys.fetch_to_change() : keys.fetch();
  }

  // False if the cursor is to give the next entry. Short scans never come here, and read no setting.
  [[gnu::noinline]] bool next_of_long_range() {
    if (!long_range_) {
      const int64_t threshold_bytes = LongRange::threshold_bytes(scan_, execution_).value_or(INT64_MAX);
      if (threshold_bytes > bytes_alone_) {
        bytes_until_long_ = threshold_bytes - std::exchange(bytes_alone_, threshold_bytes);
        return false;
      }
      const std::string begin = std::string(key_) + '\0';
      long_range_ = std::make_unique<LongRange>(scan_, execution_,
                                                KeyRange{begin, ranges_.range(opened_ - 1).value().end});
      cursor_.reset();
    }
    if (const std::optional<Cursor::Row> row = long_range_->next()) {
      key_ = row->key;
      value_ = row->value;
      return true;
    }
    if (const auto rest = long_range_->rest()) open_cursor(*rest);
    long_range_.reset();
    // There were no helpers to be had, or they gained nothing. That may change.
    bytes_alone_ += std::min(bytes_alone_, longest_step_bytes);
    bytes_until_long_ = bytes_alone_;
    return false;
  }

  std::optional<Bytes> read(Bytes key) {
    const bool found = key.size() <= max_key_bytes &&
                       or_fail(execution_.view().get(
                           tree_, key, found_, unwanted_parts(),
                           scan_.index->is_primary() ? columns_shown(scan_, execution_) : nullptr));
    return found ? std::optional<Bytes>(found_) : std::nullopt;
  }

  // With one snapshot, a changed row ends the transaction anyway, and rows beyond a LIMIT might count as
  // read.
  [[gnu::noinline]] void read_early_from(size_t first) {
    if (execution_.session().block.options().isolation != Isolation::read_committed) return;
    if (!early_reads_) early_reads_ = std::make_unique<EarlyReads>();
    if (!early_reads_->is_empty()) return;
    early_reads_->clear();
    const size_t end = std::min<size_t>(ranges_.size(), round_up(first + 1, lookahead));
    for (size_t i = first; i < end && !early_reads_->is_full(); ++i)
      early_reads_->add(read(ranges_.prefix(in_scan_order(i))));
  }

  // True if the range is a single key, and that was found.
  bool open_next_range() {
    check_for_interrupts();
    look_ahead();
    const size_t position = in_scan_order(opened_++);
    if (by_key_) {
      key_ = ranges_.prefix(position);
      if (ranges_.size() > 1 && !execution_.plan().writes_as.empty()) read_early_from(opened_ - 1);
      const std::optional<Bytes> value = early_reads_ ? early_reads_->take() : read(key_);
      value_ = value.value_or("");
      return value.has_value();
    }
    cursor_.reset();
    if (const auto range = ranges_.range(position)) {
      if (!turn_) turn_ = execution_.workspace().scan_queue().wait_for_turn(execution_.settings().user());
      open_cursor(*range);
      bytes_until_long_ = bytes_alone_ = LongRange::least_threshold_bytes;
    }
    return false;
  }

  static constexpr int64_t longest_step_bytes = 64 * MiB;

  const Scan& scan_;
  Execution& execution_;
  const TreeId tree_;
  const bool by_key_;
  KeyRanges ranges_;
  size_t opened_ = 0;
  size_t prefetched_ = 0;
  std::optional<ScanQueue::Turn> turn_;  // Asked for once, however often the scan starts again.
  std::optional<Cursor> cursor_;
  int64_t bytes_alone_ = 0;                // How much the cursor reads before helpers are asked for.
  int64_t bytes_until_long_ = 0;           // What is left of that.
  std::unique_ptr<LongRange> long_range_;  // In place of the cursor.
  std::unique_ptr<EarlyReads> early_reads_;
  std::string found_;
  Bytes key_;
  Bytes value_;
};

// The entries that fall to one helper.
class SharedEntries {
 public:
  SharedEntries(const Scan& scan, Execution& execution)
      : reader_(&execution.scan_share()->scan == &scan ? &execution.scan_share()->reader : nullptr) {}

  void start(EvaluationContext& /*context*/) { CHECK(row_ == nullptr); }

  bool next() {
    if (++position_ >= rows_.size() && !next_batch()) return false;
    row_ = &rows_[position_];
    return true;
  }

  void pass_over_erased() {}
  Bytes key() const { return row_->key; }
  Bytes value() const { return row_->value; }

 private:
  bool next_batch() {
    if (reader_ == nullptr) return false;
    position_ = 0;
    while ((rows_ = or_fail(reader_->next_rows())).empty()) {
      if (!or_fail(reader_->next_part())) return false;
    }
    return true;
  }

  ParallelScan::Reader* const reader_;
  std::span<const Cursor::Row> rows_;
  size_t position_ = 0;
  const Cursor::Row* row_ = nullptr;
};

// The rows that a secondary index's entries point to. They are fetched in batches, which begin
// small for the sake of a LIMIT.
class IndexedRows {
 public:
  IndexedRows(const Scan& scan, Execution& execution)
      : scan_(scan),
        execution_(execution),
        format_(execution.plan().format_of(*scan.slots.table, *scan.index)),
        entries_(scan, execution) {}

  void start(EvaluationContext& context) {
    entries_.start(context);
    keys_ = {};
    taken_ = 0;
    has_more_entries_ = true;
  }

  bool next() {
    if (taken_ == keys_.size()) read_batch();
    if (keys_.empty()) return false;
    if (neighbours_ && step_to(keys_[taken_].row)) {
      ++taken_;
      return true;
    }
    if (or_fail(execution_.view().get(scan_.slots.table->tree, keys_[taken_++].row, value_,
                                      parts_left_out(execution_, scan_.unwanted_parts),
                                      columns_shown(scan_, execution_))))
      return true;
    fail_stray_entry(*scan_.slots.table, *scan_.index);
  }

  void pass_over_erased() {
    if (!has_more_entries_ || !entries_.pass_over_erased(keys_[taken_ - 1].entry)) return;
    keys_ = {};
    taken_ = 0;
  }

  // No filter repeats what was searched for, so a stray entry would pass off another row as a match.
  void check(const Value* row) {
    format_.encode(row, key(), expected_);
    if (expected_ != keys_[taken_ - 1].entry) fail_stray_entry(*scan_.slots.table, *scan_.index);
  }

  Bytes key() const { return keys_[taken_ - 1].row; }
  Bytes value() const { return neighbours_ ? neighbours_->value() : Bytes(value_); }

 private:
  struct Keys {
    std::string entry;
    std::string row;
  };

  // As those of an index on the time of creation are. A cursor reads them in a third of the time.
  bool has_neighbouring_rows() const {
    if (keys_.size() < lookahead || !(std::ranges::is_sorted(keys_, std::less(), &Keys::row) ||
                                      std::ranges::is_sorted(keys_, std::greater(), &Keys::row)))
      return false;
    // Under SERIALIZABLE the rows between them would count as read. Otherwise only trying shows how many
    // there are.
    if (execution_.session().block.options().isolation != Isolation::serializable)
      return batches_ >= next_try_;
    const auto [low, high] = std::minmax<Bytes>({keys_.front().row, keys_.back().row});
    if (low.size() != high.size() || low.size() < 2 || !high.starts_with(low.substr(0, low.size() - 2)))
      return false;
    const auto last_two_bytes = [](Bytes key) {
      return size_t{static_cast<uint8_t>(key.end()[-2])} << 8 | static_cast<uint8_t>(key.back());
    };
    return last_two_bytes(high) - last_two_bytes(low) < keys_.size();
  }

  void open_neighbours() {
    constexpr size_t steps_worth_a_lookup = 4;
    steps_left_ = steps_worth_a_lookup * keys_.size();
    const bool ascends = keys_.front().row < keys_.back().row;
    const std::string end = (ascends ? keys_.back() : keys_.front()).row + '\0';
    const KeyRange range{(ascends ? keys_.front() : keys_.back()).row, end};
    neighbours_
        .emplace(or_fail(execution_.view().scan(scan_.slots.table->tree, range,
                                                ascends ? Direction::forward : Direction::backward)))
        .leave_out(parts_left_out(execution_, scan_.unwanted_parts));
  }

  // If it fails, which may be for another row's sake, the lookup by key has the last word.
  bool step_to(Bytes row) {
    for (Result<bool> has_row = neighbours_->next(); has_row.ok() && *has_row && steps_left_-- > 0;
         has_row = neighbours_->next()) {
      if (neighbours_->key() == row) return true;
    }
    neighbours_.reset();
    next_try_ = 4 * batches_;
    fetch_rows();
    return false;
  }

  void fetch_rows() {
    KeyBatch rows(execution_.transaction(), keys_.size());
    for (const Keys& each : keys_.subspan(taken_)) rows.add(scan_.slots.table->tree, each.row);
    // So many would push each other out of the cache, and whole pages would come wherever two share a leaf.
    keys_.size() >= lookahead ? rows.fetch_to_change() : rows.fetch();
  }

  void read_batch() {
    const Table& table = *scan_.slots.table;
    const size_t size =
        keys_.size() < lookahead ? next_batch_size(keys_.size()) : execution_.session().lookup_window.next();
    keys_ = {};
    taken_ = 0;
    while (has_more_entries_ && keys_.size() < size) {
      has_more_entries_ = entries_.next();
      if (has_more_entries_) {
        if (keys_.size() == buffers_.size()) buffers_.emplace_back();
        keys_ = std::span(buffers_).first(keys_.size() + 1);
        keys_.back().entry = entries_.key();
        keys_.back().row = row_key_in(table, *scan_.index, entries_.key(), entries_.value());
      }
    }
    neighbours_.reset();
    if (keys_.size() <= 1) return;
    ++batches_;
    if (has_neighbouring_rows()) return open_neighbours();
    fetch_rows();
  }

  const Scan& scan_;
  Execution& execution_;
  const IndexFormat format_;
  Entries entries_;
  bool has_more_entries_ = false;
  std::vector<Keys> buffers_;
  std::span<Keys> keys_;  // Those of this batch.
  size_t taken_ = 0;
  std::string value_;
  std::optional<Cursor> neighbours_;  // Over the rows of this batch, if they lie together.
  size_t steps_left_ = 0;
  size_t batches_ = 0;
  size_t next_try_ = 0;  // The first batch that may open such a cursor again.
  std::string expected_;
};

template <typename Source>
class ScanRows final : public Rows {
 public:
  ScanRows(const Scan& scan, Execution& execution)
      : scan_(scan),
        execution_(execution),
        frame_(execution.frame()),
        evaluation_(execution),
        source_(scan, execution) {}

  void start() override {
    evaluation_.reset();
    source_.start(evaluation_.context());
  }

  bool next() override {
    while (source_.next()) {
      check_for_interrupts();
      scan_.load_row(source_.key(), source_.value(), frame_);
      if constexpr (std::is_same_v<Source, IndexedRows>) source_.check(frame_ + scan_.slots.first);
      if (scan_.filter == nullptr) return true;
      evaluation_.reset();
      if (evaluation_.holds(scan_.filter)) return true;
    }
    return false;
  }

  void pass_over_erased() override { source_.pass_over_erased(); }

 private:
  const Scan& scan_;
  Execution& execution_;
  Value* const frame_;
  Evaluation evaluation_;
  Source source_;
};

}  // namespace

PartSet parts_left_out(const Execution& execution, PartSet unwanted) {
  return execution.plan().calls_functions ? 0 : unwanted;
}

const ValueProjection* columns_shown(const Scan& scan, const Execution& execution) {
  return execution.plan().writes_as.empty() && !execution.plan().calls_functions ? &scan.reader : nullptr;
}

std::unique_ptr<Rows> Scan::make_rows(Execution& execution) const {
  if (execution.scan_share() != nullptr) return std::make_unique<ScanRows<SharedEntries>>(*this, execution);
  if (fetches_rows()) return std::make_unique<ScanRows<IndexedRows>>(*this, execution);
  return std::make_unique<ScanRows<Entries>>(*this, execution);
}

// The owner works out the bounds. But a subquery in them would run its own scans under this one's consumer.
bool Scan::is_parallel_safe(Execution& owner) const {
  return sql::is_parallel_safe(filter, owner) && sql::is_parallel_safe(searched, owner);
}

void Scan::explain(Explanation& explanation) const {
  const std::string& name = slots.table->name;
  const std::string target = alias == name ? name : fmt::format("{} {}", name, alias);
  const std::string_view backward = direction == Direction::backward ? " Backward" : "";
  explanation.step(index == nullptr
                       ? fmt::format("{} Scan on {}", search.equal.empty() ? "Seq" : "Tid", target)
                       : fmt::format("Index{} Scan{} using {} on {}", entry_reader ? " Only" : "", backward,
                                     index->name, target));
  explanation.detail("Index Cond", searched);
  explanation.detail("Filter", filter);
  explanation.helpers_of(*this);
}

}  // namespace spillway::sql
