// The real machine: worker threads with one io_uring each, TCP, and the file system.
//   RealEnvironment environment({.workers = 4});
//   environment.run([&] { Node node(environment); ... });
// Every TaskGroup, socket and file must be gone before the environment is.
#pragma once

#include <memory>
#include <string>
#include <type_traits>
#include <vector>

#include "io/environment.h"
#include "io/real/cores.h"
#include "io/tasks/run_task.h"

namespace spillway::io {

class WorkerThread;

struct RealOptions {
  size_t workers = 1;
  Cores worker_cores;       // One for each worker to keep to. With none, the kernel moves them about.
  Duration longest_spin{};  // Of a busy worker, before it sleeps. Only for cores that nothing else needs.
  std::string thread_name = "worker";
  Credentials credentials;
};

class RealEnvironment final : public Environment {
 public:
  explicit RealEnvironment(const RealOptions& options = {});
  ~RealEnvironment() override;

  // Runs `function` as a task on worker 0, waits for it, and returns its result.
  template <typename Function>
  auto run(Function&& function) {
    return run_task(*this, 0, std::forward<Function>(function));
  }

  Network& network() override { return *network_; }
  Disk& disk() override { return *disk_; }
  const Credentials& credentials() const override { return credentials_; }
  uint64_t random() override;
  ProcessFigures process() const override;
  size_t worker_count() const override { return threads_.size(); }
  Worker& worker(size_t index) override;
  void halt(const Status& reason) override;

 private:
  const Credentials credentials_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  std::vector<std::unique_ptr<WorkerThread>> threads_;
};

}  // namespace spillway::io
