#include "sql/executor/operators/full_join.h"

#include "sql/executor/explanation.h"
#include "sql/executor/operators/streaming.h"
#include "sql/executor/workspace.h"
#include "sql/types/hash_table.h"

namespace spillway::sql {
namespace {

class FullJoinRows final : public Rows {
 public:
  FullJoinRows(const FullJoin& join, Execution& execution)
      : join_(join), execution_(execution), left_(join.left.rows->open(execution)), evaluate_(execution) {}

  void start() override {
    load_right_side();
    left_->start();
    has_left_rows_ = true;
    is_answered_ = true;
    candidate_ = none;
    next_unmatched_ = 0;
  }

  bool next() override {
    while (has_left_rows_) {
      if (next_match()) return is_answered_ = true;
      if (!std::exchange(is_answered_, true)) return set_null(join_.right);
      if (!(has_left_rows_ = left_->next())) break;
      const auto found = encode(join_.left) ? table_->latest.find(key_) : table_->latest.end();
      candidate_ = found == table_->latest.end() ? none : found->second;
      is_answered_ = false;
    }
    while (next_unmatched_ < table_->rows.size()) {
      const Kept& row = table_->rows[next_unmatched_++];
      if (row.is_matched) continue;
      unpack_slots(row.packed, join_.right.slots, execution_.frame());
      return set_null(join_.left);
    }
    return false;
  }

 private:
  static constexpr size_t none = SIZE_MAX;

  struct Kept {
    Bytes packed;
    size_t previous;  // With the same key.
    bool is_matched = false;
  };

  struct KeptSide {
    explicit KeptSide(Workspace& workspace) : memory(workspace) {}

    MemoryGrant memory;
    Arena arena;
    std::vector<Kept> rows;
    HashMap<Bytes, size_t> latest;
  };

  bool encode(const FullJoin::Side& side) {
    key_.clear();
    evaluate_.reset();
    return append_key_parts(side.key, evaluate_.context(), key_);
  }

  void load_right_side() {
    auto& [memory, arena, rows, latest] = table_.emplace(execution_.workspace());
    const std::unique_ptr<Rows> input = join_.right.rows->open(execution_);
    std::string packed;
    for (input->start(); input->next();) {
      const bool has_key = encode(join_.right);
      pack_slots(execution_.frame(), join_.right.slots, packed);
      memory.use(key_.size() + packed.size() + 4 * sizeof(Kept), "a full join");
      rows.push_back({arena.copy(packed), none});
      if (has_key)
        rows.back().previous =
            std::exchange(latest.try_emplace(arena.copy(key_), none).first->second, rows.size() - 1);
    }
  }

  bool next_match() {
    while (candidate_ != none) {
      check_for_interrupts();
      Kept& row = table_->rows[candidate_];
      candidate_ = row.previous;
      unpack_slots(row.packed, join_.right.slots, execution_.frame());
      evaluate_.reset();
      if (evaluate_.holds(join_.condition)) return row.is_matched = true;
    }
    return false;
  }

  bool set_null(const FullJoin::Side& side) {
    for (const Slot slot : side.slots) execution_.frame()[slot] = Value::null();
    return true;
  }

  const FullJoin& join_;
  Execution& execution_;
  std::unique_ptr<Rows> left_;
  Evaluation evaluate_;
  std::optional<KeptSide> table_;
  std::string key_;
  bool has_left_rows_ = true;
  bool is_answered_ = true;  // Whether the left row has been given at least once.
  size_t candidate_ = none;
  size_t next_unmatched_ = 0;
};

struct ClosedAtItsEnd final : Operator {
  struct Running final : Rows {
    Running(const Operator& its_plan, Execution& running) : plan(its_plan), execution(running) {}

    void start() override {
      rows = plan.open(execution);
      rows->start();
    }
    bool next() override {
      if (!rows->next()) rows.reset();
      return rows != nullptr;
    }

    const Operator& plan;
    Execution& execution;
    std::unique_ptr<Rows> rows;
  };

  explicit ClosedAtItsEnd(OperatorPointer rows) : input(std::move(rows)) {}
  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(*input, execution);
  }
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
};

}  // namespace

OperatorPointer one_at_a_time(std::vector<OperatorPointer> passes) {
  for (OperatorPointer& pass : passes) pass = std::make_unique<ClosedAtItsEnd>(std::move(pass));
  return concatenate(std::move(passes));
}

std::unique_ptr<Rows> FullJoin::make_rows(Execution& execution) const {
  return std::make_unique<FullJoinRows>(*this, execution);
}

void FullJoin::explain(Explanation& explanation) const {
  explanation.step("Hash Full Join");
  explanation.detail("Join Filter", condition);
  explanation.input(*left.rows);
  explanation.input(*right.rows);
}

}  // namespace spillway::sql
