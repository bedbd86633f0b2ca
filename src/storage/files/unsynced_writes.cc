#include "storage/files/unsynced_writes.h"

#include <mutex>

#include "base/checksum.h"

namespace spillway::storage {

Status UnsyncedWrites::write(uint64_t offset, Bytes bytes) {
  const uint32_t checksum = crc32c(bytes);
  std::unique_lock lock(latch_);
  if (are_in_doubt_) return error(Code::disk_full, "the last sync has found the disk full");
  ++under_way_;
  lock.unlock();
  Status written = file_.write(offset, bytes);
  lock.lock();
  --under_way_;
  if (written.ok()) writes_[offset] = {next_serial_++, static_cast<uint32_t>(bytes.size()), checksum};
  return written;
}

void UnsyncedWrites::forget(uint64_t from, uint64_t until) {
  const std::lock_guard lock(latch_);
  writes_.erase(writes_.lower_bound(from), writes_.lower_bound(until));
}

Status UnsyncedWrites::sync() {
  std::unique_lock lock(latch_);
  if (are_in_doubt_ && under_way_ > 0) return error(Code::disk_full, "writes are still under way");  // UW1.
  const uint64_t first_uncovered = next_serial_;
  const Writes doubted = are_in_doubt_ ? writes_ : Writes();
  lock.unlock();
  for (const auto& [offset, write] : doubted) RETURN_IF_ERROR(write_again(offset, write));
  Status synced = file_.sync();
  lock.lock();
  are_in_doubt_ = !synced.ok();
  if (synced.ok())
    absl::erase_if(writes_, [&](const auto& entry) { return entry.second.serial < first_uncovered; });
  return synced;
}

Status UnsyncedWrites::write_again(uint64_t offset, const Write& write) {
  io::AlignedBuffer buffer(write.size);
  RETURN_IF_ERROR(file_.read(offset, buffer.span()));
  if (crc32c(buffer.bytes()) == write.checksum) return file_.write(offset, buffer.bytes());
  const std::lock_guard lock(latch_);
  return writes_.contains(offset) ? error(Code::io_error, "the full disk has lost a write") : Status();
}

}  // namespace spillway::storage
