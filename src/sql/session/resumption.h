// Resumption is what it takes to carry a session to another one: what it holds beside its profile, what its client
// will hear of a commit, and the means to begin where another has left off. The session's task uses it.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "sql/catalog/object.h"
#include "sql/session/session.h"

namespace spillway::sql {

// For currval and lastval.
struct SequenceValues {
  std::map<ObjectId, int64_t> current;
  std::optional<ObjectId> last;
};

// What a transaction leaves in its session even if it rolls back. Both lists only grow.
struct SessionTraces {
  std::vector<std::string> custom_settings;
  std::vector<PasswordId> own_passwords;

  static auto fields(auto& t) { return std::tie(t.custom_settings, t.own_passwords); }
};

class Resumption {
 public:
  explicit Resumption(Session& session) : session_(session) {}

  Transaction& transaction() const;

  // Whether it has session locks, temporary tables, held cursors or channels, or takes replication commands.
  bool is_pinned() const;
  // Whether its block has failed, and its client has had an error for that.
  bool has_told_of_failure() const;
  bool has_only_read() const { return session_.has_only_read_; }  // In its implicit transaction.
  // Whether it is in a block that has done nothing, and so can begin again elsewhere.
  bool is_in_untouched_block() const;
  TransactionOptions modes_to_chain(bool commits) const;
  // True if that has changed them.
  bool update(SequenceValues& values) const;
  bool is_outdated(const SessionTraces& traces) const;
  SessionTraces traces() const;

  // These two are for while a commit takes its place. The first is null unless all that is left of the client's
  // message is that answer, and the commit leaves the profile as it is.
  const CommitAnswer* answer_of_commit() const;
  bool is_pinned_after_commit() const;

  // These are for a new session. A failure is a reason to end it.
  [[nodiscard]] Failure restore(const SessionProfile& profile, const SequenceValues& sequences);
  // In place of the block or the implicit transaction that the client had open (transaction_loss.h).
  [[nodiscard]] Failure begin_lost_block(const TransactionOptions& modes, bool is_told);
  [[nodiscard]] Failure begin_lost_transaction(bool has_only_read);
  [[nodiscard]] Failure begin_untouched_block(const TransactionOptions& modes);
  [[nodiscard]] Failure restore(const SessionTraces& traces);

 private:
  bool is_pinned_otherwise() const;  // Than by temporary objects.

  Session& session_;
};

}  // namespace spillway::sql
