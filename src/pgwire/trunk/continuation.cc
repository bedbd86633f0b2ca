#include "pgwire/trunk/continuation.h"

#include "pgwire/trunk/farewell.h"
#include "pgwire/trunk/fields.h"
#include "pgwire/trunk/outcome.h"
#include "pgwire/trunk/summary.h"
#include "pgwire/trunk/trunk.h"
#include "pgwire/wire/failures.h"
#include "sql/catalog/seal.h"
#include "sql/users/accounts.h"

namespace spillway::pgwire::trunk {
namespace {

namespace sqlstate = sql::sqlstate;

sql::Failure not_now(const Status& reason) {
  return failure(sqlstate::cannot_connect_now, "{}", reason.message());
}

sql::Failure cannot_go_on(std::string_view reason) {
  return failure(sqlstate::admin_shutdown, "terminating connection because its session was lost and {}",
                 reason);
}

sql::Failure in_doubt(std::string_view reason) {
  return failure(sqlstate::transaction_resolution_unknown,
                 "terminating connection because its session was lost and {}", reason);
}

// The farewell for a session of whose last messages nothing can be known.
sql::Failure give_up(const Resume& frame, std::string_view reason) {
  return frame.is_idle && !frame.has_committed ? cannot_go_on(reason) : in_doubt(reason);
}

bool is_for(const Ticket& ticket, const Stream& stream) {  // TK1.
  return ticket.gateway == stream.trunk().gateway() && ticket.trunk == stream.trunk().index() &&
         ticket.stream == stream.id();
}

// CO3.
bool has_gone_back(const Term& term, const log::TimelinePoint& heard) {
  return !term.lineage.includes(heard) || term.lineage.has_gone_back_since(heard.timeline) ||
         heard.position > term.durable_end();
}

// CO1. The end of the recorded replies, from where the gateway has them. Nothing if those are not all there.
std::optional<std::string> missed_replies(const Outcome& outcome, uint64_t received) {
  std::optional<std::string> replies = outcome.has_answer ? expand_summary(outcome.summary) : std::nullopt;
  if (!replies || received > outcome.replied || outcome.replied - received > replies->size())
    return std::nullopt;
  return replies->substr(replies->size() - (outcome.replied - received));
}

Result<std::optional<sql::Role>> account_of(const sql::User& user, const Term& term) {
  return sql::find_account(term.engine.database(), term.engine.seal(), user.name);
}

}  // namespace

sql::Failure catch_up(Stream& stream, const ResumeRequest& request, Continuation& continuation) {
  if (stream.is_detached()) return not_now({Code::unavailable, "the trunk is closed"});
  const Resume& frame = request.frame;
  Term& term = stream.trunk().term();
  const txn::Outcomes::Hold outcomes = stream.trunk().outcomes();

  const bool has_rows = outcomes->era() != txn::no_era;
  const Result<std::optional<std::string>> row =
      has_rows ? outcomes->read(raw(stream.id())) : std::optional<std::string>();
  const Status confirmed = has_rows ? row.status() : Transaction(term.engine.database()).confirm();  // CO2.
  if (!confirmed.ok()) return not_now(confirmed);

  SavedSession saved;
  const std::optional<Ticket> ticket =
      saved.apply(request.state) ? ticket_in(saved, term.signer) : std::nullopt;
  std::optional<log::TimelinePoint> heard = timeline_in(saved);
  const std::optional<Note> note = decode_fields<Note>(request.note);
  if (!ticket || !is_for(*ticket, stream) || !heard || !note)
    return give_up(frame, "its ticket is not valid here");
  stream.origin.address = ticket->client;
  heard->position = note->durable_end;
  if (has_gone_back(term, *heard)) return give_up(frame, "the database has gone back to an earlier state");
  // Even an idle session may have been ended so long ago that this is forgotten.
  const txn::OutcomeEra era{ticket->era};
  if (!(has_rows && outcomes->covers(era)) && (!frame.is_idle || era != txn::no_era))
    return give_up(frame, "what became of it is no longer kept");

  std::optional<SessionValues> values = values_in(saved, ticket->session, term.signer, term.definitions);
  if (!values) return give_up(frame, "its saved state is not valid");
  continuation = {*ticket, /*is_resumed=*/true, *values, *values, Standing::from_bits(note->standing)};
  continuation.standing.owes_ready &= frame.received == frame.marked;

  uint64_t answered = frame.answered;
  bool has_committed = frame.has_committed;
  const std::optional<Outcome> outcome = *row ? Outcome::decode(**row) : std::nullopt;
  if (*row && !outcome) return give_up(frame, "the outcome of its last request cannot be read");
  if (outcome && outcome->session == ticket->session && outcome->answered > answered) {
    continuation.standing = {};
    const std::optional<std::string> replies = missed_replies(*outcome, frame.received);
    values = saved.apply(outcome->changes) ? values_in(saved, ticket->session, term.signer, term.definitions)
                                           : std::nullopt;
    if (!replies || !values)
      return in_doubt(
          "its last request has taken effect, wholly or in part, but the replies to that are gone");
    if (outcome->has_lost_unnamed) values->unnamed = nullptr;
    if (const Status sent = stream.write(*replies, io::after(longest_silence)); !sent.ok())
      return not_now(sent);
    answered = outcome->answered;
    continuation.values = *values;
    continuation.standing = outcome->standing;
    has_committed = !outcome->standing.owes_ready;
  } else if (frame.is_copying && !has_committed) {
    return cannot_go_on("a COPY or a stream of changes was under way");
  } else if (frame.received > frame.marked && (has_committed || !continuation.standing.is_pinned)) {
    return in_doubt("a part of the replies to its last request had been sent");
  }
  continuation.standing.is_pinned |= frame.kept_from > answered;
  continuation.is_cancelled = frame.cancelled > answered;
  if (has_committed) {  // Even a session that ends must have its Sync answered (FW1).
    if (frame.kept_from > answered) return in_doubt("the rest of a request that has committed is gone");
    stream.unanswered_commit = commit_before(continuation.standing);
  }
  if (has_committed || !continuation.standing.is_pinned) stream.resume_from(answered);
  if (!continuation.standing.is_pinned) return nullptr;
  return cannot_go_on(
      frame.kept_from > answered
          ? "its last request was too large to be sent again"
          : "it held session locks, temporary tables, held cursors, LISTEN or a replication stream, "
            "or had prepared too much to keep");
}

void write_owed_replies(const Standing& standing, Replies& replies) {
  if (!standing.owes_ready) return;
  const bool is_idle = standing.transaction == Standing::Transaction::none;
  replies.ready_for_query(is_idle ? sql::TransactionStatus::idle : sql::TransactionStatus::failed);
}

sql::Failure check_user(const Ticket& ticket, const Term& term) {
  if (!ticket.user.is_administrator() && !term.engine.seal().is_settled())
    return not_now({Code::unavailable, "the users are not settled yet"});
  const Result<std::optional<sql::Role>> role = account_of(ticket.user, term);
  if (!role.ok()) return not_now(role.status());
  if (!ticket.is_still_good(*role ? &**role : nullptr, term.signer))
    return cannot_go_on("its user has since lost the rights with which it logged in");
  term.engine.upgrade_roles();
  return nullptr;
}

Result<Ticket> issue_ticket(const Stream& stream, const sql::User& user, const Term& term) {
  Ticket ticket{.gateway = stream.trunk().gateway(),
                .trunk = stream.trunk().index(),
                .stream = stream.id(),
                .session = SessionId{term.environment.random()},
                .client = stream.origin.address};
  std::optional<sql::Role> role;
  if (!user.is_administrator()) {
    ASSIGN_OR_RETURN(role, account_of(user, term));
  }
  ticket.set_identity(user, role ? &*role : nullptr, term.signer);
  return ticket;
}

}  // namespace spillway::pgwire::trunk
