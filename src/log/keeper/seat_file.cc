#include "log/keeper/seat_file.h"

namespace spillway::log {
namespace {

// The epoch is promised to nobody, or the keeper would vouch for that writer's timeline (LI1).
AcceptorState seat_in(const AcceptorState& state) {
  return {
      .promised = state.membership.epoch, .membership = state.membership, .incomplete = true, .id = state.id};
}

}  // namespace

Result<std::optional<AcceptorState>> SeatFile::load(const std::optional<ControlState>& control) {
  ASSIGN_OR_RETURN(const std::optional<ControlState> state, file_.load());
  exists_ = state.has_value();
  if (state && control && state->acceptor == seat_in(control->acceptor)) saved_ = state->acceptor;  // SF1.
  return state ? std::optional(state->acceptor) : std::nullopt;
}

Status SeatFile::save(const AcceptorState& state) {
  const AcceptorState seat = seat_in(state);
  if (seat == saved_) return {};
  Status status = file_.save({.segment_bytes = io::block_size, .acceptor = seat});
  if (!status.ok() && (exists_ || !status.is(Code::disk_full))) return status;
  saved_ = seat;
  exists_ = status.ok();
  return {};
}

bool SeatFile::is_whole() {
  const bool is_sound = file_.is_whole();
  if (!is_sound || !exists_) saved_.reset();
  return is_sound;
}

}  // namespace spillway::log
