#include "txn/history/cache_file.h"

#include "base/memory_account.h"
#include "io/tasks/clock.h"
#include "io/tasks/preemption.h"

namespace spillway::txn {
namespace {

constexpr io::Duration longest_append = std::chrono::milliseconds(500);

}  // namespace

Result<uint64_t> CacheFile::append(Bytes bytes) {
  const ChargedTo nobody(nullptr);  // A simulated disk keeps the file on the heap.
  const io::Deadline deadline = io::after(longest_append);
  const auto check = [&] {
    return io::now() < deadline ? Status() : error(Code::io_error, "the disk is too slow for a cache");
  };
  const io::InterruptScope impatient(check);  // CF2.
  ASSIGN_OR_RETURN(const uint64_t free_bytes, space_.disk_.free_bytes(space_.directory_));
  if (space_.used_bytes_ + bytes.size() > free_bytes / 7) {
    return error(Code::disk_full, "the caches of old rows have their share of the disk");
  }
  if (!file_) {
    ASSIGN_OR_RETURN(std::unique_ptr<io::File> file, space_.disk_.open_temporary(space_.directory_));
    file_.emplace(std::move(file));
  }
  const uint64_t offset = file_->size();
  taken_bytes_ += bytes.size();
  space_.used_bytes_ += bytes.size();
  RETURN_IF_ERROR(file_->append(bytes));
  return offset;
}

void CacheFile::clear() {
  if (!file_) return;
  file_.reset();
  space_.used_bytes_ -= std::exchange(taken_bytes_, 0);
}

}  // namespace spillway::txn
