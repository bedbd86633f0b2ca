#include "backup/copy/cluster_key.h"

#include "storage/common/key_sample.h"
#include "storage/fleet/fleet_protocol.h"

namespace spillway::backup {
namespace {

constexpr io::Duration time_to_show_key = std::chrono::seconds(2);

}  // namespace

Status check_has_key_of_cluster(io::Environment& environment, ClusterId cluster,
                                const std::vector<io::Address>& keepers) {
  size_t agreeing = 0;
  size_t differing = 0;
  Status difference;
  Status silence = error(Code::unavailable, "none is known");
  io::TaskGroup asking(environment);
  for (const io::Address& address : keepers) {
    asking.spawn([&] {
      storage::KeeperLink keeper(environment, cluster, address);
      const Result<Bytes> sample =
          keeper.call(storage::FleetMessage::key_sample, {}, io::after(time_to_show_key));
      if (!sample.ok()) {
        silence = sample.status();
      } else if (Status known = storage::check_key_sample(io::master_keys_of(environment), *sample);
                 !known.ok()) {
        ++differing;
        difference = std::move(known);
      } else if (++agreeing > keepers.size() / 2) {
        asking.cancel();
      }
    });
  }
  asking.join();
  if (agreeing > differing) return {};
  if (differing == 0) return error(Code::unavailable, "no keeper answers: {}", silence.message());
  return error(Code::not_permitted, "the cluster is encrypted, so its backup must be too: {}",
               difference.message());
}

}  // namespace spillway::backup
