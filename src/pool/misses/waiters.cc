#include "pool/misses/waiters.h"

#include <utility>

#include "io/tasks/interruptible.h"

namespace spillway::pool {

Status Waiters::wait(PageId id, std::unique_lock<PageLatch> page_latch, io::Deadline deadline) {
  Bucket& bucket = bucket_of(id);
  Waiter waiter{.id = id};
  std::unique_lock lock(bucket.latch);
  bucket.waiters.push_back(waiter);
  lock.unlock();
  page_latch.unlock();
  const Status waited =
      io::wait_interruptibly(deadline, [&](io::Deadline until) { return waiter.wakeup.wait(until); });
  if (waited.ok()) return std::move(waiter.outcome);
  lock.lock();
  if (!waiter.wakeup.woken()) bucket.waiters.erase(waiter);
  return waited.with_context(fmt::format("waiting for page {}", id));
}

void Waiters::wake_all(PageId id, const Status& outcome) {
  Bucket& bucket = bucket_of(id);
  const std::lock_guard lock(bucket.latch);
  for (Waiter* next = bucket.waiters.first(); next != nullptr;) {
    Waiter& waiter = *std::exchange(next, next->next);
    if (waiter.id != id) continue;
    bucket.waiters.erase(waiter);
    waiter.outcome = outcome;
    waiter.wakeup.wake();
  }
}

}  // namespace spillway::pool
