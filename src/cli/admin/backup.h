// Taking, checking and expiring backups. docs/guide/backup.md is the guide.
#pragma once

#include <string>

#include "backup/expiry.h"
#include "backup/restore.h"
#include "cli/admin/target.h"

namespace spillway::cli {

struct BackupRequest {
  std::string location;
  // Gains the room and the time of the pages that have not changed. That gain was not measured: in the
  // recorded run payments had touched nearly every page, and it copied 5,848 MiB where the full backup had
  // 5,730. It is off because the backup then needs its bases. Turn it on if most pages stay as they are
  // between backups (journal/backups.md).
  bool is_incremental = false;
  // See BackupOptions, and journal/losing-a-backup-server.md.
  size_t copies = 0;
  std::string base;  // A name, or the location of a backup beside the new one.
};

Status back_up(Target& target, const BackupRequest& request);

// These need no running cluster. Of `access` they use the credentials, to reach backup servers and keepers.
Status check_backup(const Access& access, backup::RestoreSource source);
Status expire_backups(const Access& access, const backup::ExpiryOptions& options);

// As 2027-01-04T15:30:00Z, or as PostgreSQL prints a timestamptz. The offset from UTC is required.
Result<io::WallTime> parse_time(const std::string& text);

}  // namespace spillway::cli
