#include "sql/executor/operators/memoize.h"

#include "sql/executor/explanation.h"
#include "sql/executor/plan.h"
#include "sql/executor/workspace.h"
#include "sql/settings/settings.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

constexpr size_t most_cache_bytes = 8 * MiB;
constexpr size_t most_result_bytes = 256 * KiB;

// Packed one after the other.
struct PackedRows {
  Bytes bytes;
  size_t count = 0;
};

class ResultCache {
 public:
  explicit ResultCache(Workspace& workspace) : memory_(workspace) {}

  bool has_given_up() const { return has_given_up_; }
  bool takes_more() const { return !is_full_ && !has_given_up_; }
  bool hits_mostly() const { return hits_in_a_row_ >= 16; }

  std::optional<PackedRows> find(Bytes key) {
    if (const auto found = results_.find(key); found != results_.end()) {
      ++hits_;
      ++hits_in_a_row_;
      return found->second;
    }
    hits_in_a_row_ = 0;
    if (++misses_ % misses_between_reviews == 0 && hits_ * most_misses_per_hit < misses_) give_up();
    return std::nullopt;
  }

  void add(Bytes key, PackedRows rows) {
    constexpr size_t entry_bytes = 2 * (sizeof(Bytes) + sizeof(PackedRows));
    if (!takes_more()) return;
    is_full_ = !memory_.try_use(entry_bytes + key.size() + rows.bytes.size(), most_cache_bytes);
    if (!is_full_) results_.emplace(arena_.copy(key), PackedRows{arena_.copy(rows.bytes), rows.count});
  }

 private:
  static constexpr uint64_t misses_between_reviews = 4096;
  // A run costs at least some ten times as much as remembering it.
  static constexpr uint64_t most_misses_per_hit = 16;

  // The arena stays, since another reader may be amid one of its results.
  void give_up() {
    has_given_up_ = true;
    results_.clear();
  }

  MemoryGrant memory_;
  Arena arena_;
  HashMap<Bytes, PackedRows> results_;
  uint64_t hits_ = 0;
  uint64_t hits_in_a_row_ = 0;
  uint64_t misses_ = 0;
  bool is_full_ = false;
  bool has_given_up_ = false;
};

class MemoizedRows final : public Rows {
 public:
  MemoizedRows(const Memoize& plan, std::shared_ptr<ResultCache> cache, Execution& execution)
      : plan_(plan), cache_(std::move(cache)), execution_(execution) {}

  void start() override {
    known_ = cache_->has_given_up() ? std::nullopt : cache_->find(make_key());
    execution_.frame()[plan_.hit_flag] = Value::of_bool(cache_->hits_mostly());
    if (known_) return;
    is_recording_ = cache_->takes_more();
    recorded_.clear();
    rows_given_ = 0;
    if (!input_) input_ = plan_.input->open(execution_);
    input_->start();
  }

  bool next() override {
    if (known_) return next_known();
    if (plan_.ends_at_first_row && rows_given_ > 0) return false;
    const bool has_row = input_->next();
    rows_given_ += has_row ? 1 : 0;
    if (is_recording_ && has_row) record_row();
    if (is_recording_ && (!has_row || plan_.ends_at_first_row))
      cache_->add(key_, {recorded_, rows_given_});  // ME2.
    return has_row;
  }

 private:
  // ME1, ME5.
  Bytes make_key() {
    key_.assign(bytes_of(execution_.settings().version()));
    for (const Slot slot : plan_.arguments) {
      const Value value = execution_.frame()[slot];
      const Value head = value.has_bytes() ? value.relocated(nullptr) : value;
      key_.append(reinterpret_cast<const char*>(&head), sizeof head);
      if (value.has_bytes()) key_.append(value.bytes());
    }
    return key_;
  }

  bool next_known() {
    if (known_->count == 0) return false;
    check_for_interrupts();
    --known_->count;
    known_->bytes.remove_prefix(unpack_slots(known_->bytes, plan_.slots, execution_.frame()));
    return true;
  }

  void record_row() {
    pack_slots(execution_.frame(), plan_.slots, packed_);
    is_recording_ = recorded_.size() + packed_.size() <= most_result_bytes;
    if (is_recording_) recorded_ += packed_;
  }

  const Memoize& plan_;
  const std::shared_ptr<ResultCache> cache_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  std::optional<PackedRows> known_;  // What is left of a result that was remembered.
  bool is_recording_ = false;
  size_t rows_given_ = 0;
  std::string key_;
  std::string recorded_;
  std::string packed_;
};

}  // namespace

Memoize::Memoize(OperatorPointer rows, std::vector<Slot> argument_slots, Results results, Slot flag)
    : input(std::move(rows)),
      arguments(std::move(argument_slots)),
      ends_at_first_row(results.ends_at_first_row),
      hit_flag(flag) {
  for (Slot i = 0; i < results.width; ++i) slots.push_back(results.first + i);
}

std::unique_ptr<Rows> Memoize::make_rows(Execution& execution) const {
  execution.frame()[hit_flag] = Value::of_bool(false);
  if (execution.plan().is_volatile) return input->open(execution);  // ME4.
  std::shared_ptr<ResultCache> cache = execution.cache().object_of<ResultCache>(
      this, [&] { return std::make_shared<ResultCache>(execution.workspace()); });
  if (cache->has_given_up()) return input->open(execution);
  return std::make_unique<MemoizedRows>(*this, std::move(cache), execution);
}

void Memoize::explain(Explanation& explanation) const {
  explanation.step("Memoize");
  explanation.input(*input);
}

}  // namespace spillway::sql
