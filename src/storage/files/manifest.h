// The manifest says which runs make up each extent, and where in the log to go on from. A large store's is
// 100 MB, and changes every second. So it is kept as a short series of edits. Each edit has what changed,
// and restates in full the few extents that have gone longest without that. An edit is dropped when all
// that it restated has been restated again, so there is never a pause to write the whole.
// It is kept twice. Each file has a header that lists the edits, and is overwritten in place.
//   M1. At every instant one copy is whole, and the newest whole copy is the one that is read.
//   M2. After write() succeeds both copies are the same, so damage to one loses nothing.
//   M3. Every extent is stated in full by one of the edits that the header lists.
//   M4. A copy that cannot be read is a damaged one. Whole sectors are written, which mends bad ones too.
//   M5. A store does not start empty while a copy cannot be opened. That says nothing of what is in it: wrong
//       permissions, as after a careless move of the directories, would otherwise empty every store at once.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "log/protocol/lineage.h"
#include "storage/common/store_options.h"
#include "storage/files/run.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

// The whole manifest, or an edit of it. An edit names only some extents.
struct Manifest {
  struct Extent {
    enum class State : uint8_t {
      present,
      missing,  // It has to be copied from a peer.
      dropped,  // Only in an edit.
    };

    ExtentId id{};
    State state = State::present;
    uint8_t kept_runs = 0;  // In an edit: so many of the oldest stay, and `runs` replace the others.
    std::vector<RunDescriptor> runs;
  };

  ClusterId cluster{};
  Layout layout;
  StoreIdentity owner;
  Lsn replay_from{};
  SharedPlacement placement = std::make_shared<Placement>();  // Null if it has to be learnt from a peer.
  ShardSet listed = ShardSet::all();                          // The shards whose extents are all known.
  ShardSet sound = ShardSet::all();                           // Those of which nothing is missing or damaged.
  log::TimelinePoint point;  // PV1. It is kept in the header, and so is not encoded here.
  std::vector<Extent> extents;

  std::string encode() const;
  static Result<Manifest> decode(Bytes bytes);
};

class ManifestFiles {
 public:
  // Fails as invalid_argument if the directory holds a store of another format. It is quick, and changes
  // nothing.
  static Status check_format(io::Disk& disk, const std::string& directory);
  // The same if it holds the store of another address.
  static Status check_owner(io::Disk& disk, const StoreOptions& options);
  // That of a store which has just been restored.
  static Result<log::TimelinePoint> read_point(io::Disk& disk, const std::string& directory);
  // Refuses, and leaves alone, the files of another cluster, store, layout or format version.
  static Result<ManifestFiles> open(io::Environment& environment, const StoreOptions& options);

  // What open() found. That of an empty store if the directory is new or both copies are damaged.
  const Manifest& found() const { return found_; }
  // Moves them out of found().
  std::vector<Manifest::Extent> take_found_extents() { return std::exchange(found_.extents, {}); }

  // Reads both copies from the disk, past the kernel's cache, and fails if either is not as it was written.
  // The next write mends that. No write may be under way.
  Status check();
  // False while a copy is known to be damaged or out of date.
  bool are_whole() const { return are_whole_; }

  // The next edit must state these extents in full, or drop them.
  std::vector<ExtentId> due_for_restating() const;
  // Returns the bytes written. A failed sync halts the node. After any other failure, a restart may find
  // the manifest with or without this edit, and the next edit goes on top of it.
  Result<uint64_t> write(const Manifest& edit);

 private:
  static constexpr size_t copy_count = 2;

  struct EditPlace {
    uint64_t offset;
    uint32_t size;
    uint32_t checksum;
  };
  struct Header {
    uint64_t generation = 0;  // That of the last edit. Those before it count down.
    std::vector<EditPlace> edits;
    std::optional<log::TimelinePoint> point;  // Format version 3 has none.
    EditPlace place{};                        // Of the header itself.
  };
  struct Edit {
    EditPlace place;
    std::array<bool, copy_count> is_in_copy{};
    std::string bytes;  // For as long as a copy lacks them.
  };

  ManifestFiles(io::Environment& environment, std::string directory, Manifest empty)
      : environment_(environment), directory_(std::move(directory)), found_(std::move(empty)) {}

  static Result<Header> read_header(io::File& file);
  Status load();
  Result<Header> open_copy(size_t copy);
  Result<std::deque<Edit>> read_edits(const Header& header);
  Status check_copy(size_t copy) const;
  std::string encode_header() const;
  Status replay(uint64_t generation, std::deque<Edit> edits);
  Status check_belongs_here(const Manifest& manifest) const;
  void note_restated(const Manifest::Extent& extent, uint64_t generation);
  uint64_t find_room(size_t bytes) const;
  Result<uint64_t> bring_up_to_date(size_t copy);
  Status reopen(size_t copy);

  io::Environment& environment_;
  const std::string directory_;
  Manifest found_;
  std::array<std::unique_ptr<io::File>, copy_count> files_;  // Null if it has to be opened again.
  Status failure_to_open_;
  bool has_met_read_error_ = false;
  bool are_whole_ = true;
  bool must_restate_all_ = false;  // The bytes of earlier edits may be nowhere any more.
  size_t newest_copy_ = 0;

  uint64_t generation_ = 0;
  log::TimelinePoint point_;
  EditPlace header_place_{};  // As it was last read or written.
  std::deque<Edit> edits_;
  // The generation in which each extent was last stated in full, and the same the other way round.
  absl::btree_map<ExtentId, uint64_t> restated_in_;
  absl::btree_set<std::pair<uint64_t, ExtentId>> by_age_;
};

}  // namespace spillway::storage
