// What the commands that move all of a database have in common.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "cli/admin/disk_watch.h"
#include "cli/node/access.h"
#include "cli/node/allocator.h"
#include "io/real/environment.h"
#include "io/real/machine_limits.h"

namespace spillway::cli {

// Each takes in or builds some hundreds of megabytes a second, so more would only wait for the disk.
inline size_t workers_for_bulk_work() { return std::clamp<size_t>(io::MachineLimits::read().cores, 2, 8); }

// The work goes on if nobody can be told of it, as when the output is a file on the disk that is to get room.
inline void show_progress(const std::string& line) { std::fputs((line + '\n').c_str(), stderr); }

using BulkWork = std::function<Status(io::Environment&)>;

// `find_access` may wait for a disk too.
inline Status run_bulk_work(const std::function<Access()>& find_access, const BulkWork& work) {
  return DiskWatch::run("Run the command again when it does", [&](DiskWatch&) -> Status {
    ASSIGN_OR_RETURN(const io::Credentials credentials, load_credentials_with_master_key(find_access()));
    keep_freed_memory_for_reuse();
    io::RealEnvironment environment({.workers = workers_for_bulk_work(), .credentials = credentials});
    return environment.run([&] { return work(environment); });
  });
}

inline Status run_bulk_work(const Access& access, const BulkWork& work) {
  return run_bulk_work([&] { return access; }, work);
}

}  // namespace spillway::cli
