#include "log/tail.h"

#include <mutex>

#include "base/check.h"
#include "page/redo.h"

namespace spillway::log {
namespace {

// A keeper that keeps within the tail is sent the log by the writer, and need not burden its peers.
constexpr size_t bulk_allowance_divisor = 8;

uint64_t nanoseconds_of(io::Instant instant) {
  return std::max<int64_t>(instant.time_since_epoch().count(), 0);
}

}  // namespace

Tail::Reservation::~Reservation() {
  if (tail_ == nullptr) return;
  if (bytes_ > 0) tail_->admission_.release(bytes_);
  tail_->end_.wake_waiters();
}

Tail::Tail(Lsn start, size_t capacity_bytes)
    : TailView(start, capacity_bytes),
      admission_(start),
      bulk_pace_(durable_, admission_, capacity_bytes / bulk_allowance_divisor) {
  advance_durable(start);
}

size_t Tail::max_reservation_bytes() const { return std::min(capacity_bytes() / 4, page::max_group_bytes); }

Result<Tail::Reservation> Tail::reserve(size_t bytes, io::Deadline deadline) {
  if (bytes > max_reservation_bytes()) {
    return error(Code::too_large, "{} bytes of redo are more than one group may hold", bytes);
  }
  const io::Instant asked_at = io::now();
  const size_t tick_bytes = bytes_of_due_tick(asked_at);
  RETURN_IF_ERROR(admission_.acquire(bytes + tick_bytes, deadline));
  if (tick_bytes > 0) tick_unless_fresh(asked_at);
  return Reservation(*this, bytes);
}

std::optional<Tail::Reservation> Tail::try_reserve(size_t bytes, io::Instant asked_at) {
  const size_t tick_bytes = bytes_of_due_tick(asked_at);
  if (bytes > max_reservation_bytes() || !admission_.acquire_at_once(bytes + tick_bytes)) return std::nullopt;
  if (tick_bytes > 0) tick_unless_fresh(asked_at);
  return Reservation(*this, bytes);
}

void Tail::preload_for_append() const {
  admission_.preload();
  ring_.preload_for_claim();
  end_.preload_for_raise();
}

size_t Tail::bytes_of_due_tick(io::Instant now) const {
  const bool is_due = ticked_at_.load(std::memory_order_acquire) <= now - page::tick_resolution;
  return is_due ? page::Tick::group_bytes : 0;
}

// The Writer is woken by the caller's reservation, so that the tick travels with the caller's group.
void Tail::tick_unless_fresh(io::Instant now) {
  const std::lock_guard guard(append_latch());
  if (bytes_of_due_tick(now) > 0) {
    write_tick();
  } else {
    admission_.release(page::Tick::group_bytes);
  }
}

void Tail::start_clock(page::ClusterTime inherited) {
  const std::lock_guard guard(append_latch());
  clock_.emplace(inherited, io::now());
  ticked_at_.store(io::Instant::min());
}

void Tail::set_agreed_offset(std::optional<io::Duration> offset) {
  const std::lock_guard guard(append_latch());
  if (clock_) clock_->set_agreed_offset(offset, io::now());
}

void Tail::tick_if_older_than(io::Duration age) {
  if (ticked_at_.load() > io::now() - age || !admission_.acquire_if_plentiful(page::Tick::group_bytes))
    return;
  {
    const std::lock_guard guard(append_latch());
    write_tick();
  }
  end_.wake_waiters();
}

void Tail::write_tick() {
  CHECK(clock_.has_value());
  const io::Instant now = io::now();
  const auto group = clock_->next(now).to_group();
  fill(claim_locked(group.size()), group);
  ticked_at_.store(now, std::memory_order_release);
}

Result<Tail::Reservation> Tail::reserve_spare(size_t bytes) {
  CHECK(bytes <= max_reservation_bytes());
  RETURN_IF_ERROR(admission_.acquire_spare(bytes));
  return Reservation(*this, bytes);
}

Lsn Tail::claim_locked(size_t bytes) {
  const Lsn start = end();
  ring_.claim(start, bytes);
  end_.raise_alone_to(raw(start + bytes));
  return start;
}

Result<Lsn> Tail::claim(Reservation& reservation, size_t bytes, const Allow* allow, size_t groups) {
  CHECK(reservation.tail_ == this && bytes <= reservation.bytes_);  // R10.
  groups_.add(groups);
  const std::lock_guard guard(append_latch());
  if (allow != nullptr) RETURN_IF_ERROR((*allow)(end()));
  reservation.bytes_ -= bytes;
  return claim_locked(bytes);
}

Lsn Tail::append(Reservation& reservation, Bytes group) {
  const Lsn start = *claim(reservation, group.size(), nullptr);
  fill(start, group);
  return start;
}

Result<Lsn> Tail::append_if(Reservation& reservation, Bytes group, Allow allow) {
  ASSIGN_OR_RETURN(const Lsn start, claim(reservation, group.size(), &allow));
  fill(start, group);
  return start;
}

Status Tail::confirm(Lsn lsn, io::Deadline deadline) {
  const uint64_t asked_at_ns = nanoseconds_of(io::now());
  RETURN_IF_ERROR(wait_durable(lsn, deadline));
  RETURN_IF_ERROR(explain(lease_expiry_ns_.wait_for(asked_at_ns + 1, deadline)));
  return failure();
}

bool Tail::is_cut_off() const {
  constexpr io::Duration longest_stall = std::chrono::milliseconds(500);
  return lease_expiry_ns_.value() + longest_stall.count() < nanoseconds_of(io::now());
}

void Tail::advance_durable(Lsn position) {
  CHECK(position <= end() && oldest() <= durable());  // T1.
  if (has_failed()) return;
  durable_.raise_to(raw(position));
  durable_.wake_waiters();
  // Half the ring at most is undurable, so that the other half is there for snapshots.
  admission_.set_buffer_limit(position + capacity_bytes() / 2);
}

void Tail::extend_lease(io::Instant expiry) {
  lease_expiry_ns_.raise_to(nanoseconds_of(expiry));
  lease_expiry_ns_.wake_waiters();
}

void Tail::fail(const Status& reason) {
  if (!set_failure(reason)) return;
  admission_.refuse_for_ever(reason);
  lease_expiry_ns_.abandon();
}

void Tail::report(MetricsVisitor& visitor) const {
  admission_.report(visitor);
  bulk_pace_.report(visitor);
}

}  // namespace spillway::log
