// `spillway release-page`. docs/page-store.md is the guide.
#pragma once

#include "cli/admin/target.h"

namespace spillway::cli {

Status release_page(Target& target, PageId id);

}  // namespace spillway::cli
