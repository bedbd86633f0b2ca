// ControlFile holds what a keeper must remember beside the log itself. control_file.cc has its layout.
//   C1. It has two copies, written one after the other. So a crash leaves the old or the new state,
//       and damage to one copy loses nothing.
//   C2. It is overwritten in place, so a full disk cannot keep a keeper from voting. It grows with the
//       lineage, and takes the room for that hundreds of timelines before it is needed.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/environment.h"
#include "log/keeper/cuts.h"
#include "log/protocol/acceptor.h"

namespace spillway::log {

struct ControlState {
  uint64_t segment_bytes = 0;
  AcceptorState acceptor;
  Lsn start{};    // The log before it is freed.
  Lsn durable{};  // On a majority, at least up to here.
  Lsn base{};     // The log reaches at least up to here, and recovery looks for its end from here.
  Cuts cuts;
  page::ClusterTime time;  // No tick before `base` is later.
  Lsn told_durable{};      // Like `durable`, but it may lie beyond this log (RL5).

  static auto fields(auto& s) {
    return std::tie(s.segment_bytes, s.acceptor, s.start, s.durable, s.base, s.cuts, s.time, s.told_durable);
  }
  bool operator==(const ControlState&) const = default;
};

// Reads the state of an earlier format version.
Result<ControlState> decode_older_state(Bytes bytes, uint32_t version, std::string_view what);

class ControlFile {
 public:
  enum class Kind : uint8_t { control, seat };

  ControlFile(io::Environment& environment, ClusterId cluster, std::string directory,
              Kind kind = Kind::control);

  // Nothing if the file is missing, or both copies are damaged. One that belongs to another cluster
  // or format version is an error.
  Result<std::optional<ControlState>> load();
  // Creates the file if need be. If the write itself fails, the node halts.
  Status save(const ControlState& state);
  // Whether the file of that name has both copies as they were last saved. If not, the next save mends it.
  bool is_whole();
  // The latest format version of any copy that has been read.
  uint32_t version() const { return version_; }

 private:
  struct Copy {
    uint64_t sequence = 0;
    std::optional<ControlState> state;
  };

  std::string path() const { return directory_ + (kind_ == Kind::seat ? "/seat" : "/control"); }
  uint64_t magic() const;
  Result<Copy> load_copy(size_t index);
  Status allocate(size_t blocks);
  Status write_copy(size_t index, Bytes copy);

  io::Environment& environment_;
  const ClusterId cluster_;
  const std::string directory_;
  const Kind kind_;
  std::unique_ptr<io::File> file_;
  size_t allocated_blocks_ = 0;  // Of each copy.
  uint64_t sequence_ = 0;
  uint32_t version_ = 0;
  size_t first_to_write_ = 0;  // Never the only good copy.
};

}  // namespace spillway::log
