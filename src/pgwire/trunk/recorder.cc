#include "pgwire/trunk/recorder.h"

#include <absl/cleanup/cleanup.h>

#include "base/memory_account.h"
#include "base/preload.h"
#include "pgwire/trunk/fields.h"
#include "pgwire/trunk/known_statement.h"
#include "pgwire/trunk/outcome.h"
#include "pgwire/trunk/summary.h"
#include "pgwire/trunk/trunk.h"
#include "pgwire/wire/failures.h"

namespace spillway::pgwire::trunk {
namespace {

namespace sqlstate = sql::sqlstate;

// The rest is for the ticket, the unnamed statement and currval.
constexpr int64_t most_profile_bytes = max_state_bytes / 4 * 3;
// An adoption cannot be refused, so it must stay far from the limits on names and memory.
constexpr int64_t most_bytes_to_adopt_more = 32 * KiB;
constexpr size_t most_sequences = 10'000;
constexpr size_t most_replies_to_summarise = 12 * KiB;
// No switchover waits for a transaction that has taken longer already.
constexpr io::Duration long_transaction = std::chrono::seconds(5);

}  // namespace

Recorder::Recorder(Stream& stream, Transport& transport, Connection& connection, SessionValues values,
                   const Memento& memento)
    : OutcomeSource(*stream.trunk().outcomes(), raw(stream.id())),
      stream_(stream),
      transport_(transport),
      connection_(connection),
      session_(connection.session()),
      term_(stream.trunk().term()),
      outcomes_(stream.trunk().outcomes()),
      id_(memento.id),
      scope_at_login_(memento.scope_at_login),
      gathered_(std::move(values)),
      state_bytes_(memento.state_bytes),
      shows_scope_(memento.shows_scope),
      last_checkpoint_(stream.reply_offset(), stream.read_offset(), Standing().to_byte()),
      unheard_(memento.unheard ? *memento.unheard : Unheard()) {
  CHECK(!stream.is_detached());
  stream.set_owner(this);
  transport.set_observer(this);
  txn::set_outcome_source(session_.transaction(), this);
}

Recorder::Recorder(Stream& stream, Transport& transport, Connection& connection,
                   const Continuation& continuation)
    : Recorder(stream, transport, connection, continuation.known,
               {.id = continuation.ticket.session, .scope_at_login = scope_at_login(continuation.ticket)}) {
  Ticket ticket = continuation.ticket;
  ticket.era = raw(era());
  put_ticket(next_changes_, ticket, term_.signer);
  put_timeline(next_changes_, term_.lineage);
  state_bytes_ = static_cast<int64_t>(continuation.state_bytes);
  if (!continuation.is_resumed)
    stream.note_login(static_cast<uint32_t>(ticket.key.backend_id), static_cast<uint32_t>(ticket.key.secret));
}

Recorder::~Recorder() {
  txn::set_outcome_source(session_.transaction(), nullptr);
  transport_.set_observer(nullptr);
  stream_.set_owner(nullptr);
}

sql::Failure Recorder::restore(const Continuation& continuation) {
  using enum Standing::Transaction;
  const Standing& standing = continuation.standing;
  const SessionValues& values = continuation.values;
  if (sql::Failure ended = heed_stops(continuation)) return ended;
  if (sql::Failure failed = session_.restore(*values.profile, values.sequences, values.traces)) return failed;
  if (!term_.engine.may_begin_with_role_of(connection_.settings()))
    return failure(sqlstate::admin_shutdown,
                   "terminating connection because its user has lost the role that it had set");
  if (standing.transaction == block || standing.transaction == failed_block) {
    if (sql::Failure failed =
            session_.begin_lost_block(standing.modes, /*is_told=*/standing.transaction == failed_block))
      return failed;
  }
  connection_.prepared().restore_unnamed(values.unnamed);
  connection_.resume({.skips_to_sync = standing.skips_to_sync,
                      .owes_ready = standing.owes_ready,
                      .has_lost_transaction = standing.transaction == implicit,
                      .statements_done = continuation.statements_done});
  return nullptr;
}

// RC4.
sql::Failure Recorder::heed_stops(const Continuation& continuation) {
  const sql::Activity& activity = connection_.session().activity();
  Result<sql::Stop> stop = term_.engine.stops().find(activity.backend_id());
  if (!stop.ok())
    return failure(sqlstate::admin_shutdown,
                   "terminating connection because its session may have been ended");
  const auto has_right = [&](const std::string& role) {
    return term_.engine.may_stop(role, activity.user());
  };
  if (stop->has_ended || std::ranges::any_of(stop->ended_by, has_right))
    return failure(sqlstate::admin_shutdown, "terminating connection because its session has been ended");

  const uint64_t from = stream_.read_offset();
  if (continuation.is_cancelled) cancels_.push_back(from);
  for (const auto& [begin, end] : stop->cancelled) {
    if (end > from) cancels_.push_back(std::max(begin, from));
  }
  std::ranges::sort(cancels_, std::greater());
  split_before_next_cancel();
  return nullptr;
}

// A request that is to be cancelled arrives apart from those before it.
void Recorder::split_before_next_cancel() {
  for (const uint64_t begin : cancels_) {
    if (begin > stream_.read_offset()) stream_.split_reads_at(begin);
  }
}

void Recorder::note_arrival() {
  if (cancels_.empty() || cancels_.back() >= stream_.read_offset()) [[likely]] {
    return;
  }
  std::erase_if(cancels_, [this](uint64_t begin) { return begin < stream_.read_offset(); });
  split_before_next_cancel();
  connection_.session().cancel();
}

void Recorder::note_cancellation() {
  term_.engine.stops().note_cancel(connection_.session().activity().backend_id(),
                                   {stream_.request_under_way().begin, consumed()});
}

bool Recorder::is_at_rest() {
  note_progress();
  return last_checkpoint_ ==
             std::tuple(stream_.reply_offset(), stream_.read_offset(), Standing().to_byte()) &&
         knows_offsets() && next_changes_.empty() && cancels_.empty() && stream_.is_at_rest() &&
         session_.can_drop_plans();
}

Recorder::Memento Recorder::memento() {
  const bool has_unheard = gateway_may_lack(unheard_.of_profile) || gateway_may_lack(unheard_.of_unnamed) ||
                           gateway_may_lack(unheard_.of_sequences);
  return {id_, scope_at_login_, shows_scope_, state_bytes_,
          has_unheard ? std::make_unique<Unheard>(unheard_) : nullptr};
}

void Recorder::preload() const {
  preload_object(*this);
  preload_object(stream_);
  preload_buffer(summary_, cache_line_bytes);
  preload_buffer(row_, cache_line_bytes);
}

Standing Recorder::standing() const {
  using enum Standing::Transaction;
  const sql::Session& session = connection_.session();
  Standing standing{.skips_to_sync = connection_.is_skipping_to_sync(),
                    .owes_ready = connection_.owes_ready(),
                    .is_pinned = has_too_much_state_ || session_.is_pinned()};
  if (session.status() == sql::TransactionStatus::idle) {
    standing.transaction = session.is_in_transaction() && !session.has_only_prepared() ? implicit : none;
  } else {
    standing.transaction = session_.has_told_of_failure() ? failed_block : block;
    standing.modes = session_.modes_to_chain(/*commits=*/false);
  }
  return standing;
}

void Recorder::gather_changes() {
  if (has_too_much_state_) return;
  const auto refusal = MemoryRefusal::forbidden();
  const size_t bytes_before = next_changes_.size();
  const sql::ProfileHistory::Pointer& profile = connection_.session().profiles().shared();
  if (profile != gathered_.profile || session_.is_outdated(gathered_.traces)) [[unlikely]] {
    state_bytes_ += put_profile(next_changes_, *gathered_.profile, *profile, id_, term_.signer);
    if (profile->settings != gathered_.profile->settings) shows_scope_.reset();
    const sql::ProfileHistory::Pointer before = std::exchange(gathered_.profile, profile);
    if (session_.is_outdated(gathered_.traces)) {
      const sql::SessionTraces earlier = std::exchange(gathered_.traces, session_.traces());
      state_bytes_ += put_traces(next_changes_, earlier, gathered_.traces, id_, term_.signer);
    }
    if (next_changes_.size() > bytes_before) {
      if (!gateway_may_lack(unheard_.of_profile)) unheard_.profile_changes.clear();
      if (unheard_.profile_changes.size() <= Outcome::max_bytes)
        unheard_.profile_changes.append(next_changes_, bytes_before, Outcome::max_bytes + 1);
      unheard_.of_profile.offset = Change::at_next_checkpoint;
    }
    if (stream_.wants_offer_at(consumed())) offer_statement(*before, *profile);
  }
  if (const Definition& unnamed = connection_.prepared().unnamed(); unnamed != gathered_.unnamed) {
    put_unnamed(next_changes_, unnamed.get(), id_, term_.signer);
    gathered_.unnamed = unnamed;
    unheard_.of_unnamed.offset = Change::at_next_checkpoint;
  }
  if (session_.update(gathered_.sequences)) {
    put_sequences(next_changes_, gathered_.sequences);
    unheard_.of_sequences.offset = Change::at_next_checkpoint;
  }
  has_too_much_state_ = state_bytes_ > most_profile_bytes || next_changes_.size() > max_state_bytes ||
                        gathered_.sequences.current.size() > most_sequences;
  if (has_too_much_state_) next_changes_ = {};
}

// The gateway uses it only if the request has had no error, and so has been confirmed.
void Recorder::offer_statement(const sql::SessionProfile& before, const sql::SessionProfile& after) {
  after.parsed.for_each_difference(before.parsed, [&](const sql::SharedName& name, const Definition* /*old*/,
                                                      const Definition* now) {
    const auto* const statement = connection_.prepared().statement(name.view());
    if (now == nullptr || statement == nullptr || !(*statement)->plan().is_reusable || (*now)->literal_time)
      return;
    if (const std::string token = token_for(**now, scope(), term_.signer); token.size() <= max_token_bytes)
      SavedSession::put_change(next_changes_, offer_entry, token);
  });
}

void Recorder::show_scope(bool is_pinned) {
  const bool shows = !is_pinned && state_bytes_ <= most_bytes_to_adopt_more;
  if (std::exchange(shows_scope_, shows) == shows) return;
  const auto refusal = MemoryRefusal::forbidden();
  SavedSession::put_change(next_changes_, scope_entry, shows ? bytes_of(scope()) : Bytes());
}

bool Recorder::take_own_message(const Message& message) {
  if (message.type != Adoption::message_type || connection_.session().is_in_transaction() ||
      connection_.has_deferred_answers() || state_bytes_ > 2 * most_bytes_to_adopt_more) {
    return false;
  }
  const auto refusal = MemoryRefusal::forbidden();  // KS2.
  const std::optional<Adoption> adoption = Adoption::decode(message.body);
  if (!adoption || message.body.size() > 2 * max_token_bytes) return false;
  Definition definition = definition_in(adoption->token, scope(), term_.signer);
  if (!definition) return false;
  connection_.prepared().adopt(adoption->name, std::move(definition));
  return true;
}

void Recorder::note_progress() {
  if (!transport_.replies().bytes().empty() || !knows_offsets() || connection_.has_ended()) return;  // RC1.
  gather_changes();
  const Standing now = standing();
  show_scope(now.is_pinned);
  const std::tuple place(stream_.reply_offset() + connection_.deferred_replies().size(), consumed(),
                         now.to_byte());
  if (place == std::exchange(last_checkpoint_, place) && next_changes_.empty()) return;
  const auto& [replied, answered, how] = place;
  for (Change* change : {&unheard_.of_profile, &unheard_.of_unnamed, &unheard_.of_sequences}) {
    if (change->offset == Change::at_next_checkpoint) change->offset = replied;
  }
  stream_.add_checkpoint({replied, answered, how, std::exchange(next_changes_, {})});
}

void Recorder::note_failure(const sql::SqlError& failure) {
  const auto refusal = MemoryRefusal::forbidden();
  last_checkpoint_ = {};
  summary_end_ = 0;
  next_changes_.insert(0, stream_.drop_checkpoints());
  for (Change* change : {&unheard_.of_profile, &unheard_.of_unnamed, &unheard_.of_sequences}) {
    if (gateway_may_lack(*change)) change->offset = Change::at_next_checkpoint;
  }
  if (!failure.raised_code && (failure.state == sqlstate::idle_session_timeout ||
                               failure.state == sqlstate::idle_in_transaction_session_timeout)) {
    term_.engine.stops().note_end(connection_.session().activity().backend_id(),
                                  sql::Stops::Importance::usual);
  }
  const bool concerns_node =
      failure.state == sqlstate::transaction_resolution_unknown || failure.state == sqlstate::admin_shutdown;
  if (concerns_node && !failure.raised_code && !connection_.session().activity().is_terminated())
    stream_.detach();  // RC3.
}

std::string Recorder::note_for(uint8_t standing) const {
  return encode_fields(Note{standing, term_.durable_end()});
}

bool Recorder::is_between_transactions() const {
  const sql::Session& session = connection_.session();
  return (!session.is_in_transaction() || session.has_only_prepared()) &&
         transport_.replies().bytes().empty() && !connection_.settings().takes_replication_commands();
}

bool Recorder::deserves_patience() const {
  const std::optional<io::Instant> began = connection_.session().activity().transaction_began();
  return !connection_.settings().takes_replication_commands() &&
         (!began || io::now() < *began + long_transaction);
}

// A Mark that came later than the reply before it is acknowledged only by a later reply.
bool Recorder::gateway_may_lack(Change& change) const {
  const uint64_t acknowledged = stream_.acknowledged();
  if (change.offset < acknowledged || (change.offset == acknowledged && unheard_.known_from == acknowledged))
    change.offset = Change::never;
  return change.offset != Change::never;
}

Bytes Recorder::outcome() {
  const auto refusal = MemoryRefusal::forbidden();
  const Outcome unknown{.session = id_, .answered = consumed()};
  row_.clear();
  if (!write_answer(unknown) || row_.size() > Outcome::max_bytes) {
    row_ = {};
    unknown.encode(row_);
  }
  return row_;
}

// It begins anew only once most of it is needless, since a row that merely grows takes little log.
void Recorder::summarise_placed_replies() {
  const Bytes sent = stream_.recent_replies();
  const uint64_t begin = stream_.reply_offset() - sent.size();
  const bool is_half_needless = 2 * begin >= summary_begin_ + summary_end_ && begin <= stream_.acknowledged();
  const bool is_mostly_needless =
      4 * begin >= summary_begin_ + 3 * summary_end_ && begin <= stream_.acknowledged();
  if (summary_end_ <= begin || is_mostly_needless || summary_.size() > Outcome::max_bytes ||
      (is_half_needless && summary_.size() > Outcome::max_bytes / 4)) {
    summary_.clear();
    summary_begin_ = summary_end_ = begin;
  }
  uint64_t offset = begin;
  for (const Bytes part : {sent, connection_.deferred_replies()}) {
    if (summary_end_ < offset + part.size()) put_summary(summary_, part.substr(summary_end_ - offset));
    offset += part.size();
    summary_end_ = std::max(summary_end_, offset);
  }
}

// RC2.
bool Recorder::write_answer(Outcome outcome) {
  const sql::CommitAnswer* const answer = session_.answer_of_commit();
  if (answer == nullptr || !knows_offsets()) return false;
  if (answer->statements_done > 0) {
    outcome.statements_done = answer->statements_done;
    outcome.query_bytes = static_cast<uint32_t>(connection_.query_bytes());
    if (outcome.query_bytes == 0) return false;
  }
  gather_changes();
  if (has_too_much_state_) return false;

  Replies completion;
  if (answer->completion) completion.command_complete(*answer->completion);
  const Bytes unsent = transport_.replies().bytes();
  if (unsent.size() > most_replies_to_summarise) return false;
  summarise_placed_replies();
  const size_t placed_bytes = summary_.size();
  const absl::Cleanup forget_rest = [&] { summary_.resize(placed_bytes); };  // The commit may yet fail.
  put_summary(summary_, unsent);
  put_summary(summary_, completion.bytes());

  std::string changes = gateway_may_lack(unheard_.of_profile) ? unheard_.profile_changes : std::string();
  if (gateway_may_lack(unheard_.of_sequences)) put_sequences(changes, gathered_.sequences);
  if (gateway_may_lack(unheard_.of_unnamed)) {
    const size_t bytes_before = changes.size();
    outcome.has_lost_unnamed = !gathered_.unnamed || gathered_.unnamed->text.size() > Outcome::max_bytes;
    if (!outcome.has_lost_unnamed) put_unnamed(changes, gathered_.unnamed.get(), id_, term_.signer);
    if (changes.size() + summary_.size() + Outcome::fixed_bytes > Outcome::max_bytes) {
      changes.resize(bytes_before);  // The replies matter more.
      outcome.has_lost_unnamed = true;
    }
  }

  outcome.has_answer = true;
  outcome.replied = summary_end_ + unsent.size() + completion.bytes().size();
  outcome.standing = {.owes_ready = answer->ends_request, .is_pinned = session_.is_pinned_after_commit()};
  if (answer->chains) {
    outcome.standing.transaction = Standing::Transaction::block;
    outcome.standing.modes = session_.modes_to_chain(/*commits=*/true);
  }
  outcome.summary = summary_;
  outcome.changes = changes;
  outcome.encode(row_);
  return true;
}

}  // namespace spillway::pgwire::trunk
