#include "cli/backup.h"
#include "cli/commands/commands.h"

namespace spillway::cli {
namespace {

constexpr const char* group = "Backups";

void add_backup(Commands& commands) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      commands.add_for_target({group,
                               "backup",
                               "Take a consistent, checksummed backup while the cluster runs",
                               {"spillway backup --dir /var/tmp/ledger --to /backups/monday"}},
                              [directory](Target& target) { return back_up(target, *directory); });
  command.add_option("--to", *directory, "A new or empty directory")->required()->type_name("PATH");
}

void add_restore(Commands& commands) {
  const auto request = std::make_shared<RestoreRequest>();
  CLI::App& command =
      commands.add({group,
                    "restore",
                    "Make a new cluster from a backup, for `spillway up` to start",
                    {"spillway restore --from /backups/monday --dir /var/tmp/copy --port 6433",
                     "spillway restore --from /backups/monday --from-archive /archive --until "
                     "2027-01-05T09:30:00Z --dir /var/tmp/copy"}},
                   [request] { return restore(*request); });
  command.add_option("--from", request->backup, "The backup")->required()->type_name("PATH");
  CLI::Option* archive =
      command.add_option("--from-archive", request->archive, "Also apply the log that was archived here")
          ->type_name("PATH");
  const auto set_until = [request](const std::string& text) {
    const Result<io::WallTime> time = parse_time(text);
    if (!time.ok()) throw CLI::ValidationError("--until", std::string(time.status().message()));
    request->until = *time;
  };
  command
      .add_option_function<std::string>("--until", set_until,
                                        "Leave out what was committed later; by default nothing")
      ->needs(archive)
      ->type_name("TIME");
  command.add_option("--dir", request->directory, "A new or empty directory")->required()->type_name("DIR");
  add_cluster_settings(command, request->settings);
}

}  // namespace

void add_backup_commands(Commands& commands) {
  add_backup(commands);
  add_restore(commands);
  commands.add_for_target(
      {group, "verify", "Check every page, tree and copy", {"spillway verify --dir /var/tmp/ledger"}},
      verify);
}

}  // namespace spillway::cli
