#include "sql/session/resumption.h"

#include "sql/executor/session_state.h"

namespace spillway::sql {

Transaction& Resumption::transaction() const { return session_.state_->transaction; }

bool Resumption::is_pinned() const {
  const SessionState& state = *session_.state_;
  return !state.profiles.present().advisory_locks.empty() || session_.has_temporary_tables() ||
         state.cursors.has_held() || session_.is_listening() || state.settings.takes_replication_commands();
}

bool Resumption::has_told_of_failure() const {
  const TransactionBlock& block = session_.state_->block;
  return block.has_failed() && !block.has_untold_loss();
}

TransactionOptions Resumption::modes_to_chain(bool commits) const {
  return session_.state_->block.options_to_chain(commits);
}

bool Resumption::update(SequenceValues& values) const {
  const SessionState& state = *session_.state_;
  if (values.current == state.sequence_values && values.last == state.last_sequence) return false;
  values.current = state.sequence_values;
  values.last = state.last_sequence;
  return true;
}

// A revocation counts only once the witnesses have it too (SE5 in seal.h).
const CommitAnswer* Resumption::answer_of_commit() const {
  SessionState& state = *session_.state_;
  const bool is_plain = !state.settings.has_lasting_change() &&
                        !state.block.sealed_changes().has_revocation() && !state.block.awaits_witnesses();
  return is_plain ? state.block.answer_of_commit() : nullptr;
}

bool Resumption::is_pinned_after_commit() const {
  const SessionState& state = *session_.state_;
  const ObjectChanges& changes = state.catalog.changes();
  const Notifier* const notifier = state.block.notifier();
  return is_pinned() || changes.lower_bound(temporary_namespace_id) != changes.end() ||
         (notifier != nullptr && notifier->has_request_to_listen());
}

Failure Resumption::restore(const SessionProfile& profile, const SequenceValues& sequences) try {
  SessionState& state = *session_.state_;
  session_.adopt(profile);
  state.profiles.note_answer();
  state.sequence_values = sequences.current;
  state.last_sequence = sequences.last;
  state.activity.show_settings();
  return nullptr;
} catch (const SqlError& error) {
  return std::make_unique<SqlError>(error);
}

Failure Resumption::begin_lost_block(const TransactionOptions& modes, bool is_told) {
  if (Failure failed = begin_lost_transaction(/*has_only_read=*/false)) return failed;
  TransactionBlock& block = session_.state_->block;
  SqlError loss = lost_transaction_error();
  block.make_explicit();
  block.lose(loss, modes);
  if (is_told) block.fail(loss);
  return nullptr;
}

Failure Resumption::begin_lost_transaction(bool has_only_read) try {
  session_.has_only_read_ = has_only_read;
  SessionState& state = *session_.state_;
  state.begin_chained_transaction();
  state.block.lose(lost_transaction_error());
  return nullptr;
} catch (const SqlError& error) {
  return std::make_unique<SqlError>(sqlstate::cannot_connect_now, error.message);
}

}  // namespace spillway::sql
