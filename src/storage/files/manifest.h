// The manifest says which runs make up each extent, and where in the log to go on from. It is kept
// twice, and overwritten in place.
//   M1. At every instant one copy is whole, and the newest whole copy is the one that is read.
//   M2. After write() succeeds both copies are the same, so damage to one loses nothing.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "storage/common/store_options.h"
#include "storage/files/run.h"
#include "storage/placement/layout.h"

namespace spillway::storage {

struct Manifest {
  struct Extent {
    ExtentId id{};
    bool is_missing = false;  // It has to be copied from a peer.
    std::vector<RunDescriptor> runs;
  };

  ClusterId cluster{};
  Layout layout;
  StoreIdentity owner;
  uint64_t generation = 0;
  Lsn replay_from{};
  SharedPlacement placement = std::make_shared<Placement>();  // Null if it has to be learnt from a peer.
  ShardSet listed = ShardSet::all();                          // The shards whose extents are all known.
  ShardSet sound = ShardSet::all();                           // Those of which nothing is missing or damaged.
  std::vector<Extent> extents;

  std::string encode() const;
  // Fails as corrupt if the bytes are damaged, and as invalid_argument if they are of another format.
  static Result<Manifest> decode(Bytes bytes);
};

class ManifestFiles {
 public:
  // Refuses, and leaves alone, the files of another cluster, store, layout or format version.
  static Result<ManifestFiles> open(io::Environment& environment, const StoreOptions& options);

  // What open() found. That of an empty store if the directory is new or both copies are damaged.
  const Manifest& found() const { return found_; }

  // Fills in the generation. A failed sync halts the node. After any other
  // failure, a restart may find this manifest or an earlier one.
  Status write(Manifest manifest);

 private:
  ManifestFiles(io::Environment& environment, Manifest empty)
      : environment_(environment), found_(std::move(empty)) {}

  Status open_copy(size_t copy, const std::string& path);
  Status check_belongs_here(const Manifest& manifest) const;

  io::Environment& environment_;
  Manifest found_;
  uint64_t generation_ = 0;
  std::array<std::unique_ptr<io::File>, 2> files_;
  size_t newest_copy_ = 0;
};

}  // namespace spillway::storage
