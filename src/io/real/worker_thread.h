// The thread that drives one Worker: a turn of tasks, then one call to the kernel, and again.
#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "io/real/descriptor.h"
#include "io/tasks/worker.h"

namespace spillway::io {

class WorkerThread {
 public:
  WorkerThread(const WorkerSet& set, size_t index, const std::string& name);
  ~WorkerThread() { stop(); }

  void stop();
  Worker& worker() { return worker_; }

 private:
  void run();
  void ring_doorbell();

  const Descriptor doorbell_;
  Worker worker_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace spillway::io
