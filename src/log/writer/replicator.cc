#include "log/writer/replicator.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/check.h"
#include "io/tasks/offload_workers.h"
#include "log/groups.h"

namespace spillway::log {
namespace {

// One batch is being synced while the next travels. More would only be more messages: a keeper
// syncs all that has arrived at once.
constexpr size_t batches_in_flight = 2;
// On a long link, waiting for a batch to finish would cost more than a message does.
constexpr io::Duration longest_hold = std::chrono::microseconds(500);
// The next commit usually takes the durable position along before this has passed.
constexpr io::Duration announcement_delay = std::chrono::milliseconds(1);

// Less than a client waits for its commit, so that none comes back with a second one.
constexpr io::Duration longest_standstill = std::chrono::seconds(3);
// FW4. Any change in the round trip may cost the lease for a moment, and a queue takes time to drain.
constexpr io::Duration longest_harmless_lapse = std::chrono::milliseconds(100);
constexpr io::Duration time_between_narrowings = std::chrono::seconds(1);
// So that a record that was wiped is soon back.
constexpr io::Duration time_between_looks_at_record = std::chrono::seconds(1);
constexpr io::Duration longest_wait_for_first_record = std::chrono::seconds(1);
// That it is retired (AC6). One that is away is never told.
constexpr int heartbeats_to_tell_former_member = 4;

SpaceLimit limit_for(const CommitTracker::Space& space) {
  switch (space.shortage) {
    case Shortage::log_limit:
      return {space.refuse_from, Code::overloaded,
              "the log is at its limit, because the checkpoint is not keeping up"};
    case Shortage::page_store:
      return {space.refuse_from, Code::overloaded, "the storage nodes' flushers are not keeping up"};
    case Shortage::disk:
      return {space.refuse_from, Code::disk_full, "the disks of the storage nodes are full"};
    case Shortage::archive:
      return {space.refuse_from, Code::disk_full,
              "the log is at its limit, because the archive is full or cannot be written"};
    case Shortage::hung_disk:
      return {space.refuse_from, Code::overloaded, "the disks of the storage nodes are not taking the log"};
  }
  UNREACHABLE();
}

}  // namespace

Replicator::Replicator(io::Environment& environment, WriterOptions options, Mandate mandate)
    : options_(std::move(options)),
      mandate_(std::move(mandate)),
      tail_(mandate_.inherited_end() + epoch_marker().size(), options_.tail_bytes),
      tracker_(mandate_, tail_.start(), io::now(), options_.known_keepers.record != nullptr),
      link_context_{
          environment,
          options_,
          mandate_,
          tracker_,
          tail_,
          scratch_,
          [this](const io::Address& keeper, const Report& report) { return on_report(keeper, report); },
          [this](const io::Address& keeper) {
            tracker_.on_disconnect(keeper);
            reported_.notify();
          },
          [this](const io::Address& keeper) { on_other_history(keeper); }},
      tasks_(environment) {
  match_links_to_members();
  if (MembershipRecord* record = options_.known_keepers.record)
    tasks_.spawn([this, record] { keep_record(*record); });
  tasks_.spawn([this] { release_batches(); });
  tasks_.spawn([this] { keep_time(); });
}

// So that a restore can reach any time up to a clean stop. If it gives up, the tick before is the last.
void Replicator::write_last_tick(io::Duration patience) {
  const io::Deadline deadline = io::after(patience);
  const auto is_hopeless = [this] {
    return !tail_.failure().ok() || !tracker_.membership().majority(
                                        [&](const io::Address& node) { return tracker_.is_connected(node); });
  };
  const auto await = [&](io::Deadline until, auto is_so) {
    return reported_.wait_until(until, [&] { return is_so() || is_hopeless(); }).ok() && !is_hopeless();
  };
  if (!await(deadline, [&] { return space_.has_value(); })) return;
  tail_.tick_if_older_than({});
  if (!await(deadline, [&, end = tail_.end()] { return tail_.durable() >= end; })) return;
  // A report that crosses our hanging up resets the connection, and the lease is then not taken back.
  await(std::min(deadline, io::after(patience / 10)),
        [&] { return tracker_.slowest_at_work(io::now()) >= tracker_.released(); });
}

void Replicator::resign() {
  tail_.fail(error(Code::unavailable, "the log writer has stopped"));
  tasks_.cancel_and_join();
  // Only a writer that has waited out its predecessors' leases may say that there is none.
  if (is_settled_) {
    for (const auto& [keeper, link] : links_) link->resign();
    // Channels write at the end of a turn.
    io::yield();
    io::yield();
  }
  while (!links_.empty()) links_.extract(links_.begin());
}

Status Replicator::settle(io::Deadline deadline) {
  const auto is_marker_durable = [&] { return tracker_.durable() >= tail_.start() && space_.has_value(); };
  const Status waited = reported_.wait_until(
      deadline, [&] { return is_marker_durable() || fenced_.is_set() || tracker_.has_lost_inheritance(); });
  if (waited.is(Code::timed_out)) return error(Code::unavailable, "{}", tracker_.obstacle(tail_.start()));
  RETURN_IF_ERROR(waited);
  RETURN_IF_ERROR(tail_.failure());
  if (!is_marker_durable()) {
    return error(Code::conflict, "no storage node has the log that was chosen any more");
  }

  fell_idle_.notify();  // The page stores may now apply the inherited log.
  RETURN_IF_ERROR(io::sleep_until(mandate_.earlier_leases_end));
  RETURN_IF_ERROR(tail_.failure());
  CHECK(tracker_.durable() >= tail_.start());  // W1.
  is_settled_ = true;
  tail_.start_clock(mandate_.time);  // Not before, or a takeover that fails would add to the log (EH4).
  agree_on_time();
  summarise();
  if (!mandate_.lacks_record) return {};
  // LI7. Otherwise a power cut just after the first commit would leave the keepers waiting for the operator.
  const auto has_tried = [&] { return !tracker_.recorded().voters.empty() || is_record_away_; };
  reported_.wait_until(std::min(deadline, io::after(longest_wait_for_first_record)), has_tried).ignore();
  return tail_.failure();
}

void Replicator::release_batches() {
  // Unbounded: it waits for work.
  while (tail_.wait_for_appends_after(tracker_.released(), io::no_deadline).ok()) {
    if (batches_.size() >= batches_in_flight) {
      const auto has_room = [&] { return batches_.size() < batches_in_flight; };
      const Status waited = batch_finished_.wait_until(batches_.back().released_at + longest_hold, has_room);
      if (waited.is(Code::cancelled)) return;
    }
    if (spacing_.next_release() > io::now() && !io::sleep_until(spacing_.next_release()).ok()) return;
    CHECK(batches_.empty() || batches_.back().end == tracker_.released());
    batches_.push_back({tail_.end(), io::now()});
    spacing_.on_release(tail_.group_count(), batches_.back().released_at);
    tracker_.on_release(batches_.back().end, batches_.back().released_at);
    ship();
    io::yield_until_end_of_turn();
  }
}

void Replicator::keep_record(MembershipRecord& record) {
  io::Instant next_look_at;
  while (io::sleep_for(options_.timing.heartbeat).ok() && !fenced_.is_set()) {
    const io::Instant now = io::now();
    const bool is_outdated = is_settled_ && tracker_.recorded() != tracker_.record_due(now);
    if (now < next_look_at && !is_outdated && !tracker_.needs_record()) continue;
    is_record_away_ = !update_record(record).ok();
    reported_.notify();
    next_look_at = io::after(time_between_looks_at_record);
    if (is_record_away_) io::sleep_for(4 * options_.timing.heartbeat).ignore();
  }
}

Status Replicator::update_record(MembershipRecord& record) {
  const Round round = tracker_.round();
  const Result<MembershipRecord::Entry> found = record.read();
  tracker_.on_record(found.ok() ? found->membership : Membership(), round);
  RETURN_IF_ERROR(found.status());
  const io::Instant now = io::now();
  if (!is_settled_ || now >= tracker_.lease_end()) return {};  // MR2.
  // Not without the lease, since a successor's new timeline looks like a fork too.
  if (const std::string fork = found->recollection().find_fork(tracker_.membership(), lineage());
      !fork.empty()) {
    stop(fork + ", and this writer's log lacks that");  // MR4.
    return {};
  }
  Membership due = tracker_.record_due(now);
  if (found->membership == due && tracker_.recorded() == due) return {};
  tracker_.set_recorded({});
  RETURN_IF_ERROR(
      record.write({due, found->revision, lineage().point_at(tracker_.durable()), lineage().overrides()}));
  tracker_.set_recorded(std::move(due));
  return {};
}

void Replicator::keep_time() {
  io::Instant next_round_at = io::now();
  while (!fenced_.is_set()) {
    const Status woken = fell_idle_.wait(next_round_at);
    if (woken.is(Code::cancelled) || (woken.ok() && !io::sleep_for(announcement_delay).ok())) return;
    if (const io::Instant now = io::now(); now >= next_round_at) {
      next_round_at = now + options_.timing.heartbeat;
      // Example: a copy has been put back beside us. We cannot fill it up, and would keep any successor away.
      if (tracker_.has_lost_log_before(tail_.oldest())) stop_as_left_over();
      tracker_.begin_round(now);
      spacing_.on_heartbeat(tail_.group_count(), now);
      congestion_.on_heartbeat(tail_.group_count(), now);
      tail_.bulk_pace().set_congested(congestion_.is_congested());
      watch_lease(now);
      update_space_limit(now);
      agree_on_time();
      if (batches_.empty()) tail_.tick_if_older_than(options_.timing.idle_tick);
      ship();
      summarise();
      match_links_to_members();
    }
    for (const auto& [keeper, link] : links_) link->announce_durable();
  }
}

Status Replicator::on_report(const io::Address& keeper, const Report& report) {
  if (!tracker_.membership().contains(keeper)) return {};  // Its link stays until it has been told.
  const io::Instant now = io::now();
  const Status status = tracker_.on_report(keeper, report, now);
  strangers_.erase(keeper);
  reported_.notify();
  if (status.is(Code::fenced) && !fenced_.is_set()) {
    spdlog::warn("another primary is taking over the log: {}", status.message());
    tail_.fail(status);
    fenced_.set();
  }
  RETURN_IF_ERROR(status);
  note_clock(keeper, report, now);
  tail_.extend_lease(tracker_.lease_end());
  tail_.bulk_pace().set_slowest(tracker_.slowest_at_work(now));
  if (tracker_.durable() > tail_.durable()) on_durable(now);
  update_space_limit(now);
  ship();
  return {};
}

void Replicator::note_clock(const io::Address& keeper, const Report& report, io::Instant now) {
  const std::optional<io::Instant> asked_at = tracker_.start_of(report.round);
  if (!asked_at) return;
  const ClockOffset measured = ClockOffset::measured(report.clock, *asked_at, now);
  ClockOffset& known = clocks_.try_emplace(keeper, measured).first->second;
  known = known.refined_by(measured);
}

void Replicator::agree_on_time() {
  const io::Instant before = io::now();
  const io::WallTime own = io::wall_time();
  const io::Instant now = io::now();
  std::vector<ClockOffset> heard{ClockOffset::measured(own, before, now)};
  const Members voters = tracker_.membership().voting_members();
  for (const auto& [keeper, offset] : clocks_) {
    if (includes(voters, keeper)) heard.push_back(offset.at(now));
  }
  const std::optional<io::Duration> offset = find_agreed_offset(heard, voters.size() + 1, agreed_offset_);
  if (offset) agreed_offset_ = offset;
  tail_.set_agreed_offset(offset);
  do_clocks_agree_.store(offset.has_value());
}

// One such keeper is left over from another history. If most are, it is this writer that is left over.
void Replicator::on_other_history(const io::Address& keeper) {
  strangers_.insert(keeper);
  const auto is_stranger = [&](const io::Address& node) { return strangers_.contains(node); };
  if (tracker_.membership().majority(is_stranger)) stop_as_left_over();
}

void Replicator::stop_as_left_over() { stop("the storage nodes hold another history than this writer's"); }

void Replicator::stop(const std::string& reason) {
  if (fenced_.is_set()) return;
  spdlog::warn("this writer stops: {}", reason);
  tail_.fail(error(Code::fenced, "{}", reason));
  fenced_.set();
  reported_.notify();
}

void Replicator::on_durable(io::Instant now) {
  CHECK(tracker_.durable() >= tail_.start());  // CT1.
  tail_.advance_durable(tracker_.durable());
  while (!batches_.empty() && batches_.front().end <= tracker_.durable()) {
    batch_time_.record(now - batches_.front().released_at);
    congestion_.on_batch(now - batches_.front().released_at);
    batches_.pop_front();
  }
  tail_.bulk_pace().set_congested(congestion_.is_congested());
  batch_finished_.notify();
  if (batches_.empty()) fell_idle_.notify();
}

void Replicator::watch_lease(io::Instant now) {
  const io::Instant lease_end = tracker_.lease_end();
  if (!is_settled_ || now < lease_end) return;
  rounds_without_lease_.add();
  if (now < lease_end + longest_harmless_lapse || now < narrowed_at_ + time_between_narrowings) return;
  narrowed_at_ = now;
  for (const auto& [keeper, link] : links_) link->on_lease_lapse(now);
}

void Replicator::update_space_limit(io::Instant now) {
  const io::Instant waiting_since = tracker_.waiting_since().value_or(now);
  const bool stands_still = is_settled_ && now - waiting_since > longest_standstill;
  tail_.set_standstill(stands_still ? waiting_since : io::no_deadline);
  if (now >= tracker_.lease_end()) {
    // Refusing a commit is kinder than taking it and not knowing its fate.
    const std::string obstacle = tracker_.obstacle();
    if (space_ && is_settled_) spdlog::error("commits must wait: {}", obstacle);
    space_.reset();
    tail_.set_space_limit({no_lsn, Code::unavailable, obstacle});
  } else if (stands_still) {
    // The keepers answer, and their disks may hang. Each further commit would pin its pages in the cache,
    // until no read found room there (P4).
    const char* obstacle = "a majority of the storage nodes is not taking the log";
    if (space_) spdlog::error("commits must wait: {}", obstacle);
    space_.reset();
    tail_.set_space_limit({no_lsn, Code::unavailable, obstacle});
  } else if (const CommitTracker::Space space = tracker_.space(now); space != space_) {
    if (!space_ && is_settled_) spdlog::info("a majority of the storage nodes is back");
    space_ = space;
    SpaceLimit limit = limit_for(space);
    limit.spare_until = space.spare_until;
    limit.prepared_until = space.prepared_until;
    tail_.set_space_limit(std::move(limit));
  }
}

void Replicator::ship() {
  for (const auto& [keeper, link] : links_) link->ship();
}

void Replicator::match_links_to_members() {
  const Members members = tracker_.membership().everyone();
  for (const io::Address& member : members) {
    if (links_.contains(member)) continue;
    links_.emplace(member,
                   std::make_unique<Link>(link_context_, member, io::sending_worker_index(links_made_++)));
  }
  // Destroying a link suspends, so it must be out of the map by then.
  const auto former =
      std::ranges::find_if(links_, [&](const auto& entry) { return !includes(members, entry.first); });
  heartbeats_with_former_member_ = former == links_.end() ? 0 : heartbeats_with_former_member_ + 1;
  if (heartbeats_with_former_member_ > heartbeats_to_tell_former_member) links_.extract(former);
}

Status Replicator::replace_node(const io::Address& leaving, const io::Address& joining,
                                io::Deadline deadline) {
  RETURN_IF_ERROR(tail_.failure());
  RETURN_IF_ERROR(tracker_.begin_replacement(leaving, joining));
  if (!tracker_.membership().contains(joining))
    spdlog::info("replacing storage node {} with {}", leaving, joining);
  const Status waited =
      reported_.wait_until(deadline, [&] { return tracker_.is_membership_settled() || fenced_.is_set(); });
  RETURN_IF_ERROR(tail_.failure());
  if (waited.is(Code::timed_out)) {
    return error(Code::timed_out, "{} has not caught up yet: it has the log up to {} of {}", joining,
                 tracker_.report_of(joining).synced, tracker_.durable());
  }
  RETURN_IF_ERROR(waited);
  summarise();
  if (tracker_.membership().contains(joining)) return {};
  return error(Code::conflict, "the replacement was called off, or another was made instead");
}

Status Replicator::wait_until_fenced(io::Deadline deadline) {
  RETURN_IF_ERROR(fenced_.wait(deadline));
  return tail_.failure();
}

void Replicator::summarise() {
  Summary summary{.membership = tracker_.membership(), .checkpoint = tracker_.checkpoint()};
  for (const io::Address& node : tracker_.membership().everyone()) {
    const Report& report = tracker_.report_of(node);
    const bool votes = tracker_.is_voting(node) && tracker_.membership().has_vote(node);
    summary.nodes.push_back({node, votes, report.synced});
    if (votes) summary.kept_bytes = std::max(summary.kept_bytes, report.synced - report.start);
  }
  if (const std::optional<KeeperChange> change = tracker_.membership().change()) {
    const Lsn synced = std::min(tracker_.report_of(change->joining).synced, tracker_.durable());
    summary.replacement = {.change = *change,
                           .is_connected = tracker_.is_connected(change->joining),
                           .has_caught_up = tracker_.is_fit_to_vote(change->joining, io::now()),
                           .lag_bytes = tracker_.durable() - synced,
                           .is_record_away = is_record_away_};
  }
  const std::lock_guard guard(summary_latch_);
  std::swap(summary_, summary);
}

Membership Replicator::membership() const {
  const std::lock_guard guard(summary_latch_);
  return summary_.membership;
}

std::optional<ReplacementProgress> Replicator::replacement() const {
  const std::lock_guard guard(summary_latch_);
  return summary_.replacement;
}

Lsn Replicator::checkpoint() const {
  const std::lock_guard guard(summary_latch_);
  return summary_.checkpoint;
}

uint64_t Replicator::kept_bytes() const {
  const std::lock_guard guard(summary_latch_);
  return summary_.kept_bytes;
}

void Replicator::report(MetricsVisitor& visitor) const {
  const Summary summary = [&] {
    const std::lock_guard guard(summary_latch_);
    return summary_;
  }();
  const Lsn end = tail_.end();
  for (const NodeSummary& node : summary.nodes) {
    visitor.gauge("storage_node_voting", "One if the storage node is connected and admitted", node.votes,
                  {{"node", node.address.to_string()}});
  }
  for (const NodeSummary& node : summary.nodes) {
    visitor.gauge("storage_node_lag_bytes", "Log that the storage node has not synced",
                  static_cast<double>(end - node.synced), {{"node", node.address.to_string()}});
  }
  visitor.gauge("log_epoch", "The epoch of this writer", static_cast<double>(raw(epoch())));
  visitor.gauge("log_end_bytes", "The position of the end of the log", static_cast<double>(raw(end)));
  visitor.gauge("log_bytes", "The most log that a storage node keeps now",
                static_cast<double>(summary.kept_bytes));
  visitor.gauge("checkpoint_lag_bytes", "Log after the checkpoint of a majority",
                static_cast<double>(end - summary.checkpoint));
  visitor.gauge("clocks_disagree", "One while no majority of the clocks agrees on the time",
                !do_clocks_agree_.load());
  visitor.counter("rounds_without_lease_total", "Heartbeats at which the lease had run out",
                  rounds_without_lease_.value());
  visitor.histogram("log_batch_seconds", "Time from sending a batch of log to its being durable",
                    batch_time_);
  tail_.report(visitor);
}

}  // namespace spillway::log
