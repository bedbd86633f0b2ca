// Whatever a client without the password sends, it must not get in (A1).
#include <spdlog/spdlog.h>

#include "fuzz.h"
#include "pgwire/testing/test_server.h"

namespace spillway {
namespace {

// Such a client changes nothing, so one server does for all inputs.
struct World {
  World() { spdlog::set_level(spdlog::level::off); }
  ~World() {
    run([&] { server.reset(); });
  }

  void run(absl::FunctionRef<void()> function) {
    simulation.run([&] { machine.run(function); });
  }

  io::Simulation simulation{1};
  io::Machine& machine = simulation.add_machine("localhost");
  std::optional<pgwire::TestServer> server;
};

void try_to_log_in(World& world, Bytes input) {
  if (!world.server) world.server.emplace(world.machine, pgwire::ServerOptions{.password = "secret"});
  pgwire::TestClient client = world.server->connect();
  client.send(input);
  const Bytes logged_in("R\0\0\0\x08\0\0\0\0", 9);
  CHECK(client.drain().find(logged_in) == std::string::npos);
}

}  // namespace

void fuzz(Bytes input) {
  static World world;
  world.run([&] { try_to_log_in(world, input); });
}

}  // namespace spillway
