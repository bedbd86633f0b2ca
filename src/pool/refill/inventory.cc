#include "pool/refill/inventory.h"

#include <algorithm>

#include "base/units.h"
#include "io/tasks/sync.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration layout_polling_interval = 20ms;
constexpr io::Duration patience = 10s;
// Each takes the worker some 100 us when its answer comes.
constexpr size_t ranges_learned_at_once = 16;
// A list costs the node and the primary some 50 us each, which a fetch may have to wait for. A node of 8
// million pages takes 16 s.
constexpr size_t lists_at_once = 4;
constexpr io::Duration time_for_those_lists = 4ms;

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
  Status failure;
  io::Semaphore room(ranges_learned_at_once);
  io::TaskGroup learners(environment_);
  for (PageId region{0}; raw(region) < Directory::max_pages && failure.ok();
       region = region + Directory::pages_per_region) {
    ASSIGN_OR_RETURN(const bool is_needed, is_in_use(region));
    if (!is_needed) break;
    // The first touch of a huge page would stop this worker, and its transactions, for milliseconds.
    environment_.populate(parts_.directory.memory_of_region(region));
    for (PageId first = region; first < region + Directory::pages_per_region;
         first = first + Versions::pages_per_range) {
      RETURN_IF_ERROR(room.acquire(io::no_deadline));  // Unbounded: each learner has a deadline.
      learners.spawn([&, first] {
        if (Status learned = parts_.versions.learn_range(first, io::after(patience)); !learned.ok()) {
          failure = std::move(learned);
        }
        room.release();
      });
    }
  }
  learners.join();
  return failure;
}

// A region's first range tells whether it is in use, and regions come into use in order. So a look further
// ahead spares the regions in between a round trip each, of which there would be thousands.
Result<bool> Inventory::is_in_use(PageId region) {
  const uint64_t ahead = round_down(raw(region) + raw(region) / 8, Directory::pages_per_region);
  for (const PageId first :
       {PageId{std::min(ahead, Directory::max_pages - Directory::pages_per_region)}, region}) {
    if (parts_.versions.end() <= region)
      RETURN_IF_ERROR(parts_.versions.learn_range(first, io::after(patience)));
  }
  return parts_.versions.end() > region;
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
    RETURN_IF_ERROR(io::sleep_until(start + time_for_those_lists));
  }
  return remote.flush(node, io::after(patience));  // For the drops and probes that the last list led to.
}

}  // namespace spillway::pool
