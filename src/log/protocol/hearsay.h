// Hearsay is what witnesses have told one keeper since it started (RL7). It does no I/O.
//   HE1. It keeps a testimony for as long as that shows something which the keeper lacks, even if the witness
//        falls silent. A sound keeper that has caught up keeps none.
//   HE2. It is bounded, whatever witnesses say.
#pragma once

#include <vector>

#include "log/protocol/messages.h"

namespace spillway::log {

class Hearsay {
 public:
  static constexpr size_t max_testimonies = 16;
  static constexpr size_t max_testimony_bytes = 32 * 1024;

  // `own` is what the keeper would tell a candidate at this moment.
  void note(Testimony testimony, const Ballot& own);
  const std::vector<Testimony>& beyond(const Ballot& own);

 private:
  std::vector<Testimony> testimonies_;  // The one that was heard last comes last.
};

}  // namespace spillway::log
