#include "sql/catalog/floor_saves.h"

#include "io/tasks/clock.h"
#include "io/tasks/task.h"

namespace spillway::sql {
namespace {

constexpr std::chrono::seconds longest_wait{1};              // FS1.
constexpr std::chrono::milliseconds rest_between_saves{25};  // FS2.

}  // namespace

void FloorSaves::note_raise() {
  const std::lock_guard lock(mutex_);
  ++raises_;
  waiters_.wake_all();
}

void FloorSaves::wait() {
  const io::Deadline deadline = io::after(longest_wait);
  std::unique_lock lock(mutex_);
  const uint64_t awaited = raises_;
  while (is_served_ && saved_raises_ < awaited && io::now() < deadline) {
    if (io::is_cancelled()) {
      // Unbounded: a save has deadlines of its own, and its end wakes us, as does the end of serve().
      waiters_.wait_ignoring_cancellation(lock);
    } else {
      waiters_.wait(lock, deadline).ignore();
    }
  }
}

void FloorSaves::serve(absl::FunctionRef<void()> save) {
  std::unique_lock lock(mutex_);
  is_served_ = true;
  while (!io::is_cancelled()) {
    if (saved_raises_ == raises_) {
      // Unbounded: it waits for work.
      waiters_.wait(lock, io::no_deadline).ignore();
      continue;
    }
    const uint64_t saving = raises_;
    lock.unlock();
    save();
    lock.lock();
    saved_raises_ = saving;
    waiters_.wake_all();
    lock.unlock();
    io::sleep_for(rest_between_saves).ignore();
    lock.lock();
  }
  is_served_ = false;
  waiters_.wake_all();
}

}  // namespace spillway::sql
