// Trunks takes the connections of gateways, keeps them waiting while this node is a standby, and knows those that
// it serves. Any thread may call it.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "base/metrics.h"
#include "io/channel/channel_server.h"
#include "io/log_throttle.h"
#include "pgwire/login/stranded_callers.h"
#include "pgwire/trunk/trunk.h"

namespace spillway::pgwire::trunk {

class Trunks {
 public:
  // Without `trusts_the_network`, only gateways on this machine are taken.
  // `stranded` may be null.
  Trunks(io::Environment& environment, bool trusts_the_network, std::shared_ptr<StrandedCallers> stranded)
      : environment_(environment), trusts_the_network_(trusts_the_network), stranded_(std::move(stranded)) {}

  // The server must be stopped before this is destroyed.
  void listen(io::ChannelServer& server);
  bool is_listening() const { return is_listening_; }

  // Trunks run in `tasks`, which must be cancelled and joined after close() and before the term ends.
  void open(Term& term, io::TaskGroup& tasks);
  // For a switchover. It waits for the transactions that are under way, and afterwards no new one begins.
  void drain(io::Deadline deadline);
  // No client hears anything more from this node.
  void close();

  void report(MetricsVisitor& visitor) const;

 private:
  using Key = std::pair<GatewayId, uint16_t>;

  Status serve(io::Channel& channel);
  size_t choose_worker(Key key) const;
  // Null if this node does not lead.
  std::shared_ptr<Trunk> start(io::Channel& channel, const Hello& hello, io::Wakeup& released);
  void run(const std::shared_ptr<Trunk>& trunk, std::shared_ptr<Trunk> predecessor, const std::string& name,
           io::Wakeup& released);
  std::vector<std::shared_ptr<Trunk>> stop_taking_trunks();

  io::Environment& environment_;
  const bool trusts_the_network_;
  const std::shared_ptr<StrandedCallers> stranded_;
  std::atomic<bool> is_listening_ = false;
  io::Event has_term_;
  io::LogThrottle warnings_{std::chrono::seconds(1)};
  mutable std::mutex mutex_;
  Term* term_ = nullptr;
  io::TaskGroup* tasks_ = nullptr;
  std::map<Key, std::shared_ptr<Trunk>> trunks_;
};

}  // namespace spillway::pgwire::trunk
