// LocalRepository is the repository whose work is done in this process, on its disk or in a bucket. The parts that it is taking live on worker 0.
//   LR1. A part goes on for a while without its command. So when that is killed and run again, the log has
//        been recorded meanwhile, and nothing needs to be copied twice.
//   LR2. If it has lost the base of an incremental backup, or a piece of that, it takes its part in full.
//        So the next backup after the loss of a disk is whole again, of whichever kind it is.
#pragma once

#include <map>

#include "backup/copy/part_writer.h"
#include "backup/repository/repository.h"
#include "backup/server/archive_cache.h"
#include "io/tasks/sync.h"

namespace spillway::backup {

class LocalRepository : public Repository {
 public:
  explicit LocalRepository(io::Environment& environment, ArchiveCache* archive_cache = nullptr);
  LocalRepository(io::Environment& environment, std::unique_ptr<BlobStore> blobs);
  ~LocalRepository() override;

  virtual Status make_directory(const std::string& directory) {
    return blobs_->create_directories(directory);
  }

  std::string describe(const std::string& path) const override { return blobs_->describe(path); }
  Result<std::vector<std::string>> list(const std::string& directory) override {
    return blobs_->list(directory);
  }
  Result<std::vector<std::string>> list_whole_files(const std::string& directory) override;
  Result<bool> is_link(const std::string& path) override { return blobs_->is_link(path); }
  Result<std::string> resolve_links(const std::string& path) override;
  Result<uint32_t> birth_of(const std::string& directory) override;
  Result<std::string> master_key_id() override { return io::master_keys_of(environment_).current_id(); }
  Result<std::string> read(const std::string& path) override { return blobs_->read(path); }
  Result<std::vector<std::string>> read_pages(const std::string& directory,
                                              const PieceChain& chain) override {
    return chain.read_images(*blobs_, directory, io::master_keys_of(environment_));
  }
  Result<ExcerptsByShard> read_redo(const std::string& directory, BackupId backup, const SegmentName& segment,
                                    const storage::ShardSet& wanted) override;
  Result<ArchiveExcerpt> read_archive(const std::string& path, const ArchiveQuery& query) override;
  Status append_to_archive(const std::string& path, uint64_t offset, const std::string& chunks) override;
  Status sync_archive(const std::string& path) override { return blobs_->sync(path); }
  Result<PartState> advance_part(const std::string& directory, const PartOrder& order) override;
  Status seal_part(const std::string& directory, const PartEnd& end) override;
  Status commit_part(const std::string& directory) override;
  Result<ShardCheck> check_shard(const std::string& directory, storage::Shard shard) override;
  Status set_expiry_mark(const std::string& directory, bool is_marked) override;
  Status remove_part(const std::string& directory) override;
  Status remove_from_archive(const std::string& path) override;
  Status add_record(const std::string& path, const std::string& content) override;

 private:
  struct Job {
    io::Mutex busy;
    uint64_t command = 0;
    io::Instant ordered_at;
    BackupId backup{};
    bool is_watched = false;
    std::unique_ptr<PartWriter> writer;  // Null once it has ended.
  };

  // Runs `function` on worker 0, with the job of that directory to itself.
  template <typename Function>
  auto with_job(const std::string& directory, Function function);
  Result<BackupPlan> adapt_plan(const std::string& directory, const BackupPlan& ordered);
  void stop_when_abandoned(Job& job);

  io::Environment& environment_;
  const std::unique_ptr<BlobStore> blobs_;
  ArchiveCache* archive_cache_ = nullptr;  // Only a server has one.
  std::map<std::string, Job> jobs_;
  io::TaskGroup tasks_;
};

// One repository for each of the location's servers, or else the local one. Calls to a server or a bucket are repeated
// for `patience`.
Result<Destination> open_destination(io::Environment& environment, const std::string& location,
                                     io::Duration patience);

}  // namespace spillway::backup
