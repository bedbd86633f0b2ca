// BackupServer offers one directory of a machine outside the cluster as a Repository.
//   BS1. No request reaches a file outside that directory.
//   BS2. A storage node may read, as it must to be restored, and add to the archive. It can neither take a
//        backup nor remove or overwrite anything.
//   BS3. Every call is answered in time, even if the disk hangs (R11). One that is overdue is refused
//        as timed out, though it may yet take effect. While an append is, further ones are refused at once.
// It is made and destroyed in a task.
#pragma once

#include <atomic>

#include "backup/repository/repository_protocol.h"
#include "backup/server/local_repository.h"
#include "io/channel/channel_server.h"

namespace spillway::backup {

class BackupServer {
 public:
  static Result<std::unique_ptr<BackupServer>> start(io::Environment& environment, const io::Address& listen,
                                                     const std::string& directory);

  io::ChannelServer& server() const { return *server_; }

 private:
  BackupServer(io::Environment& environment, std::string directory);

  Status serve(io::Channel& channel);
  Result<std::string> answer(RepositoryMessage kind, Bytes request);
  template <typename Reply, typename... Arguments>
  Result<std::string> call(Reply (Repository::*method)(const std::string&, Arguments...), Bytes request);

  io::Environment& environment_;
  const std::string directory_;
  ArchiveCache archive_cache_;
  LocalRepository repository_;
  io::Semaphore room_for_bulk_reads_;
  std::atomic<size_t> overdue_appends_ = 0;
  std::unique_ptr<io::ChannelServer> server_;
};

}  // namespace spillway::backup
