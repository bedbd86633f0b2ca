// What all the workers of one gateway have in common. Any thread may call it.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/memory_budget.h"
#include "base/metrics.h"
#include "gateway/known_statements.h"
#include "gateway/options.h"
#include "io/environment.h"
#include "io/log_throttle.h"
#include "pgwire/trunk/frames.h"

namespace spillway::gateway {

namespace frames = pgwire::trunk;

// A client's backend id and secret.
using CancelKey = std::pair<uint32_t, uint32_t>;

struct StreamPlace {
  uint16_t trunk = 0;
  frames::StreamId stream{};
};

template <typename Value>
class Guarded {
 public:
  auto with(auto&& use) {
    const std::scoped_lock lock(mutex_);
    return use(value_);
  }
  Value get() const {
    const std::scoped_lock lock(mutex_);
    return value_;
  }
  void set(Value value) {
    const std::scoped_lock lock(mutex_);
    value_ = std::move(value);
  }

 private:
  mutable std::mutex mutex_;
  Value value_;
};

struct Shared {
  Shared(io::Environment& environment, Options given)
      : environment(environment),
        options(std::move(given)),
        id(frames::GatewayId{environment.random()}),
        large_requests(options.large_request_budget_bytes) {}

  bool has_room_for_a_client() const { return admitted_clients < options.max_connections; }

  io::Environment& environment;
  const Options options;
  const frames::GatewayId id;
  MemoryBudget large_requests;
  KnownStatements known_statements;

  Guarded<std::vector<io::Address>> databases;
  Guarded<std::map<CancelKey, StreamPlace>> cancel_routes;
  Guarded<std::string> last_refusal;  // By a database node.
  io::LogThrottle warnings{std::chrono::seconds(5)};

  std::atomic<Epoch> epoch{};  // Of the last Welcome.
  std::atomic<size_t> trunks = 0;
  std::atomic<size_t> live_trunks = 0;
  std::atomic<size_t> admitted_clients = 0;
  std::atomic<size_t> held_clients = 0;
  Counter logins;
  Counter refusals;
  Counter resumptions;
  Counter lost_clients;
  Counter clients_in_doubt;
  Counter lost_links;
  Counter answered_parses;
  Counter batches;
  Counter sent_link_bytes;
  Counter received_link_bytes;
  Counter request_bytes;
  Counter reply_bytes;
};

}  // namespace spillway::gateway
