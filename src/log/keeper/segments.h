// Segments are the files of a keeper's log: all of one size, and numbered by their place in the log.
// A file that is no longer needed becomes a spare and is used again, because overwriting blocks
// changes no metadata, and so syncs several times faster than filling new ones.
//   G1. A segment has its full size and a durable name before find() returns it.
//   G2. A spare's name is durable before it is renamed again. A crash may keep the later of two
//       renamings alone, and would leave one file as two segments.
//   G3. A copy of the directory may have holes. They are filled at the start, while there is room.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/environment.h"
#include "io/tasks/sync.h"
#include "log/keeper/sector.h"

namespace spillway::log {

class Segments {
 public:
  Segments(io::Environment& environment, std::string directory, uint64_t segment_bytes);
  Status open();

  uint64_t segment_bytes() const { return segment_bytes_; }
  uint64_t payload_bytes() const { return segment_bytes_ / sector_bytes * sector_payload; }
  uint64_t index_of(Lsn position) const { return raw(position) / payload_bytes(); }
  Lsn start_of(uint64_t index) const { return Lsn{index * payload_bytes()}; }
  uint64_t file_offset_of(uint64_t sector) const { return sector * sector_bytes % segment_bytes_; }

  size_t file_count() const { return files_.size() + spares_.size(); }

  // Null if it is missing. It can still be read after it has been retired, but holds other sectors then.
  std::shared_ptr<io::File> find(uint64_t index) const;
  // The end of the unbroken run of segments in which `position` lies, or else `position`.
  Lsn end_of_run(Lsn position) const;
  // The first position from this one on that lies in a segment, or else max_lsn.
  Lsn skip_missing(Lsn position) const;

  // Makes sure that it exists. A new file is filled with zeros for as long as there is no hurry.
  Status provide(uint64_t index, absl::FunctionRef<bool()> in_a_hurry);
  // Removes spares only to get down to `most_files`: freeing blocks can hold up syncs for a long time.
  Status retire_before(uint64_t index, size_t most_files);
  Status remove_all();
  // Fails if a segment has been removed or replaced behind our back. The open file still works, until a
  // restart.
  Status check_names();
  // By the last check. Any thread may call it.
  bool has_lost_a_name() const { return has_lost_a_name_; }

 private:
  std::string path_of(uint64_t index, std::string_view extension) const;
  void adopt_spare(uint64_t index);
  Status sync_names();
  Status open_segment(uint64_t index, bool is_new = false);
  Status remove_if_unopened(uint64_t index);
  Status make_spare(uint64_t index, absl::FunctionRef<bool()> in_a_hurry);

  io::Environment& environment_;
  const std::string directory_;
  const uint64_t segment_bytes_;
  io::Mutex changing_;
  std::map<uint64_t, std::shared_ptr<io::File>> files_;
  std::vector<uint64_t> spares_;
  // Files with a segment's name that could not be opened, such as a short one on a full disk.
  std::set<uint64_t> unopened_;
  std::atomic<bool> has_lost_a_name_ = false;
  bool has_unsynced_names_ = false;
};

}  // namespace spillway::log
