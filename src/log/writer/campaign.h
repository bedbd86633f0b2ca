#pragma once

#include "log/protocol/election.h"
#include "log/writer/writer.h"

namespace spillway::log {

// Holds elections over the network until one is won. At the deadline it says what it was waiting for.
Result<Mandate> campaign(io::Environment& environment, const WriterOptions& options, io::Deadline deadline);

}  // namespace spillway::log
