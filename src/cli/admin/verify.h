#pragma once

#include "cli/admin/target.h"

namespace spillway::cli {

// Has the stores compare their copies while the primary walks the trees. docs/backup.md describes it.
Status verify(Target& target);

}  // namespace spillway::cli
