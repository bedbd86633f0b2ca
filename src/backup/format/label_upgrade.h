// Reads the labels of earlier formats.
#pragma once

#include "backup/format/label.h"

namespace spillway::backup {

// Format 2, of 0.1.0 and 0.2.0. What it lacks is left zero or empty.
Result<BackupLabel> decode_label_of_format_2(Bytes body);

}  // namespace spillway::backup
