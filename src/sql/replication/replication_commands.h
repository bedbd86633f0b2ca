// The commands of PostgreSQL's replication protocol, for a connection that was made with
// replication=database.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/session_state.h"
#include "sql/feed/replication_slots.h"

namespace spillway::sql {

class ReplicationCommands {
 public:
  explicit ReplicationCommands(SessionState& session) : session_(session) {}

  // False if the text is none of them, and so is SQL.
  bool try_run(std::string_view text);
  // Before every message, or it would join the exporter's transaction.
  void end_export();

 private:
  class Words;

  void identify_system(Words& words);
  void create(Words& words);
  void drop(Words& words);
  void start(Words& words);
  void answer(const std::vector<ResultColumn>& columns, const std::vector<Value>& row);

  SessionState& session_;
  const ReplicationSlot::Claim claim_ =
      std::make_shared<const int32_t>(session_.backend_id());  // Of temporary slots.
  bool exports_snapshot_ = false;  // Its transaction lasts until the next command.
};

}  // namespace spillway::sql
