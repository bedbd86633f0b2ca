#include "sql/types/interrupts.h"

namespace spillway::sql {

void throw_interrupted(const Status& reason) { throw Interrupted{reason}; }

}  // namespace spillway::sql
