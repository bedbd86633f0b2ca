// The two halves of the evidence that most of a primary's clients reach only its standby (N14).
#pragma once

#include "cluster/election/handover_policy.h"
#include "pgwire/login/stranded_callers.h"
#include "sql/activity/client_machines.h"

namespace spillway::cluster {

// For a primary.
void add_client_machines(Condition& condition, const sql::ClientMachines& machines);
// For a standby, which from now on asks the callers of the primary's silent machines for a proof.
uint64_t count_stranded_sessions(const Condition& primary, const io::Address& primary_address,
                                 pgwire::StrandedCallers& callers);

}  // namespace spillway::cluster
