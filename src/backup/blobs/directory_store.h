// The BlobStore on this machine's disk. Its paths are the disk's.
#pragma once

#include "backup/blobs/blob_store.h"

namespace spillway::backup {

class DirectoryStore final : public BlobStore {
 public:
  explicit DirectoryStore(io::Disk& disk) : disk_(disk) {}

  bool is_bucket() const override { return false; }
  std::string describe(const std::string& path) const override { return path; }

  Result<std::vector<std::string>> list(const std::string& directory) override;
  Result<std::unique_ptr<BlobReader>> open(const std::string& path) override;
  Result<std::string> read(const std::string& path) override { return disk_.read_file(path); }

  Result<std::unique_ptr<BlobWriter>> create(const std::string& path, bool is_new) override;
  Status touch(const std::string& path) override { return disk_.open(path, {.create = true}).status(); }
  Status append(const std::string& path, uint64_t offset, Bytes bytes) override {
    return disk_.append(path, offset, bytes);
  }
  Status sync(const std::string& path) override;
  Status rename(const std::string& from, const std::string& to) override { return disk_.rename(from, to); }

  Status remove(const std::string& path) override;
  Status erase(const std::string& path) override { return remove(path); }
  Status erase_removed(const std::string&) override { return {}; }

  Status create_directories(const std::string& directory) override {
    return disk_.create_directories(directory);
  }
  Status sync_directory(const std::string& directory) override { return disk_.sync_directory(directory); }
  Status remove_directory(const std::string& directory) override { return disk_.remove_directory(directory); }
  bool is_link(const std::string& path) override { return disk_.is_link(path); }

 private:
  io::Disk& disk_;
};

// Whether it is what a writer leaves behind when it is interrupted.
bool is_draft(std::string_view name);

}  // namespace spillway::backup
