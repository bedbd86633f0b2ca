// TrunkGroup is one worker's share of a gateway: its trunks, and so its clients. No traffic passes between workers.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "gateway/trunk.h"
#include "pgwire/trunk/placement.h"

namespace spillway::gateway {

class TrunkGroup {
 public:
  // Both on its worker.
  explicit TrunkGroup(Shared& shared);
  ~TrunkGroup() { may_grow_ = false; }

  static size_t worker_of(const Shared& shared, uint16_t trunk) {
    return trunk % shared.environment.worker_count();
  }

  void serve(const Client& client);
  // `place` is given if the key belongs to a client of this worker.
  void cancel(CancelKey key, std::optional<StreamPlace> place);
  void end_streams_between_transactions();

 private:
  Trunk& least_loaded_trunk() const;
  void grow_to(size_t trunks);
  void note_welcome(const frames::Welcome& welcome);

  Shared& shared_;
  std::optional<frames::Placement> placement_;  // Nothing if the number of links is given.
  bool may_grow_;
  bool is_sized_;
  io::Signal sized_;
  std::vector<std::unique_ptr<Trunk>> trunks_;
};

}  // namespace spillway::gateway
