// The fixture of tests that tell a story about SimulatedKeepers. Each run has another seed.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <optional>

#include "log/testing/simulated_keepers.h"

namespace spillway::log {

class KeeperStory : public testing::Test {
 protected:
  template <typename Story>
  void run(SimulatedKeepers::Options options, Story story) {
    simulation_.emplace(++runs_);
    simulation_->run([&] {
      SimulatedKeepers keepers(*simulation_, options);
      story(keepers);
    });
  }
  template <typename Story>
  void run(Story story) {
    run({}, story);
  }

  void SetUp() override { spdlog::set_level(spdlog::level::off); }

  io::Environment& environment() { return simulation_->environment(); }
  io::SimulatedNetwork& network() { return simulation_->network(); }
  static void pass(io::Duration time) { CHECK_OK(io::sleep_for(time)); }

 private:
  uint64_t runs_ = 0;
  std::optional<io::Simulation> simulation_;
};

}  // namespace spillway::log
