#include "sql/planner/random_keys.h"

#include <algorithm>

namespace spillway::sql {
namespace {

// A user's function of such a name is of another kind.
bool is_random_uuid(const Expression& value) {
  return value.kind == ExpressionKind::function &&
         (value.name == "gen_random_uuid" || value.name == "uuid_generate_v4");
}

}  // namespace

void plan_random_keys(TableWriter& writer, TriggerEvent event, std::span<const std::vector<Assignment>> rows,
                      Slot first) {
  for (size_t place = 0; place < rows.front().size(); ++place) {
    if (std::ranges::all_of(rows, [&](const auto& row) { return is_random_uuid(*row[place].value); }))
      writer.note_random_column(event, static_cast<uint16_t>(rows.front()[place].slot - first));
  }
}

}  // namespace spillway::sql
