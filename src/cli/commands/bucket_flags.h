// The settings for s3:// places. Each only sets its variable of the environment, which is where the client looks,
// and which the nodes that a command starts inherit. So none appears on their command lines.
#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

namespace spillway::cli {

void add_bucket_flags(CLI::App& command);

// Before parsing: refuses a secret on the command line, where every user of the machine could read it. Empty if
// there is none.
std::string describe_secret_among(const std::vector<std::string>& arguments);

}  // namespace spillway::cli
