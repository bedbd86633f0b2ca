#include "memory/outbox.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace spillway::memory {
namespace {

constexpr size_t bytes_kept_for_fetches = 256 * KiB;
constexpr size_t bytes_preloaded_ahead = 2 * cache_line_bytes;
constexpr size_t max_spare_requests = 4;
constexpr size_t max_deferred_fetches = 16 * 1024;

constinit thread_local Outbox::Burst* open_burst = nullptr;

bool is_full(const Request& request) {
  return request.operations.size() >= max_request_bytes || request.fetches >= max_fetches_per_request;
}

}  // namespace

Outbox::Burst::Burst() { CHECK(std::exchange(open_burst, this) == nullptr); }

Outbox::Burst::~Burst() {
  open_burst = nullptr;
  for (Outbox* outbox : outboxes_) outbox->hurry_if_deferred_can_go(std::unique_lock(outbox->latch_));
}

bool Outbox::add(const Operation& operation) {
  const bool is_fetch = operation.action == Action::fetch;
  {
    const std::lock_guard lock(latch_);
    const size_t limit = limits_.backlog_bytes + (is_fetch ? bytes_kept_for_fetches : 0);
    if (!is_open_ || backlog_bytes_ >= limit) return false;
    const Request& request = append(operation);
    const Haste haste = is_fetch || is_full(request) ? Haste::hurried : Haste::unhurried;
    if (haste <= this->haste()) return true;
    haste_.store(haste, std::memory_order_release);
  }
  sender_.wake(io::Urgency::urgent);
  return true;
}

bool Outbox::defer(const Operation& fetch) {
  CHECK(fetch.action == Action::fetch && fetch.body.empty());
  std::unique_lock lock(latch_);
  if (!is_open_ || deferred_.size() >= max_deferred_fetches) return false;
  deferred_.emplace_back(fetch).is_for_scan = true;
  if (open_burst == nullptr) {
    hurry_if_deferred_can_go(std::move(lock));
  } else if (std::ranges::count(open_burst->outboxes_, this) == 0) {
    open_burst->outboxes_.push_back(this);
  }
  return true;
}

// O6. A few wait for company, as long as an answer is still to come.
size_t Outbox::releasable_fetches() const {
  if (end_of_pause_ != io::no_deadline || unanswered_deferred_ >= limits_.deferred_fetches) return 0;
  const size_t count = std::min(deferred_.size(), limits_.deferred_fetches - unanswered_deferred_);
  return unanswered_deferred_ == 0 || 2 * count >= limits_.deferred_fetches ? count : 0;
}

void Outbox::hurry_if_deferred_can_go(std::unique_lock<Latch> lock) {
  if (releasable_fetches() == 0 || haste() == Haste::hurried) return;
  haste_.store(Haste::hurried, std::memory_order_release);
  lock.unlock();
  sender_.wake(io::Urgency::urgent);
}

std::deque<Operation> Outbox::withdraw_deferred() {
  const std::lock_guard lock(latch_);
  return std::exchange(deferred_, {});
}

void Outbox::set_limits(const Limits& limits) {
  const std::lock_guard lock(latch_);
  limits_ = limits;
}

Status Outbox::flush(io::Deadline deadline) {
  std::unique_lock lock(latch_);
  const uint64_t closings = closings_;
  const uint64_t goal = answered_bytes_ + backlog_bytes_;
  while (is_open_ && closings_ == closings) {
    if (answered_bytes_ >= goal) return {};
    RETURN_IF_ERROR(flushers_.wait(lock, deadline));
  }
  return error(Code::unavailable, "the memory node is down");
}

void Outbox::count_as_answered(const Request& request) {
  std::unique_lock lock(latch_);
  unanswered_deferred_ -= request.deferred_fetches;
  backlog_bytes_ -= request.operations.size();
  answered_bytes_ += request.operations.size();
  flushers_.wake_all();
  hurry_if_deferred_can_go(std::move(lock));
}

Request& Outbox::append(const Operation& operation) {
  Request& request = open_request();
  const size_t bytes_before = request.operations.size();
  write_operation(request.operations, operation);
  // The sender has read this memory last, and the next latch would wait for the write to get it back.
  if (request.operations.size() + 2 * bytes_preloaded_ahead <= request.operations.capacity())
    spillway::preload(request.operations.data() + request.operations.size() + bytes_preloaded_ahead,
                      bytes_preloaded_ahead);
  if (operation.action == Action::fetch) request.tags.push_back(operation.tag);
  request.fetches += returns_bytes(operation.action) ? 1 : 0;
  backlog_bytes_.store(backlog_bytes_ + request.operations.size() - bytes_before, std::memory_order_relaxed);
  ends_[0].store(&request, std::memory_order_relaxed);
  ends_[1].store(request.operations.data() + request.operations.size(), std::memory_order_relaxed);
  ends_[2].store(request.tags.data() + request.tags.size(), std::memory_order_relaxed);
  return request;
}

Request& Outbox::open_request() {
  if (!gathered_.empty() && !is_full(gathered_.back())) return gathered_.back();
  if (spare_.empty()) return gathered_.emplace_back();
  Request& request = gathered_.emplace_back(std::move(spare_.back()));
  spare_.pop_back();
  request.operations.clear();
  request.tags.clear();
  request.fetches = request.deferred_fetches = 0;
  return request;
}

void Outbox::open() {
  const std::lock_guard lock(latch_);
  is_open_ = true;
}

void Outbox::close() {
  const std::lock_guard lock(latch_);
  is_open_ = false;
  ++closings_;
  flushers_.wake_all();
}

void Outbox::take(std::vector<Request>& gathered, std::vector<Request>& spent, io::Duration least_pause) {
  const std::lock_guard lock(latch_);
  if (end_of_pause_ != io::no_deadline && io::now() >= end_of_pause_) end_of_pause_ = io::no_deadline;
  const size_t count = releasable_fetches();
  for (size_t left = count; left > 0; --left, deferred_.pop_front())
    ++append(deferred_.front()).deferred_fetches;
  unanswered_deferred_ += count;
  if (const io::Duration pause = limits_.time_per_deferred_fetch * count; pause > io::Duration::zero())
    end_of_pause_ = io::after(std::max(pause, least_pause));
  gathered.swap(gathered_);
  haste_.store(Haste::empty, std::memory_order_release);
  while (!spent.empty() && spare_.size() < max_spare_requests) {
    spare_.push_back(std::move(spent.back()));
    spent.pop_back();
  }
}

}  // namespace spillway::memory
