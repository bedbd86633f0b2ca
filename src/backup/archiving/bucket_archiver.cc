#include "backup/archiving/bucket_archiver.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

constexpr io::Duration upload_interval = 1s;
// After so long, a series of objects pauses for a look at what the others have done.
constexpr io::Duration series_time = 2s;
constexpr io::Duration rest_between_looks = 400ms;
constexpr io::Duration rest_between_hurried_looks = 50ms;
constexpr io::Duration rest_between_reads = 5ms;
constexpr size_t worthwhile_read_bytes = 256 * KiB;
// Log waits for the next object, for its upload, and for the next look. A bucket that is slow for one keeper is
// slow for all, so the patience grows with the waits. Otherwise all would upload just when that hurts most.
constexpr io::Duration least_patience = 2s;
constexpr io::Duration most_patience = 15s;
constexpr io::Duration patience_for_each_rank = 500ms;
// Until it has seen an upload, there may be no uploader at all. The keeper of rank 0 then does not wait.
constexpr io::Duration patience_at_start = 1s;
constexpr io::Duration longest_read_of_own_log = 2s;
constexpr size_t remembered_bounds = 256;
// A rival's objects begin a little before or after one's own.
constexpr size_t objects_listed_again = 3;
constexpr uint32_t ranks_in_a_name = 16;
// A quiet cluster's log may reach back for days of objects. Those that a keeper finds at its start have been
// checked by the others, and mostly by itself before.
constexpr size_t objects_checked_at_start = 64;
// So that small objects do not take a round trip each.
constexpr size_t objects_fetched_at_once = 32;

}  // namespace

std::unique_ptr<LogArchiver> BucketArchiver::open(io::Environment& environment,
                                                  const storage::StoreOptions& options, Destination archive,
                                                  BucketStore& bucket, log::RedoFeed& feed,
                                                  const ArchivingNodeFacts& facts) {
  std::unique_ptr<BucketArchiver> archiver(
      new BucketArchiver(environment, options, std::move(archive), bucket, feed, facts));
  archiver->tasks_.spawn_on(options.first_worker + 1, [&archiver = *archiver] { archiver.run(); });
  archiver->tasks_.spawn_on(options.first_worker + 1, [&archiver = *archiver] { archiver.run_records(); });
  return archiver;
}

BucketArchiver::BucketArchiver(io::Environment& environment, const storage::StoreOptions& options,
                               Destination archive, BucketStore& bucket, log::RedoFeed& feed,
                               const ArchivingNodeFacts& facts)
    : LogArchiver(environment, options, std::move(archive), shared_log_name, feed, facts),
      bucket_(bucket),
      worthwhile_object_bytes_(std::clamp<uint64_t>(options.log_limit_bytes / 32, 1, archive_file_bytes / 2)),
      most_object_bytes_(std::clamp<uint64_t>(options.log_limit_bytes / 8, 1, archive_file_bytes)),
      tasks_(environment) {}

void BucketArchiver::run() {
  owes_starting_mark_ = true;
  awaited_since_ = io::now();
  while (!io::is_cancelled() && !is_stopping_) {
    const Lsn before = position_;
    const Status status = take_turn();
    if (io::is_cancelled()) return;
    // Only an object shows whether the trouble has passed.
    if (!status.ok() || position_ != before || position_ >= feed_.durable())
      note_outcome(trouble_, "cannot be written", status);
    if (status.ok()) continue;
    is_uploader_ = false;
    io::sleep_for(rest_after_failure).ignore();
  }
  if (!io::is_cancelled()) archive_the_rest().ignore();  // The destructor says what is left.
}

Status BucketArchiver::take_turn() {
  follow_feed();
  const bool is_first_look = !has_listed_;
  RETURN_IF_ERROR(follow_others());
  if (is_first_look) {  // Those objects are from before its start.
    usual_wait_ = {};
    knows_an_uploader_ = false;
  }
  if (!is_uploader_ &&
      (is_overdue() || (is_first_look && recent_starts_.empty() && !feed_.peers().empty() && rank() == 0))) {
    spdlog::info("this keeper uploads the archive from position {} on", position_);
    is_uploader_ = true;
    uploading_since_ = position_;
  }
  if (!feed_.is_led()) write_tail(position_, {0}).ignore();  // It is tried again.
  if (is_uploader_) return upload_for_a_while();
  const bool is_hurried = feed_.durable() > position_ + worthwhile_object_bytes_;
  return io::sleep_for(is_hurried ? rest_between_hurried_looks : rest_between_looks);
}

Status BucketArchiver::archive_the_rest() {
  while (checked_ && !has_check_failed_) RETURN_IF_ERROR(io::sleep_for(rest_between_hurried_looks));
  follow_feed();
  for (const Lsn end = feed_.durable(); position_ < end;) {
    follow_feed();
    RETURN_IF_ERROR(follow_others());
    if (position_ < end) RETURN_IF_ERROR(upload_for_a_while());
  }
  return write_tail(position_, {0});
}

// AV1, AV4. Log that has been freed is in the archive. Log of a timeline that was abandoned counts no more.
void BucketArchiver::follow_feed() {
  if (std::exchange(has_check_failed_, false)) go_back_to(*std::exchange(checked_, std::nullopt));  // BA5.
  if (log::Lineage lineage = feed_.lineage(); lineage != lineage_) {
    go_back_to(lineage_.agreement_with(lineage));
    set_lineage(std::move(lineage), position_);
  }
  if (const Lsn oldest = feed_.oldest(); oldest > position_ || bounds_.empty()) {
    recent_starts_.clear();
    advance(oldest);
  }
  if (position_ >= awaited_) {
    awaited_ = feed_.durable();
    awaited_since_ = io::now();
  }
}

void BucketArchiver::go_back_to(Lsn position) {
  if (position >= position_) return;
  position_ = position;
  awaited_ = std::min(awaited_, position);
  bounds_ = {position};
  recent_starts_.clear();
}

void BucketArchiver::advance(Lsn position) {
  if (position_ < awaited_ && position >= awaited_)
    usual_wait_ = std::max(io::now() - awaited_since_, usual_wait_ * 3 / 4);
  position_ = position;
  bounds_.push_back(position);
  while (!checked_ && bounds_.size() > remembered_bounds) bounds_.pop_front();
  std::erase_if(refuted_,
                [&](const ArchiveFileName& name) { return name.start + name.log_bytes <= position; });
  set_archived(std::min(position, checked_.value_or(position)));
}

void BucketArchiver::advance_over(const ArchiveFileName& object) {
  knows_an_uploader_ = true;
  recent_starts_.push_back(object.start);
  if (recent_starts_.size() > objects_listed_again) recent_starts_.pop_front();
  advance(object.start + object.log_bytes);
}

uint32_t BucketArchiver::rank() const {
  return std::ranges::count_if(feed_.peers(), [this](const io::Address& peer) { return peer < self_; });
}

// BA3.
bool BucketArchiver::is_overdue() const {
  const io::Duration patience = knows_an_uploader_
                                    ? std::clamp(usual_wait_ * 3 / 2, least_patience, most_patience)
                                : rank() == 0 ? io::Duration()
                                              : patience_at_start;
  return position_ < awaited_ && io::now() - awaited_since_ >= patience + rank() * patience_for_each_rank;
}

bool BucketArchiver::goes_on_from(Lsn position, const ArchiveFileName& name) const {
  const Lsn end = name.start + name.log_bytes;
  return name.start <= position && position < end &&
         name.timeline == ArchivedTimeline::at(lineage_, position) && end <= end_of_timeline_at(position) &&
         !refuted_.contains(name);
}

Status BucketArchiver::follow_others() {
  const Lsn from = recent_starts_.size() == objects_listed_again
                       ? recent_starts_.front()
                       : Lsn{raw(position_) - std::min(raw(position_), archive_file_reach)};
  ASSIGN_OR_RETURN(const std::vector<std::string> listed,
                   bucket_.list_after(directory_, fmt::format("{:016x}", raw(from))));
  std::vector<ArchiveFileName> names;
  for (const std::string& text : listed) {
    if (const std::optional<ArchiveFileName> name = ArchiveFileName::parse(text)) names.push_back(*name);
  }
  if (!names.empty()) owes_starting_mark_ = false;
  const bool is_first_look = !std::exchange(has_listed_, true);
  const size_t unchecked =
      is_first_look ? names.size() - std::min(names.size(), objects_checked_at_start) : 0;

  std::vector<ArchiveFileName> to_check;
  FetchedObjects fetched;
  for (size_t index = 0; index < names.size(); ++index) {
    const ArchiveFileName& name = names[index];
    if (!goes_on_from(position_, name)) continue;
    const Lsn end = name.start + name.log_bytes;
    if (index >= unchecked && end > feed_.durable()) continue;  // Until this keeper has that log.
    if (index >= unchecked && is_first_look) {                  // BA5.
      if (to_check.empty()) checked_ = position_;
      to_check.push_back(name);
    } else if (index >= unchecked) {
      if (!fetched.contains(name)) RETURN_IF_ERROR(fetch_series(std::span(names).subspan(index), fetched));
      ASSIGN_OR_RETURN(const bool is_ours, has_our_log(name, fetched.at(name)));  // BA1.
      if (!is_ours) continue;
    }
    advance_over(name);
  }
  if (!to_check.empty()) tasks_.spawn([this, chain = std::move(to_check)] { check_meanwhile(chain); });
  const auto is_of_a_rival = [&, own = rank()](const ArchiveFileName& name) {  // BA3.
    return name.attempt % ranks_in_a_name < own && name.start <= position_ &&
           name.start + name.log_bytes > uploading_since_ && name.timeline.id == lineage_.current() &&
           !refuted_.contains(name);
  };
  if (is_uploader_ && std::ranges::any_of(names, is_of_a_rival)) {
    spdlog::info("another keeper uploads the archive from now on");
    is_uploader_ = false;
  }
  return {};
}

// BA5. Whatever fails here is tried again by follow_others(), which also reports it.
void BucketArchiver::check_meanwhile(const std::vector<ArchiveFileName>& chain) {
  FetchedObjects fetched;
  for (std::span rest(chain); !rest.empty(); rest = rest.subspan(1)) {
    const Lsn end = rest.front().start + rest.front().log_bytes;
    has_check_failed_ = !passes_check(rest, fetched) && !upload_again(*checked_, end).ok();
    if (has_check_failed_) return;
    checked_ = end;
    set_archived(std::min(*checked_, position_));
  }
  checked_.reset();
  set_archived(position_);
}

bool BucketArchiver::passes_check(std::span<const ArchiveFileName> rest, FetchedObjects& fetched) {
  const ArchiveFileName& name = rest.front();
  if (!fetched.contains(name) && !fetch_series(rest, fetched).ok()) return false;
  for (;;) {
    const log::Lineage lineage = lineage_;
    const Result<bool> is_ours = has_our_log(name, fetched.at(name));
    if (is_ours.ok() && *is_ours) return true;
    // A timeline begins just now if all keepers have restarted. Its own log cannot be read until that is followed.
    if (lineage == feed_.lineage() || !io::sleep_for(rest_between_hurried_looks).ok()) return false;
  }
}

// Also for the oldest object, which cannot be compared if this keeper has freed the beginning of its log.
Status BucketArchiver::upload_again(Lsn start, Lsn end) {
  LogPacker log(cluster_, layout_, start);
  RETURN_IF_ERROR(read_own_log(log, end));
  if (log.end() != end) return error(Code::corrupt, "no group begins at position {}", end);
  std::string chunk;
  RETURN_IF_ERROR(pack(log, chunk));
  return put(start, end, chunk).status();
}

// The first of the `names`, and some that go on from it. One that is missing or too large is left empty.
Status BucketArchiver::fetch_series(std::span<const ArchiveFileName> names, FetchedObjects& fetched) {
  std::vector<ArchiveFileName> series{names.front()};
  const Lsn limit = std::min(feed_.durable(), names.front().start + most_object_bytes_);
  for (const ArchiveFileName& name : names.subspan(1)) {
    if (series.size() < objects_fetched_at_once && name.start + name.log_bytes <= limit &&
        goes_on_from(series.back().start + series.back().log_bytes, name))
      series.push_back(name);
  }
  fetched.clear();
  Status failure;
  io::TaskGroup fetching(environment_);
  for (const ArchiveFileName& name : series) {
    fetching.spawn([&, name] {
      Result<std::string> object = bucket_.read(path_in(directory_, name.to_string()));
      if (!object.ok() && !object.status().is(Code::not_found) && !object.status().is(Code::corrupt))
        failure = object.status();
      fetched[name] = object.ok() ? *std::move(object) : std::string();
    });
  }
  fetching.join();
  return failure;
}

Result<bool> BucketArchiver::has_our_log(const ArchiveFileName& name, Bytes object) {
  // The feed must be asked only where a group begins, which the name alone does not prove.
  const auto later = std::ranges::upper_bound(bounds_, name.start);
  const Lsn bound = std::max(later == bounds_.begin() ? no_lsn : *std::prev(later), feed_.oldest());
  if (bound > name.start || name.start - bound > archive_file_reach) return false;
  LogPacker skipped(cluster_, layout_, bound);
  LogPacker own(cluster_, layout_, name.start);
  Status read = read_own_log(skipped, name.start);
  if (read.ok() && skipped.end() == name.start) read = read_own_log(own, name.start + name.log_bytes);
  if (!read.ok()) return false;  // It has been freed meanwhile, or can be read later.

  Decoder in(object);
  const std::optional<ArchiveChunk> chunk = ArchiveChunk::read(cluster_, in);
  if (chunk && chunk->packed && chunk->start == own.start() && chunk->end() == own.end() && in.at_end()) {
    Result<bool> is_equal = own.equals(*chunk->packed, io::master_keys_of(environment_));
    // While keys are being changed. A keeper that has none yet would upload that log again, in the clear.
    if (is_equal.status().is(Code::not_permitted) && io::master_keys_of(environment_).empty()) return true;
    if (is_equal.status().is(Code::not_permitted)) return false;
    if (!is_equal.ok() || *is_equal) return is_equal;
  }
  spdlog::error("{} is damaged, or differs from this keeper's log, which is therefore uploaded again",
                bucket_.describe(path_in(directory_, name.to_string())));
  refuted_.insert(name);
  return false;
}

// It ends with the group that reaches `end`.
Status BucketArchiver::read_own_log(LogPacker& log, Lsn end) {
  std::string groups;  // Not `groups_`, since an upload may be under way.
  while (log.end() < end)
    RETURN_IF_ERROR(gather(log, max_lsn, end, groups, io::after(longest_read_of_own_log)));
  return {};
}

// One object or, if the log comes faster than that is uploaded, a series. Each is then gathered and packed while
// the one before is on its way, but sent only once that has arrived (BA2).
Status BucketArchiver::upload_for_a_while() {
  const io::Deadline ends_at = io::after(upload_interval);
  // Whoever has just taken over may have a rival.
  const io::Deadline series_ends_at = position_ == uploading_since_ ? io::now() : ends_at + series_time;
  Status uploaded;
  io::TaskGroup uploading(environment_);
  for (Lsn start = position_; uploaded.ok();) {
    LogPacker log(cluster_, layout_, start);
    const io::Deadline deadline = is_stopping_ || is_overdue() ? io::now() : ends_at;
    const auto is_full = [&] {
      return log.size() >= (uploading.size() == 0 ? worthwhile_object_bytes_ : most_object_bytes_) ||
             (!log.empty() && log.end() == end_of_timeline_at(start));
    };
    while (!is_full() && !io::is_cancelled()) {
      const Status read =
          gather(log, max_lsn, start + most_object_bytes_, groups_, io::after(rest_between_looks / 4));
      if (read.is(Code::corrupt)) return read;
      if (read.ok() && groups_.size() >= worthwhile_read_bytes) continue;
      if (io::now() >= deadline || is_stopping_ || !(read.ok() || read.is(Code::timed_out))) break;
      io::sleep_for(rest_between_reads).ignore();
    }
    if (log.empty()) break;

    std::string chunk;
    RETURN_IF_ERROR(pack(log, chunk));
    uploading.join();
    RETURN_IF_ERROR(uploaded);
    uploading.spawn(
        [&, start, end = log.end(), chunk = std::move(chunk)] { uploaded = upload(start, end, chunk); });
    if (log.size() < worthwhile_object_bytes_ || io::now() >= series_ends_at) break;
    start = log.end();
  }
  const Lsn before = position_;
  uploading.join();
  RETURN_IF_ERROR(uploaded);
  return position_ == before ? io::sleep_for(rest_between_reads) : Status();
}

Status BucketArchiver::upload(Lsn start, Lsn end, const std::string& chunk) {
  CHECK(start == position_);  // BA2.
  RETURN_IF_ERROR(write_starting_mark_if_owed(start));
  ASSIGN_OR_RETURN(const ArchiveFileName name, put(start, end, chunk));
  advance_over(name);
  return {};
}

Result<ArchiveFileName> BucketArchiver::put(Lsn start, Lsn end, const std::string& chunk) {
  const ArchiveFileName name{
      .start = start,
      .attempt = static_cast<uint32_t>(environment_.random()) * ranks_in_a_name + rank(),  // BA4.
      .timeline = ArchivedTimeline::at(lineage_, start),
      .log_bytes = end - start};
  RETURN_IF_ERROR(bucket_.append(path_in(directory_, name.to_string()), 0, chunk));
  return name;
}

}  // namespace spillway::backup
