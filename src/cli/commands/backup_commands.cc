
#include <absl/strings/numbers.h>

#include "cli/admin/backup.h"
#include "cli/admin/bulk_work.h"
#include "cli/admin/restore.h"
#include "cli/admin/verify.h"
#include "cli/commands/commands.h"
#include "cli/commands/repair_commands.h"
#include "cli/node/run_node.h"
#include "io/real/directory_lock.h"
#include "storage/common/location.h"

namespace spillway::cli {
namespace {

constexpr const char* backup_group = "Backups";

// A place that is out of order from the start is refused soon, as a server that cannot be reached is.
constexpr std::chrono::seconds time_to_make_directory{15};

// A backup server keeps two commands apart by itself. On this machine's disk, a lock does.
Status back_up_locally(Target& target, const BackupRequest& request, DiskWatch& watch) {
  watch.set_patience(time_to_make_directory);
  RETURN_IF_ERROR(target.environment().disk().create_directories(request.location));
  watch.set_patience(DiskWatch::usual_patience);
  ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                   io::DirectoryLock::take(request.location, io::after(std::chrono::seconds(2))));
  return back_up(target, request);
}

Status run_backup(const TargetOptions& options, const BackupRequest& request) {
  if (storage::Location::names_servers(request.location))
    return Target::run(options, [&](Target& target) { return back_up(target, request); });
  return DiskWatch::run(
      "What has been copied is kept: run the same command again to go on", [&](DiskWatch& watch) {
        return Target::run(options, [&](Target& target) { return back_up_locally(target, request, watch); });
      });
}

void add_backup(Commands& commands) {
  const auto options = std::make_shared<TargetOptions>();
  const auto request = std::make_shared<BackupRequest>();
  CLI::App& command = commands.add(
      {backup_group,
       "backup",
       "Take a consistent, checksummed backup while the cluster runs, or go on with an unfinished one",
       {"spillway backup --dir /var/tmp/ledger --to /backups/monday",
        "spillway backup --dir /var/tmp/ledger --to /backups/tuesday --incremental",
        "spillway backup --config admin.toml --to spillway://10.0.5.1:7300,10.0.5.2:7300/daily/monday"}},
      [options, request] { return run_backup(*options, *request); });
  add_target_flags(command, *options);
  command.add_option("--to", request->location, "A new or empty directory, here or on backup servers")
      ->required()
      ->check(find_mistake_in_place)
      ->type_name("PLACE");
  command.add_flag("--incremental", request->is_incremental,
                   "Copy only what has changed since the newest backup beside it, if there is one");
  command.add_option("--base", request->base, "Copy only what has changed since this backup beside it")
      ->type_name("NAME");
  add_count(command, "--copies", request->copies, 1, 3,
            "Keep each page on so many backup servers; by default as the base does, or on two");
}

void add_check_backup(Commands& commands) {
  struct Flags {
    Access access;
    backup::RestoreSource source;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = commands.add({backup_group,
                                    "check-backup",
                                    "Prove that a backup can be restored, without restoring it",
                                    {"spillway check-backup --from /backups/monday --from-archive /archive"}},
                                   [flags] { return check_backup(flags->access, flags->source); });
  add_restore_flags(command, "--from", flags->source)->required();
  add_access_flags(command, flags->access);
}

backup::CopyId parse_copy_id(const std::string& text) {
  if (text == backup::name_of_unrecorded_backups) return backup::unrecorded_backups;
  const std::optional<backup::CopyId> id = backup::CopyId::parse(text);
  if (!id) throw CLI::ValidationError("--forget", "expected an id as this command prints it");
  return *id;
}

void add_expire_backups(Commands& commands) {
  struct Flags {
    Access access;
    backup::ExpiryOptions options;
    int keep_days = 0;
  };
  const auto flags = std::make_shared<Flags>();
  const auto expire = [flags] {
    flags->options.policy.keep_days = std::chrono::days(flags->keep_days);
    return expire_backups(flags->access, flags->options);
  };
  CLI::App& command = commands.add(
      {backup_group,
       "expire-backups",
       "Remove old backups, and the archived log that only they need",
       {"spillway expire-backups --in /backups --keep 2 --keep-days 7 --archive /archive --dry-run"}},
      expire);
  backup::ExpiryOptions& options = flags->options;
  command.add_option("--in", options.backups, "The directory that holds the backups")
      ->required()
      ->check(find_mistake_in_place)
      ->type_name("PLACE");
  add_count(command, "--keep", options.policy.keep_newest, 1, 1 << 20,
            "Keep so many of the newest, and their bases")
      ->required();
  add_count(command, "--keep-days", flags->keep_days, 1, 36500,
            "Also keep what it takes to restore to any time in the last N days");
  command
      .add_option("--archive", options.archive, "Also remove the log before the oldest backup that is kept")
      ->check(find_mistake_in_place)
      ->type_name("PLACE");
  command
      .add_flag("--ignore-other-backups", options.ignores_other_backups,
                "Keep no log for the backups in other directories")
      ->needs("--archive");
  const auto forget = [&options](const std::vector<std::string>& ids) {
    for (const std::string& id : ids) options.forgotten.insert(parse_copy_id(id));
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--forget", forget, "Your word that a backup which cannot be found is gone, so that its log may go")
      ->delimiter(',')
      ->needs("--archive")
      ->type_name("ID");
  command.add_flag("--dry-run", options.is_dry_run, "Only list the backups, and what would become of each");
  add_access_flags(command, flags->access);
}

void add_backup_server(Commands& commands) {
  const auto process = std::make_shared<NodeProcess>(NodeProcess{.workers = workers_for_bulk_work()});
  CLI::App& command =
      commands.add({backup_group,
                    "backup-server",
                    "Hold a share of the backups and the archive, on a machine outside the cluster",
                    {"spillway backup-server --listen 10.0.5.1:7300 --dir /backups --secret-file "
                     "/etc/spillway/backup.key"}},
                   [process] { return run_backup_server(*process); });
  add_address(command, "--listen", process->self.address, "Where commands and storage nodes call it")
      ->required();
  command.add_option("--dir", process->directory, "Where it keeps them")
      ->check([](const std::string& text) {
        return storage::Location::names_servers(text) ? "expected a directory of this machine"
                                                      : find_mistake_in_place(text);
      })
      ->required()
      ->type_name("DIR");
  add_count(command, "--workers", process->workers, 1, 256, "Threads")->capture_default_str();
  add_access_flags(command, process->access);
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
  add_credential_flags(command, request->access, "For calling backup servers");
  add_cluster_settings(command, request->settings);
}

}  // namespace

CLI::Option* add_restore_flags(CLI::App& command, const std::string& flag, backup::RestoreSource& source) {
  CLI::Option* backup = command.add_option(flag, source.backup, "The backup to restore")
                            ->check(find_mistake_in_place)
                            ->type_name("PLACE");
  CLI::Option* archive =
      command.add_option("--from-archive", source.archive, "Also apply the log that was archived here")
          ->needs(backup)
          ->check(find_mistake_in_place)
          ->type_name("PLACE");
  const auto set_until = [&source](const std::string& text) {
    const Result<io::WallTime> time = parse_time(text);
    if (!time.ok()) throw CLI::ValidationError("--until", std::string(time.status().message()));
    source.target.until = *time;
  };
  command
      .add_option_function<std::string>("--until", set_until,
                                        "Leave out what was committed later; by default nothing")
      ->needs(archive)
      ->type_name("TIME");
  command
      .add_flag(
          "--accept-archive-end", source.target.accepts_archive_end,
          "Your word that nothing was committed after the archive's end, if no keepers can confirm that")
      ->needs(archive);
  const auto set_timeline = [&source](const std::string& text) {
    uint64_t id = 0;
    if (!absl::SimpleHexAtoi(text, &id))
      throw CLI::ValidationError("--timeline", "a timeline has 16 hexadecimal digits");
    source.target.timeline = log::TimelineId{id};
  };
  command
      .add_option_function<std::string>("--timeline", set_timeline,
                                        "Which way to follow, if the archived log was continued twice")
      ->needs(archive)
      ->type_name("ID");
  return backup;
}

void add_backup_commands(Commands& commands) {
  add_backup(commands);
  add_restore(commands);
  add_check_backup(commands);
  add_expire_backups(commands);
  add_backup_server(commands);
  commands.add_for_target(
      {backup_group, "verify", "Check every page, tree and copy", {"spillway verify --dir /var/tmp/ledger"}},
      verify);
  commands.add_for_target({backup_group,
                           "verify-rows",
                           "Compare every table with its indexes",
                           {"spillway verify-rows --dir /var/tmp/ledger"}},
                          verify_rows);
  add_repair_commands(commands, backup_group);
}

}  // namespace spillway::cli
