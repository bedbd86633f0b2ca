// Duties tells a node that fails from one that has been relieved of its shards or its log while a tool ran.
// The tasks of one worker may call it.
//   DU1. A failure is excused only by a placement or membership that was read after it.
//   DU2. Damage is never excused. Nor is a store that lost its shards because it was lost itself.
#pragma once

#include <optional>

#include "backup/common/store_survey.h"

namespace spillway::backup {

class Duties {
 public:
  Duties(io::Environment& environment, ClusterId cluster, std::vector<io::Address> keepers)
      : environment_(environment), cluster_(cluster), keepers_(std::move(keepers)) {}

  // By the latest reading.
  bool is_relieved_of(const io::Address& store, storage::Shard shard) const;

  // These ask the cluster.
  bool shard_has_moved(const io::Address& store, storage::Shard shard, const Status& failure);
  bool node_has_left(const io::Address& node, const Status& failure);
  bool keeper_has_left(const io::Address& keeper, const Status& failure);

 private:
  // If the cluster does not answer, nothing is excused until it has again.
  void refresh();
  bool may_excuse(const Status& failure);
  // Nothing if it is not known, or the store is lost.
  std::optional<storage::ShardSet> shards_of(const io::Address& store) const;

  io::Environment& environment_;
  const ClusterId cluster_;
  std::vector<io::Address> keepers_;
  std::optional<StoreSurvey> holders_;
};

}  // namespace spillway::backup
