// `spillway rotate-key`.
#pragma once

#include "cli/admin/target.h"

namespace spillway::cli {

// Has all storage nodes adopt the key that their files or commands now give first. Nothing changes unless
// those that answer agree on it.
Status rotate_key(Target& target);

}  // namespace spillway::cli
