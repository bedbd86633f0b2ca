// Testifier tells keepers what a node remembers of the log, without being asked (RL7). A keeper that is silent
// holds up no other. It belongs to the worker that made it, where it also calls back.
#pragma once

#include <functional>
#include <set>

#include "io/channel/channel.h"
#include "io/environment.h"
#include "log/protocol/messages.h"

namespace spillway::log {

class Testifier {
 public:
  struct Witness {
    std::function<Members()> keepers;  // Former ones too, since those are the ones that lack something.
    std::function<Testimony()> testimony;
    // With what that keeper knows itself. It may be left empty.
    std::function<void(const Recollection&)> on_answer;
  };

  Testifier(io::Environment& environment, ClusterId cluster, Witness witness);

  // Tells that keeper at once, and returns what it knows itself.
  Result<Recollection> tell(const io::Address& keeper);

 private:
  void keep_telling(const io::Address& keeper);
  Result<Recollection> exchange(const io::Address& keeper, std::unique_ptr<io::Channel>& channel);

  io::Environment& environment_;
  const ClusterId cluster_;
  const Witness witness_;
  std::set<io::Address> told_;  // One for each task.
  io::TaskGroup tasks_;
};

}  // namespace spillway::log
