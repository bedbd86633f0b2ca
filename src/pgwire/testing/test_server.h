// A leading Server over a real SQL engine and Database, on a simulated machine. Make it in a task.
#pragma once

#include "base/testing/status_matchers.h"
#include "io/sim/simulation.h"
#include "pgwire/server.h"
#include "pgwire/testing/test_client.h"
#include "sql/session/engine.h"
#include "txn/testing/test_database.h"

namespace spillway::pgwire {

struct TestServer {
  explicit TestServer(io::Machine& machine, ServerOptions options = {})
      : machine(machine), database(machine, {.frames = 256, .tail_bytes = 4 * MiB}), engine(open_engine()) {
    options.listen = {machine.name(), 5432};
    server = must(Server::start(machine, options));
    server->lead(*engine);
  }

  // As a failover does, but with the same Server. What is not durable is lost.
  void fail_over() {
    server->stand_by([this] { database.crash(); });
    engine.reset();
    database.recover();
    engine = open_engine();
    server->lead(*engine);
  }

  std::unique_ptr<sql::Engine> open_engine() {
    return must(sql::Engine::open(machine, *database, {.temporary_directory = "/var/tmp"}));
  }

  TestClient connect() const { return {machine, server->address()}; }

  TestClient log_in(std::string_view options = "") const {
    TestClient client = connect();
    CHECK(client.log_in(options) == "ready");
    return client;
  }

  io::Machine& machine;
  txn::TestDatabase database;
  std::unique_ptr<sql::Engine> engine;
  std::unique_ptr<Server> server;
  io::SimulatedNetwork* network = nullptr;  // Set by with_server().
};

// Runs `story` with a new server. Its machine is called localhost, so that it needs no password.
template <typename Story>
void with_server(ServerOptions options, Story story, size_t workers = 2) {
  io::Simulation simulation(1);
  io::Machine& machine = simulation.add_machine("localhost", workers);
  simulation.run([&] {
    machine.run([&] {
      TestServer server(machine, std::move(options));
      server.network = &simulation.network();
      story(server);
    });
  });
}

}  // namespace spillway::pgwire
