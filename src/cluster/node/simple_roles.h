// The roles that only answer others, and so need nothing from this layer but to be shown.
#pragma once

#include <functional>
#include <memory>

#include "cluster/node/role.h"
#include "memory/segment.h"
#include "storage/node.h"

namespace spillway::cluster {

// The rest of a sentence that begins with the node's name. It is empty if all is well.
std::string trouble_of_store(const storage::StoreFigures& store);

Result<std::unique_ptr<Role>> start_memory_role(io::Environment& environment, const NodeSettings& settings);
// `open_segment` is that of memory::NodeOptions.
Result<std::unique_ptr<Role>> start_memory_role_on(
    io::Environment& environment, const NodeSettings& settings,
    std::function<std::shared_ptr<memory::Segment>(size_t)> open_segment);
// Its pages outlive the process. If they cannot, it runs all the same, and its status says why.
Result<std::unique_ptr<Role>> start_memory_role_with_kept_pages(io::Environment& environment,
                                                                const NodeSettings& settings);
Result<std::unique_ptr<Role>> start_storage_role(io::Environment& environment, const NodeSettings& settings,
                                                 const storage::NodeOptions& options);

}  // namespace spillway::cluster
