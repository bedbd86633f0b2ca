// Whatever a keeper's files hold, it refuses them with an error, or starts and answers. The input is the
// control state with its size, and then sectors; both are given valid checksums.
#include <spdlog/spdlog.h>

#include "base/checksum.h"
#include "fuzz.h"
#include "log/testing/simulated_keepers.h"
#include "log/wire.h"

namespace spillway {
namespace {

using namespace std::chrono_literals;
using log::SimulatedKeepers;

constexpr size_t segment_bytes = 4 * KiB;

void write_control(io::Disk& disk, Bytes state) {
  std::string control = must(disk.read_file("/log/control")).substr(0, 32);
  Encoder(control).put(uint64_t{state.size()}).put_raw(state);
  store(control.data(), crc32c(Bytes(control).substr(sizeof(uint32_t))));
  control.resize(64 * KiB);
  CHECK_OK(disk.replace_file("/log/control", control));
}

void write_sectors(io::Disk& disk, Decoder& in) {
  std::map<uint64_t, std::string> segments;
  while (!in.at_end()) {
    const uint64_t number = in.get<uint8_t>();
    std::string& segment = segments[number * log::sector_bytes / segment_bytes];
    segment.resize(segment_bytes);
    char* sector = segment.data() + number * log::sector_bytes % segment_bytes;
    copy_bytes(sector + sizeof(uint32_t), in.get_raw(in.get<uint8_t>()));
    const uint64_t seed = raw(SimulatedKeepers::cluster) ^ number;
    store(sector, crc32c(Bytes(sector, log::sector_bytes).substr(sizeof(uint32_t)), seed));
  }
  for (const auto& [index, segment] : segments) {
    CHECK_OK(disk.replace_file(fmt::format("/log/{:012x}.log", index), segment));
  }
}

}  // namespace

void fuzz(Bytes input) {
  spdlog::set_level(spdlog::level::off);
  io::Simulation simulation(1);
  simulation.run([&] {
    SimulatedKeepers keepers(simulation, {.nodes = 1, .limit_bytes = 64 * KiB});
    SimulatedKeepers::Node& node = keepers.node(0);
    keepers.crash(0);
    node.machine.restart();
    Decoder in(input);
    write_control(node.machine.disk(), in.get_raw(in.get<uint8_t>()));
    write_sectors(node.machine.disk(), in);
    node.reads_feed = false;
    keepers.start(0);
    if (!node.failure_to_open.ok()) return;

    const log::Ballot ballot = keepers.survey(0);
    const log::Report& report = ballot.report;
    CHECK(report.start <= report.durable && report.durable <= report.synced);
    const auto peer = keepers.connect(0, io::Service::log_peer);
    CHECK_OK(send(*peer, log::Fetch{report.adopted, {}, report.start, report.start + 100'000, ballot.lineage},
                  io::after(1s)));
    log::receive<log::Fetched>(*peer, io::after(1s)).status().ignore();
    std::string groups;
    node.keeper->feed().read(report.start, groups, io::after(20ms)).ignore();
    CHECK_OK(node.machine.halt_reason());
  });
}

}  // namespace spillway
