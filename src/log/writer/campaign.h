#pragma once

#include "log/protocol/election.h"
#include "log/writer/writer.h"

namespace spillway::log {

// Holds elections over the network until one is won. At the deadline it says what it was waiting for.
// It adds the id of each try to `used_ids`, by which it tells its own promises from a rival's.
Result<Mandate> campaign(io::Environment& environment, const WriterOptions& options,
                         std::vector<WriterId>& used_ids, io::Deadline deadline);

}  // namespace spillway::log
