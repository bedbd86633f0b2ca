// Counters that hot paths can afford, and the visitor through which a part lists them. A part owns
// its metrics as plain members and offers `void report(MetricsVisitor&) const`. Any thread may add
// to them and read them.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <utility>

#include "base/latch.h"

namespace spillway {

// Threads write to different stripes, so that they do not fight over a cache line.
inline constexpr size_t stripe_count = 16;
size_t stripe_of_this_thread();

class Counter {
 public:
  void add(uint64_t amount = 1) {
    stripes_[stripe_of_this_thread()].value.fetch_add(amount, std::memory_order_relaxed);
  }
  uint64_t value() const;

 private:
  struct alignas(cache_line_bytes) Stripe {
    std::atomic<uint64_t> value{0};
  };
  std::array<Stripe, stripe_count> stripes_;
};

// Durations in buckets that double every second step, from 1 us to about 3 minutes.
class Histogram {
 public:
  static constexpr size_t bucket_count = 56;

  struct Totals {
    std::array<uint64_t, bucket_count> counts{};
    std::chrono::nanoseconds sum{0};

    uint64_t count() const;
    // The upper bound of the bucket that holds the given fraction, such as 0.99.
    std::chrono::nanoseconds percentile(double fraction) const;
    Totals since(const Totals& earlier) const;
  };

  static std::chrono::nanoseconds upper_bound(size_t bucket);

  void record(std::chrono::nanoseconds duration);
  Totals totals() const;

 private:
  struct alignas(cache_line_bytes) Stripe {
    std::array<std::atomic<uint64_t>, bucket_count> counts{};
    std::atomic<int64_t> sum_ns{0};
  };
  std::array<Stripe, stripe_count> stripes_;
};

// Names follow Prometheus, without the "spillway_" prefix: "remote_reads_total", "log_bytes".
class MetricsVisitor {
 public:
  using Labels = std::initializer_list<std::pair<std::string_view, std::string_view>>;

  virtual ~MetricsVisitor() = default;
  virtual void counter(std::string_view name, std::string_view help, uint64_t value, Labels labels = {}) = 0;
  virtual void gauge(std::string_view name, std::string_view help, double value, Labels labels = {}) = 0;
  virtual void histogram(std::string_view name, std::string_view help, const Histogram& histogram,
                         Labels labels = {}) = 0;
};

}  // namespace spillway
