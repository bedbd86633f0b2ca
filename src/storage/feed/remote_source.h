// RemoteSource feeds a page store that has no keeper on its node. It asks the keeper in its zone. Without
// one it asks the keepers in turn, a second each, which spreads the work.
//   G1. It gives redo up for gone only when one keeper has freed it and no other delivers it.
//   G2. It enters a timeline only on the word of an admitted keeper. Any other may be left over from an
//       earlier restore to the same position, whose log continues these pages just as well.
//   G3. It takes up a keeper that nobody has named to it only if that has a primary, and a log that includes
//       these pages. Any other may be a spare, one that was replaced, or one of another history.
//   G4. It leaves a keeper that has nothing for it, or with which it has not gained on the log for a second.
//   G5. It has a stream from one keeper at most. A reply that had waited in another might be from before a
//       timeline that these pages have entered since, and would then deny their history.
//   G6. A keeper whose log lacks these pages is passed over while another that has a primary continues them.
//       It may be a former keeper on an old disk.
#pragma once

#include <map>

#include "storage/common/redo_source.h"
#include "storage/feed/reporter.h"

namespace spillway::storage {

class RemoteSource final : public RedoSource {
 public:
  RemoteSource(io::Environment& environment, StoreOptions options, std::vector<io::Address> keepers);

  Status read(Lsn from, const ShardSet& wanted, RedoBatch& batch, io::Deadline deadline) override;
  std::optional<io::Address> denier() const override { return denier_; }
  Lsn oldest() const override { return oldest_; }
  Result<Lsn> find_end() override;
  bool is_cut_off() const override;
  std::optional<uint64_t> log_limit_bytes() const override { return reporter_.least_log_limit_bytes(); }
  void report(const StoreReport& report, const SharedPlacement& placement) override;
  // Each request names the version or the position that its answer must have, so nothing depends on
  // this store's own word that it is up to date.
  bool admitted() const override { return true; }
  std::vector<io::Address> keepers() const override { return reporter_.keepers(); }

  bool lacks_a_led_keeper() const;
  void try_keepers(const std::vector<io::Address>& candidates);

 private:
  void review_keeper(Lsn from, const std::vector<io::Address>& keepers);
  Result<RedoReply> fetch(const io::Address& keeper, const RedoRequest& request);
  Status check_history(const RedoReply& reply);

  io::Environment& environment_;
  const StoreOptions options_;
  std::vector<io::Address> seeds_;
  std::map<io::Address, KeeperLink> links_;
  io::Duration patience_;
  uint64_t turn_;
  io::Instant turn_ends_at_;
  // How far the log had come, and how far this store was behind that, when the turn began.
  Lsn goal_{};
  uint64_t lag_bytes_ = 0;
  io::Instant led_at_ = io::now();  // When a keeper that has a primary last answered.
  bool has_been_led_ = false;
  std::optional<io::Address> denier_;
  Lsn oldest_{};
  Reporter reporter_;
};

}  // namespace spillway::storage
