// The program `spillway`, with a pump in its primary. `pump up` starts a cluster of such nodes, and
// bench/pump/run does all of that. The pump OVERWRITES pages, so it runs only if PUMP_FILE is set.
#include <cstdlib>

#include "cli/program.h"
#include "pump/pump.h"

namespace spillway::bench {
namespace {

Result<std::unique_ptr<cluster::Role>> start_with_pump(io::Environment& environment,
                                                       const cluster::NodeSettings& node,
                                                       const cluster::DatabaseSettings& settings) {
  cluster::DatabaseSettings with_pump = settings;
  if (const char* const path = std::getenv("PUMP_FILE")) {
    with_pump.embedded_client = [&environment, path](Database& database) {
      run_pump(environment, database, path);
    };
  }
  return cluster::start_database_role(environment, node, with_pump);
}

}  // namespace
}  // namespace spillway::bench

int main(int argc, char** argv) {
  return spillway::cli::run_spillway(argc, argv, spillway::bench::start_with_pump);
}
