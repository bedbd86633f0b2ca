#include "sql/session/resumption.h"

#include <algorithm>
#include <ranges>

#include "sql/executor/session_state.h"
#include "sql/statements/transactions.h"

namespace spillway::sql {
namespace {

bool changes_temporaries(const CatalogView& catalog) {
  return catalog.changes().lower_bound(temporary_namespace_id) != catalog.changes().end();
}

// Their namespace stays when the last of them is dropped, and is made again when it is needed.
bool shows_temporaries(const CatalogView& catalog) {
  return !catalog.schema()->members_of(temporary_namespace_id).empty();
}

}  // namespace

Transaction& Resumption::transaction() const { return session_.state_->transaction; }

// A transaction that drops the last temporary table may yet be lost.
bool Resumption::is_pinned() const {
  const CatalogView& catalog = session_.state_->catalog;
  return is_pinned_otherwise() ||
         (catalog.has_temporaries() && (changes_temporaries(catalog) || shows_temporaries(catalog)));
}

bool Resumption::is_pinned_otherwise() const {
  const SessionState& state = *session_.state_;
  return !state.profiles.present().advisory_locks.empty() || state.cursors.has_held() ||
         session_.is_listening() || state.settings.takes_replication_commands();
}

bool Resumption::has_told_of_failure() const {
  const TransactionBlock& block = session_.state_->block;
  return block.has_failed() && !block.has_untold_loss();
}

bool Resumption::is_in_untouched_block() const { return session_.state_->block.is_untouched(); }

TransactionOptions Resumption::modes_to_chain(bool commits) const {
  return session_.state_->block.options_to_chain(commits);
}

// Temporary sequences are left out. The session that goes on has none, and will use their ids again.
bool Resumption::update(SequenceValues& values) const {
  const SessionState& state = *session_.state_;
  const std::ranges::subrange current(state.sequence_values.begin(),
                                      state.sequence_values.lower_bound(temporary_namespace_id));
  const std::optional<ObjectId> last =
      state.last_sequence && is_temporary(*state.last_sequence) ? std::nullopt : state.last_sequence;
  if (std::ranges::equal(values.current, current) && values.last == last) return false;
  values.current = {current.begin(), current.end()};
  values.last = last;
  return true;
}

bool Resumption::is_outdated(const SessionTraces& traces) const {
  SessionState& state = *session_.state_;
  return traces.custom_settings.size() != state.settings.custom_count() ||
         traces.own_passwords.size() != state.rights.own_passwords().size();
}

SessionTraces Resumption::traces() const {
  return {session_.state_->settings.custom_names(), session_.state_->rights.own_passwords()};
}

Failure Resumption::restore(const SessionTraces& traces) try {
  SessionState& state = *session_.state_;
  for (const std::string& name : traces.custom_settings) state.settings.declare(name);
  state.rights.own_passwords() = traces.own_passwords;
  return nullptr;
} catch (const SqlError& error) {
  return std::make_unique<SqlError>(error);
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
  const CatalogView& catalog = state.catalog;
  const Notifier* const notifier = state.block.notifier();
  return is_pinned_otherwise() ||
         ((catalog.has_temporaries() || changes_temporaries(catalog)) && shows_temporaries(catalog)) ||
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

Failure Resumption::begin_untouched_block(const TransactionOptions& modes) try {
  SessionState& state = *session_.state_;
  begin_chained_block(state, modes, state.settings.show("transaction_deferrable"));
  return nullptr;
} catch (const SqlError& error) {
  return std::make_unique<SqlError>(sqlstate::cannot_connect_now, error.message);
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
