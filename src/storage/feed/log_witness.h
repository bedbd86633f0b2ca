// LogWitness makes a page store a witness of the log (RL7). Its pages show how far the log was durable, and it
// remembers which keepers had that log. It belongs to the store's worker.
//   LW1. It remembers only a membership that a writer has signed, of the timeline that the pages follow.
//   LW2. It takes the pages for given up only on the word of a keeper whose log was created, restored or vouched
//        for since. Any other log that lacks them may be the stale one.
#pragma once

#include <functional>
#include <string>

#include "io/tasks/wakeup.h"
#include "log/testifier.h"
#include "storage/common/provenance.h"

namespace spillway::storage {

class LogWitness {
 public:
  // `provenance` must be that of the pages on the disk already.
  LogWitness(io::Environment& environment, ClusterId cluster, const std::string& node_directory,
             const Provenance& provenance, std::function<log::Members()> keepers);

  // LW2. For a keeper that has a primary, and whose log lacks these pages.
  bool are_pages_given_up_by(const io::Address& keeper);

 private:
  log::Recollection recollection() const;
  log::Members audience() const;
  void learn(const log::Recollection& of_keeper);
  void keep_saving();

  io::Environment& environment_;
  const ClusterId cluster_;
  const std::string path_;
  const Provenance& provenance_;
  const std::function<log::Members()> keepers_;
  log::Recollection memory_;  // Its position is not kept up.
  io::Wakeup has_news_;
  log::Testifier testifier_;
  io::TaskGroup saving_;
};

}  // namespace spillway::storage
