// Reads single metrics, by name, out of what a part reports at one moment.
#pragma once

#include <map>
#include <string>

#include "base/check.h"
#include "base/metrics.h"

namespace spillway {

class Readings final : public MetricsVisitor {
 public:
  template <typename Part>
  explicit Readings(const Part& part) {
    part.report(*this);
  }

  // Of a counter or gauge that the part is sure to report, summed over its labels.
  double value(const std::string& name) const {
    CHECK(values_.contains(name));
    return values_.at(name);
  }

  // These give zeros for a name that was not reported.
  uint64_t level(const std::string& name) { return static_cast<uint64_t>(values_[name]); }
  uint64_t level(std::string_view name, std::string_view label_value) {
    return level(series(name, label_value));
  }
  Histogram::Totals durations(const std::string& name) { return durations_[name]; }

 private:
  static std::string series(std::string_view name, std::string_view label_value) {
    return std::string(name).append("/").append(label_value);
  }

  void counter(std::string_view name, std::string_view, uint64_t value, Labels) override {
    values_[std::string(name)] += static_cast<double>(value);
  }
  void gauge(std::string_view name, std::string_view, double value, Labels labels) override {
    values_[std::string(name)] += value;
    for (const auto& label : labels) values_[series(name, label.second)] += value;
  }
  void histogram(std::string_view name, std::string_view, const Histogram& histogram, Labels) override {
    durations_[std::string(name)] = histogram.totals();
  }

  std::map<std::string, double> values_;
  std::map<std::string, Histogram::Totals> durations_;
};

// The value of one counter or gauge of anything that has report().
template <typename Part>
double metric_of(const Part& part, std::string_view name) {
  return Readings(part).value(std::string(name));
}

}  // namespace spillway
