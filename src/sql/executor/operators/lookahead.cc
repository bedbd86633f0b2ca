#include "sql/executor/operators/lookahead.h"

#include "base/units.h"

namespace spillway::sql {
namespace {

constexpr size_t max_batch_bytes = 64 * KiB;

class LookaheadRows final : public Rows {
 public:
  LookaheadRows(const Lookahead& plan, Execution& execution)
      : plan_(plan), execution_(execution), input_(plan.input->open(execution)), evaluation_(execution) {}

  void start() override {
    input_->start();
    batch_.clear();
    taken_ = 0;
    has_more_input_ = true;
  }

  bool next() override {
    if (taken_ == batch_.size()) read_batch();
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
    while (has_more_input_ && batch_.size() < size && rows_.reserved_bytes() < max_batch_bytes) {
      has_more_input_ = input_->next();
      if (!has_more_input_) return;
      pack_slots(execution_.frame(), plan_.slots, buffer_);
      batch_.push_back(rows_.copy(buffer_));
      evaluation_.reset();
      plan_.hint.prefetch(execution_.transaction(), evaluation_.context(), buffer_);
    }
  }

  const Lookahead& plan_;
  Execution& execution_;
  std::unique_ptr<Rows> input_;
  Evaluation evaluation_;
  bool has_more_input_ = false;
  Arena rows_;
  std::vector<Bytes> batch_;
  size_t taken_ = 0;
  std::string buffer_;
};

}  // namespace

std::unique_ptr<Rows> Lookahead::open(Execution& execution) const {
  return std::make_unique<LookaheadRows>(*this, execution);
}

}  // namespace spillway::sql
