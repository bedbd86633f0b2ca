// ReadReplica is a Database that only reads, over the pool that a Follower keeps current.
// docs/internals/standby.md explains it. Only tasks of the follower's worker may call it, except where it
// says otherwise.
//   RR1. A snapshot is a position up to which the log has been applied. So it is durable, and has only whole
//        commits.
//   RR2. It does not know how far behind it is. Whoever promises fresh reads asks the primary, and calls
//        catch_up().
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "log/protocol/lineage.h"
#include "spillway/database.h"
#include "spillway/transaction.h"

namespace spillway::pool {
class BufferPool;
class Replayer;
}  // namespace spillway::pool

namespace spillway::log {
class Tail;
}

namespace spillway::txn {

class CatalogMirror;
struct EngineOptions;

class ReadReplica {
 public:
  struct Source {
    std::shared_ptr<pool::BufferPool> pool;
    pool::Replayer& replayer;
    log::Tail& tail;
    log::Lineage lineage;
    std::function<void()> expect_readers;
  };

  static Result<std::unique_ptr<ReadReplica>> open(io::Environment& environment, Source source,
                                                   const EngineOptions& options);
  ~ReadReplica();

  Database& database() { return *database_; }
  log::TimelineId timeline() const { return source_.lineage.current(); }
  Lsn applied() const;
  // No snapshot is before it, or ever will be.
  Lsn horizon();
  // Applies the durable groups that begin at `from`, and waits for the keepers to send any rest up to
  // `until`.
  Status catch_up(Lsn from, Bytes groups, Lsn until, io::Deadline deadline);
  // Until this is called, a standby without memory nodes leaves the primary's alone, and misses go to
  // storage.
  void expect_readers() const { source_.expect_readers(); }

  // ---- For any thread

  // As CatalogMirror says.
  Lsn last_change_of_first_tree() const;
  Lsn last_change_of_first_tree(char initial) const;
  // As Reader::fix_position() says.
  static Lsn fix_position(Transaction& transaction, std::optional<Lsn> position = std::nullopt);
  // Whether it has taken the one snapshot in which it will read to its end.
  static bool has_snapshot(const Transaction& transaction) { return snapshot_of(transaction).has_value(); }
  static std::optional<Lsn> snapshot_of(const Transaction& transaction);

 private:
  explicit ReadReplica(Source source);

  const Source source_;
  std::unique_ptr<Database> database_;
  std::unique_ptr<CatalogMirror> mirror_;
};

}  // namespace spillway::txn
