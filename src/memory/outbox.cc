#include "memory/outbox.h"

#include <mutex>

namespace spillway::memory {
namespace {

constexpr size_t bytes_kept_for_fetches = 256 * KiB;
constexpr size_t max_spare_requests = 4;

bool is_full(const Request& request) {
  return request.operations.size() >= max_request_bytes || request.fetches >= max_fetches_per_request;
}

}  // namespace

bool Outbox::add(const Operation& operation) {
  const bool is_fetch = operation.action == Action::fetch;
  {
    const std::lock_guard lock(latch_);
    const size_t limit = backlog_limit_bytes_ + (is_fetch ? bytes_kept_for_fetches : 0);
    if (!is_open_ || backlog_bytes_ >= limit) return false;
    Request& request = open_request();
    write_operation(request.operations, operation);
    request.fetches += returns_bytes(operation.action) ? 1 : 0;
    backlog_bytes_ += operation.encoded_size();
    const Haste haste = is_fetch || is_full(request) ? Haste::hurried : Haste::unhurried;
    if (haste <= this->haste()) return true;
    haste_.store(haste, std::memory_order_release);
  }
  sender_.wake(io::Urgency::urgent);
  return true;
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
  const std::lock_guard lock(latch_);
  backlog_bytes_ -= request.operations.size();
  answered_bytes_ += request.operations.size();
  flushers_.wake_all();
}

Request& Outbox::open_request() {
  if (!gathered_.empty() && !is_full(gathered_.back())) return gathered_.back();
  if (spare_.empty()) return gathered_.emplace_back();
  Request& request = gathered_.emplace_back(std::move(spare_.back()));
  spare_.pop_back();
  request.operations.clear();
  request.fetches = 0;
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

void Outbox::take(std::vector<Request>& gathered, std::vector<Request>& spent) {
  const std::lock_guard lock(latch_);
  gathered.swap(gathered_);
  haste_.store(Haste::empty, std::memory_order_release);
  while (!spent.empty() && spare_.size() < max_spare_requests) {
    spare_.push_back(std::move(spent.back()));
    spent.pop_back();
  }
}

}  // namespace spillway::memory
