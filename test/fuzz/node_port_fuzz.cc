// Whatever a stranger, or a false etcd, may say to a node. The first byte picks who listens.
#include <spdlog/spdlog.h>

#include <array>

#include "base/check.h"
#include "cluster/http/http.h"
#include "cluster/monitor/survey.h"
#include "cluster/registry/registry.h"
#include "fuzz.h"
#include "io/channel/channel_server.h"
#include "io/sim/simulation.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

constexpr ClusterId cluster_id{1};
const io::Address address{"test", 1};

void say(io::Socket& socket, Bytes words) {
  socket.write(words, io::no_deadline).ignore();
  io::sleep_for(10ms).ignore();
}

void call_and_say(io::Machine& machine, Bytes words) {
  say(**machine.network().connect(address, io::no_deadline), words);
}

void as_handshake(io::Machine& machine, Bytes input) {
  machine.set_credentials({.keyring = io::Keyring::derive("not in the input", io::Principal::storage)});
  const auto server = *io::ChannelServer::listen(machine, address, cluster_id);
  server->serve(io::Service::log, [](io::Channel&) { UNREACHABLE(); });
  call_and_say(machine, input);
}

void as_frames(io::Machine& machine, Bytes input) {
  constexpr size_t limit = 1000;
  const auto listener = *machine.network().listen(address);
  call_and_say(machine, input);
  io::Channel channel(machine, *listener->accept(io::no_deadline), {.message_bytes = limit});
  for (auto message = channel.receive(io::no_deadline); message.ok();
       message = channel.receive(io::no_deadline)) {
    CHECK(message->payload.size() + message->attachment.size() <= limit);
    CHECK(input.find(std::string(message->payload) + std::string(message->attachment)) != Bytes::npos);
  }
}

void as_http_request(io::Machine& machine, Bytes input) {
  const cluster::HttpServer server(machine, *machine.network().listen(address), [](std::string_view path) {
    return cluster::HttpResponse{.body = std::string(path)};
  });
  call_and_say(machine, input);
}

void as_http_answer(io::Machine& machine, Bytes input) {
  const auto listener = *machine.network().listen(address);
  io::TaskGroup liar(machine);
  liar.spawn([&] {
    for (auto socket = listener->accept(io::no_deadline); socket.ok();
         socket = listener->accept(io::no_deadline)) {
      say(**socket, input);
    }
  });
  cluster::Registry registry(machine, {address}, cluster_id);
  registry.read_claim().status().ignore();
  if (const Result<cluster::Roster> roster = registry.read_roster(); roster.ok()) {
    cluster::connection_string(roster->nodes());
  }
  const cluster::NodeRecord node{.name = "n", .kind = cluster::NodeKind::database, .monitor = address};
  cluster::to_text(describe(cluster::take_survey(machine, {node}, io::after(1s))));
}

void as_json_answer(io::Machine& machine, Bytes input) {
  as_http_answer(machine,
                 fmt::format("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{}", input.size(), input));
}

}  // namespace

void fuzz(Bytes input) {
  constexpr std::array listeners = {as_handshake, as_frames, as_http_request, as_http_answer, as_json_answer};
  if (input.empty()) return;
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    listeners[static_cast<uint8_t>(input[0]) % listeners.size()](simulation.environment(), input.substr(1));
  });
}

}  // namespace spillway
