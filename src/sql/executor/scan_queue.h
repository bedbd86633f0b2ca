// ScanQueue makes the scans of a read-only user who is short of memory take turns. Otherwise thousands
// that begin at once would each take a buffer, and most would be refused. Any thread may call it.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "sql/settings/user.h"

namespace spillway::sql {

class ScanQueue {
 public:
  using Turn = std::shared_ptr<void>;

  // Keep the result while scanning. Those ahead may be idle cursors, so after some seconds a scan goes
  // on without a turn. Throws SqlError if the statement is interrupted.
  Turn wait_for_turn(const User& user);

 private:
  Turn try_take_turn(const std::string& user);

  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<int>> turns_of_user_;  // Each turn is a further owner.
};

}  // namespace spillway::sql
