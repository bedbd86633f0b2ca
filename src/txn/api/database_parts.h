// What a Database is made of. Each part is built on those above it.
#pragma once

#include <memory>

#include "pool/buffer_pool.h"
#include "spillway/database.h"
#include "txn/api/backend.h"
#include "txn/engine/engine.h"
#include "txn/repair/release.h"

namespace spillway::txn {

struct Briefing;
class Follower;

struct DatabaseParts {
  // It starts with what the follower has, if that can hand it over.
  static Result<std::unique_ptr<Database>> open(io::Environment& environment, const DatabaseOptions& options,
                                                const Limits& limits, io::Deadline deadline,
                                                Follower* follower = nullptr,
                                                std::shared_ptr<memory::Segment> carried = {});
  static Result<std::unique_ptr<Database>> assemble(io::Environment& environment,
                                                    std::unique_ptr<Backend> backend,
                                                    const DatabaseOptions& options, const Limits& limits,
                                                    io::Deadline deadline,
                                                    std::shared_ptr<pool::PoolState> inherited = {},
                                                    std::shared_ptr<memory::Segment> carried = {});

  // All but what the cluster decides: the standby's memory nodes and its rivals.
  static Briefing brief(Database& database, io::Environment& environment, bool with_opening,
                        std::optional<uint64_t> heat_from);

  static std::unique_ptr<Database> database_of(std::unique_ptr<DatabaseParts> parts) {
    return std::unique_ptr<Database>(new Database(std::move(parts)));
  }
  static void set_other_pool(Database& database, const std::vector<memory::Member>& nodes);
  static log::Lineage lineage_of(const Database& database);
  static Lsn durable_end_of(const Database& database);
  static storage::SharedPlacement placement_of(const Database& database) {
    return database.parts_->backend->placement();
  }
  static pool::BufferPool& pool_of(Database& database) { return *database.parts_->pool; }
  static Engine& engine_of(Database& database) { return *database.parts_->engine; }

  // Takes the log as open() does, but only for release_without_engine() of txn/repair/release.h.
  static Result<Release> release_page(io::Environment& environment, const DatabaseOptions& options, PageId id,
                                      bool is_proof_waived, io::Deadline deadline);

  std::unique_ptr<Backend> backend;
  std::shared_ptr<pool::BufferPool> pool;  // On a standby, with its Follower.
  std::unique_ptr<Engine> engine;
};

}  // namespace spillway::txn
