// StreamReceiver reads a subscription's stream ahead of its applier, in a task on the same worker. It keeps answering the
// publisher while the applier waits.
#pragma once

#include <optional>
#include <string>

#include "io/tasks/signal.h"
#include "io/tasks/task.h"
#include "sql/replication/publisher.h"
#include "sql/session/session.h"

namespace spillway::sql {

class StreamReceiver {
 public:
  // The publisher has begun the stream at that position.
  StreamReceiver(io::WorkerSet& workers, Publisher& publisher, SourcePosition start);

  bool has_more() const { return !received_.empty(); }
  // Messages with their sizes before them. There are none if none comes in time. It throws once the stream has failed.
  std::string take(io::Duration patience);
  // The publisher may forget all before, so that must be durable here.
  void acknowledge(SourcePosition durable) { durable_ = durable; }

 private:
  void receive();
  void report_if_due();

  Publisher& publisher_;
  SourcePosition durable_;
  SourcePosition reported_{};
  io::Instant reported_at_;
  io::Instant heard_at_ = io::now();
  std::string received_;
  Failure failure_;
  io::Signal changed_;
  io::TaskGroup task_;
};

}  // namespace spillway::sql
