#include "storage/repair/scrubber.h"

#include <algorithm>

#include "io/random.h"
#include "io/tasks/task.h"

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration round_time = 24h;
constexpr io::Duration shortest_pause = 1s;
constexpr io::Duration pause_between_rounds = 1min;

// The reader reports what it finds.
void scrub(PageReader& reader, ExtentId id) {
  reader.scan_extent(id, Lsn{}, no_lsn, io::now(), [](Bytes) { return io::sleep_for(100us); }).ignore();
  reader.check_indexes(id).ignore();
}

}  // namespace

Status check_files(const StoreOptions& options, BlockFile& file, Checkpointer& checkpointer,
                   RedoSource& source) {
  const Status manifests = checkpointer.check_manifests();
  const Status of_node = options.check_node_files ? options.check_node_files() : Status();
  RETURN_IF_ERROR(file.check_name());
  RETURN_IF_ERROR(source.check_files());
  RETURN_IF_ERROR(of_node);
  return manifests;
}

void scrub_doubtful_extents(ExtentTable& table, PageReader& reader) {
  std::vector<ExtentId> ids;
  for (const auto& [id, extent] : table.extents()) {
    if (extent->is_in_doubt()) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const ExtentId id : ids) {
    scrub(reader, id);
    if (io::is_cancelled()) return;
    if (table.extents().contains(id)) table.extents().at(id)->set_in_doubt(false);
  }
}

void scrub_continually(ExtentTable& table, PageReader& reader, absl::FunctionRef<Status()> check_other_files,
                       uint64_t seed) {
  // In a random order, so that frequent restarts do not leave the same extents out.
  for (io::Random random(seed); io::sleep_for(pause_between_rounds).ok();) {
    check_other_files().ignore();
    std::vector<ExtentId> ids;
    for (const auto& [id, extent] : table.extents()) ids.push_back(id);
    std::ranges::shuffle(ids, random);
    for (const ExtentId id : ids) {
      if (!io::sleep_for(std::max(shortest_pause, round_time / std::ssize(ids))).ok()) return;
      scrub(reader, id);
      if (table.extents().contains(id)) table.extents().at(id)->expire_dead_pages();
    }
  }
}

}  // namespace spillway::storage
