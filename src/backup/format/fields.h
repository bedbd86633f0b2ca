// What the records of backups, and the messages to their servers, need beside base/fields.h.
#pragma once

#include "backup/common/within_reason.h"  // IWYU pragma: export
#include "log/protocol/encoding.h"        // IWYU pragma: export
