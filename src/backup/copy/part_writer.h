// PartWriter takes one part of a backup: it records the log while it copies the pages. All that it has done
// is in the names of its files, so after any crash another goes on from there. It belongs to the worker
// that opened it.
//   PW1. A bucket has no locks. There each writer leaves its claim, and stops when it finds a later one's.
#pragma once

#include "backup/copy/page_copier.h"
#include "backup/copy/redo_recorder.h"
#include "backup/repository/repository.h"
#include "storage/files/log_aware_pacer.h"

namespace spillway::backup {

class PartWriter {
 public:
  // The directory is missing or empty, or holds what an earlier writer made of the same part.
  static Result<std::unique_ptr<PartWriter>> open(io::Environment& environment, Repository& repository,
                                                  BlobStore& blobs, const std::string& directory,
                                                  const PartOrder& order);

  // It fails for good once a file could not be written.
  Result<PartState> state() const;
  // It is not ready until it has read all the files that it has so far, and replaced the damaged ones.
  void check_files_again();
  // Whether or not this succeeds, the writer is of no further use.
  Status seal(const PartEnd& end);

 private:
  PartWriter(io::Environment& environment, BlobStore& blobs, std::string directory, BackupPlan plan)
      : environment_(environment),
        blobs_(blobs),
        directory_(std::move(directory)),
        plan_(std::move(plan)),
        task_(environment) {}

  Status prepare_directory();
  // Returns the files.
  Result<std::vector<std::string>> check_directory() const;
  Result<std::vector<std::string>> list_files() const;
  Status claim();
  Status check_claim() const;
  uint32_t birth() const;
  Status discard_if_history_is_lost(const std::vector<std::string>& files, bool must_have_history);
  Status mark_as_unfinished();
  Result<BackupLabel> read_base() const;
  Status check_has_not_expired() const;
  void run();
  void fail(Status reason);
  bool goes_on() const { return !io::is_cancelled() && failure_.ok() && !is_ending_; }
  bool has_all_pages() const { return copy_ != 0 && !must_check_files_ && copied_for_ == recorder_->start(); }
  Result<uint64_t> tidy_and_measure() const;

  io::Environment& environment_;
  BlobStore& blobs_;
  const std::string directory_;
  const BackupPlan plan_;
  std::unique_ptr<RedoRecorder> recorder_;
  std::unique_ptr<PageCopier> copier_;
  std::optional<storage::LogAwarePacer> pace_;
  uint64_t copy_ = 0;  // See PartState.
  Lsn copied_for_{};   // The start of the redo on which that copy rests.
  bool must_check_files_ = true;
  bool is_ending_ = false;
  Status failure_;
  std::string claim_;

  io::TaskGroup task_;
};

}  // namespace spillway::backup
