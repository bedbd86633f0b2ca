#include "backup/restore_mark.h"

#include "backup/blobs/directory_store.h"
#include "backup/format/backup_file.h"
#include "backup/format/fields.h"
#include "storage/common/backup_hooks.h"
#include "storage/repair/peers.h"

namespace spillway::backup {
namespace {

constexpr io::Duration longest_wait_for_keeper = std::chrono::minutes(1);

}  // namespace

Status mark_as_restored(io::Disk& disk, const std::string& node_directory, Lsn position) {
  DirectoryStore files(disk);
  return save_backup_file(files, node_directory, storage::restore_mark_name, encode_fields(position));
}

Status confirm_restore(io::Environment& environment, const std::string& node_directory, ClusterId cluster,
                       const std::vector<io::Address>& keepers) {
  const std::string path = path_in(node_directory, storage::restore_mark_name);
  const Result<std::string> file = environment.disk().read_file(path);
  if (file.status().is(Code::not_found)) return {};
  RETURN_IF_ERROR(file.status());
  const Result<Bytes> body = body_of_backup_file(*file);
  RETURN_IF_ERROR(body.status().with_context(path));
  ASSIGN_OR_RETURN(const Lsn own, decode_fields<Lsn>(*body, path));

  Lsn theirs{};
  storage::Peers peers(environment, cluster);
  const auto ask = [&](storage::PeerLink& link) -> Status {
    ASSIGN_OR_RETURN(const storage::Placement placement, link.read_placement(no_lsn));
    theirs = placement.restored_at;
    return {};
  };
  for (const io::Deadline deadline = io::after(longest_wait_for_keeper);;) {
    const Status asked = peers.ask_any(keepers, ask);
    if (asked.ok()) break;
    if (io::now() > deadline)
      return asked.with_context("a restored store needs a keeper for its first start");
    RETURN_IF_ERROR(io::sleep_for(std::chrono::milliseconds(200)));
  }
  if (theirs != own) {
    return error(
        Code::invalid_argument,
        "this node was restored to position {}, and the keepers to {}; restore all of them from the same "
        "backup, to the same time and with the same --stores",
        own, theirs);
  }
  return environment.disk().remove(path);
}

}  // namespace spillway::backup
