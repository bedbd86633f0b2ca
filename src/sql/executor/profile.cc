#include "sql/executor/profile.h"

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"

namespace spillway::sql {
namespace {

class MeasuredRows final : public Rows {
 public:
  MeasuredRows(std::unique_ptr<Rows> rows, Measurements& measurements, bool is_timed)
      : rows_(std::move(rows)), measurements_(measurements), is_timed_(is_timed) {}

  void start() override {
    ++measurements_.loops;
    time_before_loop_ = measurements_.time;
    awaits_first_row_ = true;
    const MeasuredScope measured(measurements_, is_timed_);
    rows_->start();
  }

  bool next() override {
    const bool found = measured_next();
    if (found) ++measurements_.rows;
    if (std::exchange(awaits_first_row_, false)) {
      measurements_.time_to_first_row += measurements_.time - time_before_loop_;
    }
    return found;
  }

 private:
  bool measured_next() {
    const MeasuredScope measured(measurements_, is_timed_);
    return rows_->next();
  }

  const std::unique_ptr<Rows> rows_;
  Measurements& measurements_;
  const bool is_timed_;
  bool awaits_first_row_ = false;
  io::Duration time_before_loop_{0};
};

}  // namespace

std::unique_ptr<Rows> Profile::measure(const Operator& source, std::unique_ptr<Rows> rows) {
  return std::make_unique<MeasuredRows>(std::move(rows), measurements_[&source], is_timed_);
}

bool Profile::measure_lookup(const Operator& source, absl::FunctionRef<bool()> find_row) {
  Measurements& measurements = measurements_[&source];
  bool found = false;
  {
    const MeasuredScope measured(measurements, is_timed_);
    found = find_row();
  }
  ++measurements.loops;
  if (found) ++measurements.rows;
  measurements.time_to_first_row = measurements.time;
  return found;
}

void Profile::add_rows_of(const Profile& helper) {
  for (const auto& [source, measured] : helper.measurements_) measurements_[source].rows += measured.rows;
}

void Profile::note_helpers(const Operator& scan, size_t helpers) {
  size_t& most = measurements_[&scan].helpers;
  most = std::max(most, helpers);
}

Measurements Profile::find(const Operator& source) const {
  const auto found = measurements_.find(&source);
  return found == measurements_.end() ? Measurements() : found->second;
}

}  // namespace spillway::sql
