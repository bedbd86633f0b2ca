// The workers of one machine: all that tasks need of an io::Environment. Any thread may call it.
#pragma once

#include <cstddef>

namespace spillway::io {

class Worker;

class WorkerSet {
 public:
  virtual ~WorkerSet() = default;

  virtual size_t worker_count() const = 0;
  virtual Worker& worker(size_t index) = 0;
};

}  // namespace spillway::io
