// A file that lies in a directory from before a restore's first step until after its last. A restore that is
// killed early has written nothing else, and without the mark an empty database could be made there in place
// of the restored one. Only tasks may call these.
#pragma once

#include <string>
#include <string_view>

#include "io/disk.h"

namespace spillway::cli {

constexpr std::string_view unfinished_restore_mark = "unfinished-restore";

Status mark_unfinished_restore(io::Disk& disk, const std::string& directory);
Status unmark_unfinished_restore(io::Disk& disk, const std::string& directory);
Status check_no_unfinished_restore(io::Disk& disk, const std::string& directory);

}  // namespace spillway::cli
