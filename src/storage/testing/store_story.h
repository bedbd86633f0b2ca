#pragma once

#include <absl/functional/function_ref.h>

#include "base/testing/status_matchers.h"
#include "storage/testing/simulated_fleet.h"
#include "storage/testing/simulated_stores.h"

namespace spillway::storage {

using namespace std::chrono_literals;

// Tells a story about three page stores.
inline void with_stores(absl::FunctionRef<void(SimulatedStores&)> story,
                        const StoreOptions& options = SimulatedStores::small_options(), uint64_t seed = 1) {
  io::Simulation simulation(seed);
  simulation.run([&] {
    SimulatedStores stores(simulation, options);
    story(stores);
  });
}

// Tells a story about whole storage nodes and a primary.
inline void with_fleet(absl::FunctionRef<void(io::Simulation&, SimulatedFleet&)> story,
                       const NodeOptions& options = SimulatedFleet::small_options()) {
  io::Simulation simulation(1);
  simulation.run([&] {
    SimulatedFleet fleet(simulation, options);
    story(simulation, fleet);
  });
}

inline void pass(io::Duration time) { io::sleep_for(time).ignore(); }

}  // namespace spillway::storage
