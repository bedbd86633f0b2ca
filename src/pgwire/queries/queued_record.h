// A QueuedRecord is all that a small request keeps while its pages are fetched, in place of a stack. Its room is
// borrowed from its thread, and charged to the process. The heap would give that back to the system whenever a burst
// of them has ended, and the next burst would fault it in again.
#pragma once

#include <memory>

#include "pgwire/queries/pipeline_runner.h"
#include "txn/api/fetch_queue.h"

namespace spillway::pgwire {

struct QueuedRecord {
  struct GiveBack {
    void operator()(QueuedRecord* record) const;
  };
  using Loan = std::unique_ptr<QueuedRecord, GiveBack>;

  // It decodes the messages.
  static Loan make(txn::FetchQueue& queue, Prepared& prepared, Bytes messages);
  // Of this thread: those that have not been lent since the last call.
  static void free_unused_rooms();

  txn::FetchRequest request;
  PipelineRunner runner;
};

}  // namespace spillway::pgwire
