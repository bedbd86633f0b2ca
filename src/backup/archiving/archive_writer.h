// ArchiveWriter appends chunks to one node's files in an archive. One task may call it.
//   AW1. Each write goes to the first server that takes it. So one that has failed is passed over for some
//        seconds, and used again once it works.
//   AW2. A file has one timeline. A reader would take log of the next one in it for abandoned.
//   AW3. A file gets its trailer only when a later one is durable. It gets none if its server fails then.
#pragma once

#include <optional>

#include "backup/repository/repository.h"

namespace spillway::backup {

// Chunks without a gap, which belong in one file.
struct ArchiveBatch {
  Lsn start{};
  Lsn end{};
  std::string chunks;

  static ArchiveBatch at(Lsn position) { return {position, position}; }
};

class ArchiveWriter {
 public:
  ArchiveWriter(const Destination& archive, ClusterId cluster, std::string directory)
      : archive_(archive),
        cluster_(cluster),
        directory_(std::move(directory)),
        avoided_until_(archive.repositories.size()) {}

  // The newest file that the node wrote before it was restarted.
  void follow(size_t server, const ArchiveFileName& name) { newest_ = {server, name}; }

  // The `servers` are indexes of repositories, the best first. Returns the one that has the batch durably.
  Result<size_t> write(const ArchiveBatch& batch, const ArchivedTimeline& timeline,
                       std::vector<size_t> servers);
  void end_file() { file_.reset(); }

 private:
  struct OpenFile {
    size_t server = 0;
    std::string path;
    uint64_t size = 0;
    Lsn end{};
    ArchivedTimeline timeline;
  };

  struct NewestFile {
    size_t server;
    ArchiveFileName name;
  };

  Status write_on(size_t server, const ArchiveBatch& batch, const ArchivedTimeline& timeline);
  Status append(OpenFile file, const ArchiveBatch& batch);
  void note_new_file(const NewestFile& file);
  void avoid(size_t server, const Status& failure);

  const Destination& archive_;
  const ClusterId cluster_;
  const std::string directory_;
  std::vector<io::Instant> avoided_until_;  // For each repository.
  std::optional<OpenFile> file_;
  std::optional<NewestFile> newest_;
};

}  // namespace spillway::backup
