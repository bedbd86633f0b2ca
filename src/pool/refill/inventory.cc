#include "pool/refill/inventory.h"

#include <algorithm>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration layout_polling_interval = 20ms;
constexpr io::Duration patience = 10s;
constexpr size_t blocks_per_step = 4096;
// A list costs the node and the primary some 12 us each, which a fetch may have to wait for. A node of 8
// million slots takes 16 s.
constexpr size_t lists_at_once = 16;
constexpr io::Duration time_for_those_lists = 4ms;

}  // namespace

void Inventory::start(size_t worker) {
  tasks_.spawn_on(worker, [this] {
    while (io::sleep_for(layout_polling_interval).ok()) {
      const uint64_t layout = parts_.remote.layout_changes();
      if (!parts_.remote.has_members() || is_complete(layout)) continue;
      if (learn_directory().ok() && list_new_connections()) complete_at_ = layout;
    }
  });
}

Status Inventory::learn_directory() {
  if (!knows_directory_) RETURN_IF_ERROR(parts_.versions.find_end());
  const PageId end = parts_.versions.end();
  for (PageId next{0}; next < end && raw(end) <= trimmer_.limit_pages(); io::yield()) {
    std::vector<PageId> blocks;
    for (; next < end && blocks.size() < blocks_per_step; next = next + parts_.directory.block_pages())
      blocks.push_back(next);
    RETURN_IF_ERROR(parts_.versions.learn_blocks_of(std::move(blocks), environment_));
  }
  knows_directory_ = true;
  return {};
}

bool Inventory::list_new_connections() {
  bool has_all = true;
  io::TaskGroup nodes(environment_);
  for (const memory::RemoteTier::Connection connection : parts_.remote.steady_connections()) {
    uint64_t& listed = listed_connections_[connection.holder.slot()];
    if (listed == connection.serial) continue;
    nodes.spawn([&, connection] {
      if (list_pages_of(connection.holder).ok()) {
        listed = connection.serial;
      } else {
        has_all = false;
      }
    });
  }
  nodes.join();
  return has_all;
}

Status Inventory::list_pages_of(memory::Holder node) {
  memory::RemoteTier& remote = parts_.remote;
  // A page that comes later was put there by us. No node holds more pages than a database has.
  const uint64_t slots = std::min(remote.occupancy_of(node).touched_slots, Directory::max_pages);
  for (uint64_t slot = 0; slot < slots;) {
    const io::Instant start = io::now();
    for (size_t list = 0; list < lists_at_once && slot < slots; ++list) {
      if (remote.submit(node, {memory::Action::list, PageId{slot}})) slot += memory::slots_per_list;
    }
    RETURN_IF_ERROR(remote.flush(node, start + patience));
    RETURN_IF_ERROR(parts_.listings.reconcile_the_rest(node, environment_));
    RETURN_IF_ERROR(io::sleep_until(start + time_for_those_lists));
  }
  return remote.flush(node, io::after(patience));  // For the drops and probes that the last list led to.
}

}  // namespace spillway::pool
