#include "pgwire/dormant/wake_queue.h"

#include <mutex>

#include "io/tasks/preemption.h"

namespace spillway::pgwire {
namespace {

// What is left of a user's share. A session that is awake must still be able to grow (N4).
constexpr size_t room_to_stay_awake_bytes = 40 * MiB;
constexpr size_t room_to_wake_bytes = 32 * MiB;
// What is left of the process's budget.
constexpr size_t room_to_resume_bytes = 56 * MiB;
constexpr size_t room_for_requests_bytes = 32 * MiB;

constexpr io::Duration between_looks_for_room = std::chrono::milliseconds(1);
// Longer than a takeover, or an idle session's time until it sleeps.
constexpr io::Duration patience_for_room = std::chrono::seconds(5);
constexpr io::Duration between_wakes_without_room = std::chrono::milliseconds(10);
// Those that have been given a task are not charged before they run.
constexpr size_t most_wakes_in_a_turn = 128;
constexpr size_t most_idle_resumptions_in_a_turn = 2;  // WQ3.
constexpr size_t most_idle_hosts = 512;
constexpr io::Duration life_of_an_idle_host = std::chrono::seconds(2);

bool process_has_room(size_t bytes) {
  return MemoryAccount::bytes_of_process() + bytes <= raw(MemoryNeed::vital);
}

}  // namespace

bool WakeQueue::should_make_room(const MemoryAccount& account) {
  return !account.has_small_room(room_to_stay_awake_bytes);
}

bool WakeQueue::has_room_for_requests() { return process_has_room(room_for_requests_bytes); }

bool RoomGate::lets_pass(bool has_room) {
  if (has_room) {
    opens_at_.reset();
    return true;
  }
  if (!opens_at_) opens_at_ = io::after(patience_for_room);
  if (io::now() < *opens_at_) return false;
  opens_at_ = io::after(between_wakes_without_room);
  return true;
}

WakeLane& WakeQueue::lane_of(const std::shared_ptr<UserMemory>& user) {
  const ChargedTo nobody(nullptr);
  WakeLane& lane = lanes_[user.get()];
  if (!lane.account) lane.account = MemoryAccount::open(user);
  return lane;
}

void WakeQueue::move(DormantSession& session, DormantSession::Handle& to) {
  WakeLane& lane = session.lane_;
  called_count_ -= session.list_ == &lane.called ? 1 : 0;
  to.splice(to.end(), *session.list_, session.position_);
  session.list_ = &to;
  if (&to != &lane.called) return;
  ++called_count_;
  const ChargedTo nobody(nullptr);
  if (!std::exchange(lane.is_in_line, true)) called_lanes_.push_back(&lane);
  has_work_.wake();
}

DormantSession::Handle WakeQueue::take_first(DormantSession::Handle& list) {
  DormantSession::Handle handle;
  move(list.front(), handle);
  handle.front().list_ = nullptr;
  return handle;
}

void WakeQueue::keep(DormantSession::Handle handle) {
  DormantSession& session = handle.front();
  if (session.deadline_ != io::no_deadline) {
    const auto place = deadlines_.emplace(session.deadline_, session.backend_id(), &session).first;
    if (place == deadlines_.begin()) has_work_.wake();
  }
  const std::lock_guard guard(latch_);
  session.list_ = &handle;
  session.position_ = handle.begin();
  move(session, session.is_called_ ? session.lane_.called : asleep_);
}

void WakeQueue::call(DormantSession& session) {
  const std::lock_guard guard(latch_);
  session.is_called_ = true;
  if (session.list_ == &asleep_) move(session, session.lane_.called);
}

// Later, since its trunk may be going through its streams.
void WakeQueue::drop(DormantSession& session) {
  const std::lock_guard guard(latch_);
  session.is_called_ = true;
  if (session.list_ != nullptr) move(session, gone_);
  has_work_.wake();
}

void WakeQueue::add_resumption(size_t bytes, bool may_wait, Job job) {
  std::deque<Resumption>& queue = may_wait ? idle_resumptions_ : resumptions_;
  queue.push_back({.job = std::move(job)});
  queue.back().memory.resize(bytes);
  resumption_bytes_ += bytes;
  has_work_.wake();
}

void WakeQueue::forget_deadline(DormantSession& session) {
  deadlines_.erase({session.deadline_, session.backend_id(), &session});
}

void WakeQueue::run(io::TaskGroup& hosts, Wake wake) {
  wake_ = std::move(wake);
  while (!io::is_cancelled()) {
    has_work_.reset();
    drop_those_that_have_gone();
    io::Deadline deadline = call_those_that_have_timed_out();
    size_t begun = 0;
    while (begun < most_wakes_in_a_turn) {
      const bool has_woken = wake_next(hosts);
      if (!resume_next(hosts, resumptions_) && !has_woken) break;
      ++begun;
    }
    size_t idle_ones = 0;
    while (idle_ones < most_idle_resumptions_in_a_turn && resume_next(hosts, idle_resumptions_)) ++idle_ones;
    if (begun == most_wakes_in_a_turn || idle_ones == most_idle_resumptions_in_a_turn) {
      io::yield();
      continue;
    }
    if (waiting_count() > 0 || resumption_bytes_ > 0)
      deadline = std::min(deadline, io::after(between_looks_for_room));
    has_work_.wait(deadline).ignore();
  }
}

void WakeQueue::drop_those_that_have_gone() {
  while (true) {
    std::unique_lock lock(latch_);
    if (gone_.empty()) return;
    DormantSession::Handle handle = take_first(gone_);
    lock.unlock();
    forget_deadline(handle.front());
    handle.clear();
    io::preemption_point().ignore();
  }
}

io::Deadline WakeQueue::call_those_that_have_timed_out() {
  for (; !deadlines_.empty(); deadlines_.erase(deadlines_.begin())) {
    const auto& [deadline, id, session] = *deadlines_.begin();
    if (deadline > io::now()) return deadline;
    call(*session);
  }
  return io::no_deadline;
}

bool WakeQueue::wake_next(io::TaskGroup& hosts) {
  std::unique_lock lock(latch_);
  for (size_t lanes = called_lanes_.size(); lanes > 0; --lanes) {
    WakeLane& lane = *called_lanes_.front();
    called_lanes_.pop_front();
    lane.is_in_line = !lane.called.empty();
    if (!lane.is_in_line) continue;
    called_lanes_.push_back(&lane);
    if (!lane.gate.lets_pass(lane.account->has_small_room(room_to_wake_bytes))) continue;
    DormantSession::Handle handle = take_first(lane.called);
    lock.unlock();
    forget_deadline(handle.front());
    wakes.add();
    begin(hosts, [this, handle = std::move(handle)](Host& host) mutable { wake_(std::move(handle), host); });
    return true;
  }
  return false;
}

bool WakeQueue::resume_next(io::TaskGroup& hosts, std::deque<Resumption>& queue) {
  if (queue.empty() || !resumption_gate_.lets_pass(process_has_room(room_to_resume_bytes))) return false;
  resumption_bytes_ -= queue.front().memory.bytes();
  begin(hosts, std::move(queue.front().job));
  queue.pop_front();
  return true;
}

void WakeQueue::begin(io::TaskGroup& hosts, Job job) {
  if (idle_hosts_.empty()) {
    hosts.spawn([this, job = std::move(job)]() mutable { serve_as_host(std::move(job)); },
                io::StackSize::large);
    return;
  }
  idle_hosts_.back()->job = std::move(job);
  idle_hosts_.back()->has_job.wake();
  idle_hosts_.pop_back();
}

// A new task would have to touch its stack, and give most of that back to the system.
void WakeQueue::serve_as_host(Job job) {
  Host host;
  IdleHost idle{.job = std::move(job)};
  while (idle.job) {
    std::exchange(idle.job, nullptr)(host);
    if (idle_hosts_.size() == most_idle_hosts) return;
    idle_hosts_.push_back(&idle);
    idle.has_job.wait(io::after(life_of_an_idle_host)).ignore();
    idle.has_job.reset();
  }
  std::erase(idle_hosts_, &idle);
}

void WakeQueue::clear() {
  deadlines_.clear();
  resumptions_.clear();
  idle_resumptions_.clear();
  resumption_bytes_ = 0;
  std::vector<DormantSession::Handle*> lists{&asleep_, &gone_};
  for (auto& [user, lane] : lanes_) lists.push_back(&lane.called);
  DormantSession::Handle all;
  const std::lock_guard guard(latch_);
  for (DormantSession::Handle* list : lists) {
    while (!list->empty()) all.splice(all.end(), take_first(*list));
  }
}

size_t WakeQueue::dormant_count() const {
  const std::lock_guard guard(latch_);
  return asleep_.size() + called_count_;
}

size_t WakeQueue::waiting_count() const {
  const std::lock_guard guard(latch_);
  return called_count_;
}

}  // namespace spillway::pgwire
