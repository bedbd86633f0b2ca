// A stand-in for a long cable, for benchmarks. Tasks pass a connection's bytes on, late, in both directions.
// A thread would have to wait for the core of a worker that spins, and then make that worker wait.
//   DL1. Every byte, and the end of the stream, arrives in order and `delay` after it was sent.
//   DL2. Many messages travel at once, so the delay does not limit throughput. A receiver that stops reading
//        still stops the sender.
#pragma once

#include "io/network.h"
#include "io/tasks/clock.h"
#include "io/tasks/worker_set.h"

namespace spillway::io {

// Returns when either side has closed, or the task is cancelled.
void run_delay_line(WorkerSet& workers, Socket& near_end, Socket& far_end, Duration delay);

}  // namespace spillway::io
