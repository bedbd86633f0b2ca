#pragma once

#include "backup/repository/repository.h"
#include "io/environment.h"

namespace spillway::backup {

// The repository of a backup server. A call that fails in a way that may pass is repeated for `patience`.
std::unique_ptr<Repository> make_remote_repository(io::Environment& environment, const io::Address& server,
                                                   io::Duration patience);

}  // namespace spillway::backup
