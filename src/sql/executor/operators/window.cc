#include "sql/executor/operators/window.h"

#include <deque>
#include <functional>

#include "sql/executor/explanation.h"
#include "sql/executor/tuple_store.h"
#include "sql/types/compare.h"

namespace spillway::sql {
namespace {

using FrameEdge = ast::WindowFrame::Edge;
using FrameUnit = ast::WindowFrame::Unit;

// Reads a partition until it has so many rows, and returns that number, or its size if that is less.
using RowsUpTo = std::function<int64_t(int64_t)>;
constexpr int64_t beyond_all_rows = int64_t{1} << 60;

// A place in a stored partition. Each row there ends with the number of its group of peers.
class PartitionCursor {
 public:
  PartitionCursor(const TupleStore& store, std::span<const Slot> slots)
      : reader_(store), slots_(slots), row_(slots.size() + 1) {}

  // What it gives holds until it is moved.
  const PartitionCursor& at(int64_t position) {
    if (std::exchange(position_, position) == position) return *this;
    reader_.seek(position);
    reader_.read(row_.data());
    return *this;
  }

  Value operator[](const Expression* column) const {
    return row_[std::ranges::find(slots_, column->index) - slots_.begin()];
  }
  int64_t group() const { return row_.back().integer(); }
  std::span<const Value> row() const { return row_; }

 private:
  TupleStore::Reader reader_;
  std::span<const Slot> slots_;
  std::vector<Value> row_;
  int64_t position_ = -1;
};

// Finds one end of the frame for each row in turn. The end is the first row that is not in the frame.
class BoundFinder {
 public:
  BoundFinder(const WindowCall& call, bool is_end, int64_t offset, const RowsUpTo& rows_up_to,
              PartitionCursor cursor)
      : call_(call),
        bound_(is_end ? call.end : call.start),
        edge_(is_end ? call.frame.end : call.frame.start),
        is_end_(is_end),
        shift_(std::min(offset, beyond_all_rows) * (edge_ == FrameEdge::preceding ? -1 : 1)),
        rows_up_to_(rows_up_to),
        cursor_(std::move(cursor)) {}

  int64_t find(int64_t position, const PartitionCursor& current) {
    if (edge_ == FrameEdge::unbounded) return is_end_ ? rows_up_to_(beyond_all_rows) : 0;
    if (call_.frame.unit == FrameUnit::rows)
      return rows_up_to_(std::max<int64_t>(position + shift_ + (is_end_ ? 1 : 0), 0));
    while (found_ < rows_up_to_(found_ + 1) &&
           order_to_limit(cursor_.at(found_), current) < (is_end_ ? 1 : 0))
      ++found_;
    return found_;
  }

 private:
  int64_t order_to_limit(const PartitionCursor& row, const PartitionCursor& current) const {
    if (bound_.limit == nullptr) return row.group() - (current.group() + shift_);
    const Value key = row[bound_.key];
    const Value limit = current[bound_.limit];
    const OrderKey& order = call_.order.front();
    if (key.is_null() || limit.is_null())
      return (int{key.is_null()} - int{limit.is_null()}) * (order.nulls_first ? -1 : 1);
    return compare(bound_.key->type, key, limit) * (order.descending ? -1 : 1);
  }

  const WindowCall& call_;
  const FrameBound& bound_;
  const FrameEdge edge_;
  const bool is_end_;
  const int64_t shift_;
  const RowsUpTo& rows_up_to_;
  PartitionCursor cursor_;
  int64_t found_ = 0;
};

// WN2. The frame is split in two. Of its later rows it keeps one state. Each earlier row has the state of the
// rows from itself to the split. When the start passes the split, the split moves to the end.
class SlidingAggregate {
 public:
  Value over(const WindowCall& call, int64_t start, int64_t end, PartitionCursor& leaving,
             PartitionCursor& entering, Arena& arena) {
    const AggregateCall& aggregate = call.aggregate;
    const auto add = [&](Accumulator& state, const PartitionCursor& row) {
      if (call.arguments.size() == 1 || row[call.arguments[1]].is_true())
        aggregate.add(state, row[call.arguments[0]]);
    };
    if (start >= end) return aggregate.result({}, arena);
    if (start > split_) {
      earlier_.assign(end - start, {});
      for (int64_t row = start; row < end; ++row) add(earlier_[row - start], leaving.at(row));
      for (size_t i = earlier_.size() - 1; i-- > 0; check_for_interrupts())
        aggregate.merge(earlier_[i], earlier_[i + 1]);
      later_ = {};
      split_ = end_ = end;
    }
    for (; end_ < end; ++end_) add(later_, entering.at(end_));
    if (start == split_) return aggregate.result(later_, arena);
    Accumulator whole = earlier_[earlier_.size() - (split_ - start)];
    aggregate.merge(whole, later_);
    return aggregate.result(whole, arena);
  }

 private:
  std::vector<Accumulator> earlier_;
  Accumulator later_;
  int64_t split_ = 0;
  int64_t end_ = 0;
};

// One call over one partition.
class WindowEvaluator {
 public:
  WindowEvaluator(const WindowCall& call, std::array<int64_t, 2> offsets, const TupleStore& store,
                  std::span<const Slot> slots, const RowsUpTo& rows_up_to)
      : call_(call),
        rows_up_to_(rows_up_to),
        start_(call, false, offsets[0], rows_up_to, {store, slots}),
        end_(call, true, offsets[1], rows_up_to, {store, slots}),
        cursor_(store, slots),
        entering_(store, slots) {}

  Value at(int64_t position, const PartitionCursor& current, Arena& arena) {
    using enum WindowFunction;
    const std::vector<const Expression*>& arguments = call_.arguments;
    if (call_.function == ntile) return bucket_of(position, current[arguments[0]]);
    if (call_.function == lag || call_.function == lead) {
      const Value distance = arguments.size() > 1 ? current[arguments[1]] : Value::of_integer(1);
      if (distance.is_null()) return distance;
      const int64_t row = position + (call_.function == lag ? -distance.integer() : distance.integer());
      if (row >= 0 && row < rows_up_to_(row + 1)) return cursor_.at(row)[arguments[0]];
      return arguments.size() > 2 ? current[arguments[2]] : Value::null();
    }
    const int64_t start = start_.find(position, current);
    const int64_t end = end_.find(position, current);
    // The planner has given these two the frame of the row's peers.
    if (call_.function == percent_rank) return share(start, rows_up_to_(beyond_all_rows) - 1);
    if (call_.function == cume_dist) return share(end, rows_up_to_(beyond_all_rows));
    if (call_.function == aggregate) return aggregate_.over(call_, start, end, cursor_, entering_, arena);
    int64_t row = call_.function == last_value ? end - 1 : start;
    if (call_.function == nth_value) {
      const Value number = current[arguments[1]];
      if (number.is_null()) return number;
      if (number.integer() <= 0) fail(SqlState{"22016"}, "argument of nth_value must be greater than zero");
      row += number.integer() - 1;
    }
    return start <= row && row < end ? cursor_.at(row)[arguments[0]] : Value::null();
  }

 private:
  static Value share(int64_t part, int64_t whole) {
    return Value::of_floating(whole == 0 ? 0 : static_cast<double>(part) / static_cast<double>(whole));
  }

  // The first buckets take the rows that are left over.
  Value bucket_of(int64_t position, Value count) {
    if (buckets_ == 0) {
      if (count.is_null()) return count;
      if (count.integer() <= 0) fail(SqlState{"22014"}, "argument of ntile must be greater than zero");
      buckets_ = count.integer();
    }
    const int64_t rows = rows_up_to_(beyond_all_rows);
    const int64_t size = rows / buckets_;
    const int64_t larger = rows % buckets_;
    return Value::of_integer(
        1 + (position < larger * (size + 1) ? position / (size + 1) : (position - larger) / size));
  }

  const WindowCall& call_;
  const RowsUpTo& rows_up_to_;
  BoundFinder start_;
  BoundFinder end_;
  PartitionCursor cursor_;
  PartitionCursor entering_;
  SlidingAggregate aggregate_;
  int64_t buckets_ = 0;
};

class WindowRows final : public Rows {
 public:
  WindowRows(const WindowAggregation& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        input_(plan.input->open(execution)),
        evaluate_(execution),
        row_(plan.slots.size() + 1) {}

  void start() override {
    offsets_.clear();
    for (const auto& [call, slot] : plan_.outputs)
      offsets_.push_back({offset_of(call.start), offset_of(call.end)});
    input_->start();
    is_started_ = false;
    is_partition_whole_ = true;
    position_ = rows_ = 0;
  }

  bool next() override {
    if (position_ == rows_up_to(position_ + 1) && !begin_partition()) return false;
    evaluate_.reset();
    const PartitionCursor& current = current_->at(position_);
    // The frame is the input's for as long as more rows may be read.
    results_.clear();
    for (WindowEvaluator& evaluator : evaluators_)
      results_.push_back(evaluator.at(position_, current, evaluate_.arena()));
    Value* const frame = execution_.frame();
    for (size_t i = 0; i < plan_.slots.size(); ++i) frame[plan_.slots[i]] = current.row()[i];
    for (size_t i = 0; i < results_.size(); ++i) frame[plan_.outputs[i].slot] = results_[i];
    ++position_;
    return true;
  }

 private:
  // That of a RANGE is only checked.
  int64_t offset_of(const FrameBound& bound) {
    if (bound.offset == nullptr) return 0;
    const Type type = bound.offset->type;
    const Value offset = evaluate_(*bound.offset);
    if (offset.is_null()) fail(SqlState{"22004"}, "the offset of a frame must not be null");
    const bool is_negative = type.is(TypeId::interval)  ? offset.interval().span_micros() < 0
                             : type.is(TypeId::numeric) ? offset.numeric().coefficient < 0
                                                        : offset.integer() < 0;
    if (is_negative) fail(SqlState{"22013"}, "the offset of a frame must not be negative");
    return bound.limit == nullptr ? offset.integer() : 0;
  }

  bool has_changed(std::span<const KeyPart> parts, std::string& last_key) {
    key_.clear();
    for (const KeyPart& part : parts) append_key(part.field, evaluate_(*part.value), key_);
    last_key.swap(key_);
    return last_key != key_;
  }

  // Leaves the input's next row in `row_`. Its bytes stay the input's (O2).
  void advance_input() {
    Value* const frame = execution_.frame();
    for (size_t i = 0; is_started_ && i < plan_.slots.size(); ++i) frame[plan_.slots[i]] = row_[i];
    is_started_ = true;
    has_next_ = input_->next();
    is_partition_whole_ = !has_next_ || has_changed(plan_.partition, partition_key_);
    if (!has_next_) return;
    if (has_changed(plan_.order, order_key_)) ++group_;
    for (size_t i = 0; i < plan_.slots.size(); ++i) row_[i] = frame[plan_.slots[i]];
    row_.back() = Value::of_integer(group_);
  }

  int64_t rows_up_to(int64_t wanted) {
    for (; rows_ < wanted && !is_partition_whole_; ++rows_) {
      store_->row(row_);
      advance_input();
    }
    return std::min(rows_, wanted);
  }

  bool begin_partition() {
    if (!is_started_) advance_input();
    if (!has_next_) return false;
    evaluators_.clear();
    current_.reset();
    const TupleStore& store = store_.emplace(execution_, row_.size());
    current_.emplace(store, plan_.slots);
    for (size_t i = 0; i < plan_.outputs.size(); ++i)
      evaluators_.emplace_back(plan_.outputs[i].call, offsets_[i], store, plan_.slots, rows_up_to_);
    is_partition_whole_ = false;
    position_ = rows_ = 0;
    return rows_up_to(1) > 0;
  }

  const WindowAggregation& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  Evaluation evaluate_;
  std::vector<std::array<int64_t, 2>> offsets_;
  std::vector<Value> row_;
  std::string key_;
  std::string partition_key_;
  std::string order_key_;
  std::vector<Value> results_;
  const RowsUpTo rows_up_to_ = [this](int64_t wanted) { return rows_up_to(wanted); };
  int64_t group_ = 0;
  bool is_partition_whole_ = true;
  bool is_started_ = false;
  bool has_next_ = false;
  std::optional<TupleStore> store_;
  std::optional<PartitionCursor> current_;
  std::deque<WindowEvaluator> evaluators_;
  int64_t position_ = 0;
  int64_t rows_ = 0;
};

}  // namespace

std::unique_ptr<Rows> WindowAggregation::make_rows(Execution& execution) const {
  return std::make_unique<WindowRows>(*this, execution);
}

void WindowAggregation::explain(Explanation& explanation) const {
  explanation.step("WindowAgg");
  explanation.input(*input);
}

}  // namespace spillway::sql
