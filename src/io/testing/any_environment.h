// A fixture for claims that must hold on the real machine and in the simulation alike.
#pragma once

#include <gtest/gtest.h>

#include <string>

#include "io/real/environment.h"
#include "io/sim/simulation.h"
#include "io/testing/temporary_directory.h"

namespace spillway::io {

enum class World : uint8_t { real, simulated };

class AnyEnvironment : public testing::TestWithParam<World> {
 protected:
  static constexpr size_t workers = 4;

  // Runs story(Environment&) as a task.
  template <typename Story>
  void run(Story story) {
    if (GetParam() == World::real) {
      RealEnvironment environment({.workers = workers});
      environment.run([&] { story(environment); });
    } else {
      Simulation simulation(1);
      Machine& machine = simulation.add_machine("machine", workers);
      simulation.run([&] { machine.run([&] { story(machine); }); });
    }
  }

  std::string path(const std::string& name) const { return directory_.path() + "/" + name; }

 private:
  TemporaryDirectory directory_;
};

inline std::string name_of_world(const testing::TestParamInfo<World>& info) {
  return info.param == World::real ? "real" : "simulated";
}

#define TEST_IN_BOTH_WORLDS(suite)              \
  using suite = ::spillway::io::AnyEnvironment; \
  INSTANTIATE_TEST_SUITE_P(, suite, testing::Values(World::real, World::simulated), name_of_world)

}  // namespace spillway::io
