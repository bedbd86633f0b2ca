#include "backup/archiving/archive_writer.h"

#include <algorithm>

namespace spillway::backup {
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
    avoid(server, status);
  }
  return status;
}

void ArchiveWriter::avoid(size_t server, const Status& failure) {
  avoided_until_[server] =
      io::after(failure.is(Code::timed_out) ? hung_server_avoided_for : failed_server_avoided_for);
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
    if (status.ok()) note_new_file({server, name});
    if (!status.is(Code::already_exists)) return status;
  }
}

// AW3.
void ArchiveWriter::note_new_file(const NewestFile& file) {
  const std::optional<NewestFile> former = std::exchange(newest_, file);
  if (!former || former->name.start >= file.name.start || io::now() < avoided_until_[former->server]) return;
  std::string trailer;
  ArchiveChunk::trailer(io::wall_time()).write(cluster_, trailer);
  const Status status = archive_.repositories[former->server]->append_to_archive(
      path_in(directory_, former->name.to_string()), Repository::wherever_it_ends, trailer);
  if (may_pass(status)) avoid(former->server, status);
}

Status ArchiveWriter::append(OpenFile file, const ArchiveBatch& batch) {
  RETURN_IF_ERROR(archive_.repositories[file.server]->append_to_archive(file.path, file.size, batch.chunks));
  file.size += batch.chunks.size();
  file.end = batch.end;
  file_ = std::move(file);
  return {};
}

}  // namespace spillway::backup
