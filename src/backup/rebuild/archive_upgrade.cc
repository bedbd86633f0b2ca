#include "backup/rebuild/archive_upgrade.h"

#include <absl/functional/function_ref.h>

#include <set>

namespace spillway::backup {
namespace {

// Keepers with right clocks do not see a commit at quite the same moment.
constexpr io::Duration stamps_may_differ_by = std::chrono::milliseconds(50);

Result<bool> do_two_nodes_say(const ArchivedLog& log, Lsn position, io::WallTime time,
                              absl::FunctionRef<bool(const ArchiveExcerpt&)> says_so) {
  std::set<std::string> nodes;
  for (const ArchiveFile& file : log.files) {
    if (!file.name.has_ticks()) nodes.insert(file.node);
  }
  std::set<std::string> witnesses;
  for (const ArchiveFile& file : log.files_around(position)) {
    if (file.name.has_ticks()) continue;
    ASSIGN_OR_RETURN(const ArchiveExcerpt excerpt, log.probe(file, {.from = position, .until = time}));
    if (says_so(excerpt)) witnesses.insert(file.node);
  }
  return witnesses.size() >= (nodes.size() == 1 ? 1 : 2);
}

}  // namespace

Result<bool> stamps_agree_it_ended_by(const ArchivedLog& log, Lsn end, io::WallTime time) {
  return do_two_nodes_say(log, back_from(end, 1), time + stamps_may_differ_by,
                          [end](const ArchiveExcerpt& excerpt) { return excerpt.end >= end; });
}

Result<bool> stamps_agree_it_began_after(const ArchivedLog& log, Lsn start, io::WallTime time) {
  return do_two_nodes_say(log, start, time, [start](const ArchiveExcerpt& excerpt) {
    return excerpt.end == start && excerpt.stop == ArchiveExcerpt::Stop::later_stamp &&
           !excerpt.may_next_stamp_be_late;
  });
}

}  // namespace spillway::backup
