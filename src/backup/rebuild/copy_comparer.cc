#include "backup/rebuild/copy_comparer.h"

#include <algorithm>
#include <array>
#include <map>

#include "io/tasks/task.h"

namespace spillway::backup {
namespace {

bool ends_at_the_time(const ArchiveExcerpt& excerpt) {
  return excerpt.stop == ArchiveExcerpt::Stop::later_tick;
}

// The tick that ends an excerpt is a part of what it claims.
Lsn end_of_claim(const ArchiveExcerpt& excerpt) { return excerpt.end + (ends_at_the_time(excerpt) ? 1 : 0); }

}  // namespace

Status CopyComparer::check(const ArchiveFile& file, const ArchiveQuery& query,
                           const ArchiveExcerpt& excerpt) {
  std::map<std::string, std::vector<const ArchiveFile*>> by_node;
  for (const ArchiveFile* copy = log_.files_around(query.from).data();
       copy != log_.files.data() + log_.files.size() && copy->name.start < end_of_claim(excerpt); ++copy) {
    if (copy->node != file.node && copy->name.has_ticks() &&
        copy->name.timeline != ArchivedTimeline())  // CC2.
      by_node[copy->node].push_back(copy);
  }
  for (const auto& [node, copies] : by_node)
    RETURN_IF_ERROR(check_against(copies, {file, query.from, excerpt}, query));
  return {};
}

// `copies` are one node's, in order. Each position is compared with the last of them to begin before it.
Status CopyComparer::check_against(const std::vector<const ArchiveFile*>& copies, const Reading& own,
                                   ArchiveQuery query) {
  for (size_t index = 0; index < copies.size() && query.from < end_of_claim(own.excerpt); ++index) {
    if (index + 1 < copies.size() && copies[index + 1]->name.start <= query.from) continue;
    const ArchiveFile& copy = *copies[index];
    query.from = std::max(query.from, copy.name.start);
    ASSIGN_OR_RETURN(const ArchiveExcerpt other, read_copy(copy, query));
    ASSIGN_OR_RETURN(const bool agrees, agree(own, {copy, query.from, other}, query));
    if (!agrees) {
      return error(Code::conflict,
                   "{} and {} have different log after position {}, though neither is damaged. One of these "
                   "nodes has forged its archive: move its directory out of the archive, and try again",
                   own.file.describe(), copy.describe(), query.from);
    }
    query.from = end_of_claim(other);
  }
  return {};
}

// CC2.
Result<ArchiveExcerpt> CopyComparer::read_copy(const ArchiveFile& file, const ArchiveQuery& query) {
  const ArchiveExcerpt nothing{.end = query.from};
  if (const std::lock_guard lock(mutex_); silent_.contains(file.repository)) return nothing;
  Result<ArchiveExcerpt> excerpt = log_.read(file, query);
  if (excerpt.ok() || io::is_cancelled()) return excerpt;
  const std::lock_guard lock(mutex_);
  if (!is_unreadable(excerpt.status())) silent_.insert(file.repository);
  return nothing;
}

// From the position of `query`, as far as both go.
Result<bool> CopyComparer::agree(const Reading& own, const Reading& other, ArchiveQuery query) const {
  const Lsn end = std::min(own.excerpt.end, other.excerpt.end);
  if (own.excerpt.end != other.excerpt.end &&
      ends_at_the_time(own.excerpt.end == end ? own.excerpt : other.excerpt))
    return false;
  if (end <= query.from) return true;

  query.before = end;
  std::array<ArchiveExcerpt, 2> cuts;
  std::array<const ArchiveExcerpt*, 2> parts{&own.excerpt, &other.excerpt};
  for (size_t side = 0; side < parts.size(); ++side) {
    const Reading& reading = side == 0 ? own : other;
    if (reading.from == query.from && reading.excerpt.end == end) continue;
    Result<ArchiveExcerpt> cut = log_.read(reading.file, query);
    if (cut.status().is(Code::corrupt)) return false;  // None of its groups ends there.
    ASSIGN_OR_RETURN(cuts[side], std::move(cut));
    parts[side] = &cuts[side];
  }
  return parts[0]->end == parts[1]->end && parts[0]->changed_until == parts[1]->changed_until &&
         parts[0]->records == parts[1]->records;
}

}  // namespace spillway::backup
