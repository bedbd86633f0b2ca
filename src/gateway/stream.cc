#include "gateway/stream.h"

#include <algorithm>

#include "base/check.h"
#include "io/tls.h"

namespace spillway::gateway {
namespace {

constexpr size_t least_read_bytes = 2 * KiB;
constexpr size_t most_unacknowledged_bytes = 2 * KiB;
constexpr io::Duration time_between_looks_at_client = std::chrono::milliseconds(500);

}  // namespace

Stream::Stream(Shared& shared, PrimaryLink& link, StreamPlace place, const Client& client)
    : shared_(shared),
      link_(link),
      place_(place),
      client_(client),
      requests_(shared.large_requests),
      replies_(shared.environment, client.socket, [this] { note_progress_of_replies(); }) {
  requests_.append(client.startup_packet);
  set_phase(Phase::held);
}

Stream::~Stream() {
  CHECK(has_ended());
  if (!key_) return;
  --shared_.admitted_clients;
  shared_.cancel_routes.with([this](auto& routes) { routes.erase(*key_); });
}

void Stream::set_phase(Phase phase) {
  const auto waits = [](Phase one) { return one == Phase::held || one == Phase::resuming; };
  if (waits(phase) != waits(phase_)) waits(phase) ? ++shared_.held_clients : --shared_.held_clients;
  phase_ = phase;
  set_in_flight(false);
}

void Stream::set_in_flight(bool is_in_flight) {
  if (std::exchange(is_in_flight_, is_in_flight) != is_in_flight) link_.count_request_in_flight(is_in_flight);
}

void Stream::read_requests() {
  std::vector<char> buffer(least_read_bytes);
  while (!has_ended()) {
    if (io::is_cancelled()) return end(Farewell::stopping);
    if (has_client_left_ || !requests_.has_room()) {
      await_credit();
      continue;
    }
    // Unbounded: the primary applies the session's timeouts, and end() stops the read.
    const Result<size_t> count = client_.socket.read_some(buffer, io::no_deadline);
    if (has_ended() || io::is_cancelled()) continue;
    if (!count.ok()) {
      note_client_has_left();
      continue;
    }
    shared_.request_bytes.add(*count);
    requests_.append({buffer.data(), *count});
    is_held() && link_.is_connected() ? attach() : send_requests();
    if (*count == buffer.size()) {
      buffer.resize(std::min(2 * buffer.size(), RequestBuffer::most_unsent_bytes));
    } else if (buffer.size() > least_read_bytes && *count < least_read_bytes) {
      buffer = std::vector<char>(least_read_bytes);
    }
  }
}

// The primary would learn that the client has gone only after the bytes that wait here. If its statement waits
// too, it would keep its locks for as long (X3).
void Stream::await_credit() {
  const bool is_stuck = changed_.wait(io::after(time_between_looks_at_client)).is(Code::timed_out);
  if (is_stuck && requests_.has_unsent() && (has_client_left_ || client_.socket.has_peer_closed()))
    end_with({});
}

void Stream::send_requests() {
  if (phase_ != Phase::flowing) return;
  const uint64_t limit = replies_.end() == 0 ? client_.startup_packet.size() : request_limit_;  // ST2.
  for (Bytes bytes; !(bytes = requests_.take_unsent(limit, frames::max_data_bytes)).empty();) {
    acknowledged_ = replies_.released();
    const frames::Data data{place_.stream, acknowledged_, bytes};
    // A driver may hold up a whole thread for a Parse, as pgbench does.
    const bool may_wait = bookmark_ && !is_in_transaction_ && !is_in_flight_ && bytes.front() != 'P';
    set_in_flight(true);
    may_wait ? link_.send_in_company(data) : link_.send(data);
  }
  // No primary would take a COPY's data a second time. But other requests may have been sent behind a short one.
  if (is_copying_ && requests_.end() - requests_.kept_from() > RequestBuffer::allowance_bytes)
    requests_.forget_sent();
  if (has_client_left_ && !requests_.has_unsent() && !std::exchange(has_sent_close_, true))
    link_.send(frames::Close{place_.stream, /*is_reading=*/true});
}

// The startup packet, and one message for each challenge.
uint64_t Stream::end_of_login_messages() const {
  constexpr size_t header_bytes = 1 + sizeof(uint32_t);
  uint64_t end = client_.startup_packet.size();
  for (size_t count = 0; count < challenges_ && end >= requests_.kept_from(); ++count) {
    if (end + header_bytes > requests_.end()) return end + header_bytes;
    const uint32_t length = big_endian(load<uint32_t>(&requests_.kept()[end - requests_.kept_from() + 1]));
    end += std::max(header_bytes, size_t{1} + length);
  }
  return end;
}

// Until then each commit of the client records them, and its row has room for few.
void Stream::acknowledge_replies() {
  if (phase_ != Phase::flowing || !bookmark_ || !requests_.has_ever_sent_from(answered_) ||
      replies_.released() < acknowledged_ + most_unacknowledged_bytes)
    return;
  acknowledged_ = replies_.released();
  link_.send(frames::Data{place_.stream, acknowledged_, {}});
}

// A client that has given up during an outage must not have its payment run afterwards. One that is being served
// expects what it has sent to run, as it would without a gateway.
void Stream::note_client_has_left() {
  has_client_left_ = true;
  phase_ == Phase::flowing ? send_requests() : end_with({});
}

void Stream::attach() {
  CHECK(is_held());
  is_known_to_primary_ = true;
  reply_limit_ = replies_.written() + reply_window_bytes;
  bookmark_ ? resume() : open();
}

void Stream::open() {
  CHECK(replies_.end() == 0);  // ST2.
  const io::Address peer = client_.socket.peer();
  const std::string certificate_hash = io::certificate_hash(client_.socket);
  link_.send(frames::Open{.stream = place_.stream,
                          .host = peer.host,
                          .port = peer.port,
                          .is_encrypted = client_.is_encrypted,
                          .certificate_hash = certificate_hash,
                          .reply_limit = reply_limit_});
  requests_.send_again_from(0);
  request_limit_ = frames::first_request_limit;
  set_phase(Phase::flowing);
  send_requests();
}

void Stream::resume() {
  const std::string state = saved_.state();
  if (state.size() > frames::max_state_bytes) {
    is_known_to_primary_ = false;
    return end(Farewell::session_lost);
  }
  link_.send(frames::Resume{.stream = place_.stream,
                            .state = state,
                            .mark = bookmark_->note,
                            .answered = answered_,
                            .marked = bookmark_->reply_offset,
                            .received = replies_.end(),
                            .kept_from = requests_.kept_from(),
                            .cancelled = cancelled_,
                            .is_copying = is_copying_,
                            .reply_limit = reply_limit_,
                            .is_idle = !requests_.has_ever_sent_from(answered_),
                            .has_committed = bookmark_->has_committed});
  request_limit_ = 0;
  set_phase(Phase::resuming);
}

void Stream::detach() {
  is_known_to_primary_ = false;
  if (has_ended()) return;
  client_.socket.stop_probing();
  if (replies_.is_torn() || has_client_left_) return end(Farewell::session_lost);
  replies_.drop_unreleased();
  if (!bookmark_ && replies_.end() > 0) return end(Farewell::login_interrupted);
  set_phase(Phase::held);
}

void Stream::note_outage(io::Instant now) {
  if (has_ended() || !awaits_answer()) return;
  if (!waits_since_) waits_since_ = now;
  if (now - *waits_since_ >= shared_.options.hold_timeout) end(Farewell::no_primary);
}

void Stream::end_between_transactions() {
  is_draining_ = true;
  if (bookmark_ && !is_in_transaction_ && !owes_ready_ && !is_in_doubt()) end(Farewell::stopping);
}

// ST3.
bool Stream::is_in_doubt() const {
  if (!bookmark_) return requests_.has_ever_sent_from(end_of_login_messages());
  return bookmark_->has_committed || requests_.has_ever_sent_from(answered_);
}

ClientState Stream::client_state() const {
  using enum ClientState;
  return is_in_doubt() ? in_doubt : bookmark_ ? logged_in : logging_in;
}

void Stream::end(Farewell farewell) {
  if (has_ended()) return;
  if (!has_client_left_) (is_in_doubt() ? shared_.clients_in_doubt : shared_.lost_clients).add();
  end_with(spell(farewell, client_state()));
}

void Stream::end_with(Bytes last_message) {
  if (has_ended()) return;
  set_phase(Phase::ended);
  if (is_known_to_primary_) link_.send(frames::Close{place_.stream, /*is_reading=*/false});
  if (!replies_.is_torn()) {
    replies_.drop_unreleased();
    replies_.append(last_message, [](char /*type*/, char /*last_byte*/) {});
  }
  replies_.flush();
  client_.socket.stop_reading();
  changed_.notify();
}

void Stream::take(const frames::Admitted& frame) {
  if (key_) return;
  if (!shared_.has_room_for_a_client()) {  // Others have logged in since it was accepted.
    shared_.refusals.add();
    return end_with(spell(Farewell::too_many_clients, client_state()));
  }
  key_ = {frame.backend_id, frame.secret};
  shared_.cancel_routes.with([this](auto& routes) { routes[*key_] = place_; });
  ++shared_.admitted_clients;
  shared_.logins.add();
  client_.stay.reset();
}

void Stream::take(const frames::Resumed& frame) {
  if (!is_resuming() || frame.from < requests_.kept_from() || frame.from > requests_.end())
    return end(Farewell::session_lost);
  requests_.send_again_from(frame.from);  // ST1.
  request_limit_ = std::max(request_limit_, frame.limit);
  shared_.resumptions.add();
  set_phase(Phase::flowing);
}

void Stream::take(const frames::Reply& frame) {
  if (replies_.end() + frame.bytes.size() > reply_limit_) return end(Farewell::session_lost);  // ST4.
  shared_.reply_bytes.add(frame.bytes.size());
  waits_since_.reset();
  replies_.append(frame.bytes, [this](char type, char last_byte) {
    if (type == 'R') ++challenges_;  // Those that end a login come together with its Mark.
    if (type == 'Z') is_in_transaction_ = last_byte != 'I';
    if (type != 'A') owes_ready_ = type != 'Z';
    if (type == 'E') cancelled_ = 0;  // One cancel request stops one request at most.
    if (type == 'G' || type == 'H' || type == 'W') is_copying_ = true;
  });
}

void Stream::take(const frames::Mark& frame) {
  if (frame.answered < answered_ || frame.answered > requests_.end() || !saved_.apply(frame.changes))
    return end(Farewell::session_lost);
  answered_ = frame.answered;
  if (!awaits_answer()) set_in_flight(false);
  requests_.forget_before(std::max(answered_, requests_.kept_from()));
  if (!bookmark_) bookmark_ = Bookmark{};
  bookmark_->note = frame.note;
  bookmark_->reply_offset = replies_.end();
  bookmark_->has_committed = frame.has_committed;
  is_copying_ = false;
}

void Stream::take(const frames::Closed& frame) {
  if (frame.may_resume) return detach();
  is_known_to_primary_ = false;
  end_with({});
}

void Stream::take(const frames::Probe& frame) {
  if (frame.stops) return client_.socket.stop_probing();
  const io::Silence silence = client_.socket.probe_peer();
  const auto length = std::chrono::duration_cast<std::chrono::milliseconds>(silence.length);
  link_.send(
      frames::Silence{place_.stream, static_cast<uint32_t>(length.count()), silence.is_despite_probes});
}

void Stream::take(const frames::Credit& frame) {
  if (frame.limit <= std::exchange(request_limit_, frame.limit) && phase_ == Phase::flowing)
    link_.send(frames::Data{place_.stream, replies_.released(), {}});
}

void Stream::settle() {
  if (is_draining_) end_between_transactions();
  if (has_ended()) return;
  replies_.flush();
  note_progress_of_replies();
  acknowledge_replies();
  if (!requests_.has_unsent() && !is_copying_) return;
  send_requests();
  changed_.notify();
}

void Stream::note_progress_of_replies() {
  if (replies_.has_failed()) return end_with({});
  const uint64_t limit = replies_.written() + reply_window_bytes;
  if (has_ended() || !is_known_to_primary_ || limit - reply_limit_ < reply_window_bytes / 4) return;
  reply_limit_ = limit;
  link_.send(frames::Credit{place_.stream, limit});
}

}  // namespace spillway::gateway
