#include "sql/executor/operators/presorted.h"

#include <algorithm>
#include <bit>
#include <string>
#include <utility>

#include "sql/executor/explanation.h"
#include "sql/executor/operators/peeked_rows.h"

namespace spillway::sql {
namespace {

class PresortedRows final : public Rows {
 public:
  PresortedRows(const PresortedBatches& plan, Execution& execution)
      : handle_(execution.frame()[plan.handle]),
        source_(*plan.source, plan.key, plan.slots, execution),
        body_(plan.body->open(execution)) {}

  void start() override {
    handle_ = Value::of_integer(std::bit_cast<int64_t>(this));
    source_.start();
    least_rows_ = 0;
  }

  bool next() override {
    if (least_rows_ == 0) {
      source_.advance();
      begin_batch();
    }
    while (!body_->next()) {
      if (!source_.has_row()) return false;
      begin_batch();
    }
    return true;
  }

  bool next_in_batch() {
    if (taken_ > 0) {
      if (taken_ == least_rows_) last_key_ = source_.key();
      source_.advance();
    }
    if (!source_.has_row() || (taken_ >= least_rows_ && source_.key() != last_key_)) return false;
    if (taken_++ == 0) source_.put_in_frame();
    return true;
  }

 private:
  // The first are small for the sake of a LIMIT, and the later ones are worth starting the body for.
  void begin_batch() {
    least_rows_ = std::clamp<size_t>(2 * least_rows_, 16, 2048);
    taken_ = 0;
    body_->start();
  }

  Value& handle_;
  PeekedRows source_;
  std::unique_ptr<Rows> body_;
  size_t least_rows_ = 0;
  size_t taken_ = 0;
  std::string last_key_;
};

struct PresortedReader final : Operator {
  struct Running final : Rows {
    explicit Running(const Value& its_handle) : handle(its_handle) {}
    void start() override {}
    bool next() override { return std::bit_cast<PresortedRows*>(handle.integer())->next_in_batch(); }

    const Value& handle;
  };

  explicit PresortedReader(const PresortedBatches& plan) : batches(plan) {}

  std::unique_ptr<Rows> make_rows(Execution& execution) const override {
    return std::make_unique<Running>(execution.frame()[batches.handle]);
  }

  void explain(Explanation& explanation) const override {
    std::vector<const Expression*> values;
    for (const KeyPart& part : batches.key) values.push_back(part.value);
    explanation.step("Presorted Batches");
    explanation.detail("Presorted Key", values);
    explanation.input(*batches.source);
  }

  size_t depth() const override { return 1 + batches.source->depth(); }

  const PresortedBatches& batches;
};

class MergeAppendRows final : public Rows {
 public:
  MergeAppendRows(const MergeAppend& plan, Execution& execution)
      : left_(*plan.inputs[0], plan.key, plan.slots, execution),
        right_(*plan.inputs[1], plan.key, plan.slots, execution) {}

  void start() override {
    left_.start();
    right_.start();
    given_ = nullptr;
  }

  bool next() override {
    if (given_ != &right_) left_.advance();
    if (given_ != &left_) right_.advance();
    if (!left_.has_row() && !right_.has_row()) return false;
    given_ = !right_.has_row() || (left_.has_row() && left_.key() <= right_.key()) ? &left_ : &right_;
    given_->put_in_frame();
    return true;
  }

 private:
  PeekedRows left_;
  PeekedRows right_;
  const PeekedRows* given_ = nullptr;
};

}  // namespace

PresortedBatches::PresortedBatches(OperatorPointer rows, std::span<const OrderKey> order,
                                   std::vector<Slot> used, Slot spare)
    : source(std::move(rows)), slots(std::move(used)), handle(spare) {
  for (const OrderKey& each : order) key.push_back({{each.value->type}, each.value});
}

OperatorPointer PresortedBatches::make_reader() const { return std::make_unique<PresortedReader>(*this); }

std::unique_ptr<Rows> PresortedBatches::make_rows(Execution& execution) const {
  return std::make_unique<PresortedRows>(*this, execution);
}

void PresortedBatches::explain(Explanation& explanation) const { body->explain(explanation); }

std::unique_ptr<Rows> MergeAppend::make_rows(Execution& execution) const {
  return std::make_unique<MergeAppendRows>(*this, execution);
}

void MergeAppend::explain(Explanation& explanation) const {
  explanation.step("Merge Append");
  for (const OperatorPointer& input : inputs) explanation.input(*input);
}

}  // namespace spillway::sql
