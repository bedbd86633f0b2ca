#include "pgwire/dormant/dormant_session.h"

#include "pgwire/dormant/wake_queue.h"
#include "pgwire/trunk/trunk.h"
#include "sql/activity/registry.h"

namespace spillway::pgwire {
namespace {

// Its stream, and its entries in the tables of the trunk and of the Sessions.
constexpr size_t unseen_bytes = with_rounding(sizeof(trunk::Stream)) + 96;
// Credits alone would let each of 100,000 sessions hold 16 KiB while it waits to be woken.
constexpr size_t input_that_always_fits = 256;

}  // namespace

DormantSession::DormantSession(WakeQueue& queue, WakeLane& lane, Sessions& sessions, CancelKey key,
                               Connection& connection, trunk::Recorder& recorder, io::Deadline deadline)
    : queue_(queue),
      lane_(lane),
      sessions_(&sessions),
      key_(key),
      stream_(recorder.stream()),
      settings_(queue.shared_state().settings_of(connection, recorder.values())),
      statements_(queue.shared_state().statements_of(connection, recorder.values())),
      sequences_(recorder.values().sequences),
      memento_(recorder.memento()),
      deadline_(deadline),
      has_reported_settings_(connection.has_reported_settings()) {
  const sql::Activity& activity = connection.session().activity();
  const sql::ActivityReport last = activity.report();
  session_start_ = last.session_start;
  statement_start_ = last.statement_start;
  state_change_ = last.state_change;
  idle_since_ = io::now() - last.time_in_state;
  query_id_ = last.query_id;
  query_ = std::string(last.query);
  unseen_memory_.resize(unseen_bytes);

  stream_.trunk().count_session(true);  // DS3.
  sessions.route_cancels(key, *this);
  engine().sessions().add(*this);
  watch_.emplace(engine().revocations(), user().name, [this] {
    stream_.shutdown();
    terminate();
  });
  if (activity.is_terminated()) terminate();  // DS2.
}

DormantSession::~DormantSession() {
  if (sessions_ != nullptr) {
    watch_.reset();
    engine().sessions().remove(*this);
    sessions_->leave(key_, user());
  }
  stream_.trunk().count_session(false);
}

sql::Engine& DormantSession::engine() const { return stream_.trunk().term().engine; }

void DormantSession::take_stream(std::unique_ptr<io::Socket> socket) {
  CHECK(socket.get() == &stream_);
  own_stream_ = std::move(socket);
  stream_.set_sleeper(this);
  if (stream_.unread_bytes() > 0 || stream_.has_peer_closed()) on_arrival();
}

void DormantSession::on_arrival() {
  if (stream_.unread_bytes() > 0) has_request_ = true;
  // Its gateway then keeps the request, and resumes the session when there is room.
  if (stream_.unread_bytes() > input_that_always_fits && !WakeQueue::has_room_for_requests())
    stream_.detach();
  const bool has_gone = stream_.is_detached() || (stream_.has_peer_closed() && !has_request_);
  has_gone ? queue_.drop(*this) : queue_.call(*this);
}

void DormantSession::on_detached() { queue_.drop(*this); }

std::unique_ptr<io::Socket> DormantSession::give_stream() {
  if (stream_.is_detached()) return nullptr;
  stream_.set_sleeper(nullptr);
  return std::move(own_stream_);
}

std::unique_ptr<trunk::Recorder> DormantSession::wake(Link& link, Connection& connection) {
  sql::Session& session = connection.session();
  const trunk::SessionValues values{.profile = std::make_shared<const sql::SessionProfile>(
                                        sql::SessionProfile{.settings = settings_->of_profile,
                                                            .parsed = statements_->parsed,
                                                            .prepared = statements_->prepared}),
                                    .unnamed = statements_->unnamed,
                                    .sequences = sequences_,
                                    .traces = settings_->traces};
  sql::Resumption(session).take_over(values.profile, values.sequences, values.traces);
  connection.prepared().restore_unnamed(values.unnamed);
  for (const auto& [name, image] : statements_->planned)
    connection.prepared().cache(name, std::make_shared<sql::Statement>(image, session.activity()));
  connection.resume({.reported = has_reported_settings_ ? &settings() : nullptr});
  session.activity().continue_session(session_start_, query_);
  auto recorder = std::make_unique<trunk::Recorder>(stream_, link, connection, values, memento_);

  watch_.reset();
  engine().sessions().remove(*this);
  sessions_ = nullptr;
  if (is_cancelled_) recorder->cancel_next_request();  // DS2.
  if (is_terminated_) {
    session.terminate();
  } else if (stream_.unread_bytes() == 0 && io::now() >= deadline_) {
    connection.note_silence();
  }
  return recorder;
}

sql::ActivityReport DormantSession::report() const {
  return {.backend_id = backend_id(),
          .user = user(),
          .database = database(),
          .application_name = settings().show("application_name"),
          .client = stream_.origin.address,
          .session_start = session_start_,
          .statement_start = statement_start_,
          .state_change = state_change_,
          .time_in_state = idle_time(),
          .wait = sql::WaitEvent::client_read,
          .query = query_,
          .query_id = query_id_};
}

bool DormantSession::cancel() {
  if (!has_request_) return true;
  is_cancelled_ = true;
  const uint64_t begin = stream_.request_under_way().begin;
  return engine().stops().note_cancel(backend_id(), {begin, begin + 1});
}

bool DormantSession::terminate_for_good() {
  const bool is_noted = engine().stops().note_end(backend_id(), sql::Stops::Importance::high);
  terminate();
  return is_noted;
}

void DormantSession::terminate() {
  is_terminated_ = true;
  queue_.call(*this);
}

}  // namespace spillway::pgwire
