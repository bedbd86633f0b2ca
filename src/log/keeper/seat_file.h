// SeatFile is a second home for what a keeper needs to answer for its seat (MB4) once its control file is
// lost: its id, and the last membership and epoch that it has adopted. It has the control file's layout.
//   SF1. If it exists, it has each membership before the control file does. So a keeper that starts from it
//        has forgotten no replacement, and cannot help former keepers to an election.
#pragma once

#include "log/keeper/control_file.h"

namespace spillway::log {

class SeatFile {
 public:
  SeatFile(io::Environment& environment, ClusterId cluster, std::string directory)
      : file_(environment, cluster, std::move(directory), ControlFile::Kind::seat) {}

  // The state of a keeper that has lost its log. Nothing if the file is missing or damaged.
  Result<std::optional<AcceptorState>> load(const std::optional<ControlState>& control);
  // Writes only what has changed. It is no failure if a full disk has no room to create the file.
  Status save(const AcceptorState& state);
  // If not, the next save mends it.
  bool is_whole();

 private:
  ControlFile file_;
  std::optional<AcceptorState> saved_;  // If it is known to be durable.
  bool exists_ = false;
};

}  // namespace spillway::log
