// Records of a key and a payload, written to a temporary file in runs and read back in order.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/units.h"
#include "spillway/keys.h"
#include "sql/executor/temporary_space.h"

namespace spillway::sql {

struct Record {
  Bytes key;
  Bytes payload;
};

// Sorts like the key wherever it differs, and so settles most comparisons without a cache miss.
inline uint64_t start_of_key(Bytes key) {
  char start[sizeof(uint64_t)] = {};
  copy_bytes(start, key.substr(0, sizeof start));
  return big_endian(load<uint64_t>(start));
}

class SpillFile {
 public:
  static constexpr size_t buffer_bytes = 64 * KiB;  // Of the writer, and of each reader.

  struct Extent {
    uint64_t begin = 0;
    uint64_t end = 0;

    uint64_t bytes() const { return end - begin; }
  };

  class Reader {
   public:
    Reader(const SpillFile& file, Extent run) : file_(&file.file_), unread_(run) {}

    bool next();
    // Holds until the next call.
    const Record& record() const { return record_; }

   private:
    void require(size_t bytes);

    const TemporaryFile* file_;
    Extent unread_;
    std::string buffer_;
    size_t consumed_ = 0;
    Record record_;
  };

  SpillFile(TemporarySpace& space, const User& user) : file_(space, user) {}

  // If the disk fails either of these, the unfinished run is forgotten, and another can begin.
  void append(const Record& record);
  // The records appended since the last call.
  Extent finish_run();
  // No run in the range will be read again. Only `new_bytes` of it were not discarded before.
  void discard(Extent range, uint64_t new_bytes) { file_.discard(range.begin, range.end, new_bytes); }

 private:
  void put(Bytes bytes);
  void flush();

  TemporaryFile file_;
  std::string buffer_;
  Extent run_;
};

}  // namespace spillway::sql
