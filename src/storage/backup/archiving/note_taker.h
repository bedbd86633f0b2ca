// NoteTaker writes a keeper's notes into the archive. Its tasks, and those that call it, share one worker.
//   NT1. It writes one every second, busy or idle, and at once when its clock goes wrong.
//   NT2. Each of the first three servers gets them, so they outlive whichever has the end of the log.
//   NT3. Nothing waits for a note, and one that cannot be written is not missed: the next says as much.
#pragma once

#include "storage/backup/archiving/peer_watch.h"
#include "storage/backup/repository/repository.h"

namespace spillway::storage {

class NoteTaker {
 public:
  NoteTaker(io::Environment& environment, const Destination& archive, ClusterId cluster, std::string node,
            log::RedoFeed& feed);

  // Any task may call these two. The second writes a last note, unless the caller has been cancelled.
  void start(size_t worker);
  void stop(io::Deadline deadline);

  // The node's files have the log up to `end`, whose last byte is of that timeline.
  void note_archived(Lsn end, const ArchivedTimeline& timeline) { archived_ = {end, 0, timeline}; }

 private:
  struct OpenFile {
    std::string path;
    ArchivedTimeline timeline;
    uint64_t size = 0;
    size_t notes = 0;
    std::optional<UnconfirmedLog> unconfirmed;
  };

  void run(Repository& repository);
  void recall_last_note(Repository& repository);
  Status write_note(Repository& repository, std::optional<OpenFile>& file, KeeperNote note);
  std::optional<UnconfirmedLog> read_unconfirmed_log(const ArchivedTimeline& timeline);

  const Destination& archive_;
  const ClusterId cluster_;
  const std::string node_;
  log::RedoFeed& feed_;
  PeerWatch peer_watch_;
  ArchiveFileName archived_;
  std::atomic<bool> is_stopping_ = false;
  io::TaskGroup watching_;
  io::TaskGroup writing_;
};

}  // namespace spillway::storage
