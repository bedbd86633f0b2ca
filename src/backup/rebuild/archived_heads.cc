#include "backup/rebuild/archived_heads.h"

#include <mutex>
#include <set>

#include "backup/common/parallel.h"

namespace spillway::backup {
namespace {

constexpr size_t heads_read_at_once = 16;
constexpr size_t longest_head_bytes = 16 * KiB;

}  // namespace

Result<ArchivedHeads> read_archived_heads(io::Environment& environment, const ArchivedLog& log, Lsn from,
                                          Lsn end) {
  Latch latch;
  std::set<std::string> heads;
  RETURN_IF_ERROR(for_each_in_parallel(environment, log.heads.size(), heads_read_at_once, [&](size_t index) {
    const ArchiveFile& file = log.heads[index];
    if (file.name.start < from) return Status();
    Result<std::string> head = file.repository->read(file.path);
    if (!head.ok()) return is_unreadable(head.status()) ? Status() : head.status();
    const std::lock_guard lock(latch);
    if (head->size() <= longest_head_bytes) heads.insert(*std::move(head));
    return Status();
  }));
  return ArchivedHeads{{heads.begin(), heads.end()}, log.continuation.lineage, end};
}

}  // namespace spillway::backup
