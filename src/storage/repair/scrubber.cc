#include "storage/repair/scrubber.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "io/random.h"
#include "io/tasks/task.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration round_time = 24h;
constexpr io::Duration shortest_pause = 1s;
constexpr io::Duration pause_between_rounds = 1min;

void check_indexes(const ExtentTable& table, ExtentId id) {
  const Result<std::shared_ptr<Extent>> extent = table.find(id);
  if (!extent.ok() || !*extent) return;
  for (const auto& run : Runs((*extent)->runs())) {
    const Status status = run->check_index();
    if (status.ok() || status.is(Code::cancelled)) continue;
    spdlog::error("extent {} will be written again; check this disk: {}", id, status);
    (*extent)->mark_index_damaged();
  }
}

}  // namespace

void scrub_continually(ExtentTable& table, PageReader& reader, uint64_t seed) {
  // In a random order, so that frequent restarts do not leave the same extents out.
  for (io::Random random(seed); io::sleep_for(pause_between_rounds).ok();) {
    std::vector<ExtentId> ids;
    for (const auto& [id, extent] : table.extents()) ids.push_back(id);
    std::ranges::shuffle(ids, random);
    for (const ExtentId id : ids) {
      if (!io::sleep_for(std::max(shortest_pause, round_time / std::ssize(ids))).ok()) return;
      // The reader reports what it finds.
      reader.scan_extent(id, Lsn{}, no_lsn, io::now(), [](Bytes) { return io::sleep_for(100us); }).ignore();
      check_indexes(table, id);
      if (table.extents().contains(id)) table.extents().at(id)->expire_dead_pages();
    }
  }
}

}  // namespace spillway::storage
