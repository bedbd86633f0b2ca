#include "sql/executor/operators/partition_scan.h"

#include <algorithm>
#include <memory>
#include <string>

#include "sql/executor/explanation.h"
#include "sql/executor/key_batch.h"
#include "sql/executor/operators/scan_helpers.h"
#include "sql/rows/key_format.h"

namespace spillway::sql {
namespace {

class PartitionRows final : public Rows {
 public:
  PartitionRows(const PartitionScan& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        evaluation_(execution),
        row_(execution.frame() + plan.slots.first, TableSlots::count(*plan.slots.table)) {}

  void start() override {
    evaluation_.reset();
    plan_.map.select(plan_.search, evaluation_.context(), places_);
    // A helper has a share of just one scan.
    const ScanShare* const share = execution_.scan_share();
    const auto unwanted = std::ranges::remove_if(places_, [&](PartitionMap::Place place) {
      return !plan_.scans[place] || (share != nullptr && plan_.scans[place].get() != &share->scan);
    });
    places_.erase(unwanted.begin(), unwanted.end());
    form_runs();
    heap_.clear();
    current_ = nullptr;
    prefetched_ = 0;
  }

  bool next() override {
    if (runs_.size() == 1) return advance(*(current_ = &runs_.front()));
    const auto comes_later = [is_forward = plan_.order->direction == Direction::forward](const Run* one,
                                                                                         const Run* other) {
      return is_forward ? other->key < one->key : one->key < other->key;
    };
    for (Run& run : current_ == nullptr ? std::span(runs_) : std::span(current_, 1)) {
      if (!advance(run)) continue;
      if (current_ != nullptr && heap_.empty()) return true;
      set_aside(run);
      heap_.push_back(&run);
      std::ranges::push_heap(heap_, comes_later);
    }
    if (heap_.empty()) return false;
    std::ranges::pop_heap(heap_, comes_later);
    current_ = heap_.back();
    heap_.pop_back();
    std::ranges::copy(current_->row, row_.begin());
    return true;
  }

  void pass_over_erased() override {
    if (current_ != nullptr && current_->is_reading) current_->rows->pass_over_erased();
  }

 private:
  // Partitions that are read one after another.
  struct Run {
    size_t next = 0;  // These two are positions in places_.
    size_t end = 0;
    bool is_reading = false;
    PartitionMap::Place place = 0;
    std::unique_ptr<Rows> rows;  // Of that place. A join that comes back to it need not open it again.
    std::vector<Value> row;      // While it waits to be merged. The bytes stay with `rows` (O2).
    std::string key;
  };

  void form_runs() {
    // So many are read alone. The last run has all the others.
    size_t alone = 0;
    if (plan_.order && places_.size() > 1) {
      const bool has_default = places_.back() == plan_.map.default_place();
      alone = plan_.order->of_partitions ? size_t{has_default} : places_.size() - 1;
      if (plan_.order->of_partitions == Direction::backward) {
        std::ranges::reverse(places_);
      } else if (has_default) {
        std::ranges::rotate(places_, places_.end() - 1);
      }
    }
    runs_.resize(alone + 1);
    for (size_t i = 0; i <= alone; ++i) {
      runs_[i].next = i;
      runs_[i].end = i < alone ? i + 1 : places_.size();
      runs_[i].is_reading = false;
    }
  }

  // Before the partition is read, since the conditions of its scan may use it.
  void set_tableoid(const Run& run) {
    row_.back() = Value::of_integer(static_cast<int64_t>(plan_.map.partitions()[run.place]->id));
  }

  bool advance(Run& run) {
    if (run.is_reading) set_tableoid(run);
    while (!run.is_reading || !run.rows->next()) {
      run.is_reading = run.next < run.end;
      if (!run.is_reading) return false;
      check_for_interrupts();
      if (run.next >= prefetched_) look_ahead();
      const PartitionMap::Place place = places_[run.next++];
      if (!run.rows || run.place != place) run.rows = plan_.scans[place]->open(execution_);
      run.place = place;
      set_tableoid(run);
      run.rows->start();
    }
    return true;
  }

  // Otherwise a lookup in each of 400 partitions would take 400 misses one after another. The batches begin
  // small, for the sake of a LIMIT.
  void look_ahead() {
    const size_t first = prefetched_;
    prefetched_ = std::min(places_.size(), first + std::min(lookahead, std::max(2 * first, runs_.size())));
    if (prefetched_ - first < 2 || plan_.entry.is_empty()) return;
    KeyBatch keys(execution_.transaction());
    KeyHint entry = plan_.entry;
    for (size_t position = first; position < prefetched_; ++position) {
      entry.tree = plan_.entry_trees[places_[position]];
      if (entry.tree != TreeId{}) entry.add_to(keys, evaluation_.context(), execution_.plan());
    }
    keys.start_fetches();
  }

  // The partitions' own entries cannot be compared, since some may have room for NULL and others not.
  void set_aside(Run& run) {
    run.row.assign(row_.begin(), row_.end());
    run.key.clear();
    const IndexFormat& format = plan_.order->index;
    if (!format.index().is_primary()) {
      evaluation_.reset();
      for (size_t part = 0; const Value value : format.values_of(row_.data(), evaluation_.arena())) {
        KeyField field = key_field(*plan_.slots.table, format.index().columns[part++]);
        field.nullable = true;
        append_key(field, value, run.key);
      }
    }
    run.key.append(execution_.frame()[plan_.slots.key()].bytes());
  }

  const PartitionScan& plan_;
  Execution& execution_;
  Evaluation evaluation_;
  const std::span<Value> row_;
  PartitionMap::Places places_;  // In the order in which they are opened.
  size_t prefetched_ = 0;
  absl::InlinedVector<Run, 1> runs_;
  std::vector<Run*> heap_;  // Those with a row set aside.
  Run* current_ = nullptr;  // The one whose row is in the frame.
};

}  // namespace

std::unique_ptr<Rows> PartitionScan::make_rows(Execution& execution) const {
  return std::make_unique<PartitionRows>(*this, execution);
}

void PartitionScan::explain(Explanation& explanation) const {
  std::vector<const Operator*> planned;
  for (const OperatorPointer& scan : scans) {
    if (scan) planned.push_back(scan.get());
  }
  if (planned.size() == 1) return explanation.root(*planned.front());
  const bool has_default = map.default_place() && scans.back();
  explanation.step(order && (!order->of_partitions || has_default) ? "Merge Append" : "Append");
  for (const Operator* scan : planned) explanation.input(*scan);
}

// Their conditions include those of the search.
bool PartitionScan::is_parallel_safe(Execution& owner) const {
  return std::ranges::all_of(scans, [&](const OperatorPointer& scan) {
    return !scan || (dynamic_cast<const Scan*>(scan.get()) != nullptr && scan->is_parallel_safe(owner));
  });
}

size_t PartitionScan::depth() const {
  size_t deepest = 0;
  for (const OperatorPointer& scan : scans) deepest = std::max(deepest, scan ? scan->depth() : 0);
  return 1 + deepest;
}

}  // namespace spillway::sql
