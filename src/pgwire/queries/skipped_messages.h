// SkippedMessages follows a request that a refusal, a cancel or a timeout has stopped, up to its Sync. A client
// may have BEGIN, INSERT and ROLLBACK in flight, each with a Sync of its own. Were the BEGIN simply skipped, the
// INSERT would commit by itself.
//   SM1. If the messages that do not run would have left a transaction block open, a failed one is.
//   SM2. A named statement whose Parse a refusal or a loss has kept from running may be used all the same. psycopg
//        takes one for prepared as soon as it has sent that.
#pragma once

#include <map>
#include <optional>

#include "pgwire/queries/prepared.h"
#include "pgwire/wire/inbox.h"

namespace spillway::pgwire {

class SkippedMessages {
 public:
  // Before the failure is sent, since a refusal may take statements away. It is null if it is not known.
  SkippedMessages(sql::Session& session, Prepared& prepared, const sql::SqlError* failure);

  // For the one that has failed, and each that is skipped.
  void note(const Message& message);
  void note(const sql::Statement& statement);

 private:
  using Effect = std::optional<bool>;  // As leaves_block_open() gives it.
  // By the hash of a name. It holds only the names that open or end a block, or that hide such a one.
  using Effects = std::map<size_t, Effect>;

  Effect effect_of_statement(std::string_view name) const;
  Effect effect_of_portal(std::string_view name) const;
  void remember(Effects& effects, std::string_view name, Effect effect, Effect earlier);
  void apply(Effect effect);

  sql::Session& session_;
  Prepared& prepared_;
  sql::Failure loss_;  // Null unless the failure is one that loses a transaction.
  Effects statements_;
  Effects portals_;
  bool has_opened_block_ = false;
  bool has_lost_track_ = false;
};

}  // namespace spillway::pgwire
