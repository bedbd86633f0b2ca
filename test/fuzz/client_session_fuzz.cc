// Everything behind the login: messages, SQL, COPY and the catalog, over a real database. A length
// that is wrong ends a connection at once, so the input is a series of a type, a body and a 0xff.
// Only the last part, if it begins with 0xfe, goes out as it is.
#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuzz.h"
#include "pgwire/testing/test_server.h"

namespace spillway {
namespace {

std::string messages_in(Bytes input) {
  std::string messages;
  while (!input.empty() && input.front() != '\xfe') {
    const size_t end = std::min(input.find('\xff', 1), input.size());
    std::string body(input.substr(1, end - 1));
    std::ranges::replace(body, '\xfd', '\xff');
    messages += pgwire::frame(input.front(), body);
    input.remove_prefix(std::min(end + 1, input.size()));
  }
  return messages.append(input.substr(input.empty() ? 0 : 1));
}

}  // namespace

void fuzz(Bytes input) {
  spdlog::set_level(spdlog::level::off);
  pgwire::with_server({}, [&](pgwire::TestServer& server) {
    pgwire::TestClient bystander = server.log_in();
    bystander.query(
        "CREATE TABLE t (id serial PRIMARY KEY, name text UNIQUE, amount numeric CHECK (amount > 0), "
        "at timestamptz);"
        "INSERT INTO t (name, amount) VALUES ('a', 1), ('b', 2.5)");
    pgwire::TestClient client = server.log_in("-c statement_timeout=20");
    client.send(messages_in(input) + pgwire::frame('X'));
    client.drain();
    CHECK(bystander.query("SELECT 1") == "T D(1) C(SELECT 1) Z(I)");
  });
}

}  // namespace spillway
