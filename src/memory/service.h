// Service is what a memory node does, without its sockets: requests go in and replies come out. It
// is not thread-safe.
//   S1. Once it has met a primary, it takes no request from an older epoch (R3).
//   S2. A write never replaces a newer copy (R3).
//   S3. A malformed request is an error. What came before the flaw has been done; the rest has not.
#pragma once

#include <string>

#include "base/metrics.h"
#include "memory/page_cache.h"
#include "memory/protocol.h"

namespace spillway::memory {

struct Reply {
  std::string payload;
  std::string copies;
};

class Service {
 public:
  Service(Incarnation incarnation, size_t capacity_pages)
      : incarnation_(incarnation), cache_(capacity_pages) {}

  Result<Welcome> greet(const Hello& hello);
  Status serve(Epoch epoch, Bytes request, Reply& reply);

  Occupancy occupancy() const { return {cache_.size(), cache_.capacity()}; }
  void report(MetricsVisitor& visitor) const;

 private:
  Status check_epoch(Epoch epoch);
  Outcome perform(const Operation& operation, std::string& copies);
  Outcome fetch(const Operation& operation, std::string& copies);
  Outcome park(const Operation& operation);
  Outcome apply(const Operation& operation);
  Outcome drop(const Operation& operation);

  const Incarnation incarnation_;
  Epoch newest_epoch_{};
  PageCache cache_;

  uint64_t requests_ = 0;
  uint64_t fenced_requests_ = 0;
  uint64_t operations_done_ = 0;
  uint64_t operations_refused_ = 0;
};

}  // namespace spillway::memory
