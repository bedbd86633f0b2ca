// Outcomes tells what has become of a request whose answer was lost (journal/commits-in-doubt.md). Each trunk of
// a gateway has a tree, in which each of its streams has a row. What a row says is the caller's business.
// A task makes and destroys it, one for each open Database. Any task may call it.
//   OC1. A Transaction that has an OutcomeSource writes that row in the group of each of its commits. So the row
//        survives if and only if the commit does.
//   OC2. A read sees every commit that has its place in the log, and returns only once that is durable and the
//        lease is confirmed. If the row's writer has ended, what the read does not show will never happen.
//   OC3. A trunk's rows are removed only all together, once nobody has held them for a long time, or sooner if
//        a new trunk needs their place. It then gets another era.
//        So a row that is absent was never written in the present era, whatever any clock does.
//   OC4. The trees belong to no table, so no query, dump or change feed shows them.
#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "base/latch.h"
#include "base/metrics.h"
#include "io/environment.h"
#include "io/tasks/sync.h"
#include "spillway/transaction.h"
#include "txn/context/outcome_row.h"
#include "txn/outcomes/recording.h"

namespace spillway::txn {

class Engine;

struct TrunkName {
  uint64_t gateway = 0;
  uint16_t index = 0;

  auto operator<=>(const TrunkName&) const = default;
};

// With no_era nothing is recorded, so nothing can be known.
enum class OutcomeEra : uint64_t {};
inline constexpr OutcomeEra no_era{0};

// The rows of one trunk.
class TrunkOutcomes {
 public:
  explicit TrunkOutcomes(Engine& engine) : engine_(engine) {}

  // While the trunk is held, it changes only from no_era, which lasts until the log has had room for the tree.
  OutcomeEra era() const { return era_.load(std::memory_order_acquire); }
  // Whether the rows show all commits of a source that has had this era.
  bool covers(OutcomeEra earlier) const { return earlier != no_era && earlier == era(); }
  // For a holder that writes its rows in transactions of its own. Only if there is an era.
  TreeId tree() const { return tree_; }
  // OC2. Only if there is an era.
  Result<std::optional<std::string>> read(uint32_t stream) const;

 private:
  friend class Outcomes;
  friend class OutcomeSource;

  Engine& engine_;
  io::Mutex changing_;     // It is held while the tree is sought, made or dropped.
  RootId root_ = no_root;  // These two stand still while there is an era.
  TreeId tree_{};
  std::atomic<OutcomeEra> era_ = no_era;
};

// Derive from it, and give that to set_outcome_source(). No two Transactions may have the same row at a time.
// The trunk must stay held while it lives.
class OutcomeSource : public OutcomeRow {
 public:
  // For the session's ticket. A source that is made without an era never records anything.
  OutcomeEra era() const { return era_; }

 protected:
  OutcomeSource(const TrunkOutcomes& trunk, uint32_t stream) : OutcomeSource(trunk, stream, trunk.era()) {}

 private:
  OutcomeSource(const TrunkOutcomes& trunk, uint32_t stream, OutcomeEra era)
      : OutcomeRow(era == no_era ? no_root : trunk.root_, stream), era_(era) {}

  const OutcomeEra era_;
};

class Outcomes {
 public:
  using Hold = std::shared_ptr<const TrunkOutcomes>;

  // The first byte of its keys in the first tree. Each names a trunk, and has its tree and its era.
  static constexpr char key_initial = 'q';
  static constexpr io::Duration time_to_keep = std::chrono::minutes(10);
  static constexpr size_t max_trunks = 16'384;

  Outcomes(io::Environment& environment, Database& database, size_t most_trunks = max_trunks);

  // It waits for the log if the trunk is new. While that refuses writes it gives a Hold without an era, so that
  // reads go on (P4). So it does if max_trunks others are held. It fails if it cannot tell whether the trunk has rows.
  Result<Hold> hold(TrunkName name);

  // Whether that tree holds the rows of some trunk.
  static Result<bool> is_kept_in(Database& database, TreeId tree);

  void report(MetricsVisitor& visitor) const;

 private:
  struct Entry {
    std::shared_ptr<TrunkOutcomes> trunk;  // It is held if anybody else has this pointer.
    io::Instant last_held;
    bool is_expiring = false;  // Then the caller of expire() has the pointer, and that is no hold.
  };

  Entry& entry_of(TrunkName name);
  Status open(TrunkName name, TrunkOutcomes& trunk);
  Status create(Transaction& transaction, TrunkName name);
  void tend();
  Status list_stored_trunks();
  // False if all trunks are held.
  Result<bool> make_room_for(TrunkName name);
  Status expire(TrunkName name, const std::shared_ptr<TrunkOutcomes>& trunk, io::Duration unheld_for);

  io::Environment& environment_;
  Database& database_;
  const size_t most_trunks_;
  mutable Latch latch_;
  std::map<TrunkName, Entry> entries_;
  Counter expired_;
  io::TaskGroup tasks_;
};

}  // namespace spillway::txn
