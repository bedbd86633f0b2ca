// Whatever a stranger, or a false etcd, may say to a node. The first byte picks who listens.
#include <spdlog/spdlog.h>

#include <array>

#include "base/check.h"
#include "base/codec.h"
#include "cluster/http/http.h"
#include "cluster/monitor/survey.h"
#include "cluster/registry/registry.h"
#include "fuzz.h"
#include "io/channel/channel_server.h"
#include "io/channel/encrypted_socket.h"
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

void give_keys(io::Machine& machine, io::Principal principal) {
  machine.set_credentials({.keyring = io::Keyring::derive("not in the input", principal)});
}

// Answers every caller with the same words, for as long as it lives.
class Liar {
 public:
  Liar(io::Machine& machine, Bytes words) : listener_(*machine.network().listen(address)), task_(machine) {
    task_.spawn([this, words] {
      for (auto socket = listener_->accept(io::no_deadline); socket.ok();
           socket = listener_->accept(io::no_deadline)) {
        say(**socket, words);
      }
    });
  }

 private:
  const std::unique_ptr<io::Listener> listener_;
  io::TaskGroup task_;
};

void as_handshake(io::Machine& machine, Bytes input) {
  give_keys(machine, io::Principal::storage);
  const auto server = *io::ChannelServer::listen(machine, address, cluster_id);
  server->serve(io::Service::log, [](io::Channel&) { UNREACHABLE(); });
  call_and_say(machine, input);
}

void as_answer_to_handshake(io::Machine& machine, Bytes input) {
  give_keys(machine, io::Principal::database);
  const Liar liar(machine, input);
  CHECK(!io::Channel::connect(machine, address, cluster_id, io::Service::log, io::after(1s)).ok());
}

// The input is cut into records, which are sealed properly, and then comes once more as it is.
void as_encrypted_records(io::Machine& machine, Bytes input) {
  const io::Digest key{};
  io::noise::CipherState sender(key);
  std::string records;
  std::string content;
  for (Decoder in(input); !in.at_end();) {
    const Bytes piece = in.get_raw(in.get<uint8_t>());
    std::string sealed(piece.size() + io::noise::tag_bytes, '\0');
    sender.seal(piece, sealed.data());
    Encoder(records).put(static_cast<uint16_t>(sealed.size())).put_raw(sealed);
    content += piece;
  }
  const auto listener = *machine.network().listen(address);
  call_and_say(machine, records.append(input));
  const auto socket = io::make_encrypted_socket(*listener->accept(io::no_deadline),
                                                {io::noise::CipherState(key), io::noise::CipherState(key)});
  std::string buffer(1 + input.size() % 300, '\0');
  std::string received;
  for (auto count = socket->read_some(buffer, io::no_deadline); count.ok();
       count = socket->read_some(buffer, io::no_deadline)) {
    received.append(buffer, 0, *count);
  }
  // The read that meets a false record delivers nothing.
  CHECK(content.starts_with(received) && content.size() - received.size() <= buffer.size());
}

void as_value_in_etcd(io::Machine& machine, Bytes input) {
  give_keys(machine, io::Principal::database);
  cluster::SignedValues values(machine.credentials().keyring);
  CHECK(
      !values.is_signed_by_one_of({.key = "leader", .value = std::string(input)}, {io::Principal::database}));
}

void as_role_file(io::Machine&, Bytes input) {
  if (const Result<io::Keyring> keyring = io::Keyring::parse(input); keyring.ok()) {
    CHECK(io::Keyring::parse(keyring->to_text()).ok());
  }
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
  const Liar liar(machine, input);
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
  constexpr std::array listeners = {as_handshake,         as_frames,        as_http_request,
                                    as_http_answer,       as_json_answer,   as_answer_to_handshake,
                                    as_encrypted_records, as_value_in_etcd, as_role_file};
  if (input.empty()) return;
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    listeners[static_cast<uint8_t>(input[0]) % listeners.size()](simulation.environment(), input.substr(1));
  });
}

}  // namespace spillway
