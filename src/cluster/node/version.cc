#include "cluster/node/version.h"

namespace spillway::cluster {

const std::string_view version = SPILLWAY_VERSION;

}  // namespace spillway::cluster
