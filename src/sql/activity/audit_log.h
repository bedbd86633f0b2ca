// The lines of the node's log that say who has changed a definition or a right, and who was refused.
//   AU1. No line holds the value of a parameter or of a constant: statements appear as their Fingerprints.
//        None is cut.
//   AU2. Their number is not limited, or a user could hide one statement behind a burst of others.
//   AU3. A change is logged before it is made, so no crash can hide it. Unless the process dies, it is logged
//        once more with its outcome. It counts as committed only once that is durable.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/activity/activity.h"
#include "sql/types/transaction_end.h"

namespace spillway::sql {

// The changes of one session whose outcome has yet to be logged.
class AuditedChanges {
 public:
  AuditedChanges() = default;
  AuditedChanges(const AuditedChanges&) = delete;
  AuditedChanges& operator=(const AuditedChanges&) = delete;
  ~AuditedChanges();

  // `role` is current_user.
  void begin(const Activity& session, std::string_view role, std::string_view statement);
  // The number of those of the open transaction, which is also the place of the next.
  using Mark = size_t;
  Mark mark() const { return open_.size(); }
  void note_failure(size_t place, SqlState state);
  void roll_back_to(Mark count);
  void end(TransactionEnd how);
  bool awaits_confirmation() const { return !unconfirmed_.empty(); }
  void confirm();

 private:
  struct Change {
    std::string description;
    std::string outcome = "rolled back";
  };

  std::vector<Change> open_;
  std::vector<Change> unconfirmed_;
};

void log_refusal(const Activity& session, std::string_view role, std::string_view statement, SqlState state);
// The name is empty if there is no such user.
void log_refused_login(const Peer& client, std::string_view user, SqlState state, std::string_view reason);

}  // namespace spillway::sql
