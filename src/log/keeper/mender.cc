#include "log/keeper/mender.h"

#include <spdlog/spdlog.h>

#include "io/log_throttle.h"
#include "log/groups.h"
#include "log/wire.h"

namespace spillway::log {

Fetched answer_fetch(Replica& replica, const Fetch& request) {
  const Epoch adopted = replica.acceptor().adopted();
  const Lsn agreement = replica.acceptor().state().lineage.agreement_with(request.lineage);
  const bool same_writer = adopted == request.adopted && agreement == max_lsn;
  const Lsn end = std::min(replica.synced(), agreement);
  if (request.from < std::min(replica.start(), agreement))
    return {.outcome = FetchOutcome::freed, .end = end};
  const Lsn shared_until = same_writer ? end : std::min({end, replica.durable(), request.durable});
  if (request.from >= shared_until)
    return {.outcome = same_writer ? FetchOutcome::absent : FetchOutcome::unknown, .end = end};

  Fetched fetched{FetchOutcome::found};
  replica.read(request.from, std::min({request.until, request.from + batch_bytes, shared_until}),
               fetched.bytes);
  // The log may have been cut and written again while the disk was being read.
  if (adopted != replica.acceptor().adopted()) return {.outcome = FetchOutcome::unknown, .end = end};
  if (fetched.bytes.empty())
    return {.outcome = same_writer ? FetchOutcome::damaged : FetchOutcome::unknown, .end = end};
  return fetched;
}

Mender::Mender(io::Environment& environment, const KeeperOptions& options, Replica& replica,
               const Housekeeper& housekeeper)
    : environment_(environment), timing_(options.timing), replica_(replica), housekeeper_(housekeeper) {
  while (lanes_.size() < CatchUpPace::most_pieces_at_once) lanes_.emplace_back(environment, options);
}

void Mender::run() {
  io::LogThrottle complaints(5 * timing_.silence);
  complaints.keep_quiet_for(timing_.silence);
  while (!io::is_cancelled()) {
    const auto has_work = [&] {
      return replica_.damage() || replica_.is_fetching() || scrub_from_ != max_lsn;
    };
    if (!replica_.needs_peers().wait_until(io::after(timing_.silence), has_work).ok()) {
      for (PeerClient& lane : lanes_) lane.hang_up();
      complaints.keep_quiet_for(timing_.silence);
      continue;
    }
    const bool was_behind = replica_.is_fetching();
    Status status = replica_.damage() ? repair(*replica_.damage()) : Status();
    if (was_behind) status = catch_up();
    if (!was_behind && !replica_.damage() && scrub_from_ != max_lsn) status = scrub_next_piece();
    if (status.ok()) continue;
    if (complaints.allows()) spdlog::warn("waiting for a peer: {}", status);
    io::sleep_for(timing_.heartbeat / 5).ignore();
  }
}

PeerClient::Answer Mender::fetch(size_t lane, Lsn from, Lsn until) {
  const Acceptor& acceptor = replica_.acceptor();
  Members peers = acceptor.voting_peers();
  if (!peers.empty()) std::ranges::rotate(peers, peers.begin() + static_cast<ptrdiff_t>(lane % peers.size()));
  const Lsn checkpoint = replica_.guidance().checkpoint;
  PeerClient::Answer answer = lanes_[lane].fetch(
      std::move(peers),
      {acceptor.adopted(), replica_.guidance().durable, from, until, acceptor.state().lineage.recent()});
  answer.checkpoint = checkpoint;
  return answer;
}

std::vector<Mender::Piece> Mender::fetch_pieces(Lsn from, Lsn until) {
  const size_t piece_bytes = std::min<size_t>(batch_bytes, replica_.segments().payload_bytes());
  until = std::min(until, from + replica_.pace().window_bytes());
  std::vector<Piece> pieces;
  for (; from < until && pieces.size() < lanes_.size(); from += piece_bytes) {
    pieces.push_back({from, std::min(until, from + piece_bytes)});
  }
  io::TaskGroup fetches(environment_);
  for (size_t lane = 0; lane < pieces.size(); ++lane) {
    fetches.spawn(
        [this, lane, &piece = pieces[lane]] { piece.answer = fetch(lane, piece.from, piece.until); });
  }
  fetches.join();
  return pieces;
}

Status Mender::catch_up() {
  const Epoch epoch = replica_.acceptor().adopted();
  const Lsn began_at = replica_.received();
  const Lsn until = replica_.guidance().fetch_until;
  Lsn appended = began_at;
  std::string bytes;  // What follows that: the beginning of a group.
  while (appended == began_at && appended + bytes.size() < until) {
    for (const Piece& piece : fetch_pieces(appended + bytes.size(), until)) {
      if (!replica_.acceptor().follows(epoch)) {
        return error(Code::fenced, "the writer of epoch {} is gone", epoch);
      }
      if (piece.from != appended + bytes.size()) break;  // The peer had only part of the piece before it.
      if (piece.answer.bytes.empty()) {
        return appended == began_at ? do_without(piece.from, piece.answer) : Status();
      }
      bytes += piece.answer.bytes;
      ASSIGN_OR_RETURN(size_t whole, checked_groups_size(bytes));
      if (whole == 0) continue;
      // A large group may fit, although not together with those that came with its last piece.
      if (!housekeeper_.can_hold(appended, appended + whole)) whole = first_group_size(bytes);
      if (!housekeeper_.can_hold(appended, appended + whole)) return skip_large_group(epoch, appended);
      fetched_bytes_.add(whole);
      RETURN_IF_ERROR(
          replica_.append(epoch, appended, Bytes(bytes).substr(0, whole), io::after(timing_.silence)));
      appended += whole;
      bytes.erase(0, whole);
    }
  }
  if (appended == began_at && began_at < until) {
    return error(Code::invalid_argument, "no group ends at {}", until);
  }
  return {};
}

// M5. Example: the limit is being raised on one node after another, and this one's turn has not come.
Status Mender::skip_large_group(Epoch epoch, Lsn position) {
  const Lsn checkpoint = replica_.guidance().checkpoint;
  if (position < checkpoint) {
    const PeerClient::Answer answer = fetch(0, back_from(checkpoint, 1), checkpoint);
    const bool is_reached = !answer.bytes.empty() || answer.furthest >= checkpoint;  // M4.
    if (is_reached && replica_.acceptor().follows(epoch)) {
      spdlog::warn(
          "the commit at {} is too large for this node's log-limit: going on from {}, with the peers' pages",
          position, checkpoint);
      return replica_.free_before(checkpoint);
    }
  }
  RETURN_IF_ERROR(io::sleep_for(timing_.silence / 2));  // The next try fetches all of it again.
  return error(Code::too_large, "the commit at {} is too large for this node's log-limit", position);
}

Status Mender::repair(Lsn suspect) {
  const Epoch adopted = replica_.acceptor().adopted();
  suspect = std::clamp(suspect, replica_.start(), replica_.synced());
  const Lsn until = std::min(suspect + batch_bytes, replica_.synced());
  std::string intact;
  const Lsn damaged = replica_.read(suspect, until, intact);
  if (damaged == until) replica_.set_damage(std::nullopt);
  if (damaged == until || adopted != replica_.acceptor().adopted()) return {};

  const PeerClient::Answer answer = fetch(0, damaged, until);
  if (adopted != replica_.acceptor().adopted() || damaged < replica_.start()) return {};
  if (!answer.bytes.empty()) {
    spdlog::warn("the log was damaged at position {}, and is repaired from a peer", damaged);
    repairs_.add();
    if (damaged < scrub_from_) scrub_from_ = replica_.start();
    return replica_.patch(adopted, damaged, answer.bytes);
  }
  if (damaged >= replica_.guidance().durable && shows_it_was_never_committed(answer)) {
    spdlog::warn(
        "the log is damaged at position {}, which most peers have not reached: it was never committed",
        damaged);
    return replica_.abandon_tail();
  }
  return do_without(damaged, answer);
}

// M6. The replica notes any damage.
Status Mender::scrub_next_piece() {
  constexpr size_t piece_bytes = 256 * KiB;
  constexpr io::Duration rest_between_pieces = std::chrono::milliseconds(2);
  const Lsn end = replica_.durable();
  const Lsn from = std::max(scrub_from_, replica_.start());
  std::string bytes;
  const Lsn reached = from < end ? replica_.read(from, std::min(from + piece_bytes, end), bytes) : end;
  scrub_from_ = reached < end ? reached : max_lsn;
  return io::sleep_for(rest_between_pieces);
}

// A commit was on a majority, so one of any majority of admitted keepers has it, and some keeper has a sound
// copy. Where most copies are damaged, more disks have failed than may, and the rest of them is worth
// keeping.
bool Mender::shows_it_was_never_committed(const PeerClient::Answer& answer) const {
  const Membership& membership = replica_.acceptor().state().membership;
  const Members peers = replica_.acceptor().voting_peers();
  if (peers.empty()) return false;
  const auto is_majority = [&](const Members& nodes) {
    return membership.majority([&](const io::Address& node) { return includes(nodes, node); });
  };
  const size_t absent =
      std::ranges::count_if(peers, [&](const io::Address& peer) { return includes(answer.absent, peer); });
  return absent == peers.size() || is_majority(answer.absent_and_admitted) ||
         (absent + answer.damaged_count == peers.size() && is_majority(answer.absent));
}

Status Mender::do_without(Lsn position, const PeerClient::Answer& answer) {
  if (position < housekeeper_.freeable()) return replica_.free_before(housekeeper_.freeable());
  const Lsn checkpoint = replica_.guidance().checkpoint;
  if (position >= checkpoint || (!answer.some_freed && !answer.all_answered)) {
    return error(Code::unavailable, "none of {} has sent the log at position {}",
                 fmt::join(replica_.acceptor().voting_peers(), ", "), position);
  }
  // M4. Example: every keeper has been put back from a copy, and the writer was left running. Nobody has
  // the pages of its checkpoint, and a keeper that went there would give up a log that is sound. The present
  // checkpoint would not do for this: under load it has passed every answer by the time that arrives.
  if (std::max(answer.furthest, replica_.synced()) < answer.checkpoint) {
    return error(Code::unavailable, "no log that answers reaches the writer's checkpoint at {}", checkpoint);
  }
  spdlog::info("no peer has the log at {} any more: going on from {}, with their pages", position,
               checkpoint);
  return replica_.free_before(checkpoint);
}

void Mender::report(MetricsVisitor& visitor) const {
  visitor.counter("log_fetched_bytes_total", "Log that was fetched from peers to catch up",
                  fetched_bytes_.value());
  visitor.counter("log_repairs_total", "Damaged parts of the log that a peer replaced", repairs_.value());
}

}  // namespace spillway::log
