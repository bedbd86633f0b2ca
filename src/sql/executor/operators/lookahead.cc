#include "sql/executor/operators/lookahead.h"

#include "base/units.h"
#include "sql/types/error.h"

namespace spillway::sql {
namespace {

constexpr size_t max_batch_bytes = 64 * KiB;

struct Lookahead final : Operator {
  std::unique_ptr<Rows> make_rows(Execution& execution) const override;
  void explain(Explanation& explanation) const override { input->explain(explanation); }
  size_t depth() const override { return 1 + input->depth(); }

  OperatorPointer input;
  std::vector<Slot> slots;
  KeyHint hint;
  std::optional<Slot> until;
};

class LookaheadRows final : public Rows {
 public:
  LookaheadRows(const Lookahead& plan, Execution& execution)
      : plan_(plan), execution_(execution), input_(plan.input->open(execution)), evaluation_(execution) {}

  void start() override {
    input_->start();
    batch_.clear();
    taken_ = 0;
    has_more_input_ = true;
    input_error_.reset();
  }

  bool next() override {
    if (taken_ == batch_.size()) {
      if (has_more_input_ && plan_.until && execution_.frame()[*plan_.until].is_true()) return input_->next();
      read_batch();
    }
    if (batch_.empty() && input_error_) throw SqlError(*input_error_);
    if (batch_.empty()) return false;
    unpack_slots(batch_[taken_++], plan_.slots, execution_.frame());
    return true;
  }

 private:
  // The frame holds the last row of the old batch, as the input left it, but with its bytes in that
  // batch. A join in the input may keep part of that row, so those bytes must outlast the reading.
  void read_batch() {
    const size_t size = next_batch_size(batch_.size());
    const Arena old_rows = std::exchange(rows_, {});
    batch_.clear();
    taken_ = 0;
    KeyBatch keys(execution_.transaction());
    while (has_more_input_ && batch_.size() < size && rows_.reserved_bytes() < max_batch_bytes) {
      has_more_input_ = next_input();
      if (!has_more_input_) break;
      pack_slots(execution_.frame(), plan_.slots, buffer_);
      batch_.push_back(rows_.copy(buffer_));
      evaluation_.reset();
      plan_.hint.add_to(keys, evaluation_.context(), execution_.plan());
    }
    keys.fetch();
  }

  bool next_input() {
    try {
      return input_->next();
    } catch (SqlError& error) {
      input_error_ = std::make_unique<SqlError>(std::move(error));
      return false;
    }
  }

  const Lookahead& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  bool has_more_input_ = false;
  std::unique_ptr<SqlError> input_error_;
  Arena rows_;
  std::vector<Bytes> batch_;
  size_t taken_ = 0;
  std::string buffer_;
};

std::unique_ptr<Rows> Lookahead::make_rows(Execution& execution) const {
  return std::make_unique<LookaheadRows>(*this, execution);
}

}  // namespace

OperatorPointer with_lookahead(OperatorPointer input, std::vector<Slot> slots, KeyHint hint,
                               std::optional<Slot> until) {
  auto reader = std::make_unique<Lookahead>();
  reader->input = std::move(input);
  reader->slots = std::move(slots);
  reader->hint = std::move(hint);
  reader->until = until;
  return reader;
}

}  // namespace spillway::sql
