#include "log/protocol/acceptor.h"

#include "base/check.h"

namespace spillway::log {

Acceptor::Acceptor(AcceptorState state, Incarnation incarnation, const Timing& timing, io::Instant now)
    : state_(std::move(state)), incarnation_(incarnation), timing_(timing) {
  CHECK(incarnation != Incarnation{});  // Zero stands for a keeper that has not been heard.
  // The last incarnation may have granted one with its last breath (AC4).
  lease_end_ = now + timing_.lease;
}

Standing Acceptor::standing() const {
  if (admitted_) return Standing::admitted;
  return state_.incomplete ? Standing::incomplete : Standing::restarted;
}

Members Acceptor::without_self(Members members) const {
  if (adopted() == Epoch{}) return {};
  std::erase(members, state_.self);
  return members;
}

// AC6. The step that retired it may have reached nobody else before its writer died.
bool Acceptor::may_vote(const Vote& vote) const {
  const Membership& known = state_.membership;
  return !known.is_retired(state_.id) ||
         std::tie(vote.membership_epoch, vote.membership_version) > std::tie(known.epoch, known.version);
}

void Acceptor::promise(Epoch epoch, WriterId writer, io::Instant now) {
  if (epoch <= state_.promised) return;
  state_.promised = epoch;
  state_.promised_to = writer;
  writer_heard_until_ = now + timing_.absence;
}

Status Acceptor::check_history(const Elected& elected, Lsn end, Lsn durable) const {
  const Lineage& own = state_.lineage;
  const bool is_predecessor =
      elected.epoch() < state_.promised && own.end_of(elected.lineage.current()) != no_lsn;
  if (is_predecessor) return {};  // It is fenced by its epoch.
  // What is not known to be durable is kept too, as far as the epochs agree. Another history has the same
  // ones.
  const Lsn kept = std::min(end, state_.history.agreement_with(elected.history).value_or(durable));
  if (!elected.lineage.includes(own.point_at(std::max(durable, kept))) ||
      (elected.epoch() == adopted() && elected.lineage.current() != own.current())) {
    return error(Code::conflict,
                 "this storage node and the writer of epoch {} are of different histories, as after "
                 "different restores; if the other storage nodes follow that writer, empty this one",
                 elected.epoch());
  }
  // Example: all keepers are restored again, to the same position, and the primary of the first attempt has
  // been left running. Its log does continue theirs, and would bring back what was to be thrown away.
  if (adopted() == Epoch{} && !state_.incomplete && state_.promised_to != elected.writer &&
      !elected.has_majority) {
    return error(Code::conflict, "this log is new, and the writer of epoch {} was elected without it",
                 elected.epoch());
  }
  return {};
}

// Without this, takeovers that fail before anybody is admitted would each add a timeline.
void Acceptor::note_new_timeline(const Elected& elected) {
  const TimelineId current = elected.lineage.current();
  const uint64_t writer = raw(elected.writer);
  const bool began_it = current == new_timeline(writer, false) || current == new_timeline(writer, true) ||
                        current == new_trusted_timeline(writer) || current == new_recorded_timeline(writer);
  vouches_ |= state_.promised_to == elected.writer && began_it;
}

Result<Lsn> Acceptor::cut_for(const Elected& elected, Lsn end, Lsn durable) const {
  CHECK(durable <= end && !elected.history.entries.empty());
  CHECK(elected.epoch() >= state_.promised);  // AC1.
  Lsn shared = state_.history.agreement_with(elected.history).value_or(durable);
  // EH4. That marker may have been committed, unknown to the writer. If we cut it and then lost the writer,
  // our log would rank below one that lacks the commits before the marker.
  if (state_.history.has_marker_at(shared) && elected.history.has_marker_at(shared)) {
    shared += marker_bytes;
  }
  const Lsn cut = std::min(end, shared);
  const Lsn marker_end = elected.history.entries.back().start + marker_bytes;
  if (cut >= durable && (durable <= marker_end || adopted() == elected.epoch())) return cut;
  return error(Code::corrupt, "the writer of epoch {} lacks log that is durable up to {}", elected.epoch(),
               durable);
}

AcceptorState Acceptor::state_after(const Elected& elected) const {
  CHECK(elected.epoch() >= state_.promised);  // AC1.
  CHECK(elected.history.is_valid() && elected.membership.is_valid());
  AcceptorState state = state_;
  // The promise may have gone to a candidate that lost this epoch.
  state.promised = elected.epoch();
  state.promised_to = elected.writer;
  if (adopted() != elected.epoch()) {
    state.history = elected.history;
    state.lineage = elected.lineage;
  }
  if (elected.membership.is_newer_than(state.membership)) state.membership = elected.membership;
  state.self = elected.recipient;
  CHECK(state.history.last_epoch() == state.promised);        // AC2.
  CHECK(!state_.membership.is_newer_than(state.membership));  // MB2.
  return state;
}

void Acceptor::admit() {
  admitted_ = vouches_ = true;
  state_.incomplete = false;
}

void Acceptor::admit_on_trust() {
  is_trusted_ = true;
  if (standing() != Standing::incomplete) admitted_ = true;
}

void Acceptor::start_afresh(Incarnation incarnation) {
  CHECK(incarnation != Incarnation{} && incarnation != incarnation_);  // AC3.
  incarnation_ = incarnation;
  admitted_ = vouches_ = is_trusted_ = false;
  state_.incomplete = true;
}

void Acceptor::grant_lease(io::Instant now) {
  CHECK(follows(state_.promised));           // AC1.
  CHECK(now + timing_.lease >= lease_end_);  // AC4.
  lease_end_ = now + timing_.lease;
  writer_heard_until_ = now + timing_.absence;
}

// A writer that lives connects again within a heartbeat. Its lease stands either way (AC4): whatever
// has ended the connection, the writer may not know of it.
void Acceptor::on_hang_up(Epoch epoch, io::Instant now) {
  if (follows(epoch)) writer_heard_until_ = std::min(writer_heard_until_, now + 2 * timing_.heartbeat);
}

void Acceptor::on_resign(const Resign& resign) {
  // Until it is admitted, it may have forgotten a later writer, whose lease must stand.
  if (admitted_ && follows(resign.epoch)) writer_heard_until_ = lease_end_ = {};
}

}  // namespace spillway::log
