// Some flags are an operator's word about one start, such as --trust-disk. Left in a configuration or a unit
// file, they would speak for every later start too. So a node notes in its directory that it has used one.
//   OF1. A flag counts once. It counts again only after a start without it.
//   OF2. Its use is durable before it has any effect.
//   OF3. The directory may be a copy from before that use, and so may any other record of it. So a flag
//        counts only when the operator removes a file that this very start has made, which no copy can
//        repeat.
#pragma once

#include <string>
#include <string_view>

#include "io/disk.h"

namespace spillway::io {

// Call it at every start, also if the flag is not given. `flag` has no dashes in front. Returns whether the
// flag will count once it is confirmed.
Result<bool> ask_for_confirmation(Disk& disk, const std::string& directory, std::string_view flag,
                                  bool is_given);
std::string confirmation_path(const std::string& directory, std::string_view flag);
// Fails only if it is cancelled.
Status wait_for_confirmation(Disk& disk, const std::string& directory, std::string_view flag);

}  // namespace spillway::io
