// PeerWatch asks the other keepers, once a second, for their clocks and for how far they have archived. The
// tasks of one worker may call it.
//   PW1. It keeps their clocks against this machine's steady one, so a jump of its own shows at once.
#pragma once

#include <map>

#include "log/redo_feed.h"
#include "storage/backup/format/keeper_notes.h"
#include "storage/repair/peers.h"

namespace spillway::storage {

class PeerWatch {
 public:
  PeerWatch(io::Environment& environment, ClusterId cluster, const log::RedoFeed& feed)
      : environment_(environment), links_(environment, cluster), feed_(feed) {}

  // Until the task is cancelled.
  void run();
  // What this keeper had heard before it was restarted.
  void recall(const KeeperNote& note, log::TimelineId timeline);

  bool has_read_a_clock() const { return !clocks_.empty(); }
  ClockError clock_error() const;
  std::vector<KeeperNote::Peer> peers(Lsn at_most) const;

 private:
  struct Clock {
    io::WallTime time;
    io::Instant read_at;
  };

  Status ask(const io::Address& peer, PeerLink& link);

  io::Environment& environment_;
  Peers links_;
  const log::RedoFeed& feed_;
  std::map<io::Address, Clock> clocks_;
  std::map<io::Address, log::TimelinePoint> archived_;
  std::map<io::Address, io::Instant> spared_until_;
};

}  // namespace spillway::storage
