// The faults of gateways and of their links. Only a run that has gateways draws them.
#include <spdlog/spdlog.h>

#include "scenario.h"

namespace spillway::simulation {

using namespace std::chrono_literals;

std::vector<Scenario::Fault> Scenario::faults_of_gateways() {
  return {
      {"reset a gateway's links", 8,
       [](Scenario& run) {
         run.with_a_link([&](const std::string& gateway, const std::string& primary) {
           run.network_.reset_connections(gateway, primary);
         });
       }},
      {"lose the replies to a gateway, and then its links or the primary", 12,
       [](Scenario& run) {
         run.with_a_link([&](const std::string& gateway, const std::string& primary) {
           run.network_.cut_one_way(primary, gateway);
           run.bank_.rush_for(10ms);
           io::sleep_for(run.random_.between(0ms, 30ms)).ignore();
           if (run.random_.chance(0.5)) run.primary().restart();
           run.network_.reset_connections(gateway, primary);
           run.network_.heal();
         });
       }},
      {"keep a gateway's requests back", 4,
       [](Scenario& run) {
         run.with_a_link([&](const std::string& gateway, const std::string& primary) {
           run.network_.cut_one_way(gateway, primary);
         });
       }},
      {"slow a gateway's links", 3,
       [](Scenario& run) {
         run.with_a_link([&](const std::string& gateway, const std::string&) {
           run.network_.slow_down(gateway, {1ms, 60ms});
         });
       }},
      {"freeze a gateway", 2, [](Scenario& run) { run.gateways_.any(run.random_).machine().pause(); }},
      {"restart a gateway", 2, [](Scenario& run) { run.gateways_.mortal().restart(); }},
      {"drain a gateway", 1, [](Scenario& run) { run.gateways_.mortal().stop_cleanly(); }},
  };
}

void Scenario::with_a_link(const std::function<void(const std::string&, const std::string&)>& act) {
  const std::string& gateway = gateways_.any(random_).name();
  spdlog::info("   {}", gateway);
  act(gateway, primary().name());
}

}  // namespace spillway::simulation
