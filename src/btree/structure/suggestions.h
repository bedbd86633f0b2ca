// Suggestions is a queue of places at which a tree should be reshaped, with the task that sees to them one by one.
// That is only housekeeping: a suggestion may be dropped, and a crash forgets them all. Any task may call it.
#pragma once

#include <deque>
#include <functional>
#include <string>

#include "base/ids.h"
#include "io/environment.h"
#include "io/tasks/sync.h"
#include "io/tasks/task.h"

namespace spillway::btree {

struct Suggestion {
  RootId root;
  std::string key;
  size_t wanted_bytes = 0;  // Of room in the key's leaf.
};

class Suggestions {
 public:
  struct Terms {
    size_t worker;
    size_t most_bytes;  // That wait in the queue.
    std::function<void(const Suggestion&, io::Deadline)> follow;
    // After each one, when nobody has to wait for it any more. It may be null.
    std::function<void()> rest = {};
  };

  Suggestions(io::Environment& environment, Terms terms);

  // False if it is dropped. Never suspends.
  bool add(Suggestion suggestion);
  // When this returns, the task has left the tree and will not come back.
  Status forget(RootId root, io::Deadline deadline);

 private:
  void run();
  void follow_next();
  std::optional<Suggestion> take_next();

  const Terms terms_;
  io::Mutex working_;
  Latch latch_;
  std::deque<Suggestion> waiting_;
  size_t waiting_bytes_ = 0;
  io::Event has_some_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::btree
