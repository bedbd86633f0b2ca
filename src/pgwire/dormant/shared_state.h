// The larger parts of a dormant session. The connections of a pool have the same, so each worker keeps them once.
#pragma once

#include <string>
#include <vector>

#include "pgwire/dormant/interner.h"
#include "pgwire/queries/connection.h"
#include "pgwire/trunk/session_entries.h"

namespace spillway::pgwire {

struct SharedSettings {
  sql::Settings settings;
  std::shared_ptr<const sql::SettingDefaults> of_profile;
  sql::SessionTraces traces;
};

struct SharedStatements {
  sql::SessionProfile::Statements parsed;
  sql::SessionProfile::Statements prepared;
  trunk::Definition unnamed;
  std::vector<std::pair<std::string, sql::Statement::Image>> planned;  // By name.
};

class SharedState {
 public:
  // `values` are those of that connection.
  std::shared_ptr<const SharedSettings> settings_of(Connection& connection,
                                                    const trunk::SessionValues& values);
  std::shared_ptr<const SharedStatements> statements_of(Connection& connection,
                                                        const trunk::SessionValues& values);

 private:
  Interner<SharedSettings> settings_;
  Interner<SharedStatements> statements_;
};

}  // namespace spillway::pgwire
