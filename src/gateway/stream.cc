#include "gateway/stream.h"

#include <algorithm>

#include "base/check.h"
#include "io/tls.h"
#include "pgwire/trunk/known_statement.h"
#include "pgwire/wire/inbox.h"

namespace spillway::gateway {
namespace {

constexpr size_t least_read_bytes = 2 * KiB;
// The next commit records them all, and has room for 3 KiB with its replies (RC2 in pgwire/trunk/recorder.h).
constexpr size_t most_unheard_adoption_bytes = 1536;
constexpr size_t most_learned_bytes = 2 * KiB;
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
    take_requests({buffer.data(), *count});
    if (*count == buffer.size()) {
      buffer.resize(std::min(2 * buffer.size(), RequestBuffer::most_unsent_bytes));
    } else if (buffer.size() > least_read_bytes && *count < least_read_bytes) {
      buffer = std::vector<char>(least_read_bytes);
    }
  }
}

void Stream::take_requests(Bytes bytes) {
  shared_.request_bytes.add(bytes.size());
  if (!bytes.starts_with('P') || !try_to_answer(bytes)) requests_.append(bytes);
  is_held() && link_.is_connected() ? attach() : send_requests();
}

// ST5. Otherwise it may inquire.
bool Stream::try_to_answer(Bytes request) {
  if (phase_ != Phase::flowing || !is_ready_ || awaits_answer() || !replies_.is_idle()) return false;
  const std::optional<Preparation> preparation = Preparation::of(request);
  if (!preparation) return false;
  const auto scope = saved_.entries().find(frames::scope_entry);
  const std::string entry = std::string(frames::parsed_prefix).append(preparation->name);
  if (scope == saved_.entries().end() || saved_.entries().contains(entry) ||
      std::ranges::count(adopted_names_, preparation->name) > 0)
    return false;

  std::string key = KnownStatements::key_of(scope->second, *preparation);
  const auto [answer, inquires] = shared_.known_statements.look_up(key);
  if (inquires) {
    inquiry_ = std::make_unique<Inquiry>(std::move(key), io::now(), requests_.end() + request.size());
    link_.send(frames::Inquire{place_.stream, inquiry_->request_end});
  }
  if (!answer) return false;
  const std::string adoption = frames::Adoption{preparation->name, answer->token}.encode();
  if (unheard_adoption_bytes_ + adoption.size() > most_unheard_adoption_bytes) return false;
  unheard_adoption_bytes_ += adoption.size();
  adopted_names_.emplace_back(preparation->name);
  requests_.append(adoption);
  adopted_ = requests_.end();
  shared_.answered_parses.add();
  shared_.reply_bytes.add(answer->replies.size());
  replies_.append_own(answer->replies);
  replies_.flush();
  return true;
}

void Stream::follow_inquiry(Bytes replies) {
  inquiry_->replies += replies;
  if (inquiry_->replies.size() > most_learned_bytes) inquiry_.reset();
}

// An error, a notice or a report of settings would be for this client alone.
void Stream::end_inquiry(std::string token) {
  const std::unique_ptr<Inquiry> inquiry = std::move(inquiry_);
  if (token.empty() || answered_ != inquiry->request_end || !is_ready_) return;
  Bytes rest = inquiry->replies;
  while (const std::optional<pgwire::Message> reply = pgwire::take_message(rest)) {
    if (Bytes("1tTnZ").find(reply->type) == Bytes::npos) return;
  }
  shared_.known_statements.learn(inquiry->key, {std::move(inquiry->replies), std::move(token)},
                                 inquiry->sent_at);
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
    const PrimaryLink::Pace pace = pace_for(bytes);
    set_in_flight(true);
    is_hurried_ = false;
    link_.send({place_.stream, replies_.released(), bytes}, pace);
  }
  if (is_copying_) requests_.forget_copied_data();
  if (has_client_left_ && !requests_.has_unsent() && !std::exchange(has_sent_close_, true))
    link_.send(frames::Close{place_.stream, /*is_reading=*/true});
}

// A driver may hold up a whole thread for a Parse, as pgbench does.
PrimaryLink::Pace Stream::pace_for(Bytes requests) const {
  using enum PrimaryLink::Pace;
  if (is_hurried_) return at_once;
  return bookmark_ && !is_in_flight_ && requests.front() != 'P' ? in_company : this_turn;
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
  CHECK(replies_.end() == challenges_.size());  // ST2.
  const io::Address peer = client_.socket.peer();
  const std::string certificate_hash = io::certificate_hash(client_.socket);
  link_.send(frames::Open{.stream = place_.stream,
                          .host = peer.host,
                          .port = peer.port,
                          .is_encrypted = client_.is_encrypted,
                          .certificate_hash = certificate_hash,
                          .reply_limit = reply_limit_,
                          .challenges = challenges_});
  requests_.send_again_from(0);
  request_limit_ = frames::first_request_limit;
  set_phase(Phase::flowing);
  send_requests();
}

// ST2.
bool Stream::can_log_in_again() const {
  const auto are_all = [](Bytes messages, char type) {
    while (messages.starts_with(type) && pgwire::take_message(messages)) {
    }
    return messages.empty();
  };
  if (replies_.end() == 0) return true;
  return replies_.end() == challenges_.size() && are_all(challenges_, 'R') && requests_.kept_from() == 0 &&
         are_all(requests_.ever_sent().substr(
                     std::min(requests_.ever_sent().size(), client_.startup_packet.size())),
                 'p');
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
                            .is_idle = !requests_.has_ever_sent_from(settled()),
                            .may_wait = !awaits_answer()});
  request_limit_ = 0;
  set_phase(Phase::resuming);
}

void Stream::detach() {
  is_known_to_primary_ = false;
  if (has_ended()) return;
  client_.socket.stop_probing();
  inquiry_.reset();
  if (replies_.is_torn() || has_client_left_) return end(Farewell::session_lost);
  replies_.drop_unreleased();
  if (!bookmark_ && !can_log_in_again()) return end(Farewell::login_interrupted);
  set_phase(Phase::held);
}

void Stream::note_outage(io::Instant now) {
  if (has_ended() || !awaits_answer()) return;
  if (!waits_since_) waits_since_ = now;
  if (now - *waits_since_ >= shared_.options.hold_timeout) end(Farewell::no_primary);
}

void Stream::end_between_transactions() {
  is_draining_ = true;
  if (bookmark_ && !is_in_transaction_ && !requests_.has_ever_sent_from(settled())) end(Farewell::stopping);
}

void Stream::end(Farewell farewell) {
  if (has_ended()) return;
  const bool is_in_doubt = key_ && requests_.has_ever_sent_from(settled());  // ST3.
  if (!has_client_left_) (is_in_doubt ? shared_.clients_in_doubt : shared_.lost_clients).add();
  using enum ClientState;
  end_with(spell(farewell, is_in_doubt ? in_doubt : key_ ? logged_in : logging_in));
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
  if (key_) {  // A login that was begun again.
    shared_.cancel_routes.with([&](auto& routes) {
      routes.erase(*std::exchange(key_, CancelKey{frame.backend_id, frame.secret}));
      routes[*key_] = place_;
    });
    return;
  }
  if (!shared_.has_room_for_a_client()) {  // Others have logged in since it was accepted.
    shared_.refusals.add();
    return end_with(spell(Farewell::too_many_clients));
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
  unheard_adoption_bytes_ = 0;
  if (inquiry_) follow_inquiry(frame.bytes);
  if (!bookmark_ && replies_.end() + frame.bytes.size() <= frames::max_challenge_bytes)
    challenges_ += frame.bytes;
  replies_.append(frame.bytes, [this](char type, char last_byte) {
    is_ready_ = type == 'Z' && last_byte == 'I';
    if (type == 'Z') is_in_transaction_ = last_byte != 'I';
    if (type == 'E') cancelled_ = 0;  // One cancel request stops one request at most.
    if (type == 'G' || type == 'H' || type == 'W') is_copying_ = true;
    if (type == 'G' || type == 'W') requests_.note_copy();
  });
}

void Stream::take(const frames::Mark& frame) {
  if (frame.answered < answered_ || frame.answered > requests_.end() || !saved_.apply(frame.changes))
    return end(Farewell::session_lost);
  answered_ = frame.answered;
  if (!awaits_answer()) set_in_flight(false);
  if (answered_ >= adopted_ && !adopted_names_.empty()) adopted_names_ = std::vector<std::string>();
  std::string token = frame.changes.empty() ? std::string() : saved_.take(frames::offer_entry);
  if (inquiry_ && answered_ >= inquiry_->request_end) end_inquiry(std::move(token));
  requests_.note_answer(answered_);
  if (!bookmark_) {
    bookmark_ = Bookmark{};
    std::string().swap(challenges_);
  }
  bookmark_->note = frame.note;
  bookmark_->reply_offset = replies_.end();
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

void Stream::take(const frames::Credit& frame) { request_limit_ = std::max(request_limit_, frame.limit); }

void Stream::take(const frames::Idle& /*frame*/) {
  link_.send(frames::Data{place_.stream, replies_.released(), {}});
}

void Stream::settle() {
  if (is_draining_) end_between_transactions();
  if (has_ended()) return;
  replies_.flush();
  note_progress_of_replies();
  if (!requests_.has_unsent() && !is_copying_) return;
  send_requests();
  changed_.notify();
}

void Stream::note_progress_of_replies() {
  if (replies_.has_failed()) return end_with({});
  const uint64_t limit = replies_.written() + reply_window_bytes;
  if (has_ended() || !is_known_to_primary_ || limit < reply_limit_ + reply_window_bytes / 4) return;
  reply_limit_ = limit;
  link_.send(frames::Credit{place_.stream, limit});
}

}  // namespace spillway::gateway
