// Reads single metrics, by name, out of what a part reports.
#pragma once

#include <map>
#include <string>

#include "base/metrics.h"

namespace spillway::cluster {

class Readings final : public MetricsVisitor {
 public:
  template <typename Part>
  explicit Readings(const Part& part) {
    part.report(*this);
  }

  // Both give zeros for a name that was not reported.
  uint64_t level(std::string_view name) { return static_cast<uint64_t>(levels_[std::string(name)]); }
  Histogram::Totals durations(std::string_view name) { return durations_[std::string(name)]; }

 private:
  void counter(std::string_view, std::string_view, uint64_t, Labels) override {}
  void gauge(std::string_view name, std::string_view, double value, Labels) override {
    levels_[std::string(name)] += value;
  }
  void histogram(std::string_view name, std::string_view, const Histogram& histogram, Labels) override {
    durations_[std::string(name)] = histogram.totals();
  }

  std::map<std::string, double> levels_;
  std::map<std::string, Histogram::Totals> durations_;
};

}  // namespace spillway::cluster
