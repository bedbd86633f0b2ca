// The lines of the node's log that say who has changed a definition or a right, and who was refused.
//   AU1. No line holds the value of a parameter or of a constant: statements appear as their Fingerprints.
//   AU2. Their number is not limited, or a user could hide one statement behind a burst of others.
//   AU3. A change is logged before it is made. So the log also has those that failed or were rolled back.
#pragma once

#include <string_view>

#include "sql/activity/activity.h"

namespace spillway::sql {

// `role` is current_user.
void log_change(const Activity& session, std::string_view role, std::string_view fingerprint);
void log_refusal(const Activity& session, std::string_view role, SqlState state);
// The name is empty if there is no such user.
void log_refused_login(const io::Address& client, std::string_view user, SqlState state,
                       std::string_view reason);

}  // namespace spillway::sql
