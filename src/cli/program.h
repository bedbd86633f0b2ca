// The whole program, from its arguments to its exit code.
#pragma once

#include "cli/commands/commands.h"

namespace spillway::cli {

// A benchmark that runs inside the primary (bench/pump) is this program with a `start_database` of its own.
int run_spillway(int argc, char** argv, StartDatabase start_database);

}  // namespace spillway::cli
