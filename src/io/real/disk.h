#pragma once

#include <memory>

#include "io/disk.h"

namespace spillway::io {

class AppendProcess;

// `appender` may be null.
std::unique_ptr<Disk> make_file_system_disk(std::shared_ptr<AppendProcess> appender);

}  // namespace spillway::io
