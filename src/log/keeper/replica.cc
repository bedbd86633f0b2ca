#include "log/keeper/replica.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/check.h"
#include "log/groups.h"

namespace spillway::log {
namespace {

constexpr uint64_t largest_segment_bytes = 16 * MiB;
constexpr uint64_t fewest_segments = 16;
constexpr uint64_t max_unsynced_bytes = 16 * MiB;

}  // namespace

ControlState Replica::empty_state(const KeeperOptions& options, Members members) {
  const uint64_t segment_bytes = std::min(largest_segment_bytes, options.limit_bytes / fewest_segments);
  const bool incomplete = members.empty();
  return {.segment_bytes = io::align_down(segment_bytes),
          .acceptor = {.membership = {.voters = std::move(members)}, .incomplete = incomplete}};
}

Replica::Replica(io::Environment& environment, const KeeperOptions& options, ControlFile control,
                 SeatFile seat, ControlState state)
    : environment_(environment),
      control_(std::move(control)),
      seat_(std::move(seat)),
      saved_(std::move(state)),
      acceptor_(saved_.acceptor, Incarnation{environment.random() | 1}, options.timing, io::now()),
      segments_(environment, options.directory, saved_.segment_bytes),
      log_(environment, options.cluster, segments_, options.cache_bytes),
      guidance_{.durable = saved_.durable} {
  if (options.trust_disk) admit_on_trust();
}

void Replica::admit_on_trust() {
  if (is_being_rebuilt()) {
    spdlog::warn(
        "--trust-disk is ignored, except as the word to give up commits: this node knows that it has lost "
        "data, and gets no vote until it has caught up");
  }
  acceptor_.admit_on_trust();
}

Status Replica::recover() {
  RETURN_IF_ERROR(segments_.open());
  log_.recover(saved_.base, acceptor_.adopted(), saved_.cuts);
  recover_time();
  // Also makes sure that both copies of the control file are good, and durable.
  return save(current_state());
}

KeeperBequest::Holdings Replica::holdings() const {
  const AcceptorState& state = saved_.acceptor;
  return {state.id,
          state.promised,
          state.history.last_epoch(),
          state.membership.epoch,
          state.membership.version,
          state.lineage.current(),
          start(),
          synced()};
}

void Replica::inherit(const KeeperBequest& bequest) {
  if (!is_being_rebuilt() && holdings() == bequest.holdings) {
    acceptor_.inherit_vote(io::after(bequest.lease_remaining));
  } else {
    spdlog::warn("the log is not as this process has left it, so this node counts as restarted");
  }
}

std::optional<KeeperBequest> Replica::bequeath() {
  const std::lock_guard guard(stepping_);
  if (acceptor_.standing() != Standing::admitted || !acceptor_.vouches() || acceptor_.is_trusted() ||
      damage_ || segments_.has_lost_a_name())
    return std::nullopt;
  if (!log_.sync().ok() || !save(current_state()).ok()) return std::nullopt;
  return KeeperBequest{holdings(), acceptor_.lease_remaining(io::now())};
}

void Replica::recover_time() {
  time_ = saved_.time;
  std::string groups;
  for (Lsn from = saved_.base; from < synced();) {
    const Lsn until = std::min(synced(), from + MiB);
    from = log_.read(from, until, groups);
    time_ = std::max(time_, time_at_end_of(groups));
    if (from < until) return;  // The peers that will mend the damage know the time too.
    groups.erase(0, whole_groups_size(groups));
  }
}

ControlState Replica::current_state() const {
  ControlState state{
      saved_.segment_bytes, acceptor_.state(), start(), durable(), synced(), saved_.cuts, time_,
      told_durable()};
  state.cuts.forget_before(start());
  return state;
}

Status Replica::save(ControlState state) {
  CHECK(state.start <= state.durable && state.durable <= state.base);  // D1.
  CHECK(state.acceptor.promised >= saved_.acceptor.promised);          // AC1.
  CHECK(state.start >= saved_.start && state.durable >= saved_.durable);
  saving_since_ = io::now();
  Status outcome = seat_.save(state.acceptor);  // SF1.
  if (outcome.ok()) outcome = control_.save(state);
  saving_since_.reset();
  RETURN_IF_ERROR(outcome);
  saved_ = std::move(state);
  return {};
}

void Replica::finish_step() {
  CHECK(start() <= durable() && synced() <= received());  // D1.
  on_step_();
  progress_.notify();
  needs_space_.notify();
}

Status Replica::check_follows(Epoch epoch) const {
  if (acceptor_.follows(epoch)) [[likely]] {
    return {};
  }
  if (epoch >= acceptor_.state().promised) {
    return error(Code::invalid_argument, "epoch {} has not been announced", epoch);
  }
  return error(Code::fenced, "epoch {} has been superseded by {}", epoch, acceptor_.state().promised);
}

Status Replica::promise(const Vote& vote) {
  if (!promise_waits_since_) promise_waits_since_ = io::now();
  const std::lock_guard guard(stepping_);
  promise_waits_since_.reset();
  if (acceptor_.may_vote(vote)) acceptor_.promise(vote.epoch, vote.writer, io::now());
  return saved_.acceptor == acceptor_.state() ? Status() : save(current_state());
}

Status Replica::adopt(const Elected& elected) {
  if (elected.epoch() == Epoch{} || elected.membership.voters.empty()) {
    return error(Code::invalid_argument, "a writer needs an epoch and a membership");
  }
  const std::lock_guard guard(stepping_);
  RETURN_IF_ERROR(acceptor_.check_history(elected, received(), durable()));
  if (elected.epoch() < acceptor_.state().promised) return check_follows(elected.epoch());
  if (elected.epoch() != acceptor_.adopted()) {
    RETURN_IF_ERROR(begin_epoch(elected));
  } else if (acceptor_.state_after(elected) != saved_.acceptor) {
    ControlState state = current_state();
    state.told_durable = std::max(state.told_durable, elected.durable);  // RL5.
    state.acceptor = acceptor_.state_after(elected);
    RETURN_IF_ERROR(save(std::move(state)));
  }
  acceptor_.adopt(elected);
  CHECK(acceptor_.follows(elected.epoch()) && saved_.acceptor.promised == elected.epoch());  // D3.
  acceptor_.grant_lease(io::now());
  finish_step();
  return {};
}

Status Replica::begin_epoch(const Elected& elected) {
  acceptor_.note_new_timeline(elected);
  acceptor_.promise(elected.epoch(), elected.writer, io::now());
  RETURN_IF_ERROR(log_.sync());
  ControlState state = current_state();
  ASSIGN_OR_RETURN(state.base, acceptor_.cut_for(elected, synced(), durable()));
  CHECK(state.base >= durable());  // AC2.
  state.acceptor = acceptor_.state_after(elected);
  // RL5. What an earlier writer has said may have been given up since.
  state.told_durable = std::max(state.durable, elected.durable);
  if (state.base < synced()) {
    spdlog::info("epoch {} cuts the log from {} back to {}", elected.epoch(), synced(), state.base);
  }
  if (log_.may_have_written_beyond(state.base)) state.cuts.add(elected.epoch(), state.base);
  // Segments that have outlived their control file are kept until a writer has been found without them.
  if (has_no_log()) RETURN_IF_ERROR(segments_.remove_all());
  RETURN_IF_ERROR(save(std::move(state)));
  log_.cut(saved_.base, elected.epoch(), saved_.cuts);
  guidance_ = {.durable = saved_.durable};
  wanted_end_ = {};
  return {};
}

Status Replica::heed(const Append& append) {
  RETURN_IF_ERROR(check_follows(append.epoch));
  if (append.checkpoint > append.durable) {
    return error(Code::invalid_argument, "a checkpoint beyond the durable log");
  }
  const io::Instant now = io::now();
  acceptor_.grant_lease(now);
  if (append.is_cut_off) acceptor_.on_writer_cut_off();
  const bool has_committed = append.durable > acceptor_.state().history.entries.back().start;
  if (has_committed && !append.is_cut_off && synced() >= append.durable) acceptor_.on_caught_up();
  pace_.on_durable(append.durable, now);
  const Lsn durable_before = durable();
  guidance_ = {std::max(guidance_.durable, append.durable), std::max(guidance_.checkpoint, append.checkpoint),
               append.slowest, append.fetch_until, append.wanted_end};
  if (durable() > durable_before) progress_.notify();
  if (is_fetching()) needs_peers_.notify();
  if (append.wanted_end > wanted_end() && prepared() >= append.durable) {
    wanted_end_ = append.wanted_end;
    needs_space_.notify();
  }
  return {};
}

Status Replica::skip(const Skip& skip) {
  RETURN_IF_ERROR(check_follows(skip.epoch));
  if (skip.checkpoint > guidance_.checkpoint) {
    return error(Code::invalid_argument, "a skip beyond the checkpoint");  // R9.
  }
  if (skip.checkpoint <= received()) return {};
  spdlog::info("the writer finds that the log at {} is freed: going on from {}, with the peers' pages",
               received(), skip.checkpoint);
  return free_before(skip.checkpoint);
}

Status Replica::admit(const Admit& admit) {
  const std::lock_guard guard(stepping_);
  if (!acceptor_.accepts(admit) || acceptor_.standing() == Standing::admitted) return {};
  acceptor_.admit();
  spdlog::info("admitted in epoch {}, with the log up to {}", admit.epoch, synced());
  if (saved_.acceptor != acceptor_.state()) RETURN_IF_ERROR(save(current_state()));
  finish_step();
  return {};
}

void Replica::trust_disk() {
  const std::lock_guard guard(stepping_);
  admit_on_trust();
  finish_step();
}

Status Replica::append(Epoch epoch, Lsn start, Bytes groups, io::Deadline deadline) {
  const io::Instant now = io::now();
  if (const io::Instant turn = pace_.turn_for(groups.size(), start, acceptor_.standing(), now); turn > now) {
    RETURN_IF_ERROR(io::sleep_until(turn));
  }
  const Lsn end = start + groups.size();
  const auto has_room = [&] { return end <= prepared() && received() - synced() < max_unsynced_bytes; };
  if (start <= received() && !has_room()) {
    wanted_end_ = std::max(wanted_end_, end);
    needs_space_.notify();
    const Status waited =
        progress_.wait_until(deadline, [&] { return !acceptor_.follows(epoch) || has_room(); });
    if (waited.is(Code::timed_out)) return error(Code::disk_full, "no room for the log up to {}", end);
    RETURN_IF_ERROR(waited);
  }
  RETURN_IF_ERROR(check_follows(epoch));
  if (start > received()) {
    return error(Code::invalid_argument, "the log ends at {}, not at {}", received(), start);
  }
  if (end <= received()) return {};
  const Bytes known = groups.substr(0, received() - start);
  if (whole_groups_size(known) != known.size()) {
    return error(Code::invalid_argument, "the log ends at {}, which is inside one of these groups",
                 received());
  }
  if (segments_.index_of(end) != segments_.index_of(received())) needs_space_.notify();
  CHECK(acceptor_.follows(epoch));  // D2.
  if (received() == synced()) unsynced_since_ = io::now();
  log_.append(groups.substr(known.size()));
  time_ = std::max(time_, time_at_end_of(groups));
  needs_sync_.notify();
  return {};
}

std::optional<io::Instant> Replica::unsynced_since() const {
  return received() > synced() ? std::optional(unsynced_since_) : std::nullopt;
}

Status Replica::wait_for_unsynced() {
  // Unbounded: it waits for work.
  return needs_sync_.wait_until(io::no_deadline, [&] { return received() > synced(); });
}

Status Replica::sync() {
  RETURN_IF_ERROR(log_.sync());
  unsynced_since_ = io::now();
  progress_.notify();
  return {};
}

Lsn Replica::read(Lsn from, Lsn until, std::string& out) {
  const Lsn reached = log_.read(from, until, out);
  if (reached < until) {
    damage_ = reached;
    needs_peers_.notify();
  }
  return reached;
}

std::string Replica::read_held(Lsn from, Lsn until) {
  const Epoch adopted = acceptor_.adopted();
  std::string bytes;
  if (start() <= from && from < synced()) log_.read(from, std::min(until, synced()), bytes);
  return acceptor_.adopted() == adopted ? bytes : std::string();
}

Status Replica::patch(Epoch adopted, Lsn from, Bytes bytes) {
  const std::lock_guard guard(stepping_);
  if (adopted != acceptor_.adopted() || from < start()) return {};
  for (uint64_t index = segments_.index_of(from); segments_.start_of(index) < from + bytes.size(); ++index) {
    RETURN_IF_ERROR(segments_.provide(index, [] { return true; }));
  }
  RETURN_IF_ERROR(log_.patch(from, bytes));
  progress_.notify();
  return {};
}

Status Replica::abandon_tail() {
  const std::lock_guard guard(stepping_);
  acceptor_.start_afresh(Incarnation{environment_.random() | 1});
  finish_step();
  RETURN_IF_ERROR(log_.sync());
  log_.cut(durable(), acceptor_.adopted(), saved_.cuts);
  return save(current_state());
}

Status Replica::free_before(Lsn position) {
  const std::lock_guard guard(stepping_);
  if (position <= start() || position > guidance_.durable) return {};
  ControlState state = current_state();
  state.start = position;
  state.durable = std::max(state.durable, position);
  state.base = std::max(state.base, position);
  RETURN_IF_ERROR(control_.save(state));
  log_.skip_to(position);
  saved_ = std::move(state);
  finish_step();
  return {};
}

Status Replica::check_control_file() {
  const std::lock_guard guard(stepping_);
  const bool is_seat_whole = seat_.is_whole();
  if (control_.is_whole() && is_seat_whole) return {};
  spdlog::error("the log's control file is damaged, and will be written again; check this disk");
  RETURN_IF_ERROR(save(saved_));
  return error(Code::io_error, "the log's control file is damaged");
}

Status Replica::check_cached_log() {
  // A commit's sync may queue behind each read.
  constexpr size_t piece_bytes = 1 * MiB;
  constexpr io::Duration rest_between_pieces = std::chrono::milliseconds(4);
  const Lsn end = synced();
  Status outcome;
  for (Lsn from{}, until{};; from = until) {
    RETURN_IF_ERROR(io::sleep_for(rest_between_pieces));
    from = std::max({from, start(), log_.cached_from()});
    until = std::min({from + piece_bytes, end, synced()});
    if (until <= from) return outcome;
    const Epoch adopted = acceptor_.adopted();
    std::string bytes;
    CHECK(log_.read(from, until, bytes) == until);
    if (log_.is_intact_on_disk(from, until)) continue;
    if (adopted != acceptor_.adopted() || from < start() || until > synced())
      continue;  // Cut or freed meanwhile.
    RETURN_IF_ERROR(patch(adopted, from, bytes));
    if (!outcome.ok()) continue;
    outcome =
        error(Code::io_error, "the log was damaged after position {}, and has been written again", from);
    spdlog::error("{}; check this disk", outcome.message());
  }
}

Status Replica::save_progress() {
  const std::lock_guard guard(stepping_);
  ControlState state = current_state();
  if (state == saved_) return {};
  RETURN_IF_ERROR(save(std::move(state)));
  progress_.notify();
  return {};
}

}  // namespace spillway::log
