#include "storage/repair/past_releases.h"

#include <algorithm>
#include <memory>

#include "log/wire.h"
#include "page/redo.h"

namespace spillway::storage {
namespace {

constexpr io::Duration patience_with_a_keeper = std::chrono::seconds(5);

// A keeper that fails is asked no more.
class GroupSizes {
 public:
  GroupSizes(io::Environment& environment, ClusterId cluster, const std::vector<io::Address>& keepers,
             const log::Lineage& lineage)
      : lineage_(lineage) {
    for (const io::Address& keeper : keepers) {
      auto channel = io::Channel::connect(environment, keeper, cluster, io::Service::log_peer,
                                          io::after(patience_with_a_keeper), log::channel_limits);
      if (channel.ok()) channels_.push_back(*std::move(channel));
    }
  }

  // Of the group that begins there, if a keeper still has it and knows it to be durable.
  std::optional<uint64_t> at(Lsn start) {
    for (std::unique_ptr<io::Channel>& channel : channels_) {
      if (channel == nullptr) continue;
      const Result<log::Fetched> header = fetch(*channel, start, start + sizeof(page::GroupHeader));
      if (!header.ok()) {
        channel.reset();
      } else if (header->bytes.size() == sizeof(page::GroupHeader)) {
        return load<page::GroupHeader>(header->bytes.data()).size;
      }
    }
    return std::nullopt;
  }

 private:
  Result<log::Fetched> fetch(io::Channel& channel, Lsn from, Lsn until) const {
    const io::Deadline deadline = io::after(patience_with_a_keeper);
    const log::Fetch request{.durable = until, .from = from, .until = until, .lineage = lineage_};
    RETURN_IF_ERROR(log::send(channel, request, deadline));
    return log::receive<log::Fetched>(channel, deadline);
  }

  const log::Lineage& lineage_;
  std::vector<std::unique_ptr<io::Channel>> channels_;
};

}  // namespace

Lsn PastReleases::keeps_its_root_until(Lsn version) const {
  if (version < known_since) return version;
  const auto next = std::ranges::upper_bound(ends, version);
  return next == ends.end() ? max_lsn : *next;
}

// Nothing has been planted after the last epoch, so it does not matter what that is.
PastReleases find_past_releases(io::Environment& environment, ClusterId cluster,
                                const std::vector<io::Address>& keepers, const log::EpochHistory& epochs,
                                const log::Lineage& lineage) {
  if (epochs.entries.empty()) return {};
  PastReleases releases{.known_since = epochs.entries.front().start};
  GroupSizes group_sizes(environment, cluster, keepers, lineage);
  for (size_t index = 0; index + 1 < epochs.entries.size(); ++index) {
    if (epochs.entries[index].start == no_lsn) continue;  // There was no page to release.
    const Lsn first_group = epochs.entries[index].start + log::marker_bytes;
    const Lsn end = epochs.entries[index + 1].start;
    if (end <= first_group || end - first_group > page::max_group_bytes) continue;
    const std::optional<uint64_t> size = group_sizes.at(first_group);
    if (!size || first_group + *size >= end) releases.ends.push_back(end);  // RL2.
  }
  return releases;
}

}  // namespace spillway::storage
