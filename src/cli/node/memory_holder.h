// An exec first unmaps all of the process's memory, which takes the longer the more pages a node holds. It leaves that
// to another process if one still shares the memory. So a node starts such a holder just before it switches, and the
// new program runs while the old one's memory is being freed (journal/upgrade.md).
#pragma once

#include <sys/types.h>

#include <optional>

namespace spillway::cli {

// It ends by itself at this process's next exec or exit. Nothing if it cannot be started, which costs only time.
std::optional<pid_t> start_memory_holder();

}  // namespace spillway::cli
