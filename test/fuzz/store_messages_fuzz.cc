// What page stores are sent, and what they answer. The input is a series of messages: a byte for where it
// goes, one for its type, two for its size, and the payload. Requests go to a real store, which must
// still serve all its pages afterwards; the rest goes to the decoder that a caller would use.
#include <spdlog/spdlog.h>

#include "fuzz.h"
#include "storage/fleet/planner.h"
#include "storage/testing/simulated_stores.h"

namespace spillway {
namespace {

using namespace storage;
using namespace std::chrono_literals;

void use_placement(const Placement& placement) {
  CHECK(*Placement::decode(placement.encode()) == placement);
  if (!placement.is_spread()) return;
  const std::vector<StoreState> states(placement.stores.size(), {Health::up});
  CHECK_OK(Placement::decode(plan_moves(placement, states).encode()).status());
  FleetTracker tracker;
  tracker.on_own_report({}, std::make_shared<Placement>(placement));
  tracker.progress({});
}

// A table of shards is longer than an input may be, so the input gives a few rows, which are repeated.
std::string with_whole_table(Bytes input) {
  Decoder in(input);
  const bool has_format = in.get<uint8_t>() % 2 == 0;
  const Bytes head = in.get_raw(2 * sizeof(Lsn) + sizeof(uint32_t));
  const Bytes rows = in.get_raw(2 * sizeof(Placement::Holders));
  std::string table;
  for (size_t row = 0; row < shard_count; row += 2) table.append(rows);
  std::string bytes = Placement().encode().substr(0, has_format ? sizeof(uint64_t) : 0);
  Encoder(bytes).put_raw(head).put_sized(table).put_raw(in.rest());
  return bytes;
}

void decode_reply(io::Environment& environment, const io::Message& message) {
  Reply::parse(message).status().ignore();
  KeeperList::decode(message.payload).status().ignore();
  FleetView::decode(message.payload).status().ignore();
  if (const Result<Placement> placement = Placement::decode(with_whole_table(message.payload));
      placement.ok()) {
    use_placement(*placement);
  }
  if (const Result<RedoReply> reply = decode_fields<RedoReply>(message.payload, "excerpt"); reply.ok()) {
    const auto file = *BlockFile::open(environment, "", Layout::tiny().block_bytes);
    ExtentTable table({.layout = Layout::tiny()}, {}, {}, *file);
    table.restart_at({});
    table.learn_placement({});
    table.apply({.end = reply->end, .is_excerpt = true, .bytes = reply->excerpt}).ignore();
  }
}

void send_request(SimulatedStores& stores, io::Service service, const io::Message& message) {
  const auto channel = io::Channel::connect(stores.simulation().environment(), SimulatedStores::address(0),
                                            SimulatedStores::cluster, service, io::after(1s));
  CHECK_OK(channel.status());
  CHECK_OK((*channel)->send(message, io::after(1s)));
  CHECK(!(*channel)->receive(io::after(2s)).status().is(Code::timed_out));
}

}  // namespace

void fuzz(Bytes input) {
  io::Simulation simulation(1);
  simulation.run([&] {
    SimulatedStores stores(simulation);
    spdlog::set_level(spdlog::level::off);
    stores.crash(1);
    stores.crash(2);
    stores.write(2, 20);
    constexpr std::array services = {io::Service::pages, io::Service::page_peer, io::Service::fleet};
    Decoder in(input);
    for (size_t count = 0; !in.at_end() && count < 8; ++count) {
      const size_t destination = in.get<uint8_t>() % (services.size() + 1);
      const auto type = in.get<uint8_t>();
      const auto size = in.get<uint16_t>();
      const io::Message message{type, in.get_raw(std::min<size_t>(size, in.rest().size()))};
      destination < services.size() ? send_request(stores, services[destination], message)
                                    : decode_reply(stores.simulation().environment(), message);
    }
    CHECK_OK(stores.check_all_pages(0));
  });
}

}  // namespace spillway
