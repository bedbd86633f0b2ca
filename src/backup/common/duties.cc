#include "backup/common/duties.h"

#include <algorithm>

#include "backup/common/log_end.h"

namespace spillway::backup {
namespace {

constexpr io::Duration time_to_read_placement = std::chrono::seconds(5);

}  // namespace

void Duties::refresh() {
  const Result<LogEnd> end = find_end_of_log(environment_, cluster_, std::vector(keepers_));
  const Result<StoreSurvey> holders =
      end.ok() ? find_holders(environment_, cluster_, end->members, end->durable,
                              io::after(time_to_read_placement), storage::Peers::only_of(end->lineage))
               : end.status();
  if (end.ok()) keepers_ = end->members;
  holders_ = holders.ok() ? std::optional(*holders) : std::nullopt;
}

std::optional<storage::ShardSet> Duties::shards_of(const io::Address& store) const {
  if (!holders_ || std::ranges::count(holders_->awaited, store) != 0) return std::nullopt;  // DU2.
  const auto found = std::ranges::find(holders_->stores, store, &StoreSurvey::Store::address);
  return found == holders_->stores.end() ? storage::ShardSet() : found->assigned;
}

bool Duties::is_relieved_of(const io::Address& store, storage::Shard shard) const {
  const std::optional<storage::ShardSet> shards = shards_of(store);
  return shards && !shards->contains(shard);
}

bool Duties::may_excuse(const Status& failure) {
  if (!failure.is(Code::unavailable) && !failure.is(Code::timed_out)) return false;  // DU2.
  refresh();                                                                         // DU1.
  return holders_.has_value();
}

bool Duties::shard_has_moved(const io::Address& store, storage::Shard shard, const Status& failure) {
  return may_excuse(failure) && is_relieved_of(store, shard);
}

bool Duties::node_has_left(const io::Address& node, const Status& failure) {
  return keeper_has_left(node, failure) && shards_of(node) == storage::ShardSet();
}

bool Duties::keeper_has_left(const io::Address& keeper, const Status& failure) {
  return may_excuse(failure) && std::ranges::count(keepers_, keeper) == 0;
}

}  // namespace spillway::backup
