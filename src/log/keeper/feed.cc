#include "log/keeper/feed.h"

#include <algorithm>
#include <mutex>

#include "base/check.h"
#include "io/tasks/run_task.h"
#include "log/groups.h"
#include "log/wire.h"

namespace spillway::log {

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

Status Feed::read(Lsn from, std::string& groups, io::Deadline deadline) {
  Status status;
  io::TaskGroup on_keeper(environment_);
  on_keeper.spawn_on(keeper_worker_, [&] { status = read_on_keeper(from, groups, deadline); });
  on_keeper.join();
  return status;
}

// A store that is being seeded asks for copies as recent as the log that it has applied, so it must not
// get ahead of what a keeper will remember after a power cut. Example: it has applied up to 9, but every
// keeper has saved only that 8 is durable. Its peer stays at 8 until a writer has a majority again, and
// that takes the vote of this node, which gets it only when its copy is done.
Lsn Feed::readable_end() const {
  const Lsn durable = replica_.durable();
  return is_store_being_seeded() ? std::min(durable, replica_.saved_durable()) : durable;
}

Status Feed::read_on_keeper(Lsn from, std::string& groups, io::Deadline deadline) {
  groups.clear();
  for (;;) {
    Lsn durable{};
    RETURN_IF_ERROR(
        replica_.progress().wait_until(deadline, [&] { return (durable = readable_end()) > from; }));
    if (from < replica_.start()) {
      return error(Code::not_found, "the log at {} is freed; it starts at {}", from, replica_.start());
    }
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
