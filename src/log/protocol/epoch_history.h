// EpochHistory says which writer wrote each part of a log.
//   EH1. An epoch has one writer, who writes each position once. So two logs that have the same epoch
//       at some position are identical up to there.
//   EH2. Epochs and their starts both rise strictly.
//   EH3. Only epochs that lie wholly before a durable position are ever dropped from the front.
//   EH4. Every epoch begins with a marker, and all markers are the same bytes. A writer that inherits a
//       marker which is not known to be durable makes it its own. So takeovers that fail add nothing.
#pragma once

#include <compare>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace spillway::log {

inline constexpr uint64_t marker_bytes = 8;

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

  // The history of a writer that continues this log at `end`. Its epoch may start one marker earlier (EH4).
  EpochHistory continued(Epoch epoch, Lsn end, Lsn durable) const;

  bool has_marker_at(Lsn position) const;
  // How far the two logs have the same epochs. Nothing if they have no epoch in common.
  std::optional<Lsn> agreement_with(const EpochHistory& other) const;

  bool operator==(const EpochHistory&) const = default;
};

}  // namespace spillway::log
