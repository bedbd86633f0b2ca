#include "cluster/node/birth.h"

#include <algorithm>

namespace spillway::cluster {

Result<Birth> Birth::open(io::Environment& environment, const storage::NodeOptions& options) {
  io::Disk& disk = environment.disk();
  Birth birth(environment, options.directory + "/birth.json");
  RETURN_IF_ERROR(disk.create_directories(options.directory));
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list(options.directory));
  if (std::ranges::count(names, "pages") == 0) {
    RETURN_IF_ERROR(birth.save({.cluster = options.cluster, .is_pending = true}));
    return birth;
  }
  // If it is damaged the directory counts as old, which takes no store out of the cluster.
  const Result<std::string> text = disk.read_file(birth.path_);
  const Result<Note> note = parse_json<Note>(text.ok() ? *text : "", birth.path_);
  if (note.ok() && note->cluster == options.cluster) {
    birth.note_ = *note;
  } else {
    birth.is_in_doubt_ = !text.status().is(Code::not_found);
  }
  return birth;
}

std::optional<Lsn> Birth::known_position() const {
  return is_pending() || is_in_doubt_ ? std::nullopt : std::optional(note_.moment.position);
}

Status Birth::learn_from(storage::Node& node) {
  if (!is_pending()) return {};
  ASSIGN_OR_RETURN(const log::TimelinePoint end, node.find_end_of_log());
  if (end.position == Lsn{}) return {Code::unavailable, "the log has not begun"};
  return save({.cluster = note_.cluster, .moment = Moment::at(end)});
}

Status Birth::save(const Note& note) {
  RETURN_IF_ERROR(environment_.disk().replace_file(path_, to_text(note)));
  note_ = note;
  return {};
}

}  // namespace spillway::cluster
