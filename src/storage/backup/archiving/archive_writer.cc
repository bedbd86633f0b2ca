#include "storage/backup/archiving/archive_writer.h"

#include <algorithm>

namespace spillway::storage {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration failed_server_avoided_for = 3s;
// Each try at one that hangs costs seconds.
constexpr io::Duration hung_server_avoided_for = 30s;

}  // namespace

Result<size_t> ArchiveWriter::write(const ArchiveBatch& batch, const ArchivedTimeline& timeline,
                                    std::vector<size_t> servers) {
  CHECK(!servers.empty() && !batch.chunks.empty());
  const io::Instant now = io::now();
  std::ranges::sort(servers, {}, [&, preferred = servers](size_t server) {
    return std::pair(std::max(avoided_until_[server], now),
                     std::ranges::find(preferred, server) - preferred.begin());
  });
  Status status;
  for (const size_t server : servers) {
    status = write_on(server, batch, timeline);
    if (status.ok()) {
      avoided_until_[server] = {};
      return server;
    }
    avoided_until_[server] =
        io::after(status.is(Code::timed_out) ? hung_server_avoided_for : failed_server_avoided_for);
  }
  return status;
}

Status ArchiveWriter::write_on(size_t server, const ArchiveBatch& batch, const ArchivedTimeline& timeline) {
  if (file_ && file_->server == server && file_->end == batch.start && file_->timeline == timeline) {
    Status status = append(*file_, batch);
    if (status.ok()) return {};
    file_.reset();  // Its end is in doubt, so the chunks go to a new one.
    if (status.is(Code::timed_out)) return status;
  }
  // Each further attempt has found a file of that name, and there are only so many.
  for (ArchiveFileName name{batch.start, 0, timeline};; ++name.attempt) {
    Status status = append(
        {.server = server, .path = path_in(directory_, name.to_string()), .timeline = timeline}, batch);
    if (!status.is(Code::already_exists)) return status;
  }
}

Status ArchiveWriter::append(OpenFile file, const ArchiveBatch& batch) {
  RETURN_IF_ERROR(archive_.repositories[file.server]->append_to_archive(file.path, file.size, batch.chunks));
  file.size += batch.chunks.size();
  file.end = batch.end;
  file_ = std::move(file);
  return {};
}

}  // namespace spillway::storage
