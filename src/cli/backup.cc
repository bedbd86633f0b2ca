#include "cli/backup.h"

#include <absl/time/time.h>

#include <filesystem>

#include "cli/directory_lock.h"
#include "cli/local/create.h"
#include "io/real/environment.h"
#include "storage/backup/backup.h"
#include "storage/backup/verify.h"
#include "storage/node.h"

namespace spillway::cli {
namespace {

void show(const std::string& line) { fmt::print(stderr, "{}\n", line); }

Status restore_into(io::Environment& environment, const RestoreRequest& request, const Manifest& manifest) {
  storage::RestoreOptions options{.backup = request.backup,
                                  .archive = request.archive,
                                  .until = request.until.value_or(io::WallTime::max()),
                                  .new_cluster = manifest.access().cluster};
  for (const cluster::NodeRecord& node : manifest.keepers()) {
    options.store_directories.push_back(storage::Node::pages_directory(manifest.path(node.name)));
  }
  ASSIGN_OR_RETURN(const storage::Restored restored, storage::restore_pages(environment, options, show));
  RETURN_IF_ERROR(create_cluster(environment, manifest, restored.position));
  fmt::print("Restored the database as of {}. Start it with: spillway up --dir {}\n",
             storage::format_time(restored.as_of), manifest.directory());
  return {};
}

// It held nothing else before.
void remove_what_was_made(const Manifest& manifest) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(manifest.directory(), ignored)) {
    if (entry.path().filename() != "lost+found") std::filesystem::remove_all(entry.path(), ignored);
  }
}

}  // namespace

Status back_up(Target& target, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  const storage::BackupOptions options{
      .cluster = target.cluster_id(), .keepers = keepers, .directory = directory};
  ASSIGN_OR_RETURN(const storage::BackupLabel label,
                   storage::take_backup(target.environment(), options, show));
  fmt::print("{} holds the database as of {}, in {}.\n", directory, storage::format_time(label.taken_at),
             format_size(label.size_bytes()));
  return {};
}

Status verify(Target& target) {
  ASSIGN_OR_RETURN(const std::vector<io::Address> keepers, target.keepers());
  ASSIGN_OR_RETURN(const storage::ReplicaReport replicas,
                   storage::verify_replicas(target.environment(), target.cluster_id(), keepers, {}, show));
  for (const std::string& problem : replicas.problems) fmt::print("{}\n", problem);
  show("walking the trees");
  ASSIGN_OR_RETURN(const std::string trees, target.order_primary({.kind = cluster::OrderKind::verify}));
  fmt::print("{}.\n", trees);
  if (!replicas.problems.empty()) {
    return error(Code::corrupt,
                 "not all copies are sound. A running node repairs its damage by itself: verify again");
  }
  fmt::print("{} copies of {} pages agree.\n", replicas.copies, replicas.pages);
  return {};
}

Status restore(const RestoreRequest& request) {
  io::RealEnvironment environment({.workers = storage::Node::recommended_workers});
  return environment.run([&]() -> Status {
    ASSIGN_OR_RETURN(const Manifest manifest,
                     Manifest::plan(request.directory, request.settings, ClusterId{environment.random()}));
    RETURN_IF_ERROR(storage::BackupLabel::load(environment.disk(), request.backup).status());
    RETURN_IF_ERROR(environment.disk().create_directories(request.directory));
    ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::take(request.directory, io::now()));
    if (Manifest::load(request.directory).ok()) {
      return error(Code::already_exists, "{} holds a cluster, so it is left alone", request.directory);
    }
    RETURN_IF_ERROR(check_room_for_cluster(environment, manifest));
    Status status = restore_into(environment, request, manifest);
    if (!status.ok()) remove_what_was_made(manifest);
    return status;
  });
}

Result<io::WallTime> parse_time(const std::string& text) {
  for (const char* format : {"%Y-%m-%dT%H:%M:%E*S%Ez", "%Y-%m-%d %H:%M:%E*S%Ez"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) {
      return io::WallTime(io::Duration(absl::ToUnixNanos(time)));
    }
  }
  return error(Code::invalid_argument, "expected a time with its zone, such as 2027-01-04T15:30:00Z");
}

}  // namespace spillway::cli
