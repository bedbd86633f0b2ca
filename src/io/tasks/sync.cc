#include "io/tasks/sync.h"

#include <mutex>

namespace spillway::io {

void Mutex::lock() {
  std::unique_lock held(latch_);
  if (std::exchange(locked_, true)) waiters_.wait_ignoring_cancellation(held);
}

Status Mutex::lock_until(Deadline deadline) {
  std::unique_lock held(latch_);
  return std::exchange(locked_, true) ? waiters_.wait(held, deadline) : Status();
}

bool Mutex::try_lock() {
  const std::lock_guard held(latch_);
  return !std::exchange(locked_, true);
}

// The lock passes straight to the first waiter, who is urgent because the others queue behind it.
void Mutex::unlock() {
  const std::lock_guard held(latch_);
  locked_ = waiters_.wake_one(Urgency::urgent);
}

Status Semaphore::acquire(size_t permits, Deadline deadline) {
  Request request;
  request.permits = permits;
  std::unique_lock held(latch_);
  requests_.push_back(request);
  grant_requests();
  if (request.granted.woken()) return {};

  held.unlock();
  Status status = request.granted.wait(deadline);
  held.lock();
  if (request.granted.woken()) return {};
  requests_.erase(request);
  grant_requests();  // Smaller requests may have been waiting behind this one.
  return status;
}

void Semaphore::release(size_t permits) {
  const std::lock_guard held(latch_);
  available_ += permits;
  grant_requests();
}

size_t Semaphore::available() const {
  const std::lock_guard held(latch_);
  return available_;
}

void Semaphore::grant_requests() {
  while (!requests_.empty() && requests_.first()->permits <= available_) {
    Request& request = *requests_.first();
    available_ -= request.permits;
    requests_.erase(request);
    request.granted.wake();
  }
}

// Whoever saw is_set() may destroy the event while set() still holds the latch.
Event::~Event() { const std::lock_guard held(latch_); }

void Event::set() {
  const std::lock_guard held(latch_);
  set_.store(true, std::memory_order_release);
  waiters_.wake_all();
}

void Event::reset() { set_.store(false, std::memory_order_release); }

Status Event::wait(Deadline deadline) {
  std::unique_lock held(latch_);
  return is_set() ? Status() : waiters_.wait(held, deadline);
}

}  // namespace spillway::io
