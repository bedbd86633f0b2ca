// CopyComparer holds what a restore takes from one node's file against the other nodes' copies of that log. A
// storage node that has been taken over could otherwise leave out a commit, such as the drop of a user, or put
// in a tick that ends the restore before it.
//   CC1. An excerpt is refused if any other node's copy has other records for the wanted shards, or puts the
//        wanted time elsewhere. It does not go by a majority, since a liar can archive under several names.
//   CC2. A copy that is missing, damaged or out of reach contradicts nothing, and nor does one from before
//        there were ticks and timelines.
// Tasks on any worker may call it, while the log is not listed again.
#pragma once

#include <mutex>
#include <set>

#include "backup/rebuild/archived_log.h"

namespace spillway::backup {

class CopyComparer {
 public:
  explicit CopyComparer(const ArchivedLog& log) : log_(log) {}

  // `excerpt` is what `file` has answered to `query`. A contradiction is a conflict.
  Status check(const ArchiveFile& file, const ArchiveQuery& query, const ArchiveExcerpt& excerpt);

 private:
  struct Reading {
    const ArchiveFile& file;
    Lsn from;
    const ArchiveExcerpt& excerpt;
  };

  Status check_against(const std::vector<const ArchiveFile*>& copies, const Reading& own, ArchiveQuery query);
  Result<ArchiveExcerpt> read_copy(const ArchiveFile& file, const ArchiveQuery& query);
  Result<bool> agree(const Reading& own, const Reading& other, ArchiveQuery query) const;

  const ArchivedLog& log_;
  std::mutex mutex_;
  std::set<const Repository*> silent_;  // None is waited for a second time.
};

}  // namespace spillway::backup
