#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "log/protocol/keeper_bequest.h"
#include "log/protocol/timing.h"

namespace spillway::log {

struct KeeperOptions {
  static constexpr uint64_t min_limit_bytes = 64 * KiB;

  ClusterId cluster{};
  std::string directory;
  // The most disk that the log takes, spare files included.
  uint64_t limit_bytes = 4 * GiB;
  // The end of the log that stays in memory, so that a page store which keeps up reads no disk.
  size_t cache_bytes = 64 * MiB;
  // See storage::NodeOptions, and journal/log-protocol.md.
  bool trust_disk = false;
  Timing timing;
  std::optional<KeeperBequest> bequest;
};

}  // namespace spillway::log
