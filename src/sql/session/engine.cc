#include "sql/session/engine.h"

#include "io/environment.h"
#include "sql/catalog/catalog.h"
#include "sql/executor/workspace.h"
#include "sql/session/plan_cache.h"

namespace spillway::sql {

Result<std::unique_ptr<Engine>> Engine::open(io::Environment& environment, Database& database,
                                             const EngineOptions& options) {
  try {
    return std::unique_ptr<Engine>(new Engine(environment, database, options));
  } catch (const SqlError& failure) {
    const Code code = failure.state == sqlstate::data_corrupted ? Code::corrupt : Code::unavailable;
    return error(code, "cannot read the catalog: {}", failure.message);
  }
}

Engine::Engine(io::Environment& environment, Database& database, const EngineOptions& options)
    : database_(database),
      catalog_(std::make_unique<Catalog>(database)),
      plans_(std::make_unique<PlanCache>()),
      workspace_(std::make_unique<Workspace>(environment.disk(), options.temporary_directory,
                                             options.temporary_file_bytes, options.total_memory_bytes)) {}

Engine::~Engine() = default;

Revocations& Engine::revocations() const { return catalog_->revocations(); }

}  // namespace spillway::sql
