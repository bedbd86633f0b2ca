#include "io/real/file_upkeep.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>

#include "base/memory_account.h"
#include "base/units.h"
#include "io/tasks/task.h"

namespace spillway::io {
namespace {

// Each is a few tenths of a millisecond, of the disk and of a core.
constexpr uint64_t write_back_step_bytes = 512 * KiB;
constexpr uint64_t cut_step_bytes = 2 * MiB;
constexpr Duration rest = std::chrono::milliseconds(1);
constexpr size_t most_disposals = 64;
constexpr size_t most_writes = 64 * 1024;

}  // namespace

struct FileUpkeep::Chores {
  struct Write {
    std::weak_ptr<Descriptor> file;
    const Descriptor* identity;
    uint64_t offset;
    uint64_t bytes;
    Instant due;
  };
  struct Disposal {
    SharedFile file;
    uint64_t size;
  };

  // Until nothing is left.
  void work() {
    std::unique_lock lock(mutex);
    // In a task only if the system has refused the thread (BC1).
    while (!is_closed && !in_task() && (!writes.empty() || !disposals.empty())) {
      std::optional<Disposal> cut = take_cut();
      const std::optional<Write> write = take_due_write();
      lock.unlock();
      // If these fail, the kernel does the work in its own way.
      if (cut) std::ignore = ftruncate(cut->file->number(), static_cast<off_t>(cut->size));
      cut.reset();
      if (const SharedFile file = write ? write->file.lock() : nullptr; write && file) {
        sync_file_range(file->number(), static_cast<off_t>(write->offset), static_cast<off_t>(write->bytes),
                        SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
      }
      std::this_thread::sleep_for(rest);
      lock.lock();
    }
    is_working = false;
    const std::deque<Disposal> left_over = std::exchange(disposals, {});
    lock.unlock();
  }

  std::optional<Disposal> take_cut() {
    if (disposals.empty()) return std::nullopt;
    // Longer steps for a longer queue, so that space is freed as fast as sorts can take it.
    Disposal& first = disposals.front();
    first.size -= std::min(first.size, cut_step_bytes * disposals.size());
    const Disposal cut = first;
    if (cut.size == 0) disposals.pop_front();
    return cut;
  }

  std::optional<Write> take_due_write() {
    while (!writes.empty() && writes.front().file.expired()) writes.pop_front();
    if (writes.empty() || writes.front().due > now()) return std::nullopt;
    const Write write = writes.front();
    writes.pop_front();
    return write;
  }

  bool try_extend_write(const Descriptor* file, uint64_t offset, uint64_t bytes) {
    constexpr ptrdiff_t writers_at_once = 32;
    const auto end = writes.rbegin() + std::min(std::ssize(writes), writers_at_once);
    const auto last = std::ranges::find(writes.rbegin(), end, file, &Write::identity);
    if (last == end || last->offset + last->bytes != offset || last->bytes + bytes > write_back_step_bytes)
      return false;
    last->bytes += bytes;
    return true;
  }

  const Duration write_back_delay;
  std::mutex mutex;
  std::deque<Write> writes;  // Oldest first.
  std::deque<Disposal> disposals;
  bool is_working = false;
  bool is_closed = false;
};

FileUpkeep::FileUpkeep(Duration write_back_delay) : chores_(std::make_shared<Chores>(write_back_delay)) {}

FileUpkeep::~FileUpkeep() {
  const std::lock_guard lock(chores_->mutex);
  chores_->is_closed = true;
}

void FileUpkeep::note_write(const SharedFile& file, uint64_t offset, uint64_t bytes) {
  const ChargedTo nobody(nullptr);  // The queue outlives the statement.
  {
    const std::lock_guard lock(chores_->mutex);
    if (chores_->try_extend_write(file.get(), offset, bytes) || chores_->writes.size() >= most_writes) return;
    chores_->writes.push_back({file, file.get(), offset, bytes, after(chores_->write_back_delay)});
  }
  start_if_idle();
}

void FileUpkeep::dispose_of(SharedFile file, uint64_t size) {
  const ChargedTo nobody(nullptr);
  {
    const std::lock_guard lock(chores_->mutex);
    if (size <= cut_step_bytes || chores_->disposals.size() >= most_disposals) return;  // FU3.
    chores_->disposals.push_back({std::move(file), size});
  }
  start_if_idle();
}

void FileUpkeep::start_if_idle() {
  std::unique_lock lock(chores_->mutex);
  if (std::exchange(chores_->is_working, true)) return;
  lock.unlock();
  thread_.start([chores = chores_] { chores->work(); });
}

}  // namespace spillway::io
