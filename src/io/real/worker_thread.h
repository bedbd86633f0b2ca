// The thread that drives one Worker: a turn of tasks, then one call to the kernel, and again.
#pragma once

#include <atomic>
#include <ctime>
#include <string>
#include <thread>

#include "io/real/cores.h"
#include "io/real/descriptor.h"
#include "io/tasks/worker.h"

namespace spillway::io {

class Ring;

struct Seat {
  Cores cores;              // To keep to.
  Duration longest_spin{};  // Before a sleep.
};

class WorkerThread {
 public:
  WorkerThread(const WorkerSet& set, size_t index, const std::string& name, Seat seat);
  ~WorkerThread() { stop(); }

  void stop();
  Worker& worker() { return worker_; }
  const std::string& name() const { return name_; }
  clockid_t cpu_clock();
  const Seat& own_seat() const { return own_seat_; }
  void move_to(const Seat& seat);

 private:
  void run(const Cores& cores_of_process);
  void wait_for_work(Ring& ring);
  bool spin(Ring& ring, Instant until);
  // False if the core is contested, or not this thread's own.
  bool offer_core();
  void ring_doorbell();

  const std::string name_;
  const Seat own_seat_;
  std::atomic<Duration> longest_spin_{};
  Duration last_wait_ = Duration::max();
  Instant contested_until_;
  const Descriptor doorbell_;
  Worker worker_;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace spillway::io
