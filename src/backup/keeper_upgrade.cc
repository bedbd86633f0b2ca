#include "backup/keeper_upgrade.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "log/keeper/control_file.h"

namespace spillway::backup {
namespace {

constexpr uint32_t last_control_version_without_records = 3;

// The position and its complement. Damage only keeps more log.
Lsn read_position(io::Disk& disk, const std::string& path) {
  const Result<std::string> file = disk.read_file(path);
  if (!file.ok()) return file.status().is(Code::not_found) ? no_lsn : max_lsn;
  Decoder in(*file);
  const auto position = in.get<uint64_t>();
  return in.get<uint64_t>() == ~position && in.ok() ? Lsn{position} : max_lsn;
}

}  // namespace

Lsn end_of_unrecorded_backups(io::Environment& environment, const std::string& node_directory,
                              ClusterId cluster) {
  const std::string path = node_directory + "/unrecorded-backups";
  const std::string log_directory = node_directory + "/log";
  log::ControlFile control(environment, cluster, log_directory);
  const Result<std::optional<log::ControlState>> loaded = control.load();
  const std::optional<log::ControlState> state = loaded.ok() ? *loaded : std::nullopt;
  if (!state || control.version() > last_control_version_without_records)
    return read_position(environment.disk(), path);

  // The log cannot be longer than its segments.
  const Result<std::vector<std::string>> files = environment.disk().list(log_directory);
  const Lsn end = files.ok() ? state->start + files->size() * state->segment_bytes : max_lsn;
  std::string file;
  Encoder(file).put(raw(end)).put(~raw(end));
  if (const Status saved = environment.disk().replace_file(path, file); !saved.ok())
    spdlog::warn("cannot save {}: {}", path, saved);
  return end;
}

}  // namespace spillway::backup
