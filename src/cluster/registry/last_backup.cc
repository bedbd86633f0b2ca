#include "cluster/registry/last_backup.h"

#include "base/units.h"

namespace spillway::cluster {
namespace {

// Anybody may have written the value, so a longer one is not even parsed.
constexpr size_t max_last_backup_bytes = 1 * KiB;

}  // namespace

LastBackup::LastBackup(io::Environment& environment, std::vector<io::Address> endpoints, ClusterId cluster)
    : members_(endpoints.size()),
      etcd_(environment, std::move(endpoints)),
      signed_values_(environment.credentials().keyring),
      key_(fmt::format("/spillway/{:016x}/last_backup", raw(cluster))) {}

Status LastBackup::record(io::WallTime as_of) {
  const std::string value = value_for(std::chrono::floor<std::chrono::seconds>(as_of));
  Status status = error(Code::unavailable, "no etcd is named");
  for (size_t tried = 0; tried < members_ && !status.ok(); ++tried) status = etcd_.put(key_, value);
  return status;
}

Status LastBackup::refresh() {
  ASSIGN_OR_RETURN(const std::optional<Etcd::Entry> entry, etcd_.get(key_));
  const std::chrono::sys_seconds found = entry ? time_in(*entry) : std::chrono::sys_seconds();
  // Example: one backup was taken while the clocks were a year ahead. It must not hide all that follow.
  const bool is_ahead = time_ > std::chrono::floor<std::chrono::seconds>(io::wall_time());
  if (found >= time_ || is_ahead) {
    time_ = found;
    return {};
  }
  return etcd_.put_if_unchanged(key_, value_for(time_), entry ? entry->revision : Revision{}).status();
}

std::string LastBackup::value_for(std::chrono::sys_seconds time) const {
  return signed_values_.sign(key_, Json{{"as_of", time.time_since_epoch().count()}});
}

std::chrono::sys_seconds LastBackup::time_in(const Etcd::Entry& entry) {
  using enum io::Principal;
  if (entry.value.size() > max_last_backup_bytes ||
      !signed_values_.is_signed_by_one_of(entry, {administrator, backup, database})) {  // LB1.
    return {};
  }
  const Result<int64_t> seconds = read_json(entry.value, "time of a backup",
                                            [](const Json& json) { return json.at("as_of").get<int64_t>(); });
  return std::chrono::sys_seconds(std::chrono::seconds(seconds.ok() ? *seconds : 0));
}

}  // namespace spillway::cluster
