#include "cluster/http/http.h"

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"

namespace spillway::cluster {
namespace {

using namespace std::chrono_literals;

TEST(HttpServer, AFloodIsAnsweredAtABoundedRateAndANewcomerStillGetsItsTurn) {
  io::Simulation simulation(1);
  io::Machine& node = simulation.add_machine("node", 1);
  simulation.run([&] {
    node.run([&] {
      const HttpRequest request{.server = {"node", 80}, .target = "/metrics"};
      int answers = 0;
      const HttpServer server(node, *node.network().listen(request.server), [&](std::string_view) {
        ++answers;
        return HttpResponse();
      });
      io::TaskGroup flood(node);
      for (int sender = 0; sender < 100; ++sender) {
        flood.spawn([&] {
          while (!io::is_cancelled()) fetch(node, request, io::no_deadline).status().ignore();
        });
      }
      ASSERT_OK(io::sleep_for(2s));
      EXPECT_LT(answers, 700);
      EXPECT_OK(fetch(node, request, io::after(1s)));
    });
  });
}

TEST(HttpServer, AnAddressThatFloodsItKeepsNoOtherWaiting) {
  io::Simulation simulation(1);
  io::Machine& node = simulation.add_machine("node", 1);
  io::Machine& stranger = simulation.add_machine("stranger", 1);
  simulation.run([&] {
    node.run([&] {
      const HttpRequest request{.server = {"node", 80}, .target = "/health"};
      const HttpServer server(node, *node.network().listen(request.server),
                              [](std::string_view) { return HttpResponse(); });
      io::TaskGroup flood(node);
      for (int sender = 0; sender < 500; ++sender) {
        flood.spawn([&] {
          stranger.run([&] {
            for (int sent = 0; sent < 20; ++sent) {
              fetch(stranger, request, io::after(5s)).status().ignore();
              io::sleep_for(50ms).ignore();
            }
          });
        });
      }
      for (int check = 0; check < 10; ++check) {
        ASSERT_OK(io::sleep_for(50ms));
        EXPECT_OK(fetch(node, request, io::after(50ms)));
      }
      flood.join();
    });
  });
}

}  // namespace
}  // namespace spillway::cluster
