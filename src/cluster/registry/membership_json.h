// A membership as the roster and etcd have it. It leaves its signature behind: etcd may have a membership
// that no keeper has been sent, and a keeper must not be able to show that one.
#pragma once

#include "cluster/json.h"
#include "log/protocol/recollection.h"

namespace spillway::log {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Membership, epoch, version, voters, proposed, incoming, ids,
                                                retired)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TimelinePoint, history, timeline, position)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Recollection, keepers, durable, overrides)

}  // namespace spillway::log
