// ProbationSizer gives probation more of the cache while many transactions are under way. A page that
// left before its transaction was done is fetched again, perhaps under a lock, and a queue forms there.
//   S1. Probation holds several times the pages that arrive during one wait for a page. By Little's
//       law, that is a multiple of the mean number of waiting tasks.
//   S2. A batch has many pages for each wait. So it also grows for as long as commits lose many pages.
#pragma once

#include "io/environment.h"
#include "io/tasks/task.h"
#include "pool/local/counters.h"
#include "pool/local/frames.h"

namespace spillway::pool {

class ProbationSizer {
 public:
  ProbationSizer(io::Environment& environment, Frames& frames, const Counters& counters);

 private:
  void keep_sizing();

  Frames& frames_;
  const Counters& counters_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::pool
