#include "backup/rebuild/redo_spool.h"

#include <algorithm>

#include "backup/format/redo_segment.h"

namespace spillway::backup {
namespace {

constexpr size_t spool_write_bytes = 4 * MiB;

}  // namespace

Status RedoSpool::add(storage::ExtentId extent, const page::Record& record) {
  add_to_excerpt(record, redo_[extent].newest);
  bytes_in_memory_ += sizeof(Lsn) + record.encoded_size();
  return bytes_in_memory_ < memory_bytes_ ? Status()
                                          : spill().with_context("sorting redo in a temporary file");
}

Status RedoSpool::spill() {
  if (!file_) {
    ASSIGN_OR_RETURN(std::unique_ptr<io::File> file, disk_.open_temporary(directory_));
    file_ = std::make_unique<io::ScratchFile>(std::move(file));
  }
  std::string unwritten;
  const auto write = [&]() -> Status {
    RETURN_IF_ERROR(file_->append(unwritten));
    unwritten.clear();
    return {};
  };
  for (const storage::ExtentId extent : extents()) {
    ExtentRedo& redo = redo_[extent];
    if (redo.newest.empty()) continue;
    const std::string excerpt = std::exchange(redo.newest, {});
    redo.spills.push_back({file_->size() + unwritten.size(), static_cast<uint32_t>(excerpt.size())});
    unwritten += excerpt;
    if (unwritten.size() >= spool_write_bytes) RETURN_IF_ERROR(write());
  }
  bytes_in_memory_ = 0;
  return write();
}

std::vector<storage::ExtentId> RedoSpool::extents() const {
  std::vector<storage::ExtentId> ids;
  for (const auto& [id, redo] : redo_) ids.push_back(id);
  std::ranges::sort(ids);
  return ids;
}

uint64_t RedoSpool::bytes_of_extent(storage::ExtentId extent) const {
  const auto found = redo_.find(extent);
  if (found == redo_.end()) return 0;
  uint64_t bytes = found->second.newest.size();
  for (const Spill& spill : found->second.spills) bytes += spill.size;
  return bytes;
}

Status RedoSpool::replay(storage::ExtentId extent,
                         absl::FunctionRef<Status(const page::Record&)> apply) const {
  const auto found = redo_.find(extent);
  if (found == redo_.end()) return {};
  std::string excerpt;
  for (const Spill& spill : found->second.spills) {
    excerpt.resize(spill.size);
    const Status read = file_->read(spill.offset, excerpt);
    if (read.is(Code::corrupt)) {  // That would speak of the backup.
      return error(Code::io_error, "a temporary file in {} did not read back as it was written", directory_);
    }
    RETURN_IF_ERROR(read);
    RETURN_IF_ERROR(for_each_in_excerpt(excerpt, apply));
  }
  return for_each_in_excerpt(found->second.newest, apply);
}

}  // namespace spillway::backup
