// Reads the labels of earlier formats.
#pragma once

#include "backup/format/label.h"

namespace spillway::backup {

inline constexpr uint32_t first_version_with_signed_head = 5;

// Format 2 is that of 0.1.0 and 0.2.0, 3 of 0.3.0, and 4 of 0.4.0. What one lacks is left zero or empty.
Result<BackupLabel> decode_earlier_label(Bytes body, uint32_t version);

}  // namespace spillway::backup
