// Offload workers take large pieces of work off the reserved worker (journal/log-threads.md). Like that one
// they take no clients, and are not among the worker_count(). TaskGroup::spawn_on() takes their indexes.
// A machine that has none leaves their work to the reserved worker.
#pragma once

#include "io/tasks/worker_set.h"

namespace spillway::io {

inline constexpr size_t offload_worker_count = 4;
constexpr size_t offload_worker_index(size_t number) { return reserved_worker_index - 1 - number; }

// One forwards redo, and the others encrypt and send the log.
inline constexpr size_t forwarding_worker_index = offload_worker_index(0);
constexpr size_t sending_worker_index(size_t link) {
  return offload_worker_index(1 + link % (offload_worker_count - 1));
}

// For a WorkerSet that may have them.
class OffloadWorkers {
 public:
  virtual Worker& offload_worker(size_t number) = 0;

 protected:
  ~OffloadWorkers() = default;
};

}  // namespace spillway::io
