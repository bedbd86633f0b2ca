#pragma once

#include <string_view>

namespace spillway::cluster {

// Of this release, as the top CMakeLists.txt gives it.
extern const std::string_view version;

}  // namespace spillway::cluster
