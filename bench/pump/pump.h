// The pump writes the redo of payments into a primary's log, without SQL or trees. So all that lies behind
// the primary can be loaded far beyond what clients reach. It sends no fetches.
#pragma once

#include <atomic>
#include <string>

#include "io/environment.h"
#include "spillway/database.h"

namespace spillway::bench {

// The content of a file that both the pump and bench/pump/run have mapped.
struct PumpFile {
  // The script writes these. The first three are set before the cluster starts.
  std::atomic<uint64_t> pages;
  std::atomic<uint64_t> row_bytes;  // Of the row that a payment inserts.
  std::atomic<uint64_t> writers;    // Each has a worker and its share of the pages.
  std::atomic<uint64_t> is_started;
  std::atomic<uint64_t> payments_per_second;
  // The pump writes these.
  std::atomic<uint64_t> formatted_pages;
  std::atomic<uint64_t> payments;
  std::atomic<uint64_t> refusals;
};

// Until its task is cancelled.
void run_pump(io::Environment& environment, Database& database, const std::string& path);

}  // namespace spillway::bench
