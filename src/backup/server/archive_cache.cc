#include "backup/server/archive_cache.h"

#include <algorithm>
#include <mutex>

#include "backup/format/fields.h"

namespace spillway::backup {
namespace {

constexpr io::Duration archive_cached_for = std::chrono::seconds(20);

}  // namespace

Result<ArchiveExcerpt> ArchiveCache::read(const std::string& path, const ArchiveQuery& query) {
  ArchiveQuery whole = query;
  whole.wanted = storage::ShardSet::all();
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk_.open(path, {.read_only = true}));
  ASSIGN_OR_RETURN(const uint64_t file_bytes, file->size());
  const std::shared_ptr<Entry> entry = find_or_add(encode_fields(path, file_bytes, whole), file_bytes);

  std::unique_lock reading(entry->reading);
  if (!entry->summary) {
    ASSIGN_OR_RETURN(const std::string content, disk_.read_file(path));
    ASSIGN_OR_RETURN(ArchiveExcerpt all, ArchiveExcerpt::of(Bytes(content).substr(0, file_bytes), whole));
    entry->records = std::exchange(all.records, ExcerptsByShard(storage::shard_count));
    entry->summary = std::move(all);
  }
  ArchiveExcerpt excerpt = entry->summary.value();
  reading.unlock();

  for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
    if (query.wanted.contains(shard)) excerpt.records[shard] = entry->records[shard];
  }
  return excerpt;
}

std::shared_ptr<ArchiveCache::Entry> ArchiveCache::find_or_add(std::string key, uint64_t file_bytes) {
  std::vector<std::shared_ptr<Entry>> dropped;  // They are freed once the latch has been released.
  const std::lock_guard lock(latch_);
  const auto found = std::ranges::find(entries_, key, &Entry::key);
  if (found != entries_.end()) return *found;

  for (bytes_ += file_bytes; !entries_.empty() && bytes_ > capacity_bytes_; entries_.pop_front()) {
    bytes_ -= dropped.emplace_back(std::move(entries_.front()))->file_bytes;
  }
  if (!std::exchange(is_watched_, true)) tasks_.spawn([this] { drop_old_entries(); });
  return entries_.emplace_back(
      std::make_shared<Entry>(std::move(key), file_bytes, io::after(archive_cached_for)));
}

void ArchiveCache::drop_old_entries() {
  for (io::Instant next_drop; io::sleep_until(next_drop).ok();) {
    std::vector<std::shared_ptr<Entry>> dropped;
    const std::lock_guard lock(latch_);
    for (; !entries_.empty() && entries_.front()->drop_at <= io::now(); entries_.pop_front()) {
      bytes_ -= dropped.emplace_back(std::move(entries_.front()))->file_bytes;
    }
    is_watched_ = !entries_.empty();
    if (!is_watched_) return;
    next_drop = entries_.front()->drop_at;
  }
}

}  // namespace spillway::backup
