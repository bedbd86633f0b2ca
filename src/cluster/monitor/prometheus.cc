#include "cluster/monitor/prometheus.h"

#include <fmt/core.h>
#include <prometheus/text_serializer.h>

#include <limits>

#include "io/tasks/clock.h"
#include "io/tasks/preemption.h"

namespace spillway::cluster {

using prometheus::MetricType;

void PrometheusText::counter(std::string_view name, std::string_view help, uint64_t value, Labels labels) {
  add(name, help, MetricType::Counter, labels).counter.value = static_cast<double>(value);
}

void PrometheusText::gauge(std::string_view name, std::string_view help, double value, Labels labels) {
  add(name, help, MetricType::Gauge, labels).gauge.value = value;
}

void PrometheusText::histogram(std::string_view name, std::string_view help, const Histogram& histogram,
                               Labels labels) {
  const Histogram::Totals totals = histogram.totals();
  auto& metric = add(name, help, MetricType::Histogram, labels).histogram;
  metric.sample_sum = io::to_seconds(totals.sum);
  for (size_t bucket = 0; bucket < Histogram::bucket_count; ++bucket) {
    metric.sample_count += totals.counts[bucket];
    metric.bucket.push_back({metric.sample_count, io::to_seconds(Histogram::upper_bound(bucket))});
  }
  metric.bucket.back().upper_bound = std::numeric_limits<double>::infinity();
}

std::string PrometheusText::text() const {
  constexpr int32_t steps_of_a_family = 100;
  std::string text;
  for (const auto& [name, family] : families_) {
    text += prometheus::TextSerializer().Serialize({family});
    io::preemption_point(steps_of_a_family).ignore();  // All of a primary's take over a millisecond.
  }
  return text;
}

prometheus::ClientMetric& PrometheusText::add(std::string_view name, std::string_view help, MetricType type,
                                              Labels labels) {
  const std::string full_name = fmt::format("spillway_{}", name);
  auto& family = families_.try_emplace(full_name, full_name, std::string(help), type).first->second;
  prometheus::ClientMetric& metric = family.metric.emplace_back();
  for (const auto& [label, value] : labels) metric.label.push_back({std::string(label), std::string(value)});
  return metric;
}

}  // namespace spillway::cluster
