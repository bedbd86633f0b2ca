// TemporarySpace shares out the disk among the files to which statements spill. Any thread may call it.
//   TS1. Together they take no more than the limit. Of the disk that would be free without them, readers take
//        a third at most and the others half. The rest is for the history of old snapshots, and for whoever
//        else uses that disk.
//   TS2. As with memory, a share is a fraction of what others leave: a user's of the whole, and a file's of
//        its user's. But what readers take of the disk shrinks no share of those who may write.
//   TS3. The number of files is shared out in the same way, since each has a descriptor.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "io/scratch_file.h"
#include "sql/settings/user.h"

namespace spillway::sql {

class TemporarySpace {
 public:
  TemporarySpace(io::Disk& disk, std::string directory, uint64_t limit_bytes,
                 uint64_t most_files = UINT64_MAX)
      : disk_(disk), directory_(std::move(directory)), limit_bytes_(limit_bytes), most_files_(most_files) {}

 private:
  friend class TemporaryFile;

  // One file's part in TS3. Making it fails with 53400.
  class Place {
   public:
    Place(TemporarySpace& space, const User& user);
    Place(const Place&) = delete;
    Place& operator=(const Place&) = delete;
    ~Place();

   private:
    TemporarySpace& space_;
    const User& user_;
  };

  uint64_t share_of_file(const User& user, uint64_t of_user, uint64_t file_bytes, uint64_t free_bytes) const;
  // Fails with 53400.
  void take(const User& user, uint64_t file_bytes, uint64_t more_bytes);
  void give_back(const User& user, uint64_t bytes);

  io::Disk& disk_;
  const std::string directory_;
  const uint64_t limit_bytes_;
  const uint64_t most_files_;

  std::mutex mutex_;
  uint64_t used_bytes_ = 0;
  uint64_t bytes_of_readers_ = 0;
  std::map<std::string, uint64_t> bytes_of_user_;
  uint64_t files_ = 0;
  std::map<std::string, uint64_t> files_of_user_;
};

// A file without a name, which one task uses. Its methods throw SqlError.
class TemporaryFile {
 public:
  TemporaryFile(TemporarySpace& space, User user);
  TemporaryFile(const TemporaryFile&) = delete;
  TemporaryFile& operator=(const TemporaryFile&) = delete;
  ~TemporaryFile();

  // Gives their offset. The caller cannot count it, since an append that has failed may have left a part.
  uint64_t append(Bytes bytes);
  // Fails with XX001 if the bytes have been damaged.
  void read(uint64_t offset, std::span<char> buffer) const;
  // Gives the range back to the disk, if that can take it. Only `new_bytes` of it were not discarded before.
  void discard(uint64_t from, uint64_t to, uint64_t new_bytes);

 private:
  uint64_t bytes_to_take(uint64_t more_bytes) const;

  TemporarySpace& space_;
  const User user_;
  const TemporarySpace::Place place_;
  std::optional<io::ScratchFile> file_;
  uint64_t discarded_bytes_ = 0;
  uint64_t taken_bytes_ = 0;
};

}  // namespace spillway::sql
