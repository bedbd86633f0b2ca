#include "cli/admin/backup.h"
#include "cli/admin/release_page.h"
#include "cli/commands/commands.h"

namespace spillway::cli {
namespace {

constexpr const char* backup_group = "Backups";

void add_backup(Commands& commands) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      commands.add_for_target({backup_group,
                               "backup",
                               "Take a consistent, checksummed backup while the cluster runs",
                               {"spillway backup --dir /var/tmp/ledger --to /backups/monday"}},
                              [directory](Target& target) { return back_up(target, *directory); });
  command.add_option("--to", *directory, "A new or empty directory")->required()->type_name("PATH");
}

void add_release_page(Commands& commands) {
  const auto page = std::make_shared<uint64_t>();
  CLI::App& command = commands.add_for_target(
      {backup_group,
       "release-page",
       "Put a quarantined page back in use, without the redo that did not apply to it",
       {"spillway release-page --dir /var/tmp/ledger --page 4711"}},
      [page](Target& target) { return release_page(target, PageId{*page}); });
  command.add_option("--page", *page, "As `spillway status` names it. Clients feel this as one failover")
      ->required()
      ->type_name("N");
}

void add_restore(Commands& commands) {
  const auto request = std::make_shared<RestoreRequest>();
  CLI::App& command =
      commands.add({backup_group,
                    "restore",
                    "Make a new cluster from a backup, for `spillway up` to start",
                    {"spillway restore --from /backups/monday --dir /var/tmp/copy --port 6433",
                     "spillway restore --from /backups/monday --from-archive /archive --until "
                     "2027-01-05T09:30:00Z --dir /var/tmp/copy --port 6433"}},
                   [request] { return restore(*request); });
  add_restore_flags(command, "--from", request->source)->required();
  command.add_option("--dir", request->directory, "A new or empty directory")->required()->type_name("DIR");
  add_cluster_settings(command, request->settings);
}

}  // namespace

CLI::Option* add_restore_flags(CLI::App& command, const std::string& flag, storage::RestoreSource& source) {
  CLI::Option* backup = command.add_option(flag, source.backup, "The backup to restore")->type_name("PATH");
  CLI::Option* archive =
      command.add_option("--from-archive", source.archive, "Also apply the log that was archived here")
          ->needs(backup)
          ->type_name("PATH");
  const auto set_until = [&source](const std::string& text) {
    const Result<io::WallTime> time = parse_time(text);
    if (!time.ok()) throw CLI::ValidationError("--until", std::string(time.status().message()));
    source.until = *time;
  };
  command
      .add_option_function<std::string>("--until", set_until,
                                        "Leave out what was committed later; by default nothing")
      ->needs(archive)
      ->type_name("TIME");
  return backup;
}

void add_backup_commands(Commands& commands) {
  add_backup(commands);
  add_restore(commands);
  commands.add_for_target(
      {backup_group, "verify", "Check every page, tree and copy", {"spillway verify --dir /var/tmp/ledger"}},
      verify);
  add_release_page(commands);
}

}  // namespace spillway::cli
