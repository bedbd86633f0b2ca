#include "backup/copy/part_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "backup/blobs/directory_store.h"
#include "backup/copy/cluster_key.h"
#include "backup/format/fields.h"
#include "backup/repository/archive_files.h"
#include "backup/repository/backup_records.h"
#include "storage/common/location.h"

namespace spillway::backup {
namespace {

constexpr io::Duration longest_wait_for_end = std::chrono::seconds(3);
constexpr io::Duration rest_before_end = std::chrono::milliseconds(5);
constexpr io::Duration time_between_looks_at_claim = std::chrono::seconds(1);
// In bytes a second. The first is what three stores send. A busy log may make a backup last under three times
// as long.
constexpr double most_on_shared_disk = 480 * MiB;
constexpr double least_on_shared_disk = 180 * MiB;

}  // namespace

Result<std::unique_ptr<PartWriter>> PartWriter::open(io::Environment& environment, Repository& repository,
                                                     BlobStore& blobs, const std::string& directory,
                                                     const PartOrder& order) {
  if (!order.plan.is_valid()) return error(Code::invalid_argument, "the plan of the backup is malformed");
  std::unique_ptr<PartWriter> writer(new PartWriter(environment, blobs, directory, order.plan));
  RETURN_IF_ERROR(check_has_key_of_cluster(environment, order.plan.cluster, order.keepers));
  RETURN_IF_ERROR(writer->prepare_directory());
  RETURN_IF_ERROR(writer->check_claim());
  // Only now: an expiry that marks the base later will see our plan, and spare it (BE2).
  ASSIGN_OR_RETURN(const BackupLabel base, writer->read_base());
  BackupPart bases;
  if (order.plan.is_incremental()) {
    ASSIGN_OR_RETURN(bases, BackupPart::open(repository, path_in(storage::parent_of_path(directory),
                                                                 order.plan.base_name)));
  }
  ASSIGN_OR_RETURN(const std::vector<std::string> files, writer->list_files());
  ASSIGN_OR_RETURN(writer->recorder_, RedoRecorder::open(environment, blobs, directory, order.plan,
                                                         order.keepers, files, base.point()));
  ASSIGN_OR_RETURN(writer->copier_,
                   PageCopier::open(environment, blobs, directory, order.plan, std::move(bases), files));
  if (order.shares_disk_with_log) writer->pace_.emplace(most_on_shared_disk, least_on_shared_disk);
  writer->task_.spawn([&writer = *writer] { writer.run(); });
  if (blobs.is_bucket()) {
    writer->task_.spawn([&writer = *writer] {
      while (io::sleep_for(time_between_looks_at_claim).ok()) {
        if (Status own = writer.check_claim(); own.is(Code::conflict)) writer.fail(std::move(own));
      }
    });
  }
  return writer;
}

Result<std::vector<std::string>> PartWriter::list_files() const {
  Result<std::vector<std::string>> files = blobs_.list(directory_);
  if (blobs_.is_bucket() && files.status().is(Code::not_found)) return std::vector<std::string>();
  return files;
}

Result<std::vector<std::string>> PartWriter::check_directory() const {
  ASSIGN_OR_RETURN(std::vector<std::string> files, list_files());
  const std::string place = blobs_.describe(directory_);
  if (std::ranges::count(files, plan_file_name) == 0) {
    const auto is_harmless = [](const std::string& file) {
      return file == "plan.new" || file == unfinished_mark_name || file == claim_name || file == "lost+found";
    };
    if (std::ranges::all_of(files, is_harmless)) return files;
    return error(Code::already_exists, "{} is not empty, so it is left alone", place);
  }

  ASSIGN_OR_RETURN(const std::string plan_file, blobs_.read(path_in(directory_, plan_file_name)));
  const Result<BackupPlan> found = BackupPlan::decode(plan_file);
  if (!found.ok() || *found != plan_ || std::ranges::count(files, expiry_mark_name) != 0)
    return error(Code::already_exists, "{} holds another backup, so it is left alone", place);
  // BL3. The command has checked this for all parts, but its order may have been held up.
  if (std::ranges::count(files, unfinished_mark_name) == 0 &&
      (std::ranges::count(files, label_file_name) != 0 ||
       version_of_backup_file(plan_file) >= first_version_with_unfinished_mark))
    return error(Code::already_exists, "{} is not known to be unfinished, so it is left alone", place);
  return files;
}

// PW1. A rival that has passed its own check has written its plan before this claim, so the next listing has that.
Status PartWriter::claim() {
  RETURN_IF_ERROR(check_directory().status());
  claim_ = encode_fields(environment_.random());
  return save_backup_file(blobs_, directory_, claim_name, claim_);
}

Status PartWriter::check_claim() const {
  if (claim_.empty()) return {};
  ASSIGN_OR_RETURN(const std::string file, blobs_.read(path_in(directory_, claim_name)));
  if (const Result<Bytes> claim = body_of_backup_file(file); claim.ok() && *claim == claim_) return {};
  return error(Code::conflict, "another command has taken over the backup in {}",
               blobs_.describe(directory_));
}

Status PartWriter::prepare_directory() {
  RETURN_IF_ERROR(blobs_.is_bucket() ? claim() : blobs_.create_directories(directory_));
  ASSIGN_OR_RETURN(const std::vector<std::string> files, check_directory());
  const bool has_plan = std::ranges::count(files, plan_file_name) != 0;
  if (!has_plan || std::ranges::count(files, unfinished_mark_name) == 0)
    RETURN_IF_ERROR(mark_as_unfinished());
  if (!has_plan) return save_backup_file(blobs_, directory_, plan_file_name, encode_fields(plan_));

  ASSIGN_OR_RETURN(const std::string plan_file, blobs_.read(path_in(directory_, plan_file_name)));
  // A label here was written for an end that not all parts reached. It must be gone for good before any
  // file that it names is.
  for (const std::string& file : files) {
    if (is_draft(file) || file == label_file_name) RETURN_IF_ERROR(blobs_.remove(path_in(directory_, file)));
  }
  RETURN_IF_ERROR(blobs_.sync_directory(directory_));
  return discard_if_history_is_lost(files,
                                    version_of_backup_file(plan_file) >= first_version_with_unfinished_mark);
}

// Nothing else tells whether the pieces and the redo are of the log that the cluster has now.
Status PartWriter::discard_if_history_is_lost(const std::vector<std::string>& files, bool must_have_history) {
  const std::string path = path_in(directory_, point_file_name);
  const Result<std::string> history = blobs_.read(path);
  const Status read = history.ok() ? decode_point_file(*history).status() : history.status();
  if (read.is(Code::not_found) && !must_have_history) return {};
  if (!is_unreadable(read) && !history.ok()) return read;
  if (read.ok()) return {};
  if (!read.is(Code::not_found))
    spdlog::warn("{} is damaged, so this part begins again: {}", path, read.message());
  for (const std::string& file : files) {
    if (PieceName::parse(file) || SegmentName::parse(file))
      RETURN_IF_ERROR(blobs_.remove(path_in(directory_, file)));
  }
  RETURN_IF_ERROR(blobs_.sync_directory(directory_));
  return blobs_.remove(path);
}

Status PartWriter::mark_as_unfinished() {
  const std::string mark = path_in(directory_, unfinished_mark_name);
  RETURN_IF_ERROR(blobs_.touch(mark));
  // RC4. A copy may be made before there is a label.
  if (const uint32_t own = birth(); own != unknown_birth) {
    const Status noted = blobs_.append(mark, 0, bytes_of(own));
    if (!noted.is(Code::already_exists)) RETURN_IF_ERROR(noted);
  }
  return blobs_.sync_directory(directory_);
}

uint32_t PartWriter::birth() const { return birth_of_directory(blobs_.describe(directory_)); }

void PartWriter::check_files_again() { must_check_files_ = true; }

Result<BackupLabel> PartWriter::read_base() const {
  if (!plan_.is_incremental()) return BackupLabel();
  const std::string directory = path_in(storage::parent_of_path(directory_), plan_.base_name);
  const Result<std::string> file = blobs_.read(path_in(directory, label_file_name));
  Result<BackupLabel> base = file.ok() ? BackupLabel::decode(*file) : file.status();
  RETURN_IF_ERROR(base.status().with_context("reading the base"));
  const Status mark = blobs_.read(path_in(directory, expiry_mark_name)).status();
  if (may_pass(mark)) return mark;
  if (base->plan.id != plan_.base || mark.ok()) {
    return error(Code::not_found, "the base in {} has expired or been replaced", directory);
  }
  return base;
}

void PartWriter::run() {
  while (goes_on()) {
    const Lsn start = recorder_->start();
    if (std::exchange(must_check_files_, false)) {
      copy_ = 0;
      recorder_->doubt_segments();
      copier_->doubt_pieces();
    }
    io::TaskGroup copying(environment_);
    copying.spawn([&] {
      Status copied = recorder_->check_segments();
      if (copied.ok()) copied = copier_->copy_all(*recorder_, pace_ ? &pace_->pacer() : nullptr);
      if (io::is_cancelled()) return;
      if (!copied.ok()) return fail(copied);
      copy_ = environment_.random() | 1U;
      copied_for_ = start;
    });
    while (goes_on() && recorder_->start() == start && !must_check_files_) {
      const Status recorded = recorder_->record_more();
      fail(recorded.is(Code::cancelled) ? error(Code::unavailable, "{}", recorded.message()) : recorded);
      if (pace_) pace_->note_end_of_log(recorder_->recorded());
    }
  }
}

void PartWriter::fail(Status reason) {
  if (failure_.ok()) failure_ = std::move(reason);
}

Result<PartState> PartWriter::state() const {
  RETURN_IF_ERROR(failure_);
  const PageCopier::Progress& progress = copier_->progress();
  // Example: a part is taken up again after its log was freed. Were it to count as ready, its seal would
  // fail, and the parts that had ended would record nothing meanwhile, and be in that same state next time.
  const bool is_ready = has_all_pages() && !recorder_->may_start_again();
  // Each segment that is read counts as an extent, or the command would take hours of them for a standstill.
  return PartState{.copy = is_ready ? copy_ : 0,
                   .recorded = recorder_->recorded(),
                   .extents = progress.extents + recorder_->checked_segments(),
                   .copied_extents = progress.copied_extents + recorder_->checked_segments(),
                   .copied_bytes = progress.copied_bytes,
                   .obstacle = progress.obstacle};
}

Status PartWriter::seal(const PartEnd& end) {
  // The time that a slow disk takes does not count. To give up would mean opening the part again, on that
  // disk.
  for (io::Duration waited{};
       failure_.ok() && recorder_->recorded() < end.position && waited < longest_wait_for_end;) {
    RETURN_IF_ERROR(io::sleep_for(rest_before_end));
    if (!recorder_->is_saving()) waited += rest_before_end;
  }
  // A request to a bucket fails when it is cancelled, and yet may take effect.
  for (is_ending_ = true; recorder_->is_saving();) RETURN_IF_ERROR(io::sleep_for(rest_before_end));
  task_.cancel_and_join();
  RETURN_IF_ERROR(failure_);
  RETURN_IF_ERROR(recorder_->save());
  if (!has_all_pages() || copy_ != end.copy || recorder_->recorded() < end.position) {
    return error(Code::unavailable, "the part in {} cannot end at position {}", directory_, end.position);
  }
  RETURN_IF_ERROR(read_base().status());
  ASSIGN_OR_RETURN(log::Lineage lineage, recorder_->confirm_lineage());

  BackupLabel label{plan_,
                    end.position,
                    end.taken_at,
                    0,
                    copier_->pieces(),
                    recorder_->segments(),
                    std::move(lineage),
                    end.cluster_time,
                    end.keepers,
                    end.cluster_directory,
                    end.signed_head,
                    birth()};
  ASSIGN_OR_RETURN(label.size_bytes, tidy_and_measure());
  // Names are not saved in order, so without this a power cut could keep the label and lose a piece.
  RETURN_IF_ERROR(blobs_.sync_directory(directory_));
  RETURN_IF_ERROR(check_has_not_expired());
  RETURN_IF_ERROR(check_claim());
  RETURN_IF_ERROR(save_backup_file(blobs_, directory_, label_file_name, encode_fields(label)));
  RETURN_IF_ERROR(check_claim());  // A rival that claims it later will see the label.
  return check_has_not_expired();  // An expiry that marks it later will see the label (BE4).
}

// An expiry removes the mark last, and so after the plan.
Status PartWriter::check_has_not_expired() const {
  const Status mark = blobs_.read(path_in(directory_, expiry_mark_name)).status();
  if (!mark.ok() && !mark.is(Code::not_found)) return mark;
  const Status plan = blobs_.read(path_in(directory_, plan_file_name)).status();
  if (!mark.ok() && !plan.is(Code::not_found)) return plan;
  return error(Code::not_found, "{} has expired, since a later backup had overtaken it", directory_);
}

// Removes the drafts of the downloads that failed, and returns the size of what is left. If a file has
// gone since it was written, the next order opens the part again, and that replaces it.
Result<uint64_t> PartWriter::tidy_and_measure() const {
  ASSIGN_OR_RETURN(const std::vector<std::string> files, blobs_.list(directory_));
  for (const std::string& name : files) {
    if (is_draft(name)) RETURN_IF_ERROR(blobs_.remove(path_in(directory_, name)));
  }
  std::vector<std::string> needed;
  for (const PieceName& piece : copier_->pieces()) needed.push_back(path_in(directory_, piece.to_string()));
  for (const SegmentName& segment : recorder_->segments())
    needed.push_back(path_in(directory_, segment.to_string()));
  uint64_t bytes = 0;
  for (const std::string& path : needed) {
    const Result<std::unique_ptr<BlobReader>> file = blobs_.open(path);
    const Status whole = file.ok() && !blobs_.is_bucket() ? check_end_of_backup_file(**file) : file.status();
    if (is_unreadable(whole)) return error(Code::unavailable, "{}: {}", path, whole.message());
    RETURN_IF_ERROR(whole);
    bytes += (*file)->size();
  }
  return bytes;
}

}  // namespace spillway::backup
