// Inventory is the background task that finds out what the memory nodes hold. After a takeover it first
// learns the whole directory, if that is within its limit (R8). Then it has each node list its pages, and
// does so again whenever the node has been away. Of a larger database it learns only the blocks that those
// lists name. Any thread may call it.
//   IV1. Once it is complete, a page whose holder is still only presumed has no current copy on any node
//        that answers, unless its block has been forgotten since.
#pragma once

#include <atomic>
#include <map>

#include "pool/eviction/directory_trimmer.h"
#include "pool/misses/loader.h"

namespace spillway::pool {

class Inventory {
 public:
  Inventory(io::Environment& environment, const Loader::Parts& parts, const DirectoryTrimmer& trimmer)
      : environment_(environment), parts_(parts), trimmer_(trimmer), tasks_(environment) {}
  void start(size_t worker);
  void stop() { tasks_.cancel_and_join(); }

  // The task does this first, and again when the nodes change, since the limit may have risen. A standby
  // without memory nodes needs nothing else.
  Status learn_directory();
  bool knows_directory() const { return knows_directory_; }
  // For the nodes as they were at that value of RemoteTier::layout_changes().
  bool is_complete(uint64_t layout) const { return complete_at_ == layout; }

 private:
  bool list_new_connections();
  Status list_pages_of(memory::Holder node);

  io::Environment& environment_;
  const Loader::Parts parts_;
  const DirectoryTrimmer& trimmer_;
  std::map<memory::NodeSlot, uint64_t> listed_connections_;
  std::atomic<bool> knows_directory_ = false;
  std::atomic<uint64_t> complete_at_ = UINT64_MAX;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
