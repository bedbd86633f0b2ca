#include "pool/refill/inventory.h"

#include <shared_mutex>

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration layout_polling_interval = 20ms;
constexpr io::Duration patience = 10s;
// A list costs the node and the primary some 50 us each. A node of 8 million pages takes a minute.
constexpr io::Duration time_for_a_list = 4ms;

}  // namespace

void Inventory::start(size_t worker) {
  tasks_.spawn_on(worker, [this] {
    while (io::sleep_for(layout_polling_interval).ok()) {
      const uint64_t layout = parts_.remote.layout_changes();
      if (!parts_.remote.has_members() || is_complete(layout)) continue;
      knows_directory_ = knows_directory_ || learn_directory().ok();
      if (knows_directory_ && list_new_connections()) complete_at_ = layout;
    }
  });
}

Status Inventory::learn_directory() {
  static_assert(Directory::pages_per_region % Versions::pages_per_range == 0);
  for (PageId region{0}; raw(region) < Directory::max_pages; region = region + Directory::pages_per_region) {
    RETURN_IF_ERROR(parts_.versions.learn_range(region, io::after(patience)));
    if (parts_.versions.end() <= region) break;
    Status failure;
    io::TaskGroup others(environment_);
    for (PageId first = region + Versions::pages_per_range; first < region + Directory::pages_per_region;
         first = first + Versions::pages_per_range) {
      others.spawn([&, first] {
        if (Status learned = parts_.versions.learn_range(first, io::after(patience)); !learned.ok()) {
          failure = std::move(learned);
        }
      });
    }
    others.join();
    RETURN_IF_ERROR(failure);
  }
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
    if (remote.submit(node, {memory::Action::list, PageId{slot}})) slot += memory::slots_per_list;
    RETURN_IF_ERROR(remote.flush(node, start + patience));
    RETURN_IF_ERROR(io::sleep_until(start + time_for_a_list));
  }
  return remote.flush(node, io::after(patience));  // For the drops and probes that the last list led to.
}

}  // namespace spillway::pool
