// Collects what the parts of a node report, and writes it in Prometheus's text format.
#pragma once

#include <prometheus/metric_family.h>

#include <map>
#include <string>

#include "base/metrics.h"

namespace spillway::cluster {

class PrometheusText final : public MetricsVisitor {
 public:
  void counter(std::string_view name, std::string_view help, uint64_t value, Labels labels) override;
  void gauge(std::string_view name, std::string_view help, double value, Labels labels) override;
  void histogram(std::string_view name, std::string_view help, const Histogram& histogram,
                 Labels labels) override;

  std::string text() const;  // It may yield.

 private:
  prometheus::ClientMetric& add(std::string_view name, std::string_view help, prometheus::MetricType type,
                                Labels labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

}  // namespace spillway::cluster
