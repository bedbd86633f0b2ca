#include "sql/executor/operators/sources.h"

#include "sql/executor/explanation.h"
#include "sql/types/array.h"
#include "sql/types/error.h"
#include "sql/types/interrupts.h"

namespace spillway::sql {
namespace {

class ValuesRows final : public Rows {
 public:
  ValuesRows(const Values& values, Execution& execution) : values_(values), evaluation_(execution) {}

  void start() override { position_ = 0; }

  bool next() override {
    if (position_ == values_.rows.size()) return false;
    check_for_interrupts();
    evaluation_.reset();
    evaluation_.assign(values_.rows[position_++]);
    return true;
  }

 private:
  const Values& values_;
  Evaluation evaluation_;
  size_t position_ = 0;
};

class SeriesRows final : public Rows {
 public:
  SeriesRows(const Series& series, Execution& execution) : series_(series), execution_(execution) {}

  void start() override {
    Evaluation evaluate(execution_);
    const Value first = evaluate(*series_.first);
    const Value last = evaluate(*series_.last);
    const Value step = evaluate(*series_.step);
    is_empty_ = first.is_null() || last.is_null() || step.is_null();
    next_ = first.integer();
    last_ = last.integer();
    step_ = step.integer();
    if (!is_empty_ && step_ == 0) fail(sqlstate::invalid_parameter_value, "step size cannot equal zero");
  }

  bool next() override {
    if (is_empty_ || (step_ > 0 ? next_ > last_ : next_ < last_)) return false;
    check_for_interrupts();
    execution_.frame()[series_.slot] = Value::of_integer(static_cast<int64_t>(next_));
    next_ += step_;
    return true;
  }

 private:
  const Series& series_;
  Execution& execution_;
  bool is_empty_ = true;
  Int128 next_ = 0;
  int64_t last_ = 0;
  int64_t step_ = 0;
};

class UnnestRows final : public Rows {
 public:
  UnnestRows(const Unnest& unnest, Execution& execution)
      : unnest_(unnest), execution_(execution), evaluate_(execution) {}

  void start() override {
    evaluate_.reset();
    arrays_.clear();
    for (const Assignment& array : unnest_.arrays) arrays_.push_back(evaluate_(*array.value));
    position_ = 0;
  }

  bool next() override {
    check_for_interrupts();
    bool has_row = false;
    for (size_t i = 0; i < arrays_.size(); ++i) {
      const bool has_element = !arrays_[i].is_null() && position_ < Array(arrays_[i]).size();
      execution_.frame()[unnest_.arrays[i].slot] = has_element ? Array(arrays_[i])[position_] : Value::null();
      has_row |= has_element;
    }
    ++position_;
    return has_row;
  }

 private:
  const Unnest& unnest_;
  Execution& execution_;
  Evaluation evaluate_;
  std::vector<Value> arrays_;
  size_t position_ = 0;
};

}  // namespace

std::unique_ptr<Rows> Values::open(Execution& execution) const {
  return std::make_unique<ValuesRows>(*this, execution);
}

void Values::explain(Explanation& explanation) const {
  explanation.step(rows.size() == 1 ? "Result" : "Values Scan");
}

std::unique_ptr<Rows> Series::open(Execution& execution) const {
  return std::make_unique<SeriesRows>(*this, execution);
}

void Series::explain(Explanation& explanation) const { explanation.step("Function Scan on generate_series"); }

std::unique_ptr<Rows> Unnest::open(Execution& execution) const {
  return std::make_unique<UnnestRows>(*this, execution);
}

void Unnest::explain(Explanation& explanation) const { explanation.step("Function Scan on unnest"); }

}  // namespace spillway::sql
