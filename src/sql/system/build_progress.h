// pg_stat_progress_create_index. It also shows the ALTER TABLE statements that have rows to go through.
#pragma once

namespace spillway::sql::system {

class RowWriter;

void fill_build_progress(RowWriter& writer);

}  // namespace spillway::sql::system
