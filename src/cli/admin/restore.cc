#include "cli/admin/restore.h"

#include <filesystem>

#include "backup/restore_mark.h"
#include "cli/admin/bulk_work.h"
#include "cli/admin/restore_source.h"
#include "cli/local/create.h"
#include "cli/node/unfinished_restore.h"
#include "cluster/witnesses/backup_head.h"
#include "io/real/directory_lock.h"
#include "io/real/disk_call.h"

namespace spillway::cli {
namespace {

using storage::StoreRole;

// A command that was just killed keeps its directory for a moment.
constexpr io::Duration time_to_get_directory = std::chrono::seconds(2);

constexpr std::string_view lack_of_archive =
    "The new cluster has no archive of its log, so it cannot be restored to a chosen time. Once it runs, "
    "give "
    "it one with `spillway configure --archive PLACE`, and then take a full backup.";

constexpr std::string_view lack_of_head =
    "The backup has no signed head, so the new cluster believes the users that it finds. Look at pg_roles.";

constexpr std::string_view head_only_in_pages =
    "The backup has no signed head, so its users count only if they were signed under this secret. If it was "
    "taken under another, look for \"ignores user\" in `spillway status`, and see docs/guide/security.md.";

// A storage node may have forged the users of such a backup. Without a key, no signature can be told from its own.
bool guards_users(io::Environment& environment, const backup::RestorePoint& point) {
  return !point.signed_head.empty() || (point.is_of_separate_machines && environment.credentials().keyring);
}

Status leave_head(io::Environment& environment, const std::string& directory,
                  const backup::RestorePoint& point) {
  return guards_users(environment, point)
             ? cluster::leave_head_of_backup(environment, directory, point.signed_head)
             : Status();
}

void warn_of_missing_head(io::Environment& environment, const backup::RestorePoint& point) {
  if (point.signed_head.empty())
    fmt::print("{}\n", guards_users(environment, point) ? head_only_in_pages : lack_of_head);
}

void remove_all_but(const std::string& directory, std::initializer_list<std::string_view> kept) {
  std::error_code ignored;
  const io::DiskCall listing;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
    const io::DiskCall removing;
    if (std::ranges::count(kept, entry.path().filename().string()) == 0)
      std::filesystem::remove_all(entry.path(), ignored);
  }
}

// The directory holds nothing before `fill` runs, and again if that fails.
Status fill_or_empty(io::Disk& disk, const std::string& directory, absl::FunctionRef<Status()> fill) {
  const bool has_log_disk = storage::Node::has_unused_log_directory(disk, directory);
  RETURN_IF_ERROR(mark_unfinished_restore(disk, directory));
  Status status = fill();
  if (status.ok()) return unmark_unfinished_restore(disk, directory);
  if (has_log_disk) remove_all_but(storage::Node::log_directory(directory), {"lost+found"});
  remove_all_but(directory, {"lost+found", unfinished_restore_mark, has_log_disk ? "log" : ""});
  unmark_unfinished_restore(disk, directory).ignore();
  return status;
}

Status restore_cluster(io::Environment& environment, const backup::RestoreSource& source,
                       const Manifest& manifest) {
  backup::RestoreOptions options{.source = source, .new_cluster = manifest.access().cluster};
  for (const cluster::NodeRecord& node : manifest.nodes(cluster::NodeKind::storage)) {
    options.stores.push_back(
        {{node.keeps_log ? StoreRole::beside_keeper : StoreRole::pages_only, node.address, node.zone},
         storage::Node::pages_directory(manifest.path(node.name))});
  }
  ASSIGN_OR_RETURN(const backup::RestorePoint point,
                   backup::restore_pages(environment, options, show_progress));
  RETURN_IF_ERROR(create_cluster(environment, manifest, point.position));
  for (const cluster::NodeRecord& node : manifest.nodes(cluster::NodeKind::storage)) {
    if (node.keeps_log) RETURN_IF_ERROR(leave_head(environment, manifest.path(node.name), point));
  }
  warn_of_missing_head(environment, point);
  if (manifest.settings().archive.empty()) fmt::print("{}\n", lack_of_archive);
  fmt::print("Restored the database as of {}. Start it with: spillway up --dir {}\n",
             backup::format_time(point.as_of), manifest.directory());
  return {};
}

Result<std::vector<backup::RestoreOptions::Store>> list_stores(const RestoredFleet& fleet,
                                                               const storage::NodeOptions& node) {
  std::vector<backup::RestoreOptions::Store> stores;
  for (const io::Address& keeper : fleet.keepers) stores.push_back({{StoreRole::beside_keeper, keeper}});
  for (const io::Address& store : fleet.stores) stores.push_back({{StoreRole::pages_only, store}});
  if (!fleet.zones.empty() && fleet.zones.size() != stores.size()) {
    return error(Code::invalid_argument,
                 "--zones: expected one for each node in --create and --stores, which is {}", stores.size());
  }
  for (size_t index = 0; index < fleet.zones.size(); ++index)
    stores[index].identity.zone = fleet.zones[index];

  const auto self =
      std::ranges::find(stores, node.listen, [](const auto& store) { return store.identity.address; });
  if (self == stores.end()) {
    return error(Code::invalid_argument, "--listen {}: expected one of the addresses in --create or --stores",
                 node.listen);
  }
  self->directory = storage::Node::pages_directory(node.directory);
  return stores;
}

Status restore_own_share(io::Environment& environment, const backup::RestoreOptions& options,
                         const storage::NodeOptions& node, const std::vector<io::Address>& keepers) {
  const bool keeps_log = std::ranges::count(keepers, node.listen) != 0;
  // First with a position that no keeper can confirm, in case the command is killed between the two steps.
  if (!keeps_log) RETURN_IF_ERROR(backup::mark_as_restored(environment.disk(), node.directory, Lsn{1}));
  ASSIGN_OR_RETURN(const backup::RestorePoint point,
                   backup::restore_pages(environment, options, show_progress));
  RETURN_IF_ERROR(keeps_log ? storage::Node::create(environment, node, keepers, point.position)
                            : backup::mark_as_restored(environment.disk(), node.directory, point.position));
  if (keeps_log) RETURN_IF_ERROR(leave_head(environment, node.directory, point));
  if (keeps_log) warn_of_missing_head(environment, point);
  if (keeps_log && node.archive.empty()) fmt::print("{}\n", lack_of_archive);
  fmt::print("Restored the database as of {}, at position {}. The other nodes must reach the same.\n",
             backup::format_time(point.as_of), point.position);
  return {};
}

}  // namespace

Status restore(const RestoreRequest& request) {
  backup::RestoreSource source = request.source;
  return run_on_source(request.access, source, [&](io::Environment& environment) -> Status {
    ASSIGN_OR_RETURN(const Manifest manifest,
                     Manifest::plan(request.directory, request.settings, ClusterId{environment.random()}));
    RETURN_IF_ERROR(environment.disk().create_directories(request.directory));
    ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                     io::DirectoryLock::take(request.directory, io::after(time_to_get_directory)));
    if (Manifest::load(request.directory).ok()) {
      return error(Code::already_exists, "{} holds a cluster, so it is left alone", request.directory);
    }
    RETURN_IF_ERROR(check_room_for_cluster(environment, manifest));
    return fill_or_empty(environment.disk(), manifest.directory(),
                         [&] { return restore_cluster(environment, source, manifest); });
  });
}

Status restore_node(const Access& access, const backup::RestoreSource& source,
                    const storage::NodeOptions& node, const RestoredFleet& fleet) {
  backup::RestoreOptions options{.source = source, .new_cluster = node.cluster};
  ASSIGN_OR_RETURN(options.stores, list_stores(fleet, node));
  return run_bulk_work(access, [&](io::Environment& environment) -> Status {
    RETURN_IF_ERROR(environment.disk().create_directories(node.directory));
    ASSIGN_OR_RETURN(const io::DirectoryLock lock,
                     io::DirectoryLock::take(node.directory, io::after(time_to_get_directory)));
    ASSIGN_OR_RETURN(std::vector<std::string> names, environment.disk().list(node.directory));
    std::erase(names, "lost+found");
    std::erase(names, unfinished_restore_mark);
    if (storage::Node::has_unused_log_directory(environment.disk(), node.directory)) std::erase(names, "log");
    if (!names.empty())
      return error(Code::already_exists, "{} is not empty, so it is left alone", node.directory);
    return fill_or_empty(environment.disk(), node.directory,
                         [&] { return restore_own_share(environment, options, node, fleet.keepers); });
  });
}

}  // namespace spillway::cli
