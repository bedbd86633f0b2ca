// ScanHelpers are tasks, one to a worker, that read the rest of a long range together. Nothing is planned for
// that: a Scan begins alone, and asks for them once it has read min_parallel_table_scan_size.
//   SH1. They live only while the statement's own task waits for them. So they may read its frame and its
//        writes, and a portal that is suspended has none.
//   SH2. They are background work (R11), so one on a busy worker gets through few parts.
//   SH3. They are a luxury. If memory is short or many are at work already, a scan goes on alone.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "spillway/parallel_scan.h"
#include "sql/executor/operator.h"

namespace spillway::sql {

// In a helper's Execution this scan gives the rows of the reader's parts, and any other gives none.
struct ScanShare {
  const Operator& scan;
  ParallelScan::Reader reader;
};

class ScanHelpers {
 public:
  // By the settings and the machine.
  static size_t most_for(Execution& execution);

  // Until it is destroyed, the transaction must not be used (P2).
  ScanHelpers(Execution& execution, const Operator& scan, TreeId tree, const KeyRange& range,
              PartSet unwanted);

  // Zero by SH3, or if the range is too short.
  size_t count() const { return count_; }
  // Calls `work` in each of them, and returns when all have. It throws what the first of them threw.
  void run(absl::FunctionRef<void(Execution& helper)> work);
  // Where the keys begin that they have not come to, if there are any.
  std::optional<Bytes> rest_begin() const { return parts_ ? parts_->rest_begin() : range_.begin; }

 private:
  // A share of Workspace::scan_helper_count().
  class Places {
   public:
    explicit Places(Execution& execution);
    Places(const Places&) = delete;
    Places& operator=(const Places&) = delete;
    ~Places() { all_ -= count_; }

    size_t count() const { return count_; }

   private:
    std::atomic<size_t>& all_;
    size_t count_ = 0;
  };

  Execution& execution_;
  const Operator& scan_;
  const PartSet unwanted_;
  const KeyRange range_;
  const Places places_;
  std::optional<ParallelScan> parts_;
  size_t count_ = 0;
};

// An operator that can take the rows of its input in any order, and in several tasks. While it lives, the
// scans in that input hand their helpers to it, and do not themselves give the rows that those have read.
class ScanConsumer {
 public:
  explicit ScanConsumer(Execution& execution) : execution_(execution), outer_(execution.scan_consumer()) {
    execution.set_scan_consumer(this);
  }
  ScanConsumer(const ScanConsumer&) = delete;
  ScanConsumer& operator=(const ScanConsumer&) = delete;
  virtual ~ScanConsumer() { execution_.set_scan_consumer(outer_); }

  // Only if it and its input are parallel safe. They then run no subquery and build no hash table, so no
  // other scan can be asking.
  virtual bool accepts_helpers() const = 0;
  // Has each helper open the input, and take all its rows.
  virtual void employ(ScanHelpers& helpers) = 0;

 private:
  Execution& execution_;
  ScanConsumer* const outer_;
};

}  // namespace spillway::sql
