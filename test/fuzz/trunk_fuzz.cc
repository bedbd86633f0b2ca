// The frames of a gateway, sent to a real primary that has one of its sessions. The input is a series of batches,
// each ended by 0xff. One that begins with 0xfe is instead applied to the session that the gateway has saved, which
// is then resumed, so that what lies behind a true ticket is reached too.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuzz.h"
#include "pgwire/testing/test_gateway.h"
#include "pgwire/trunk/call.h"
#include "pgwire/trunk/outcome.h"

namespace spillway {
namespace {

namespace trunk = pgwire::trunk;

// What is read from a batch is written as something that reads the same.
template <typename Take, typename Put>
void check_round_trip(Bytes batch, Take take, Put put) {
  for (Decoder in(batch); !in.at_end();) {
    const auto frame = take(in);
    if (!frame) return;
    std::string first;
    put(first, *frame);
    Decoder again(first);
    std::string second;
    put(second, take(again).value());
    CHECK(again.at_end() && first == second);
  }
}

}  // namespace

void fuzz(Bytes input) {
  spdlog::set_level(spdlog::level::off);
  check_round_trip(input, trunk::take_gateway_frame, trunk::put_gateway_frame);
  check_round_trip(input, trunk::take_primary_frame, trunk::put_primary_frame);
  trunk::Outcome::decode(input);
  std::string call;
  std::string room;
  trunk::expand_call(input, room);
  trunk::put_call(call, input);
  CHECK(call.size() > trunk::max_call_bytes || trunk::expand_call(call, room) == input);
  pgwire::with_server({}, [&](pgwire::TestServer& server) {
    pgwire::TestGateway gateway(server);
    pgwire::TestClient bystander = server.log_in();
    bystander.query("CREATE TABLE t (id serial PRIMARY KEY, n int)");
    pgwire::TestClient client = gateway.log_in("-c statement_timeout=20");
    client.query("SET lock_timeout = 5; INSERT INTO t (n) VALUES (1)");
    while (!input.empty()) {
      std::string part(input.substr(0, input.find('\xff')));
      input.remove_prefix(std::min(part.size() + 1, input.size()));
      std::ranges::replace(part, '\xfd', '\xff');
      if (!part.starts_with('\xfe')) {
        gateway.send_batch(part);
      } else if (gateway.stream().saved.apply(Bytes(part).substr(1))) {
        gateway.connect_again();
        client.send(pgwire::bind_message("", "", {"1"}) + pgwire::execute_message() + pgwire::frame('S') +
                    pgwire::query_message("SELECT lastval()"));
      }
      io::sleep_for(std::chrono::milliseconds(5)).ignore();
    }
    client.drain();
    CHECK(bystander.query("SELECT 1") == "T D(1) C(SELECT 1) Z(I)");
  });
}

}  // namespace spillway
