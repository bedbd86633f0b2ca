#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

namespace spillway::cli {

// After parsing has failed: names the first word that is no command or flag, and what was probably meant.
// Empty if there is no such word.
std::string describe_unknown_word(const CLI::App& app);

// Before parsing: names the first flag whose value is empty, as it is if a shell's variable is not set. The
// commands would take that flag for absent. Empty if there is no such flag.
std::string describe_empty_value(const std::vector<std::string>& arguments);

}  // namespace spillway::cli
