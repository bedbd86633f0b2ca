// Cuts remembers where a keeper has cut its log. A cut erases nothing, and the disk may lose the write that
// puts the true log in the place of what was cut off. That sector then passes its checksum, and holds a
// transaction that never committed. Only its stamp gives it away.
//   CU1. A sector that was written before a cut holds nothing beyond that cut.
//   CU2. It never rejects a sector that holds the present log. Were it to, every keeper might.
#pragma once

#include <tuple>

#include "log/protocol/epoch_history.h"

namespace spillway::log {

class Cuts {
 public:
  // Only cuts within the log that is kept count toward this.
  static constexpr size_t most_remembered = 256;

  // For a log whose cuts were not recorded: what an earlier writer left beyond the start of an epoch is gone.
  static Cuts implied_by(const EpochHistory& history, Lsn log_start);

  // The log has been cut at `end` as `adopted` began.
  void add(Epoch adopted, Lsn end);
  void forget_before(Lsn log_start);

  Epoch last_epoch() const { return cuts_.last_epoch(); }
  // How far a sector with that stamp may hold the log of a keeper that has now adopted `adopted`.
  Lsn limit_for(uint32_t stamp, Epoch adopted) const;

  static auto fields(auto& c) { return std::tie(c.cuts_); }
  bool operator==(const Cuts&) const = default;

 private:
  EpochHistory cuts_;
};

}  // namespace spillway::log
