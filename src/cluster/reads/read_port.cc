#include "cluster/reads/read_port.h"

#include <utility>

#include "base/readings.h"

namespace spillway::cluster {
namespace {

// A statement takes in the changes of users when it begins. This is for the sessions that are idle, or amid a
// long one.
constexpr io::Duration time_between_looks_at_users = std::chrono::milliseconds(100);

}  // namespace

ReadPort::ReadPort(io::Environment& environment, ClusterId cluster, std::unique_ptr<pgwire::Server> server,
                   sql::EngineOptions options)
    : environment_(environment),
      cluster_(cluster),
      server_(std::move(server)),
      options_(std::move(options)) {}

void ReadPort::serve(txn::ReadReplica& replica) {
  SharedBarrier barrier(environment_, cluster_, replica, [this] { return primary(); }, counters_);
  sql::Engine engine(environment_, replica, barrier, options_);
  server_->lead(engine);
  while (io::sleep_for(time_between_looks_at_users).ok()) {
    if (barrier.has_been_passed()) engine.follow_replay().ignore();
  }
  server_->stand_by();
}

void ReadPort::set_primary(const io::Address& address) {
  const std::lock_guard held(mutex_);
  primary_ = address;
}

io::Address ReadPort::primary() const {
  const std::lock_guard held(mutex_);
  return primary_;
}

void ReadPort::report(MetricsVisitor& visitor) const {
  visitor.gauge("standby_read_connections", "Clients that are logged in on the read port",
                static_cast<double>(Readings(*server_).level("client_connections")));
  visitor.counter("standby_reads_refused_total",
                  "Reads that failed because it could not be sure to be up to date",
                  counters_.refusals.value());
  visitor.histogram("standby_barrier_seconds",
                    "From a question to the primary until its answer had been applied",
                    counters_.round_trips);
}

}  // namespace spillway::cluster
