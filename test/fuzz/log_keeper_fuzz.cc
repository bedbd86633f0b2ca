// No series of messages stops a keeper, takes back what it knew to be durable, or leaves files that it
// cannot open. The input is a series of a kind, a size and a message; an Append also gets a group.
#include <spdlog/spdlog.h>

#include "fuzz.h"
#include "log/testing/simulated_keepers.h"
#include "log/wire.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;

void send_all(Bytes input, log::SimulatedKeepers& keepers) {
  std::map<io::Service, std::unique_ptr<io::Channel>> channels;
  Lsn durable{};
  for (Decoder in(input); !in.at_end();) {
    const auto number = in.get<uint8_t>();  // The highest is of no kind.
    const auto kind = static_cast<log::MessageKind>(number == UINT8_MAX ? 0 : 1 + (number + 11) % 12);
    const Bytes payload = in.get_raw(in.get<uint16_t>());
    const std::string group =
        kind == log::MessageKind::append ? log::group_of(std::string(in.get<uint8_t>() * 16, 'g')) : "";
    const bool is_for_peer = kind == log::MessageKind::fetch || kind == log::MessageKind::fetched;
    const io::Service service = is_for_peer ? io::Service::log_peer : io::Service::log;

    std::unique_ptr<io::Channel>& channel = channels[service];
    if (channel == nullptr || !channel->is_open()) channel = keepers.connect(0, service);
    channel->try_send({io::type_of(kind), payload, group});
    while (channel->receive(io::after(3ms)).ok()) {
    }
    const Lsn durable_before = std::exchange(durable, keepers.survey(0).report.durable);
    CHECK(durable_before <= durable);
  }
}

}  // namespace

void fuzz(Bytes input) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    log::SimulatedKeepers keepers(simulation, {.nodes = 1, .limit_bytes = 64 * KiB});
    keepers.node(0).reads_feed = false;  // Made-up writers need not agree on what is durable.
    send_all(input, keepers);
    CHECK_OK(keepers.node(0).machine.halt_reason());
    const log::Report before = keepers.survey(0).report;
    keepers.restart(0);
    CHECK_OK(keepers.node(0).failure_to_open);
    const log::Report after = keepers.survey(0).report;
    CHECK(after.promised >= before.promised && after.synced >= before.durable);
  });
}

}  // namespace spillway
