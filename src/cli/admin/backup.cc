#include "cli/admin/backup.h"

#include <absl/time/time.h>

#include <filesystem>

#include "cli/admin/progress.h"
#include "cli/local/create.h"
#include "cli/node/directory_lock.h"
#include "io/real/environment.h"
#include "page/page.h"
#include "storage/backup/verify.h"

namespace spillway::cli {
namespace {

void show(const std::string& line) { fmt::print(stderr, "{}\n", line); }

Status restore_into(io::Environment& environment, const RestoreRequest& request, const Manifest& manifest) {
  storage::RestoreOptions options{.source = request.source, .new_cluster = manifest.access().cluster};
  for (const cluster::NodeRecord& node : manifest.keepers()) {
    options.store_directories.push_back(storage::Node::pages_directory(manifest.path(node.name)));
  }
  ASSIGN_OR_RETURN(const storage::Restored restored, storage::restore_pages(environment, options, show));
  RETURN_IF_ERROR(create_cluster(environment, manifest, restored.position));
  fmt::print("Restored the database as of {}. Start it with: spillway up --dir {}\n",
             storage::format_time(restored.as_of), manifest.directory());
  return {};
}

Result<std::string> walk_trees(Target& target) {
  io::TaskGroup display(target.environment());
  display.spawn(
      [&] {
        std::optional<uint64_t> earlier;  // Checked by other runs.
        Progress progress;
        do {
          const Result<cluster::Survey> survey = target.survey();
          if (!survey.ok() || survey->primary() == nullptr) continue;
          const cluster::NodeStatus& primary = survey->primary()->status;
          if (!earlier) earlier = primary.verified_pages;
          progress.show(fmt::format("walking the trees: {} of {}",
                                    format_size((primary.verified_pages - *earlier) * page::page_bytes),
                                    format_size(primary.counters.data_bytes)));
        } while (io::sleep_for(std::chrono::seconds(1)).ok());
      },
      io::StackSize::large);
  return target.ask_primary({.kind = cluster::ControlKind::verify}, io::no_deadline);
}

// It held nothing else before.
void remove_what_was_made(const std::string& directory) {
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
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
  ASSIGN_OR_RETURN(const std::string trees, walk_trees(target));
  fmt::print("{}.\n", trees);
  if (!replicas.problems.empty()) {
    return error(Code::corrupt,
                 "not all copies are sound. A running node repairs its damage by itself: verify again");
  }
  fmt::print("{} copies of {} pages agree, and so do the copies of {} of log.\n", replicas.copies,
             replicas.pages, format_size(replicas.log_bytes));
  return {};
}

Status restore(const RestoreRequest& request) {
  io::RealEnvironment environment({.workers = storage::Node::recommended_workers});
  return environment.run([&]() -> Status {
    ASSIGN_OR_RETURN(const Manifest manifest,
                     Manifest::plan(request.directory, request.settings, ClusterId{environment.random()}));
    RETURN_IF_ERROR(storage::BackupLabel::load(environment.disk(), request.source.backup).status());
    RETURN_IF_ERROR(environment.disk().create_directories(request.directory));
    ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::take(request.directory, io::now()));
    if (Manifest::load(request.directory).ok()) {
      return error(Code::already_exists, "{} holds a cluster, so it is left alone", request.directory);
    }
    RETURN_IF_ERROR(check_room_for_cluster(environment, manifest));
    Status status = restore_into(environment, request, manifest);
    if (!status.ok()) remove_what_was_made(manifest.directory());
    return status;
  });
}

Status restore_node(const storage::RestoreSource& source, const storage::NodeOptions& node,
                    const std::vector<io::Address>& keepers) {
  io::RealEnvironment environment({.workers = storage::Node::recommended_workers});
  return environment.run([&]() -> Status {
    RETURN_IF_ERROR(environment.disk().create_directories(node.directory));
    ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::take(node.directory, io::now()));
    ASSIGN_OR_RETURN(std::vector<std::string> names, environment.disk().list(node.directory));
    std::erase(names, "lost+found");
    if (!names.empty()) {
      return error(Code::already_exists, "{} is not empty, so it is left alone", node.directory);
    }

    const Result<storage::Restored> restored = storage::restore_pages(
        environment, {source, node.cluster, {storage::Node::pages_directory(node.directory)}}, show);
    Status status = restored.ok() ? storage::Node::create(environment, node, keepers, restored->position)
                                  : restored.status();
    if (!status.ok()) {
      remove_what_was_made(node.directory);
      return status;
    }
    fmt::print("Restored the database as of {}, at position {}. The other nodes must reach the same.\n",
               storage::format_time(restored->as_of), restored->position);
    return {};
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
