#pragma once

#include "base/metrics.h"
#include "pool/local/reuse_sampler.h"

namespace spillway::pool {

// What the parts of one pool count. BufferPool::report() says what each means.
struct Counters {
  Counter local_hits;
  Counter remote_reads;
  Counter uncached_reads;
  Counter slice_reads;
  Counter storage_reads;
  Counter withheld_reads;  // Among the storage reads.
  Counter scan_reads;      // Likewise.
  Counter raced_reads;
  Counter blind_writes;
  Counter repeated_reads;
  Counter evictions;
  Counter parked_pages;
  Counter lost_copies;
  Counter unforwarded_bytes;
  Counter unproven_copies;
  Counter rejected_copies;
  Counter refilled_pages;
  Counter learned_versions;
  Counter forgotten_versions;
  Histogram miss_waits;
  Histogram storage_read_times;
  ReuseSampler reuse;
};

}  // namespace spillway::pool
