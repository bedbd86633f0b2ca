// PeerClient asks other keepers for log. One task at a time may call it.
//   E1. A peer that hangs costs one timeout, and is asked last from then on.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "io/channel/channel.h"
#include "log/keeper/options.h"
#include "log/protocol/messages.h"

namespace spillway::log {

class PeerClient {
 public:
  struct Answer {
    std::string bytes;  // Empty if nobody had any.
    bool some_freed = false;
    bool all_answered = true;
    Members absent;
    Members absent_and_admitted;
    size_t damaged_count = 0;
    Lsn furthest{};    // Of the ends of the peers' logs.
    Lsn checkpoint{};  // The writer's, from before they were asked. The caller sets it.
  };

  PeerClient(io::Environment& environment, const KeeperOptions& options);

  // Asks one peer after the other, until one has the first byte.
  Answer fetch(Members peers, const Fetch& request);
  void hang_up() { channels_.clear(); }

 private:
  Result<Fetched> ask(const io::Address& peer, const Fetch& request);

  io::Environment& environment_;
  const ClusterId cluster_;
  const Timing timing_;
  io::Duration patience_;
  io::Address last_helpful_;
  std::map<io::Address, std::unique_ptr<io::Channel>> channels_;
};

}  // namespace spillway::log
