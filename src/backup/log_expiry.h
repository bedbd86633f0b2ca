// The second half of an expiry: it removes the archived log that no backup needs, and brings the archive's
// records of backups up to date. retention.h decides what is needed. Only tasks may call it.
#pragma once

#include "backup/expiry.h"

namespace spillway::backup {

inline constexpr io::Duration patience_of_expiry = std::chrono::seconds(10);

// The `report` has the backups in `where` with their fates and tombstones, and gets the rest.
Status expire_log(io::Environment& environment, const Destination& where, const Destination& archive,
                  ClusterId cluster, const ExpiryOptions& options, ExpiryReport& report,
                  const ShowProgress& show);

}  // namespace spillway::backup
