// An input that stands on a row whose turn has not come. The row's bytes stay the input's (O2).
#pragma once

#include <string>
#include <vector>

#include "sql/executor/key_search.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

class PeekedRows {
 public:
  PeekedRows(const Operator& input, std::span<const KeyPart> key, std::span<const Slot> slots,
             Execution& execution)
      : input_(input.open(execution)),
        parts_(key),
        slots_(slots),
        frame_(execution.frame()),
        evaluate_(execution) {}

  void start() { input_->start(); }
  void pass_over_erased() { input_->pass_over_erased(); }

  void advance() {
    has_row_ = input_->next();
    if (!has_row_) return;
    key_.clear();
    evaluate_.reset();
    for (const KeyPart& part : parts_) append_key(part.field, evaluate_(*part.value), key_);
    row_.clear();
    for (const Slot slot : slots_) row_.push_back(frame_[slot]);
  }

  void put_in_frame() const {
    for (size_t i = 0; i < slots_.size(); ++i) frame_[slots_[i]] = row_[i];
  }

  bool has_row() const { return has_row_; }
  const std::string& key() const { return key_; }

 private:
  std::unique_ptr<Rows> input_;
  std::span<const KeyPart> parts_;
  std::span<const Slot> slots_;
  Value* frame_;
  Evaluation evaluate_;
  bool has_row_ = false;
  std::string key_;
  std::vector<Value> row_;
};

}  // namespace spillway::sql
