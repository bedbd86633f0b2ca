#include "backup/common/store_survey.h"

namespace spillway::backup {
namespace {

Status try_until(io::Deadline deadline, absl::FunctionRef<Status()> attempt) {
  Status status = attempt();
  while (!status.ok() && io::now() < deadline && io::sleep_for(std::chrono::milliseconds(100)).ok()) {
    status = attempt();
  }
  return status;
}

std::vector<StoreSurvey::Store> holders_in(const storage::Placement& placement,
                                           const std::vector<io::Address>& keepers) {
  std::vector<StoreSurvey::Store> stores;
  if (!placement.is_spread()) {
    for (const io::Address& keeper : keepers) stores.push_back({keeper, storage::ShardSet::all()});
    return stores;
  }
  for (size_t index = 0; index < placement.stores.size(); ++index) {
    storage::ShardSet assigned;
    for (storage::Shard shard = 0; shard < storage::shard_count; ++shard) {
      if (placement.shards[shard].current.contains(index)) assigned.insert(shard);
    }
    if (!assigned.empty()) stores.push_back({placement.stores[index].identity.address, assigned});
  }
  return stores;
}

}  // namespace

Result<StoreSurvey> find_holders(io::Environment& environment, ClusterId cluster,
                                 const std::vector<io::Address>& keepers, Lsn position, io::Deadline deadline,
                                 const storage::Peers::Vet& vet) {
  storage::Placement placement;
  storage::Peers keeper_links(environment, cluster, vet);
  RETURN_IF_ERROR(try_until(deadline, [&] {
    return keeper_links.ask_any(keepers, [&](storage::PeerLink& link) -> Status {
      ASSIGN_OR_RETURN(placement, link.read_placement(position));
      return {};
    });
  }));

  StoreSurvey survey{holders_in(placement, keepers)};
  for (const storage::Placement::Store& store : placement.stores) {
    if (store.is_awaited) survey.awaited.push_back(store.identity.address);
  }
  return survey;
}

Result<StoreSurvey> survey_stores(io::Environment& environment, ClusterId cluster,
                                  const std::vector<io::Address>& keepers, Lsn position,
                                  io::Deadline deadline, const storage::Peers::Vet& vet) {
  ASSIGN_OR_RETURN(StoreSurvey survey, find_holders(environment, cluster, keepers, position, deadline, vet));
  io::TaskGroup questions(environment);
  for (StoreSurvey::Store& store : survey.stores) {
    questions.spawn([&] {
      storage::Peers peer(environment, cluster, vet);
      store.failure = try_until(deadline, [&] {
        return peer.ask(store.address, [&](storage::PeerLink& link) -> Status {
          ASSIGN_OR_RETURN(store.list, link.list_extents(position));
          return {};
        });
      });
    });
  }
  questions.join();
  return survey;
}

}  // namespace spillway::backup
