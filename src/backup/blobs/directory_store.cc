#include "backup/blobs/directory_store.h"

#include <cerrno>
#include <cstring>

namespace spillway::backup {
namespace {

constexpr const char* draft_suffix = ".new";

class FileReader final : public BlobReader {
 public:
  FileReader(std::unique_ptr<io::File> file, uint64_t size) : file_(std::move(file)), size_(size) {}

  uint64_t size() const override { return size_; }
  Status read_many(std::span<const io::ReadRequest> requests) override {
    for (const auto& [offset, buffer] : requests) RETURN_IF_ERROR(file_->read(offset, buffer));
    return {};
  }

 private:
  const std::unique_ptr<io::File> file_;
  const uint64_t size_;
};

// It writes past the kernel's cache. Otherwise gigabytes would gather there, and reach the disk in a burst
// behind which a commit's sync has to wait.
class DraftWriter final : public BlobWriter {
 public:
  DraftWriter(io::Disk& disk, std::string path, std::unique_ptr<io::File> draft)
      : disk_(disk), path_(std::move(path)), draft_(std::move(draft)) {}

  Status append(Bytes blocks) override {
    RETURN_IF_ERROR(draft_->write(written_, blocks));
    written_ += blocks.size();
    return {};
  }

  Status finish() override {
    RETURN_IF_ERROR(draft_->sync());  // BB1.
    return disk_.rename(path_ + draft_suffix, path_);
  }

 private:
  io::Disk& disk_;
  const std::string path_;
  const std::unique_ptr<io::File> draft_;
  uint64_t written_ = 0;
};

}  // namespace

Result<std::vector<std::string>> DirectoryStore::list(const std::string& directory) {
  Result<std::vector<std::string>> names = disk_.list(directory);
  // It has the same code as a disk that fails. To open the path instead would hang on a named pipe.
  if (names.status().message().ends_with(std::strerror(ENOTDIR)))
    return error(Code::not_found, "{}", names.status().message());
  return names;
}

Result<std::unique_ptr<BlobReader>> DirectoryStore::open(const std::string& path) {
  ASSIGN_OR_RETURN(std::unique_ptr<io::File> file, disk_.open(path, {.read_only = true}));
  ASSIGN_OR_RETURN(const uint64_t size, file->size());
  return std::unique_ptr<BlobReader>(std::make_unique<FileReader>(std::move(file), size));
}

Result<std::unique_ptr<BlobWriter>> DirectoryStore::create(const std::string& path, bool /*is_new*/) {
  ASSIGN_OR_RETURN(auto draft, disk_.open(path + draft_suffix, {.create = true, .direct = true}));
  ASSIGN_OR_RETURN(const uint64_t left_over, draft->size());
  if (left_over != 0) RETURN_IF_ERROR(draft->truncate(0));
  return std::unique_ptr<BlobWriter>(std::make_unique<DraftWriter>(disk_, path, std::move(draft)));
}

Status DirectoryStore::sync(const std::string& path) {
  ASSIGN_OR_RETURN(const std::unique_ptr<io::File> file, disk_.open(path, {}));
  return file->sync();
}

Status DirectoryStore::remove(const std::string& path) {
  const Status removed = disk_.remove(path);
  return removed.is(Code::not_found) ? Status() : removed;
}

bool is_draft(std::string_view name) { return name.ends_with(draft_suffix); }

}  // namespace spillway::backup
