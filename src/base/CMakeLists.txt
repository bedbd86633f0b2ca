find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(absl REQUIRED)

spillway_library(base LINKS fmt::fmt spdlog::spdlog isal Threads::Threads absl::flat_hash_map
                            absl::flat_hash_set absl::inlined_vector absl::function_ref absl::btree absl::strings)
