// What sets this program apart from those of other releases.
#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

namespace spillway {

// It rises by one in each release that changes a protocol or a stored format. Nodes talk only to those of their own
// (R20), except for the services that outlive a release (io/rights.h).
enum class ClusterVersion : uint16_t {};

// That of 0.5.0, the first release from which a cluster can be upgraded while it runs.
inline constexpr ClusterVersion first_cluster_version{7};

extern const std::string_view release_name;  // As the top CMakeLists.txt gives it.
extern const ClusterVersion cluster_version;

// Where one node stands. Any thread may call it.
struct NodeVersions {
  ClusterVersion spoken = cluster_version;  // Only the simulation sets another.
  // The node stores nothing that a program of this version cannot read. It never falls.
  std::atomic<ClusterVersion> final = first_cluster_version;
};

}  // namespace spillway
