#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/environment.h"
#include "page/tick.h"

namespace spillway::backup {

// Every commit that was acknowledged before the tick's time lies before `end`. If the tick is agreed, none
// that was asked for after that time does.
struct LoggedTick {
  page::Tick tick;
  Lsn end{};
};

// The first tick in the durable log after a position. Nothing if no keeper has one within a moment.
std::optional<LoggedTick> find_next_tick(io::Environment& environment, ClusterId cluster,
                                         const std::vector<io::Address>& keepers, Lsn from);

}  // namespace spillway::backup
