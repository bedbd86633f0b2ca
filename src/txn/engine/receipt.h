#pragma once

#include <optional>

#include "base/ids.h"
#include "io/tasks/clock.h"

namespace spillway::txn {

// What a confirmation would have waited for at some moment, so that it can be made later (G9 in gate.h).
struct Receipt {
  bool has_commit() const { return commit_begun_at.has_value(); }

  Lsn seen = no_lsn;
  Lsn observed = no_lsn;
  io::Instant asked_at;
  std::optional<io::Instant> commit_begun_at;
};

}  // namespace spillway::txn
