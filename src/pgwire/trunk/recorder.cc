#include "pgwire/trunk/recorder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/memory_account.h"
#include "pgwire/trunk/farewell.h"
#include "pgwire/trunk/fields.h"
#include "pgwire/trunk/outcome.h"
#include "pgwire/trunk/summary.h"
#include "pgwire/trunk/trunk.h"
#include "pgwire/wire/failures.h"

namespace spillway::pgwire::trunk {
namespace {

namespace sqlstate = sql::sqlstate;

// The rest is for the ticket, the unnamed statement and currval.
constexpr int64_t most_profile_bytes = max_state_bytes / 4 * 3;
constexpr size_t most_sequences = 10'000;
constexpr size_t most_replies_to_summarise = 12 * KiB;
// No switchover waits for a transaction that has taken longer already.
constexpr io::Duration long_transaction = std::chrono::seconds(5);

}  // namespace

Recorder::Recorder(Stream& stream, Transport& transport, Connection& connection,
                   const Continuation& continuation)
    : OutcomeSource(*stream.trunk().outcomes(), raw(stream.id())),
      stream_(stream),
      transport_(transport),
      connection_(connection),
      session_(connection.session()),
      term_(stream.trunk().term()),
      outcomes_(stream.trunk().outcomes()),
      id_(continuation.ticket.session),
      gathered_(continuation.known) {
  CHECK(!stream.is_detached());
  Ticket ticket = continuation.ticket;
  ticket.era = raw(era());
  ticket.database_id = raw(connection.session().activity().database_oid());
  put_ticket(next_changes_, ticket, term_.signer);
  put_timeline(next_changes_, term_.lineage);
  std::string all;
  state_bytes_ = put_profile(all, {}, *gathered_.profile, id_, term_.signer) +
                 put_traces(all, {}, gathered_.traces, id_, term_.signer);
  stream.set_owner(this);
  if (!continuation.is_resumed)
    stream.note_login(static_cast<uint32_t>(ticket.key.backend_id), static_cast<uint32_t>(ticket.key.secret));
  transport.set_observer(this);
  txn::set_outcome_source(session_.transaction(), this);
}

Recorder::~Recorder() {
  if (stream_.may_resume() && !stream_.has_client_closed()) {
    const Trunk& trunk = stream_.trunk();
    term_.sessions.absent().add(connection_.session().activity(), trunk.name(), trunk.end_of_absence());
  }
  txn::set_outcome_source(session_.transaction(), nullptr);
  transport_.set_observer(nullptr);
  stream_.set_owner(nullptr);
}

sql::Failure Recorder::heed_stops(Continuation& continuation) {
  const auto farewell = [](std::string_view reason) {
    return failure(sqlstate::admin_shutdown, "terminating connection because {}", reason);
  };
  const sql::Activity& activity = connection_.session().activity();
  if (raw(activity.database_oid()) != continuation.ticket.database_id)
    return farewell("its database was dropped or renamed");
  const Result<sql::Stop> stop = term_.sessions.stops().find(activity.backend_id());
  if (!stop.ok()) return farewell("its session may have been ended");
  const auto has_right = [&](const std::string& role) {
    return term_.engine.may_stop(role, activity.user());
  };
  if (stop->has_ended || std::ranges::any_of(stop->ended_by, has_right))
    return farewell("its session has been ended");

  std::ranges::copy_if(stop->cancelled, std::back_inserter(cancels_),
                       [this](uint64_t request) { return request >= stream_.read_offset(); });
  std::ranges::sort(cancels_);
  // That is the cancel request of which the gateway knows, and one stops only one request.
  if (!cancels_.empty()) continuation.is_cancelled = false;
  split_before_next_cancel();
  return nullptr;
}

// A request that is to be cancelled arrives apart from those before it.
void Recorder::split_before_next_cancel() {
  const auto next = std::ranges::upper_bound(cancels_, stream_.read_offset());
  if (next != cancels_.end()) stream_.split_reads_at(*next);
}

void Recorder::note_arrival() {
  if (cancels_.empty()) [[likely]] {
    return;
  }
  const auto later = std::ranges::lower_bound(cancels_, stream_.read_offset());
  if (later != cancels_.begin() && *std::prev(later) >= consumed()) connection_.session().cancel();
  cancels_.erase(cancels_.begin(), later);
  split_before_next_cancel();
}

sql::Failure Recorder::restore(const Continuation& continuation) {
  using enum Standing::Transaction;
  const Standing& standing = continuation.standing;
  if (sql::Failure failed = session_.restore(continuation.values.traces)) return failed;
  if (sql::Failure failed = session_.restore(*continuation.values.profile, continuation.values.sequences))
    return failed;
  if (!term_.engine.may_begin_with_role_of(connection_.settings()))
    return failure(sqlstate::admin_shutdown,
                   "terminating connection because its user has lost the role that it had set");
  if (standing.is_untouched) {
    if (sql::Failure failed = session_.begin_untouched_block(standing.modes)) return failed;
  } else if (standing.transaction == block || standing.transaction == failed_block) {
    if (sql::Failure failed =
            session_.begin_lost_block(standing.modes, /*is_told=*/standing.transaction == failed_block))
      return failed;
  }
  if (standing.transaction == implicit) {
    if (sql::Failure failed = session_.begin_lost_transaction(standing.modes.read_only)) return failed;
  }
  connection_.session().show_idle();
  connection_.prepared().restore_unnamed(continuation.values.unnamed);
  connection_.resume({.skips_to_sync = standing.skips_to_sync,
                      .owes_ready = standing.owes_ready,
                      .is_cancelled = continuation.is_cancelled});
  return nullptr;
}

Standing Recorder::standing() const {
  using enum Standing::Transaction;
  const sql::Session& session = connection_.session();
  Standing standing{.skips_to_sync = connection_.is_skipping_to_sync(),
                    .owes_ready = connection_.owes_ready(),
                    .is_pinned = has_too_much_state_ || session_.is_pinned()};
  if (session.status() == sql::TransactionStatus::idle) {
    standing.transaction = session.is_in_transaction() && !session.has_only_prepared() ? implicit : none;
    standing.modes.read_only = standing.transaction == implicit && session_.has_only_read();
  } else {
    standing.transaction = session_.has_told_of_failure() ? failed_block : block;
    standing.modes = session_.modes_to_chain(/*commits=*/false);
    standing.is_untouched = session_.is_in_untouched_block();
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
    gathered_.profile = profile;
    if (session_.is_outdated(gathered_.traces)) {
      const sql::SessionTraces earlier = std::exchange(gathered_.traces, session_.traces());
      state_bytes_ += put_traces(next_changes_, earlier, gathered_.traces, id_, term_.signer);
    }
    if (next_changes_.size() > bytes_before) {
      if (!gateway_may_lack(of_profile_)) profile_changes_.clear();
      if (profile_changes_.size() <= Outcome::max_bytes)
        profile_changes_.append(next_changes_, bytes_before, Outcome::max_bytes + 1);
      of_profile_.offset = Change::at_next_checkpoint;
    }
  }
  if (const Definition& unnamed = connection_.prepared().unnamed(); unnamed != gathered_.unnamed) {
    put_unnamed(next_changes_, unnamed.get(), id_, term_.signer);
    gathered_.unnamed = unnamed;
    of_unnamed_.offset = Change::at_next_checkpoint;
  }
  if (session_.update(gathered_.sequences)) {
    put_sequences(next_changes_, gathered_.sequences);
    of_sequences_.offset = Change::at_next_checkpoint;
  }
  has_too_much_state_ = state_bytes_ > most_profile_bytes || next_changes_.size() > max_state_bytes ||
                        gathered_.sequences.current.size() > most_sequences;
  if (has_too_much_state_) next_changes_ = {};
}

// As in PostgreSQL, a farewell that ends a later statement is that statement's error.
void Recorder::note_farewell(sql::SqlError& farewell) {
  note_failure(farewell);
  if (served_ == consumed() && !stream_.is_detached()) answer_last_commit(stream_, transport_, farewell);
}

void Recorder::note_progress() {
  if (connection_.has_ended()) return;
  served_ = consumed();
  if (connection_.requests_ended() != request_of_commit_ || connection_.owes_ready()) {
    stream_.unanswered_commit.reset();
  } else if (stream_.unanswered_commit) {
    stream_.unanswered_commit = commit_before(standing());
  }
  if (!transport_.replies().bytes().empty()) return;  // RC1.
  stream_.note_start_of_work(served_);
  if (!knows_offsets()) return;
  gather_changes();
  const std::tuple place(stream_.reply_offset() + connection_.deferred_replies().size(), consumed(),
                         standing().to_bits());
  if (place == std::exchange(last_checkpoint_, place) && next_changes_.empty()) return;
  const auto& [replied, answered, how] = place;
  const bool is_outside = Standing::from_bits(how).transaction == Standing::Transaction::none;
  sends_whole_transactions_ = std::exchange(was_outside_transaction_, is_outside) && is_outside;
  for (Change* change : {&of_profile_, &of_unnamed_, &of_sequences_}) {
    if (change->offset == Change::at_next_checkpoint) change->offset = replied;
  }
  stream_.add_checkpoint(
      {replied, answered, how, std::exchange(next_changes_, {}), stream_.unanswered_commit.has_value()});
}

void Recorder::note_failure(const sql::SqlError& failure) {
  const auto refusal = MemoryRefusal::forbidden();
  last_checkpoint_ = {};
  summary_end_ = 0;
  next_changes_.insert(0, stream_.drop_checkpoints());
  for (Change* change : {&of_profile_, &of_unnamed_, &of_sequences_}) {
    if (gateway_may_lack(*change)) change->offset = Change::at_next_checkpoint;
  }
  const bool concerns_node =
      failure.state == sqlstate::transaction_resolution_unknown || failure.state == sqlstate::admin_shutdown;
  if (concerns_node && !failure.raised_code && !connection_.session().activity().is_terminated())
    stream_.detach();  // RC3.
}

void Recorder::release_buffers() {
  constexpr size_t negligible_bytes = 256;
  if (row_.capacity() > negligible_bytes) std::string().swap(row_);
  if (summary_.capacity() > 2 * summary_.size() + negligible_bytes) summary_.shrink_to_fit();
  stream_.give_back_memory();
}

std::string Recorder::note_for(uint16_t standing) const {
  return encode_fields(Note{standing, term_.durable_end()});
}

bool Recorder::is_between_transactions() const {
  const sql::Session& session = connection_.session();
  return (!session.is_in_transaction() || session.has_only_prepared() || session_.is_in_untouched_block()) &&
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
  if (change.offset < acknowledged || (change.offset == acknowledged && changes_known_from_ == acknowledged))
    change.offset = Change::never;
  return change.offset != Change::never;
}

Bytes Recorder::outcome() {
  const auto refusal = MemoryRefusal::forbidden();
  const Outcome unknown{.session = id_, .answered = consumed()};
  if (session_.answer_of_commit() != nullptr) stream_.note_start_of_work(unknown.answered);
  stream_.unanswered_commit = UnansweredCommit{};
  request_of_commit_ = connection_.requests_ended();
  row_.clear();
  if (!write_answer(unknown)) unknown.encode(row_);
  CHECK(row_.size() <= Outcome::max_bytes);
  return row_;
}

// It begins anew only once most of it is needless, since a row that merely grows takes little log.
void Recorder::summarise_placed_replies() {
  const Bytes sent = stream_.recent_replies();
  const uint64_t begin = stream_.reply_offset() - sent.size();
  const bool is_mostly_needless =
      begin + begin >= summary_begin_ + summary_end_ && begin <= stream_.acknowledged();
  if (summary_end_ <= begin || is_mostly_needless) {
    summary_.clear();
    summary_begin_ = summary_end_ = begin;
  }
  uint64_t offset = begin;
  for (const Bytes part : {sent, transport_.backlog(), connection_.deferred_replies()}) {
    if (summary_end_ < offset + part.size()) put_summary(summary_, part.substr(summary_end_ - offset));
    offset += part.size();
    summary_end_ = std::max(summary_end_, offset);
  }
  summary_.erase(0, summary_.size() - end_of_summary(summary_, Outcome::max_bytes).size());
}

// RC2.
bool Recorder::write_answer(Outcome outcome) {
  const sql::CommitAnswer* const answer = session_.answer_of_commit();
  if (answer == nullptr || stream_.is_writing()) return false;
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

  std::string changes = gateway_may_lack(of_profile_) ? profile_changes_ : std::string();
  if (gateway_may_lack(of_sequences_)) put_sequences(changes, gathered_.sequences);
  if (Outcome::fixed_bytes + changes.size() > Outcome::max_bytes) return false;

  outcome.has_answer = true;
  outcome.replied = summary_end_ + unsent.size() + completion.bytes().size();
  outcome.standing = {.owes_ready = answer->ends_request, .is_pinned = session_.is_pinned_after_commit()};
  if (answer->chains) {
    outcome.standing.transaction = Standing::Transaction::block;
    outcome.standing.modes = session_.modes_to_chain(/*commits=*/true);
  }
  outcome.has_lost_unnamed = gateway_may_lack(of_unnamed_);
  // The gateway may well have the earlier replies, although it has not said so.
  const size_t room = Outcome::max_bytes - Outcome::fixed_bytes - changes.size();
  outcome.summary = end_of_summary(summary_, room);
  outcome.changes = changes;
  outcome.encode(row_);
  return true;
}

}  // namespace spillway::pgwire::trunk
