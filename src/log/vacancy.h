// Looking at the keepers without taking part in the protocol.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "io/environment.h"
#include "log/protocol/known_keepers.h"
#include "log/protocol/messages.h"

namespace spillway::log {

// What one keeper would tell a candidate. It promises nothing.
Result<Ballot> survey(io::Environment& environment, ClusterId cluster, const io::Address& keeper,
                      io::Deadline deadline);

enum class Tenancy : uint8_t {
  led,       // A majority of the storage nodes hear a writer or a candidate.
  doubtful,  // Some do, but no majority is known to.
  vacant,    // A majority do not.
};

struct Poll {
  Tenancy tenancy;
  Membership membership;  // The newest that was shown, and can be believed.
  // A majority vouch for the log of that membership's writer. Old copies that merely hear somebody do not.
  bool is_vouched_for = false;
  Epoch promised{};  // The highest among the answers.
  Lineage lineage;   // Of that writer, if it is vouched for.
};

// It changes nothing, and safety never depends on it: it only tells a standby when taking over would
// depose nobody who is still at work. Fails unless a majority answer: as not permitted if that is because a
// membership cannot be believed, and otherwise as unavailable. From `tie_break_by` on, it does not wait for
// the other keepers once a majority have answered, even if those disagree.
Result<Poll> poll_keepers(io::Environment& environment, ClusterId cluster,
                          const std::vector<io::Address>& nodes, io::Deadline deadline,
                          KnownKeepers known = {}, std::optional<io::Deadline> tie_break_by = std::nullopt);

// RL6. What these keepers know or have been told, as far as it could stop the writer of `members` (KK6). Those
// that are silent are left out.
std::vector<Recollection> recall_from_keepers(io::Environment& environment, ClusterId cluster,
                                              const std::vector<io::Address>& nodes,
                                              const Membership& members, io::Deadline deadline);

// Fails unless the keepers that answer are enough to elect the asker.
Status check_could_win(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& nodes,
                       io::Deadline deadline, KnownKeepers known);

}  // namespace spillway::log
