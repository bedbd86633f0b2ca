find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(absl REQUIRED)

spillway_library(base LINKS fmt::fmt spdlog::spdlog isal Threads::Threads absl::flat_hash_map
                            absl::flat_hash_set absl::inlined_vector absl::function_ref absl::btree absl::strings)
# A file with definitions of its own is compiled alone, which lets the tests link another in its place.
set_source_files_properties(release.cc PROPERTIES COMPILE_DEFINITIONS SPILLWAY_VERSION="${PROJECT_VERSION}")
