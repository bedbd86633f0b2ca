// pg_current_xact_id() and its relatives, also under their older names.
#pragma once

#include "sql/expression/binding/routine.h"

namespace spillway::sql {

// Unlike other functions that need the session, a default may call them.
const Routines& transaction_id_routines();

}  // namespace spillway::sql
