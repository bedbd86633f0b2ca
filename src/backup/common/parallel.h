#pragma once

#include <absl/functional/function_ref.h>

#include "io/environment.h"

namespace spillway::backup {

// Calls `work` for each index below `count`, in up to `width` tasks that are spread over the workers.
// After a failure it begins no more, and returns that failure once the others have ended.
Status for_each_in_parallel(io::Environment& environment, size_t count, size_t width,
                            absl::FunctionRef<Status(size_t index)> work);

}  // namespace spillway::backup
