#include "log/keeper/feed.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/tasks/run_task.h"
#include "log/groups.h"
#include "log/wire.h"

namespace spillway::log {
namespace {

// For the node's own store, the others, and a standby.
constexpr size_t most_idle_buffers = 3;

}  // namespace

Feed::Feed(io::Environment& environment, Replica& replica)
    : environment_(environment), replica_(replica), keeper_worker_(io::worker_index()) {
  publish();
}

void Feed::publish() {
  oldest_ = replica_.start();
  admitted_ = replica_.acceptor().standing() == Standing::admitted;
  Members peers = replica_.acceptor().peers();
  const std::lock_guard guard(latch_);
  peers_.swap(peers);
  lineage_ = replica_.acceptor().state().lineage;
}

Lineage Feed::lineage() const {
  const std::lock_guard guard(latch_);
  return lineage_;
}

StoreProgress Feed::progress() const {
  const std::lock_guard guard(latch_);
  return progress_;
}

void Feed::report(const StoreProgress& progress) {
  const std::lock_guard guard(latch_);
  progress_ = progress;
}

std::vector<io::Address> Feed::peers() const {
  const std::lock_guard guard(latch_);
  return peers_;
}

Lsn Feed::durable() const {
  return io::run_task(environment_, keeper_worker_, [this] { return replica_.durable(); });
}

Lsn Feed::held() const {
  return io::run_task(environment_, keeper_worker_, [this] { return replica_.synced(); });
}

std::string Feed::read_held(Lsn from, Lsn until) {
  return io::run_task(environment_, keeper_worker_, [&] { return replica_.read_held(from, until); });
}

Status Feed::check_files() {
  return io::run_task(environment_, keeper_worker_, [this]() -> Status {
    const Status control = replica_.check_control_file();
    RETURN_IF_ERROR(replica_.segments().check_names());
    RETURN_IF_ERROR(replica_.check_cached_log());
    return control;
  });
}

// The keeper's worker, which commits wait for, only says where the log is. It reads the log itself if that yields
// no group: the first is then huge, or damaged.
Status Feed::read(Lsn from, std::string& groups, io::Deadline deadline) {
  groups.clear();
  ASSIGN_OR_RETURN(const LogFile::Loan loan,
                   io::run_task(environment_, keeper_worker_, [&]() -> Result<LogFile::Loan> {
                     ASSIGN_OR_RETURN(const Lsn durable, wait_for_log_after(from, deadline));
                     return replica_.lend(from, std::min(durable, from + batch_bytes));  // R1.
                   }));
  read_loan(loan, groups);
  groups.resize(whole_groups_size(groups));
  if (!groups.empty()) return {};
  return io::run_task(environment_, keeper_worker_, [&] { return read_on_keeper(from, groups, deadline); });
}

void Feed::read_loan(const LogFile::Loan& loan, std::string& out) {
  io::AlignedBuffer buffer;
  if (const std::lock_guard guard(latch_); loan.needs_disk() && !idle_buffers_.empty()) {
    buffer = std::move(idle_buffers_.back());
    idle_buffers_.pop_back();
  }
  loan.read(buffer, out);
  const std::lock_guard guard(latch_);
  if (buffer.size() > 0 && idle_buffers_.size() < most_idle_buffers)
    idle_buffers_.push_back(std::move(buffer));
}

// A store that is being seeded asks for copies as recent as the log that it has applied, so it must not
// get ahead of what a keeper will remember after a power cut. Example: it has applied up to 9, but every
// keeper has saved only that 8 is durable. Its peer stays at 8 until a writer has a majority again, and
// that takes the vote of this node, which gets it only when its copy is done.
Lsn Feed::readable_end() const {
  const Lsn durable = replica_.durable();
  return is_store_being_seeded() ? std::min(durable, replica_.saved_durable()) : durable;
}

Result<Lsn> Feed::wait_for_log_after(Lsn from, io::Deadline deadline) {
  Lsn durable{};
  RETURN_IF_ERROR(
      replica_.progress().wait_until(deadline, [&] { return (durable = readable_end()) > from; }));
  if (from >= replica_.start()) return durable;
  return error(Code::not_found, "the log at {} is freed; it starts at {}", from, replica_.start());
}

Status Feed::read_on_keeper(Lsn from, std::string& groups, io::Deadline deadline) {
  for (;;) {
    ASSIGN_OR_RETURN(const Lsn durable, wait_for_log_after(from, deadline));
    const Lsn until = std::min(durable, from + std::max(batch_bytes, first_group_size(groups)));
    const Lsn reached = replica_.read(from + groups.size(), until, groups);
    if (const size_t whole = whole_groups_size(groups); whole > 0) {
      CHECK(from + whole <= durable);  // R1.
      groups.resize(whole);
      return {};
    }
    if (reached < until) {
      RETURN_IF_ERROR(replica_.progress().wait(deadline));  // For the repair.
    } else if (first_group_size(groups) == 0 || reached == durable) {
      return error(Code::corrupt, "no group begins at position {} of the log", from);
    }
  }
}

}  // namespace spillway::log
