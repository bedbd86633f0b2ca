#include "sql/system/signals.h"

#include "sql/activity/registry.h"
#include "sql/executor/execution.h"
#include "sql/executor/session_state.h"
#include "txn/outcomes/recording.h"

namespace spillway::sql::system {
namespace {

enum class Delivery : uint8_t { no_session, forbidden, sent, noted };

Delivery delivery_of(bool is_noted) { return is_noted ? Delivery::noted : Delivery::sent; }

Delivery signal_present_session(ActivityRegistry& sessions, const Authority& user, int32_t id,
                                Signal signal) {
  Delivery delivery = Delivery::no_session;
  sessions.visit(id, [&](Activity& target) {
    delivery = !user.may_stop(target.user())
                   ? Delivery::forbidden
                   : delivery_of(signal == Signal::cancel ? target.cancel() : target.terminate_for_good());
  });
  return delivery;
}

// A session may be away although this primary has never seen it. The caller then takes it for gone, so it must not
// come back either.
Delivery signal_absent_session(ActivityRegistry& sessions, const Authority& user, int32_t id, Signal signal) {
  Stops& stops = sessions.stops();
  const std::optional<AbsentSessions::Session> absent = sessions.absent().find(id);
  if (stops.has_ended(id)) return Delivery::no_session;
  if (absent && !user.may_stop(absent->report.user)) return Delivery::forbidden;
  if (absent && signal == Signal::terminate) return delivery_of(stops.note_end(id, Stops::Importance::high));
  if (absent) return delivery_of(!absent->request || stops.note_cancel(id, *absent->request));
  if (signal == Signal::terminate)
    user.is_superuser ? stops.note_end(id, Stops::Importance::high) : stops.note_end_by(id, user.name);
  return Delivery::no_session;
}

// SG1.
bool await_stops(SessionState& caller, int32_t id) {
  if (id < first_gateway_backend_id) return true;
  const std::optional<LogPosition> position = caller.activity.registry().stops().await_log();
  if (position) caller.transaction.depend_on(*position);
  return position.has_value();
}

}  // namespace

bool send_signal(const Execution& execution, int32_t backend_id, Signal signal) {
  SessionState& caller = execution.session();
  if (!execution.has_helpers()) txn::try_to_record_outcome(caller.transaction);  // SG2.
  const Authority& user = caller.rights.authority_to("stop sessions");
  ActivityRegistry& sessions = caller.activity.registry();
  Delivery delivery = signal_present_session(sessions, user, backend_id, signal);
  if (delivery == Delivery::no_session) {
    delivery = signal_absent_session(sessions, user, backend_id, signal);
    // It may have come back before the stop was noted (SO1).
    if (const Delivery late = signal_present_session(sessions, user, backend_id, signal);
        late != Delivery::no_session) {
      delivery = late;
    }
  }
  if (delivery == Delivery::forbidden) {
    fail(sqlstate::insufficient_privilege, "permission denied to {} session {}",
         signal == Signal::cancel ? "cancel the statement of" : "terminate", backend_id);
  }
  caller.fail_if_cancelled();  // It may have named itself.
  if (await_stops(caller, backend_id) && delivery == Delivery::noted) return true;
  caller.notice(NoticeLevel::warning, sqlstate::warning,
                delivery == Delivery::no_session
                    ? fmt::format("PID {} is not a session of this server", backend_id)
                    : fmt::format("the signal to session {} could not be recorded, so it may be undone if "
                                  "the session's gateway does not hear of it",
                                  backend_id));
  return false;
}

}  // namespace spillway::sql::system
