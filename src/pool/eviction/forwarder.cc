#include "pool/eviction/forwarder.h"

#include <algorithm>
#include <array>

#include "base/preload.h"
#include "io/tasks/offload_workers.h"
#include "io/tasks/run_task.h"
#include "log/groups.h"

namespace spillway::pool {
namespace {

using namespace std::chrono_literals;
using memory::Holder;

// About 100 us of work, whether it is small records or whole pages.
constexpr size_t bytes_per_step = 256 * KiB;
constexpr size_t records_per_step = 512;
constexpr size_t records_preloaded_together = 32;
// W6. Less costs the log's writer hardly more than waking another thread would.
constexpr size_t least_offloaded_bytes = 128 * KiB;
// Nobody waits for this task, so it lets work gather.
constexpr io::Duration pause = 500us;

}  // namespace

Forwarder::Forwarder(io::Environment& environment, Directory& directory, log::TailView& tail,
                     memory::RemoteTier& remote, Counters& counters)
    : workers_(environment),
      directory_(directory),
      tail_(tail),
      remote_(remote),
      counters_(counters),
      position_(tail.durable()),
      tasks_(environment) {}

// Not among clients: there each step would wait for a queue of a hundred payments, and fall behind all
// workers' redo. Pages could then not be evicted, and at last the log would overtake us. Its steps are too
// short to endanger the lease (R11).
void Forwarder::start() {
  tasks_.spawn_on(io::reserved_worker_index, [this] { follow_log(); });
}

Status Forwarder::wait_for_lag(uint64_t most_bytes, io::Deadline deadline) const {
  while (lag_bytes() > most_bytes) {
    if (io::now() >= deadline) return error(Code::timed_out, "redo has yet to reach the memory nodes");
    RETURN_IF_ERROR(io::sleep_for(pause));
  }
  return {};
}

void Forwarder::follow_log() {
  // Unbounded: it waits for work.
  while (tail_.wait_durable(position() + 1, io::no_deadline).ok() && !io::is_cancelled()) {
    if (lag_bytes() < least_offloaded_bytes) {
      forward_durable();
    } else {
      io::run_task(workers_, io::forwarding_worker_index, [this] { forward_while_log_is_fast(); });
    }
  }
}

void Forwarder::forward_while_log_is_fast() {
  while (lag_bytes() >= least_offloaded_bytes && !io::is_cancelled()) forward_durable();
}

void Forwarder::forward_durable() {
  const Lsn durable = tail_.durable();
  if (!remote_.has_members()) position_.store(durable, std::memory_order_release);  // W4.
  for (Lsn from = position(); from < durable; from = position()) {
    if (!read_groups(from, durable)) {
      // The log has overtaken us. The copies that this leaves stale will fail their checks.
      counters_.unforwarded_bytes.add(durable - from);
      position_.store(durable, std::memory_order_release);
      break;
    }
    CHECK(from + groups_.size() <= durable);  // R1.
    forward_groups(from);
    position_.store(from + groups_.size(), std::memory_order_release);
    io::yield();
  }
  if (tail_.durable() - position() < bytes_per_step) io::sleep_for(pause).ignore();
}

// False if they have left the Tail.
bool Forwarder::read_groups(Lsn from, Lsn durable) {
  const auto read = [this](Lsn at, std::span<char> out) {
    return tail_.read(at, out) ? Status() : Status(Code::not_found, "the log has moved on");
  };
  return log::read_whole_groups(read, from, durable, bytes_per_step, groups_).ok();
}

void Forwarder::forward_groups(Lsn from) {
  page::RecordReader reader(groups_, from);
  std::array<page::Record, records_preloaded_together> records;
  for (size_t count = 1, total = 0; count > 0;) {
    // The entries of the pages were last written by the workers that committed.
    for (count = 0; count < records.size(); ++count) {
      const std::optional<page::Record> record = reader.next();
      if (!record) break;
      records[count] = *record;
      preload_shared(directory_.find(record->page));
    }
    for (const page::Record& record : std::span(records).first(count)) forward(record);
    if ((total += records.size()) % records_per_step == 0) io::yield();
  }
  CHECK_OK(reader.status());
}

// The page cannot be parked meanwhile, for it is not older than position().
void Forwarder::forward(const page::Record& record) {
  if (raw(record.page) >= Directory::max_pages) return;  // A note for storage, not a page of ours.
  // It is looked up each time, since submit() may suspend (D1).
  const auto believed = [&]() -> std::atomic<Holder>& { return directory_[record.page].holder; };
  Holder holder = believed().load(std::memory_order_relaxed);
  if (page::frees_page(record.kind)) {
    // If the page has no holder, its home may still have a copy that has missed some redo.
    const Holder node =
        remote_.health_of(holder) == memory::Health::down ? remote_.home_of(record.page) : holder;
    submit(node, {memory::Action::drop, record.page, record.lsn});
    believed().compare_exchange_strong(holder, Holder::nobody());
    return;
  }
  if (directory_.withheld().contains(record.page, record.lsn)) return;
  if (page::replaces_page(record.kind)) {
    const Holder home = remote_.home_of(record.page);
    if (holder != home) remote_.submit(holder, {memory::Action::drop, record.page, record.lsn});
    believed() = holder = home;
  }
  if (holder == Holder::nobody()) return;
  const memory::Operation apply{memory::Action::apply, record.page, record.lsn, record.encoded()};
  if (submit(remote_.resolve(record.page, holder), apply)) {
    // W5. If the move began only after we had looked up the holder, it is the new one that lacks the record.
    const Holder present = believed();
    const Holder other = present != holder ? present : old_holders_.find(record.page);
    if (other != Holder::nobody()) submit(other, apply);
    return;
  }
  // The refill may have given the page another holder meanwhile.
  if (believed().compare_exchange_strong(holder, Holder::nobody())) counters_.lost_copies.add();
}

// A load can outrun a healthy node for a moment, and its pages should not be lost to that.
bool Forwarder::submit(Holder holder, const memory::Operation& operation) {
  while (!remote_.submit(holder, operation)) {
    if (remote_.health_of(holder) != memory::Health::up || !io::sleep_for(pause).ok()) return false;
  }
  return true;
}

}  // namespace spillway::pool
