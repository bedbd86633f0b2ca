#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <string>

#include "base/ids.h"
#include "base/units.h"
#include "io/tasks/clock.h"
#include "storage/placement/layout.h"
#include "storage/placement/placement.h"

namespace spillway::storage {

struct StoreOptions {
  // A buffer counts its bytes in 32 bits, and in the worst case one extent gets them all.
  static constexpr uint64_t max_buffer_bytes = 3 * GiB;

  ClusterId cluster{};
  std::string directory;
  StoreIdentity self;
  NodeId id{};  // Both are those of a node without a log (L5).
  std::string name;

  // The flusher keeps the checkpoint within half of this of the end of the log. A store without a log
  // lowers it to that of the keepers.
  uint64_t log_limit_bytes = 4 * GiB;

  // For redo that has not been flushed yet. The more there is, the less is written to disk twice.
  // Memory is taken only as it is needed.
  uint64_t buffer_bytes = 576 * MiB;

  // If not zero, all stores together send no more pages a second than this, and each of them 3 ms late.
  uint64_t slow_pages_per_second = 0;

  // The store's state lives on this worker. Runs are written on the next one, and a keeper's node streams
  // the log to others on the two after that.
  size_t first_worker = 1;

  // How often it tells the keepers on other nodes how far it has come.
  io::Duration report_interval = std::chrono::milliseconds(100);

  // The same on all nodes of a cluster, for life. Only tests change it.
  Layout layout;

  // Checks the files that the node has beside those of its store and its log, whenever those are checked.
  std::function<Status()> check_node_files;
  // Called on any thread when the store wants more of the disk that it shares with a keeper.
  std::function<void()> ask_log_for_room;
  // Whether the log of that keeper has given up this store's pages on purpose. Called on the store's worker.
  std::function<bool(const io::Address& keeper)> are_pages_given_up_by = [](const io::Address&) {
    return true;
  };
};

}  // namespace spillway::storage
