#include "log/keeper/log_file.h"

#include <absl/cleanup/cleanup.h>

#include <bit>
#include <mutex>

#include "base/check.h"
#include "log/groups.h"
#include "log/keeper/overwrite.h"

namespace spillway::log {
namespace {

constexpr size_t longest_stretch_blocks = 512;

void make_room(io::AlignedBuffer& buffer, size_t bytes) {
  if (buffer.size() >= bytes) return;
  io::AlignedBuffer larger(std::bit_ceil(bytes));
  copy_bytes(larger.data(), buffer.bytes());
  buffer = std::move(larger);
}

}  // namespace

LogFile::LogFile(io::Environment& environment, ClusterId cluster, Segments& segments, size_t cache_bytes)
    : environment_(environment), segments_(segments), cache_bytes_(cache_bytes), valid_{.cluster = cluster} {}

LogFile::Stretch LogFile::stretch_for(Lsn from, Lsn until) const {
  CHECK(from < until);
  const uint64_t start = round_down(raw(from), block_payload);
  until = std::min({until, Lsn{start + longest_stretch_blocks * block_payload},
                    segments_.start_of(segments_.index_of(from) + 1)});
  const uint64_t blocks = (round_up(raw(until), block_payload) - start) / block_payload;
  return {sector_of(Lsn{start}), blocks * io::block_size, until};
}

Sector LogFile::Validity::sector_in(io::AlignedBuffer& buffer, const Stretch& stretch,
                                    uint64_t number) const {
  CHECK(number >= stretch.first_sector &&
        (number - stretch.first_sector + 1) * sector_bytes <= buffer.size());
  return {buffer.data() + (number - stretch.first_sector) * sector_bytes, cluster, number};
}

// What cannot be read is damaged like anything else, so it is loaded as zeros.
void LogFile::load(const Stretch& stretch, io::AlignedBuffer& buffer) {
  make_room(buffer, stretch.bytes);
  const std::span<char> blocks = buffer.span().first(stretch.bytes);
  const auto file = segments_.find(segments_.index_of(start_of_sector(stretch.first_sector)));
  const uint64_t offset = segments_.file_offset_of(stretch.first_sector);
  const Status read = file == nullptr ? Status(Code::not_found, "no segment") : file->read(offset, blocks);
  if (read.ok()) return;
  // One bad block must not take the others along: no peer may have a sound copy of those.
  for (size_t done = 0; done < blocks.size(); done += io::block_size) {
    const std::span<char> block = blocks.subspan(done, io::block_size);
    if (!read.is(Code::io_error) || !file->read(offset + done, block).ok()) std::ranges::fill(block, 0);
  }
}

void LogFile::recover(Lsn base, Epoch adopted, Cuts cuts) {
  valid_.base = base;
  valid_.adopted = adopted;
  valid_.cuts = std::move(cuts);
  written_end_ = max_lsn;
  Lsn end = base;
  if (adopted != Epoch{}) {
    end = furthest_claim(base);
    std::string last_write;
    read_from_disk(end, segments_.end_of_run(end), last_write);
    end += whole_groups_size(last_write);
  }
  restart_at(end);
}

Lsn LogFile::furthest_claim(Lsn from) {
  Lsn furthest = from;
  io::AlignedBuffer buffer;
  for (from = segments_.skip_missing(from); from != max_lsn; from = segments_.skip_missing(from)) {
    const Stretch stretch = stretch_for(from, max_lsn);
    load(stretch, buffer);
    for (uint64_t number = sector_of(from); start_of_sector(number) < stretch.until; ++number) {
      const std::optional<Sector::Content> content = valid_.sector_in(buffer, stretch, number).content();
      if (content && content->stamp == stamp_of(valid_.adopted))
        furthest = std::max(furthest, content->synced);
    }
    from = stretch.until;
  }
  return furthest;
}

Lsn LogFile::read(Lsn from, Lsn until, std::string& out) {
  CHECK(until <= synced_);
  if (from < until) out.reserve(out.size() + (until - from));
  // The cache moves on while the disk is being read.
  while (from < until && (from < recent_.start() || until > recent_.end())) {
    const Lsn wanted = from < recent_.start() ? std::min(until, recent_.start()) : until;
    from = read_from_disk(from, wanted, out);
    if (from < wanted) return from;
  }
  if (from >= until) return from;
  out.resize(out.size() + (until - from));
  recent_.copy(from, std::span(out).last(until - from));
  return until;
}

bool LogFile::is_intact_on_disk(Lsn from, Lsn until) {
  std::string bytes;
  from = read_from_disk(from, until, bytes);
  if (from == until) return true;
  // The last block may have been read while it was being written.
  const std::lock_guard guard(writing_);
  return read_from_disk(from, until, bytes) == until;
}

Lsn LogFile::Validity::end_of(const Sector::Content& content) const {
  if (content.stamp == stamp_of(adopted)) return content.end;
  return std::min({content.end, base, cuts.limit_for(content.stamp, adopted)});  // F2, F4.
}

Lsn LogFile::read_from_disk(Lsn from, Lsn until, std::string& out) {
  io::AlignedBuffer buffer = std::move(idle_read_buffer_);
  const absl::Cleanup give_back = [&] { idle_read_buffer_ = std::move(buffer); };
  while (from < until) {
    const Stretch stretch = stretch_for(from, until);
    load(stretch, buffer);
    from = valid_.copy_log(buffer, stretch, from, out);
    if (from < stretch.until) break;
  }
  return from;
}

Lsn LogFile::Validity::copy_log(io::AlignedBuffer& buffer, const Stretch& stretch, Lsn from,
                                std::string& out) const {
  while (from < stretch.until) {
    const Sector sector = sector_in(buffer, stretch, sector_of(from));
    const std::optional<Sector::Content> content = sector.content();
    if (!content || content->first > from) return from;
    const Lsn end = std::min(end_of(*content), stretch.until);
    if (end <= from) return from;
    out += sector.payload(from, end);
    from = end;
  }
  return from;
}

LogFile::Loan LogFile::lend(Lsn from, Lsn until) const {
  CHECK(from < until && until <= synced_);
  Loan loan;
  loan.from_ = from;
  loan.bytes_ = until - from;
  const Lsn end_on_disk = std::min(until, recent_.start());
  if (from < end_on_disk) loan.valid_ = valid_;
  while (from < end_on_disk) {
    const Stretch stretch = stretch_for(from, end_on_disk);
    loan.older_.push_back(
        {segments_.find(segments_.index_of(from)), segments_.file_offset_of(stretch.first_sector), stretch});
    from = stretch.until;
  }
  if (from < until) loan.newer_ = recent_.share(from, until);
  return loan;
}

void LogFile::Loan::read(io::AlignedBuffer& buffer, std::string& out) const {
  out.reserve(out.size() + bytes_);
  Lsn from = from_;
  for (const auto& [file, offset, stretch] : older_) {
    make_room(buffer, stretch.bytes);
    if (file == nullptr || !file->read(offset, buffer.span().first(stretch.bytes)).ok()) return;
    from = valid_.copy_log(buffer, stretch, from, out);
    if (from < stretch.until) return;
  }
  for (const RecentLog::Piece& piece : newer_) out += piece.bytes;
}

// The write buffer holds what the stretch's first and last sectors held before.
Status LogFile::store(const Stretch& stretch, Lsn from, LogSource source, Lsn claimed_synced) {
  while (from < stretch.until) {
    const uint64_t number = sector_of(from);
    const Lsn end = std::min(stretch.until, start_of_sector(number + 1));
    const auto keep_until = [&](const Sector::Content& old) {
      return std::min(valid_.end_of(old), std::max(synced_, from));  // F4.
    };
    valid_.sector_in(write_buffer_, stretch, number)
        .store({from, end, stamp_of(valid_.adopted), claimed_synced}, source, keep_until);
    from = end;
  }
  const auto file = segments_.find(segments_.index_of(start_of_sector(stretch.first_sector)));
  if (file == nullptr) {
    return error(Code::not_found, "the log segment for position {} is missing", stretch.until);
  }
  const Bytes blocks = write_buffer_.bytes().substr(0, stretch.bytes);
  const uint64_t offset = segments_.file_offset_of(stretch.first_sector);
  return overwrite_or_halt(environment_, [&] { return file->write_durably(offset, blocks); });
}

Status LogFile::sync() {
  const std::lock_guard guard(writing_);
  const Lsn target = received();
  written_end_ = std::max(written_end_, target);
  const auto from_memory = [&](Lsn position, std::span<char> out) { recent_.copy(position, out); };
  for (Lsn from = synced_; from < target;) {
    if (!buffer_holds_last_block_) load(stretch_for(from, from + 1), write_buffer_);
    const Stretch stretch = stretch_for(from, target);
    make_room(write_buffer_, stretch.bytes);
    const size_t used_bytes =
        (sector_of(Lsn{raw(stretch.until) - 1}) + 1 - stretch.first_sector) * sector_bytes;
    std::memset(write_buffer_.data() + used_bytes, 0, stretch.bytes - used_bytes);
    RETURN_IF_ERROR(store(stretch, from, from_memory, synced_));
    std::memmove(write_buffer_.data(), write_buffer_.data() + stretch.bytes - io::block_size, io::block_size);
    buffer_holds_last_block_ = true;
    from = stretch.until;
  }
  CHECK(synced_ <= target && target <= received());  // F1.
  synced_ = target;
  if (raw(synced_) > cache_bytes_) recent_.drop_before(Lsn{raw(synced_) - cache_bytes_});
  return {};
}

Status LogFile::patch(Lsn from, Bytes bytes) {
  const std::lock_guard guard(writing_);
  const Lsn start = from;
  const Lsn until = std::min(start + bytes.size(), synced_);
  const auto from_peer = [&](Lsn position, std::span<char> out) {
    copy_bytes(out.data(), bytes.substr(position - start, out.size()));
  };
  buffer_holds_last_block_ = false;
  while (from < until) {
    const Stretch stretch = stretch_for(from, until);
    load(stretch, write_buffer_);
    RETURN_IF_ERROR(store(stretch, from, from_peer, Lsn{}));
    from = stretch.until;
  }
  return {};
}

void LogFile::cut(Lsn end, Epoch adopted, Cuts cuts) {
  const std::lock_guard guard(writing_);
  CHECK(end <= synced_);
  valid_.base = end;
  if (std::exchange(valid_.adopted, adopted) != adopted) written_end_ = end;
  valid_.cuts = std::move(cuts);
  restart_at(end);
}

void LogFile::skip_to(Lsn position) {
  const std::lock_guard guard(writing_);
  if (position > synced_) restart_at(position);
}

void LogFile::restart_at(Lsn position) {
  synced_ = position;
  recent_.restart_at(position);
  buffer_holds_last_block_ = false;
}

}  // namespace spillway::log
