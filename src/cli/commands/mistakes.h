#pragma once

#include <CLI/App.hpp>
#include <string>

namespace spillway::cli {

// After parsing has failed: names the first word that is no command or flag, and what was probably meant.
// Empty if there is no such word.
std::string describe_unknown_word(const CLI::App& app);

}  // namespace spillway::cli
