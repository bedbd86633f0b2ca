// LogReader reads the log from the keepers, for a standby. Only tasks of one worker may call it, and one of
// them at a time reads.
//   LR1. It yields only groups that a keeper knows to be durable (F1), and only of one timeline. That never
//        uses a position twice (LI2), so it does not matter which keeper answers.
//   LR2. It asks one keeper. If that has nothing for a while it asks all, and stays with the first to
//        deliver. Now and then it goes back to the nearest.
#pragma once

#include <map>
#include <vector>

#include "io/tasks/signal.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::storage {

class LogReader {
 public:
  LogReader(io::Environment& environment, ClusterId cluster, log::TimelineId timeline)
      : environment_(environment), cluster_(cluster), timeline_(timeline) {}

  // The nearest first.
  void set_keepers(std::vector<io::Address> keepers) { keepers_ = std::move(keepers); }
  // For when the keeper does deliver, but too slowly.
  void try_another_keeper();
  // From now on it asks all keepers at once.
  void hurry();

  struct Batch {
    std::string groups;     // They have passed their checksums.
    bool has_more = false;  // The next batch is on its way already.
  };
  // Some groups that follow `from`. Fails as not_found if they are gone. Any other failure passes.
  Result<Batch> read(Lsn from);

 private:
  struct Search {
    Lsn from;
    io::Deadline deadline;
    Batch found;
    bool has_met_trouble = false;
    bool is_gone = false;
  };

  void stay_with(const io::Address& keeper);
  void keep_asking(const io::Address& keeper, Search& search);

  io::Environment& environment_;
  const ClusterId cluster_;
  const log::TimelineId timeline_;
  std::vector<io::Address> keepers_;
  std::map<io::Address, KeeperLink> links_;
  io::Address present_;
  io::Instant return_at_;
  bool is_hurried_ = false;
  int timeouts_in_a_row_ = 0;
  io::Signal changed_;
};

}  // namespace spillway::storage
