#include "cli/admin/restore_source.h"

#include "backup/server/local_repository.h"
#include "cli/local/manifest.h"
#include "storage/common/location.h"

namespace spillway::cli {
namespace {

Result<Manifest> find_cluster_of(const std::string& backup) {
  io::RealEnvironment environment;
  ASSIGN_OR_RETURN(const backup::BackupLabel label, environment.run([&]() -> Result<backup::BackupLabel> {
    ASSIGN_OR_RETURN(const backup::Destination where, backup::open_destination(environment, backup, {}));
    return backup::read_label(*where.repositories.front(), where.path);
  }));
  if (label.cluster_directory.empty()) return error(Code::not_found, "it ran on separate machines");
  ASSIGN_OR_RETURN(Manifest manifest, Manifest::load(label.cluster_directory));
  if (manifest.access().cluster != label.plan.cluster) return error(Code::not_found, "another is there now");
  RETURN_IF_ERROR(load_credentials(manifest.access()).status());
  return manifest;
}

}  // namespace

Status run_on_source(const Access& access, backup::RestoreSource& source, const BulkWork& work) {
  const auto find_access = [&] {
    if (!access.secret_file.empty() || source.archive.empty() ||
        storage::Location::names_servers(source.backup) || storage::Location::names_servers(source.archive))
      return access;
    // Whatever is wrong with the backup, or with asking the keepers, the work itself will say.
    const Result<Manifest> cluster = find_cluster_of(source.backup);
    if (!cluster.ok()) return access;
    source.target.keepers = cluster->keeper_addresses();
    Access found = cluster->access();
    found.master_key = access.master_key;
    return found;
  };
  return run_bulk_work(find_access, work);
}

}  // namespace spillway::cli
