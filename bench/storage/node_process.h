// A storage node in a process of its own, which ends with the benchmark.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "storage/node.h"

namespace spillway::bench {

class NodeProcess {
 public:
  struct Usage {
    double cpu_seconds = 0;
    double peak_memory_bytes = 0;
    double read_bytes = 0;
    double written_bytes = 0;
  };

  // It forks, so make it before any thread is started.
  NodeProcess(const storage::NodeOptions& options, const std::vector<io::Address>& nodes);
  NodeProcess(const NodeProcess&) = delete;
  ~NodeProcess();

  Usage usage() const;
  uint64_t disk_bytes() const;

 private:
  std::string directory_;
  pid_t pid_;
};

// The counters and gauges of anything that has report().
class Metrics final : public MetricsVisitor {
 public:
  template <typename Part>
  explicit Metrics(const Part& part) {
    part.report(*this);
  }

  double operator[](const std::string& name) const { return values_.at(name); }

  void counter(std::string_view name, std::string_view help, uint64_t value, Labels labels) override {
    gauge(name, help, static_cast<double>(value), labels);
  }
  void gauge(std::string_view name, std::string_view, double value, Labels) override {
    values_[std::string(name)] = value;
  }
  void histogram(std::string_view, std::string_view, const Histogram&, Labels) override {}

 private:
  std::map<std::string, double> values_;
};

}  // namespace spillway::bench
