#include "cluster/json.h"

#include "base/units.h"
#include "io/tasks/preemption.h"

namespace spillway::cluster {

Status admit_json(std::string_view text, std::string_view what, size_t max_values) {
  constexpr int deepest = 16;
  constexpr size_t short_text_bytes = 64 * KiB;
  if (text.size() > short_text_bytes) RETURN_IF_ERROR(io::preemption_point_before_long_step());

  // Where the text is malformed these counts mean nothing, but there the library stops.
  int depth = 0;
  size_t values = 1;
  bool is_in_string = false;
  for (size_t at = 0; at < text.size(); ++at) {
    const char next = text[at];
    if (next == '"') {
      is_in_string = !is_in_string;
    } else if (is_in_string) {
      if (next == '\\') ++at;
    } else if (next == '[' || next == '{') {
      if (++depth > deepest) return error(Code::invalid_argument, "{} is nested too deeply", what);
      ++values;
    } else if (next == ']' || next == '}') {
      --depth;
    } else if (next == ',') {
      ++values;
    }
  }
  if (values > max_values)
    return error(Code::invalid_argument, "{} has more than {} values", what, max_values);
  return {};
}

}  // namespace spillway::cluster
