// EpochHistory says which writer wrote each part of a log.
//   EH1. An epoch has one writer, who writes each position once. So two logs that have the same epoch
//       at some position are identical up to there.
//   EH2. Epochs and their starts both rise strictly.
//   EH3. Only epochs that lie wholly before a durable position are ever dropped from the front.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace spillway::log {

// Of two logs, the one with the greater tip holds every commit that the other does. Neither the
// length alone nor the epoch that a keeper has promised says that.
struct LogTip {
  Epoch epoch{};  // Of the last byte.
  Lsn end{};

  auto operator<=>(const LogTip&) const = default;
};

struct EpochHistory {
  struct Entry {
    Epoch epoch;
    Lsn start;

    bool operator==(const Entry&) const = default;
  };

  // A history is a writer's plan: a keeper that has adopted it may hold any prefix of the log.
  std::vector<Entry> entries;

  bool is_valid() const;
  Epoch last_epoch() const { return entries.empty() ? Epoch{} : entries.back().epoch; }
  LogTip tip_at(Lsn end) const;

  // The history of a writer that continues this log at `end`.
  EpochHistory continued(Epoch epoch, Lsn end, Lsn durable) const;

  // How far the two logs are identical. Nothing if they have no epoch in common.
  std::optional<Lsn> agreement_with(const EpochHistory& other) const;

  bool operator==(const EpochHistory&) const = default;
};

}  // namespace spillway::log
