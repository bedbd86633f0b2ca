// What only temporary tables have (catalog/temporaries.h): their namespace, ON COMMIT and DISCARD.
#pragma once

#include <string_view>

#include "sql/executor/session_state.h"

namespace spillway::sql {

// Whether a new relation with this qualifier, which may be empty, is temporary.
bool creates_temporary(SessionState& session, std::string_view qualifier);
// Makes it if need be. Fails with 42501 unless the user has TEMPORARY on the database.
void prepare_temporary_namespace(SessionState& session);
void discard_temporaries(SessionState& session);

}  // namespace spillway::sql
