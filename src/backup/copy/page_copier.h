// PageCopier copies the pieces of one part of a backup, from all the stores that hold them at once. It
// belongs to the worker that opened it, and does the copying on the others.
//   PC1. A fault costs the extents that were under way. Any other holder can send them again.
//   PC2. A piece that is older than the start of the redo is not thrown away. Only the pages that have
//        changed since are fetched, and merged into it.
//   PC3. A piece refers only to pages of the bases that have just been read, so it inherits no damage.
//   PC4. A piece that is in doubt counts as copied only once it has been read. Otherwise it is fetched anew.
//   PC5. To a bucket, the stores write the pieces themselves. Where one cannot, its pages come through here.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "backup/common/store_survey.h"
#include "backup/copy/piece_download.h"
#include "backup/copy/redo_recorder.h"
#include "backup/format/piece.h"
#include "backup/repository/catalog.h"
#include "storage/files/pacer.h"
#include "storage/repair/peers.h"

namespace spillway::backup {

class PageCopier {
 public:
  static constexpr size_t most_downloads = 18;

  struct Progress {
    uint64_t extents = 0;
    uint64_t copied_extents = 0;
    uint64_t copied_bytes = 0;
    std::string obstacle;
  };

  // It goes on from the pieces among `files`. `base` has no links if the backup is a full one.
  static Result<std::unique_ptr<PageCopier>> open(io::Environment& environment, BlobStore& blobs,
                                                  const std::string& directory, const BackupPlan& plan,
                                                  BackupPart base, const std::vector<std::string>& files);

  // Returns once every extent has a piece that is no older than the start of the recorder's redo. It waits
  // for stores as long as it takes, and fails only if it is cancelled or cannot write.
  // `pacer` may be null.
  Status copy_all(RedoRecorder& recorder, storage::Pacer* pacer);

  // PC4. Not while copy_all() runs.
  void doubt_pieces();

  const Progress& progress() const { return progress_; }
  std::vector<PieceName> pieces() const;

 private:
  struct Source {
    size_t streams = 0;
    io::Instant avoided_until;
    io::Instant cannot_upload_until;
    bool has_failed_to_upload = false;
  };

  // What the streams share, from one survey of the stores to the next.
  struct Pass {
    StoreSurvey survey;
    Lsn position;
    std::vector<io::Address> keepers;
    io::Deadline ends_at;
    storage::Pacer* pacer = nullptr;
    storage::Peers::Vet vet;
    std::deque<storage::ExtentId> failed;
  };

  PageCopier(io::Environment& environment, BlobStore& blobs, std::string directory, BackupPlan plan,
             BackupPart base)
      : environment_(environment),
        blobs_(blobs),
        directory_(std::move(directory)),
        plan_(std::move(plan)),
        base_(std::move(base)) {}

  storage::Peers::Vet vet_with(RedoRecorder& recorder);
  Result<Pass> begin_pass(RedoRecorder& recorder);
  Status list_work(const StoreSurvey& survey);
  Status run_stream(Pass& pass, RedoRecorder& recorder, size_t worker);
  std::vector<io::Address> holders_in_order(const Pass& pass, storage::ExtentId extent);
  Status drop_piece_if_damaged(storage::ExtentId extent, size_t worker);
  bool has_current_piece(storage::ExtentId extent) const;
  Status copy_extent(const Pass& pass, storage::ExtentId extent, storage::Peers& links, size_t worker);
  Result<uint64_t> copy_from(const io::Address& holder, const Pass& pass, const PieceDownload& piece,
                             storage::Peers& links, size_t worker);
  Status keep_only_newest(const PieceName& piece);

  io::Environment& environment_;
  BlobStore& blobs_;
  const std::string directory_;
  const BackupPlan plan_;
  const BackupPart base_;

  std::map<storage::ExtentId, Lsn> pieces_;  // The `as_of` of each.
  std::set<storage::ExtentId> in_doubt_;
  Lsn redo_start_{};
  std::deque<storage::ExtentId> to_copy_;
  std::map<io::Address, Source> sources_;
  Lsn position_{};  // Of the latest pass.
  Progress progress_;
  io::Semaphore room_for_downloads_{most_downloads};
};

}  // namespace spillway::backup
