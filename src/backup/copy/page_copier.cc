#include "backup/copy/page_copier.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "backup/copy/piece_upload.h"
#include "backup/repository/archive_files.h"
#include "base/checksum.h"
#include "io/random.h"
#include "io/tasks/run_task.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

using namespace std::chrono_literals;

// A stream stands still while its piece is synced, so it takes several to keep a store busy.
constexpr size_t streams_per_store = 3;
// Each survey finds the stores that have come back or been given shards, and dates the next pieces later.
constexpr io::Duration longest_pass = 60s;
constexpr io::Duration rest_before_first_pass = 5ms;
constexpr io::Duration rest_after_obstacle = 200ms;
// Long against the seconds that a frozen store costs a stream.
constexpr io::Duration failed_store_avoided_for = 20s;

}  // namespace

Result<std::unique_ptr<PageCopier>> PageCopier::open(io::Environment& environment, BlobStore& blobs,
                                                     const std::string& directory, const BackupPlan& plan,
                                                     BackupPart base, const std::vector<std::string>& files) {
  std::unique_ptr<PageCopier> copier(new PageCopier(environment, blobs, directory, plan, std::move(base)));
  for (const std::string& file : files) {
    if (const std::optional<PieceName> piece = PieceName::parse(file))
      RETURN_IF_ERROR(copier->keep_only_newest(*piece));
  }
  return copier;
}

Status PageCopier::keep_only_newest(const PieceName& piece) {
  const auto [entry, is_first] = pieces_.try_emplace(piece.extent, piece.as_of);
  if (is_first) return {};
  CHECK(entry->second < piece.as_of);  // Names are listed in order, and the redo's start only rises.
  const PieceName older{piece.extent, std::exchange(entry->second, piece.as_of)};
  return blobs_.remove(path_in(directory_, older.to_string()));
}

void PageCopier::doubt_pieces() {
  for (const auto& [extent, as_of] : pieces_) in_doubt_.insert(extent);
}

bool PageCopier::has_current_piece(storage::ExtentId extent) const {
  return pieces_.contains(extent) && pieces_.at(extent) >= redo_start_ && !in_doubt_.contains(extent);
}

Status PageCopier::copy_all(RedoRecorder& recorder, storage::Pacer* pacer) {
  while (!recorder.has_heard_a_keeper()) RETURN_IF_ERROR(io::sleep_for(rest_before_first_pass));
  redo_start_ = recorder.start();
  // The work is listed only once. An extent that comes later has all its pages in the redo.
  for (bool is_listed = false; !is_listed || !to_copy_.empty();) {
    Result<Pass> pass = begin_pass(recorder);
    Status status = pass.status();
    if (status.ok() && !is_listed) status = list_work(pass->survey);
    if (!status.ok() && !status.is(Code::unavailable)) return status;
    if (!status.ok()) {
      progress_.obstacle = status.message();
      RETURN_IF_ERROR(io::sleep_for(rest_after_obstacle));
      continue;
    }
    is_listed = true;
    pass->pacer = pacer;
    pass->vet = vet_with(recorder);

    Status failure;
    io::TaskGroup streams(environment_);
    const size_t stream_count = std::min(streams_per_store * pass->survey.stores.size(),
                                         blobs_.is_bucket() ? SIZE_MAX : most_downloads);
    for (size_t stream = 0; stream < stream_count; ++stream) {
      // This worker is left to the recorder, which must keep up with the log.
      const size_t worker =
          io::worker_index() + 1 + stream % std::max<size_t>(environment_.worker_count() - 1, 1);
      streams.spawn([&, worker] {
        if (Status ran = run_stream(*pass, recorder, worker); !ran.ok() && failure.ok()) {
          failure = std::move(ran);
          streams.cancel();
        }
      });
    }
    streams.join();
    RETURN_IF_ERROR(failure);
    to_copy_.insert(to_copy_.end(), pass->failed.begin(), pass->failed.end());
    if (!pass->failed.empty()) RETURN_IF_ERROR(io::sleep_for(rest_after_obstacle));
  }
  progress_.obstacle.clear();
  return {};
}

storage::Peers::Vet PageCopier::vet_with(RedoRecorder& recorder) {
  return [this, &recorder, home = io::worker_index()](const log::TimelinePoint& store) {
    return io::run_task(environment_, home, [&] { return recorder.accept_pages_of(store); });
  };
}

Result<PageCopier::Pass> PageCopier::begin_pass(RedoRecorder& recorder) {
  // A store refuses a position that it has not reached. If all of them lagged, and each try asked for the
  // newest, none would ever succeed. So after an obstacle the same position is asked for again.
  if (progress_.obstacle.empty() || position_ < recorder.start()) position_ = recorder.recorded();
  Pass pass{.position = position_, .keepers = recorder.keepers()};
  Result<StoreSurvey> survey =
      survey_stores(environment_, plan_.cluster, pass.keepers, pass.position, io::now(), vet_with(recorder));
  if (!survey.ok())
    return error(Code::unavailable, "asking where the pages are: {}", survey.status().message());
  pass.survey = *std::move(survey);
  pass.ends_at = io::after(longest_pass);
  return pass;
}

Status PageCopier::list_work(const StoreSurvey& survey) {
  storage::ShardSet unlisted = plan_.shards();
  std::set<storage::ExtentId> extents;
  Status silence;
  for (const StoreSurvey::Store& store : survey.stores) {
    if (!store.failure.ok()) silence = store.failure;
    for (const storage::ExtentId extent : store.list.extents) {
      if ((unlisted & store.list.shards).contains(storage::shard_of(extent))) extents.insert(extent);
    }
    unlisted = unlisted - store.list.shards;
  }
  if (!unlisted.empty()) {
    return error(Code::unavailable, "no storage node that answers has {} of the shards{}{}", unlisted.size(),
                 silence.ok() ? "" : ": ", silence.message());
  }

  for (const PieceName& piece : pieces()) {
    if (piece.as_of >= redo_start_) extents.insert(piece.extent);
    if (extents.contains(piece.extent)) continue;
    pieces_.erase(piece.extent);  // All its pages were freed while nobody recorded the log.
    in_doubt_.erase(piece.extent);
    RETURN_IF_ERROR(blobs_.remove(path_in(directory_, piece.to_string())));
  }
  const auto is_current = [this](storage::ExtentId extent) { return has_current_piece(extent); };
  to_copy_.clear();
  std::ranges::remove_copy_if(extents, std::back_inserter(to_copy_), is_current);
  progress_.extents = extents.size();
  progress_.copied_extents = extents.size() - to_copy_.size();
  return {};
}

Status PageCopier::run_stream(Pass& pass, RedoRecorder& recorder, size_t worker) {
  storage::Peers links(environment_, plan_.cluster, vet_with(recorder));
  while (!to_copy_.empty() && io::now() < pass.ends_at) {
    if (io::is_cancelled()) return error(Code::cancelled, "the backup was stopped");
    const storage::ExtentId extent = to_copy_.front();
    to_copy_.pop_front();
    const Status status = copy_extent(pass, extent, links, worker);
    if (!status.ok() && !status.is(Code::unavailable)) return status;
    if (!status.ok()) pass.failed.push_back(extent);
    if (!status.ok() || pass.failed.empty()) progress_.obstacle = status.message();
  }
  return {};
}

std::vector<io::Address> PageCopier::holders_in_order(const Pass& pass, storage::ExtentId extent) {
  std::vector<io::Address> holders;
  for (const StoreSurvey::Store& store : pass.survey.stores) {
    if (store.list.shards.contains(storage::shard_of(extent))) holders.push_back(store.address);
  }
  // A keeper's disk also carries commits. Other parts choose among the same stores, so equals go by lot.
  const auto lot = [&](const io::Address& holder) {
    return io::Random(raw(extent) ^ crc32c(holder.to_string())).next();
  };
  std::ranges::sort(holders, {}, [&](const io::Address& holder) {
    const Source& source = sources_[holder];
    return std::tuple(io::now() < source.avoided_until, source.streams,
                      std::ranges::count(pass.keepers, holder), lot(holder));
  });
  return holders;
}

// PC4.
Status PageCopier::drop_piece_if_damaged(storage::ExtentId extent, size_t worker) {
  const PieceName piece{extent, pieces_.at(extent)};
  PieceChain chain = base_.pieces_of(extent);
  chain.links.insert(chain.links.begin(), {storage::last_name_of_path(directory_), plan_, piece});
  ASSIGN_OR_RETURN(const bool is_intact, io::run_task(environment_, worker, [&] {
                     return can_read_pieces(blobs_, directory_, chain, io::master_keys_of(environment_));
                   }));
  if (!is_intact) {
    RETURN_IF_ERROR(blobs_.remove(path_in(directory_, piece.to_string())));
    pieces_.erase(extent);
  }
  in_doubt_.erase(extent);
  return {};
}

Status PageCopier::copy_extent(const Pass& pass, storage::ExtentId extent, storage::Peers& links,
                               size_t worker) {
  if (in_doubt_.contains(extent)) RETURN_IF_ERROR(drop_piece_if_damaged(extent, worker));
  if (has_current_piece(extent)) {
    ++progress_.copied_extents;
    return {};
  }
  const PieceDownload download{directory_,
                               plan_,
                               {extent, pass.position},
                               base_.pieces_of(extent),
                               pieces_.contains(extent) ? pieces_[extent] : no_lsn};

  Status status = error(Code::unavailable, "no storage node that answers has extent {}", extent);
  for (const io::Address& holder : holders_in_order(pass, extent)) {
    Source& source = sources_[holder];
    ++source.streams;
    const Result<uint64_t> bytes = copy_from(holder, pass, download, links, worker);
    --source.streams;
    if (bytes.ok()) {
      ++progress_.copied_extents;
      progress_.copied_bytes += *bytes;
      return keep_only_newest(download.name);
    }
    status = bytes.status();
    if (!status.is(Code::unavailable) || io::is_cancelled()) break;
    source.avoided_until = io::after(failed_store_avoided_for);
  }
  return status;
}

// PC5.
Result<uint64_t> PageCopier::copy_from(const io::Address& holder, const Pass& pass,
                                       const PieceDownload& piece, storage::Peers& links, size_t worker) {
  Source& source = sources_[holder];
  Status refusal;
  if (blobs_.is_bucket() && io::now() >= source.cannot_upload_until) {
    Result<uint64_t> bytes = order_upload(environment_, holder, blobs_.describe(directory_), piece, pass.vet);
    if (bytes.ok() || io::is_cancelled()) return bytes;
    if (!bytes.status().is(Code::already_exists)) {
      source.cannot_upload_until = io::after(failed_store_avoided_for);
      refusal = bytes.status();
    }
  }
  RETURN_IF_ERROR(room_for_downloads_.acquire(io::no_deadline));  // Unbounded: each download ends in time.
  const absl::Cleanup give_room_back = [this] { room_for_downloads_.release(); };
  Result<uint64_t> bytes = io::run_task(environment_, worker, [&] {
    return piece.run({blobs_, io::master_keys_of(environment_), links, pass.pacer}, holder);
  });
  if (bytes.ok() && !refusal.ok() && !std::exchange(source.has_failed_to_upload, true)) {
    spdlog::warn("{} cannot write to the bucket, so its pages pass through this machine: {}", holder,
                 refusal.message());
  }
  return bytes;
}

std::vector<PieceName> PageCopier::pieces() const {
  std::vector<PieceName> names;
  for (const auto& [extent, as_of] : pieces_) names.push_back({extent, as_of});
  return names;
}

}  // namespace spillway::backup
