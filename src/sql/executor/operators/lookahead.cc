#include "sql/executor/operators/lookahead.h"

#include <tuple>

#include "base/units.h"
#include "sql/catalog/engine_errors.h"
#include "sql/executor/operators/join_table.h"
#include "sql/executor/operators/row_prefetcher.h"
#include "sql/executor/plan.h"
#include "sql/executor/session_state.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr size_t max_batch_bytes = 64 * KiB;
constexpr size_t max_sorted_bytes = 1 * MiB;

struct Lookahead final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return 1 + input->depth(); }
  // A helper cannot fetch pages, so each target must have given way to its hash table.
  bool is_parallel_safe(Execution& owner) const override {
    const auto is_hashed = [&](const LookaheadTarget& target) {
      return target.hash_handle && owner.frame()[*target.hash_handle].is_true();
    };
    return demand == Demand::some_rows && std::ranges::all_of(targets, is_hashed) &&
           input->is_parallel_safe(owner);
  }

  OperatorPointer input;
  std::vector<Slot> slots;
  LookaheadTargets targets;
  Demand demand = Demand::some_rows;
};

class LookaheadRows final : public Rows {
 public:
  LookaheadRows(const Lookahead& plan, Execution& execution)
      : plan_(plan),
        execution_(execution),
        input_(plan.input->open(execution)),
        evaluation_(execution),
        prefetcher_(execution) {
    for (const LookaheadTarget& target : plan.targets) {
      if (target.hit_flag) execution.frame()[*target.hit_flag] = Value::of_bool(false);
    }
  }

  void start() override {
    input_->start();
    batch_.clear();
    last_read_ = {};
    taken_ = 0;
    has_more_input_ = true;
    input_error_.reset();
  }

  bool next() override {
    if (taken_ == batch_.size()) {
      if (sorts_ && !last_read_.empty())
        unpack_slots(std::exchange(last_read_, {}), plan_.slots, execution_.frame());
      if (has_more_input_ && !plan_.targets.empty() && large_table() == nullptr &&
          std::ranges::all_of(plan_.targets, [&](const LookaheadTarget& target) {
            return is_in_memory(target) || target.hint.is_empty();
          }))
        return input_->next();
      read_batch();
    }
    if (batch_.empty() && input_error_) throw SqlError(*input_error_);
    if (batch_.empty()) return false;
    if (sorts_ && taken_ == fetched_) fetch_next_rows();
    prefetcher_.advance_to(taken_);
    unpack_slots(batch_[taken_++].slots, plan_.slots, execution_.frame());
    return true;
  }

 private:
  struct Row {
    Bytes slots;
    size_t number;
    Bytes key = {};
  };

  bool is_in_memory(const LookaheadTarget& target) const {
    const auto is_set = [&](std::optional<Slot> slot) { return slot && execution_.frame()[*slot].is_true(); };
    return is_set(target.hash_handle) || is_set(target.hit_flag);
  }

  // Null unless a hash table is worth reading ahead for.
  const JoinTable* large_table() const {
    if (plan_.targets.empty()) return nullptr;
    const LookaheadTarget& target = plan_.targets.front();
    if (target.probe.empty() || sorts_) return nullptr;
    const auto* table = std::bit_cast<const JoinTable*>(execution_.frame()[*target.hash_handle].integer());
    return table != nullptr && table->is_large() ? table : nullptr;
  }

  // The frame holds the last row of the old batch, as the input left it, but with its bytes in that
  // batch. A join in the input may keep part of that row, so those bytes must outlast the reading.
  void read_batch() {
    const size_t size = plan_.demand == Demand::some_rows ? next_batch_size(batch_.size()) : lookahead;
    const Arena old_rows = std::exchange(rows_, {});
    batch_.clear();
    taken_ = fetched_ = 0;
    if (sorts_) return read_and_sort();
    prefetcher_.begin_batch();
    if (const JoinTable* table = large_table()) return read_and_prefetch(*table, size);
    KeyBatch keys(execution_.transaction());
    while (batch_.size() < size && rows_.reserved_bytes() < max_batch_bytes && read_row()) add_hint_to(keys);
    keys.fetch();
  }

  void read_and_prefetch(const JoinTable& table, size_t size) {
    hashes_.clear();
    while (batch_.size() < size && rows_.reserved_bytes() < max_batch_bytes && read_row())
      hashes_.push_back(JoinTable::hash_of(key_of_row(plan_.targets.front().probe)));
    table.prefetch(hashes_);
  }

  void read_and_sort() {
    while (rows_.reserved_bytes() + batch_.size() * sizeof(Row) < max_sorted_bytes && read_row())
      batch_.back().key = rows_.copy(key_of_row(plan_.targets.front().hint.search.equal));
    if (!std::ranges::is_sorted(batch_, {}, &Row::key)) {
      std::ranges::sort(batch_, [](const Row& left, const Row& right) {
        check_for_interrupts();
        return std::tie(left.key, left.number) < std::tie(right.key, right.number);
      });
    }
  }

  // As with a hint, an error is left to the lookup itself.
  Bytes key_of_row(std::span<const KeyPart> parts) {
    evaluation_.reset();
    buffer_.clear();
    try {
      append_key_parts(parts, evaluation_.context(), buffer_);
    } catch (const SqlError&) {
      return {};
    }
    return buffer_;
  }

  void fetch_next_rows() {
    const size_t window = execution_.session().lookup_window.next();
    KeyBatch keys(execution_.transaction(), window);
    fetched_ = std::min(taken_ + window, batch_.size());
    for (const Row& row : std::span(batch_).subspan(taken_, fetched_ - taken_)) {
      unpack_slots(row.slots, plan_.slots, execution_.frame());
      add_hint_to(keys);
    }
    keys.fetch_to_change();
  }

  void add_hint_to(KeyBatch& keys) {
    evaluation_.reset();
    for (const LookaheadTarget& target : plan_.targets) {
      if (is_in_memory(target)) continue;
      target.hint.add_to(keys, evaluation_.context(), execution_.plan());
      prefetcher_.add(target, batch_.size() - 1, evaluation_.context());
    }
  }

  bool read_row() {
    has_more_input_ = has_more_input_ && next_input();
    if (!has_more_input_) return false;
    pack_slots(execution_.frame(), plan_.slots, buffer_);
    last_read_ = rows_.copy(buffer_);
    batch_.push_back({last_read_, batch_.size()});
    return true;
  }

  // A row's error waits for its turn, which a LIMIT may prevent. A fault cannot wait: after a failed spill,
  // the input may be half built when it is started again.
  bool next_input() {
    try {
      return input_->next();
    } catch (SqlError& error) {
      if (is_fault(error)) throw;
      input_error_ = std::make_unique<SqlError>(std::move(error));
      return false;
    }
  }

  const Lookahead& plan_;
  Execution& execution_;
  const bool sorts_ = plan_.demand == Demand::all_rows_in_any_order && !execution_.plan().calls_functions;
  std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  RowPrefetcher prefetcher_;
  std::vector<size_t> hashes_;
  bool has_more_input_ = false;
  std::unique_ptr<SqlError> input_error_;
  Arena rows_;
  std::vector<Row> batch_;
  Bytes last_read_;
  size_t taken_ = 0;
  size_t fetched_ = 0;  // Of a sorted batch.
  std::string buffer_;
};

std::unique_ptr<Rows> Lookahead::make_rows(Execution& execution) const {
  if (targets.empty() && execution.plan().calls_functions) return input->open(execution);
  return std::make_unique<LookaheadRows>(*this, execution);
}

}  // namespace

OperatorPointer with_lookahead(OperatorPointer input, std::vector<Slot> slots, LookaheadTargets targets,
                               Demand demand) {
  if (targets.empty()) return input;
  auto reader = std::make_unique<Lookahead>();
  reader->input = std::move(input);
  reader->slots = std::move(slots);
  reader->demand = targets.front().hint.is_whole_key ? demand : std::min(demand, Demand::all_rows);
  reader->targets = std::move(targets);
  return reader;
}

OperatorPointer with_read_ahead(OperatorPointer input, std::vector<Slot> slots) {
  auto reader = std::make_unique<Lookahead>();
  reader->input = std::move(input);
  reader->slots = std::move(slots);
  reader->demand = Demand::all_rows;
  return reader;
}

}  // namespace spillway::sql
