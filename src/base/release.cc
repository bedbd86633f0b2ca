#include "base/release.h"

namespace spillway {

const std::string_view release_name = SPILLWAY_VERSION;
const ClusterVersion cluster_version{7};

}  // namespace spillway
