// ReadPort is where a standby serves reads. While the node leads, or has no replica, it answers 57P03. Any
// task may call it.
#pragma once

#include <memory>
#include <mutex>

#include "cluster/reads/shared_barrier.h"
#include "pgwire/server.h"
#include "sql/session/engine.h"

namespace spillway::cluster {

class ReadPort {
 public:
  ReadPort(io::Environment& environment, ClusterId cluster, std::unique_ptr<pgwire::Server> server,
           sql::EngineOptions options);

  // For FollowerOptions::serve_reads. Once it is cancelled, it ends all sessions and returns.
  void serve(txn::ReadReplica& replica);
  void set_primary(const io::Address& address);
  void set_standing_by(bool is_standing_by) { server_->expect_engine(is_standing_by); }

  void report(MetricsVisitor& visitor) const;

 private:
  io::Address primary() const;

  io::Environment& environment_;
  const ClusterId cluster_;
  const std::unique_ptr<pgwire::Server> server_;
  const sql::EngineOptions options_;
  SharedBarrier::Counters counters_;
  mutable std::mutex mutex_;
  io::Address primary_;
};

}  // namespace spillway::cluster
